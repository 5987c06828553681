"""P1: the totals of every view equal the sum of the distinct increments that were merged at or before its version.

An acknowledgement names the version of its merge. An increment that was sent but never acknowledged may or may not be
merged: it may enter the totals once, at any version, and must then stay in them.
"""

import functools
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.view import Estimates, Totals, ViewVersion
from tests.faults import events
from tests.faults.checkers.views import CompleteView, complete_views
from tests.faults.history import History, Release, group_by

COLUMN_NAMES = ("increment_count", "decision_count", "noised_count", "noised_sum")


class TotalsEncoder:
    """Converts increments and views to integer arrays with one row per offer and the columns `COLUMN_NAMES`."""

    def __init__(self, views_by_segment: dict[str, list]) -> None:
        catalogues = {view.catalogue for views in views_by_segment.values() for _, view in views}
        offers = {data: decode_message(data, Catalogue).offers for data in catalogues}
        self.offer_ids = sorted({offer.offer_id for catalogue in offers.values() for offer in catalogue})
        self._row_by_id = {offer_id: row for row, offer_id in enumerate(self.offer_ids)}
        self._row_by_number = {data: {o.number: self._row_by_id[o.offer_id] for o in offers[data]} for data in offers}
        self._encode_estimates = functools.lru_cache(64)(self._encode_estimates)

    def create_zeros(self) -> np.ndarray:
        return np.zeros((len(self.offer_ids), len(COLUMN_NAMES)), np.int64)

    def encode_increment(self, increment: Increment) -> np.ndarray:
        array = self.create_zeros()
        columns = zip(increment.offer_ids, increment.decision_counts, increment.unpack_values(), strict=True)
        for offer_id, decision_count, values in columns:
            array[self._row_by_id[offer_id]] = (1, decision_count, *values)
        return array

    def encode_view(self, view) -> np.ndarray:
        return self._encode_estimates(view.estimates, view.catalogue) + self._encode_totals(view.recent, view.catalogue)

    def _encode_estimates(self, estimates: bytes | None, catalogue: bytes) -> np.ndarray:
        return self._encode_totals(decode_message(estimates, Estimates).totals if estimates else Totals(), catalogue)

    def _encode_totals(self, totals: Totals, catalogue: bytes) -> np.ndarray:
        array = self.create_zeros()
        rows = [self._row_by_number[catalogue][number] for number in totals.offer_numbers]
        array.T[:, rows] = (totals.increment_counts, totals.decision_counts, totals.noised_counts, totals.noised_sums)
        return array


@dataclass(frozen=True, slots=True)
class Merge:
    release: Release
    max_version: ViewVersion
    """The merge happened at this version or, if it was inferred from a view, earlier."""


def collect_views(history: History) -> dict[str, list[tuple[ViewVersion, CompleteView]]]:
    """Return each segment's distinct views, in the order of their versions."""
    views = defaultdict(dict)
    for exchange, view in complete_views(history):
        views[history.stores[exchange.store_id].segment].setdefault(exchange.version, view)
    return {segment: sorted(views[segment].items()) for segment in views}


def check_totals(history: History) -> Iterator[str]:
    """Each view's totals equal, to the integer, the sum of the distinct increments merged up to its version."""
    views = collect_views(history)
    encoder = TotalsEncoder(views)
    releases = group_by(history.releases.values(), lambda release: history.stores[release.increment.store_id].segment)
    for segment in views.keys() - history.masked_segments:
        if error := _replay_segment(history, views[segment], releases.get(segment, []), encoder):
            yield f"segment {segment}: {error}"


def _replay_segment(history: History, views, releases: list[Release], encoder: TotalsEncoder) -> str | None:
    backup_versions = {event.epoch: event.backup_version for event in history.get_events(events.BackupRestored)}
    views_by_epoch = group_by(views, lambda pair: pair[0].epoch)
    if len(views_by_epoch.keys() - backup_versions.keys()) > 1:
        return f"the epochs {sorted(views_by_epoch)} were served, but only {sorted(backup_versions)} were restores"
    merges_by_epoch = defaultdict(list)
    for epoch in sorted({*views_by_epoch, *backup_versions}):
        merges = merges_by_epoch[epoch]
        if backup_version := backup_versions.get(epoch):
            merges += [merge for merge in merges_by_epoch[backup_version.epoch] if merge.max_version <= backup_version]
        if epoch in views_by_epoch and (error := _replay_epoch(views_by_epoch[epoch], releases, merges, encoder)):
            return error
    merged_digests = {merge.release.digest for merge in merges}
    for release in releases:
        is_recoverable = release.increment.store_id not in history.copied_store_ids
        if release.acknowledged_uploads and is_recoverable and release.digest not in merged_digests:
            return f"{release} was acknowledged, but the final epoch lacks it"
    return None


def _replay_epoch(views, releases: list[Release], merges: list[Merge], encoder: TotalsEncoder) -> str | None:
    """Extend `merges`, the epoch's initial state, along `views`. Return a description of the first mismatch."""
    epoch = views[0][0].epoch
    expected = sum((encoder.encode_increment(merge.release.increment) for merge in merges), encoder.create_zeros())
    restored_digests = {merge.release.digest for merge in merges}
    acknowledged, unacknowledged = [], []
    for release in releases:
        if release.digest not in restored_digests:
            versions = [upload.reply.acknowledgement.merged_version for upload in release.acknowledged_uploads]
            if versions := [version for version in versions if version.epoch == epoch]:
                acknowledged.append(Merge(release, min(versions)))
            elif len(release.acknowledged_uploads) < len(release.uploads):
                unacknowledged.append(release)
    queue = deque(sorted(acknowledged, key=lambda merge: merge.max_version))
    for version, view in views:
        while queue and queue[0].max_version <= version:
            merges.append(queue.popleft())
            expected += encoder.encode_increment(merges[-1].release.increment)
        excess = encoder.encode_view(view) - expected
        if excess.any():
            subset = _find_subset([encoder.encode_increment(release.increment) for release in unacknowledged], excess)
            if subset is None:
                row = np.flatnonzero(excess.any(axis=1))[0]
                return (
                    f"at {version} the totals of {encoder.offer_ids[row]} differ from the sum of the {len(merges)} "
                    f"merged increments by {dict(zip(COLUMN_NAMES, excess[row].tolist(), strict=True))}, and no subset "
                    f"of the {len(unacknowledged)} unacknowledged increments explains the difference"
                )
            merges.extend(Merge(unacknowledged.pop(index), version) for index in reversed(subset))
            expected += excess
    return None


def _find_subset(arrays: list[np.ndarray], target: np.ndarray) -> list[int] | None:
    """Return the ascending indices of the arrays whose sum is exactly `target`, or None."""
    if not arrays:
        return None
    matrix, goal = np.stack([array.ravel() for array in arrays], axis=1), target.ravel()
    constraint = LinearConstraint(matrix, goal, goal)
    result = milp(np.zeros(len(arrays)), constraints=constraint, integrality=1, bounds=Bounds(0, 1))
    if result.x is None:
        return None
    subset = np.flatnonzero(result.x > 0.5)
    return subset.tolist() if np.array_equal(matrix[:, subset].sum(axis=1), goal) else None
