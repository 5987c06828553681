"""P1: the totals of every view equal the sum of the distinct increments that were merged at or before its version.

An acknowledgement names the version of its merge. An increment that was sent but never acknowledged may or may not be
merged: it may enter the totals once, at any version, and must then stay in them.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.messages import Grant, UploadReply
from fedbandit.protocol.view import CHECKSUM_MODULUS, Checksum, ViewVersion, compute_checksum
from tests.faults import events
from tests.faults.checkers.views import CompleteView, complete_views
from tests.faults.copies import Copies
from tests.faults.history import History, SealedIncrement, group_by

MAX_UNGROUPED_COUNT = 24
"""The search takes about 2 ** (n / 2) steps for n candidates."""


def sum_increments(increments: Iterable[Increment]) -> Checksum:
    return compute_checksum(row for increment in increments for row in increment.list_rows())


def subtract_checksum(minuend: Checksum, subtrahend: Checksum) -> Checksum:
    return minuend.add(Checksum(-subtrahend.row_count, CHECKSUM_MODULUS - subtrahend.fingerprint))


@dataclass(frozen=True, slots=True)
class Merge:
    sealed: SealedIncrement
    max_version: ViewVersion
    """The merge happened at this version or, if it was inferred from a view, earlier."""


def collect_views(history: History) -> dict[str, list[tuple[ViewVersion, CompleteView]]]:
    """Return each segment's distinct views in the order of their versions. A snapshot's totals count as a view."""
    views = defaultdict(dict)
    for exchange, view in complete_views(history):
        if "checksum" not in view.lacking_sections:
            views[history.stores[exchange.store_id].segment].setdefault(exchange.version, view)
    pairs = {segment: list(views[segment].items()) for segment in views}
    for event in history.get_events(events.StateRead):
        state = decode_state(event.snapshot)
        for segment in pairs:
            checksum = compute_checksum(state.get_totals(segment).values())
            pairs[segment].append((state.version, replace(pairs[segment][0][1], checksum=checksum)))
    return {segment: sorted(pairs[segment], key=lambda pair: pair[0]) for segment in pairs}


def check_totals(history: History) -> Iterator[str]:
    """Each view's totals equal, to the integer, the sum of the distinct increments merged up to its version."""
    views = collect_views(history)
    increments = group_by(history.increments.values(), lambda sealed: history.stores[sealed.increment.store_id].segment)
    for segment in views.keys() - history.masked_segments:
        if error := _replay_segment(history, views[segment], increments.get(segment, [])):
            yield f"segment {segment}: {error}"


def _replay_segment(history: History, views, increments: list[SealedIncrement]) -> str | None:
    backup_versions = {event.epoch: event.backup_version for event in history.get_events(events.BackupRestored)}
    views_by_epoch = group_by(views, lambda pair: pair[0].epoch)
    if len(views_by_epoch.keys() - backup_versions.keys()) > 1:
        return f"the epochs {sorted(views_by_epoch)} were served, but only {sorted(backup_versions)} were restores"
    grant_epochs = {grant.reply.digest: grant.version.epoch for grant in reversed(history.get_exchanges(Grant))}
    merges_by_epoch = defaultdict(list)
    for epoch in sorted({*views_by_epoch, *backup_versions}):
        merges = merges_by_epoch[epoch]
        if backup_version := backup_versions.get(epoch):
            merges += [merge for merge in merges_by_epoch[backup_version.epoch] if merge.max_version <= backup_version]
        granted = [sealed for sealed in increments if grant_epochs.get(sealed.digest, 0) <= epoch]
        if epoch in views_by_epoch and (error := _replay_epoch(views_by_epoch[epoch], granted, merges)):
            return error
    copies = Copies(history)
    merged_digests = {merge.sealed.digest for merge in merges}
    for sealed in increments:
        if sealed.acknowledged_uploads and sealed.digest not in merged_digests and not copies.is_lost(sealed):
            return f"{sealed} was acknowledged, but the final epoch lacks it"
    return None


def _replay_epoch(views, increments: list[SealedIncrement], merges: list[Merge]) -> str | None:
    """Extend `merges`, the epoch's initial state, along `views`. Return a description of the first mismatch."""
    epoch = views[0][0].epoch
    expected = sum_increments(merge.sealed.increment for merge in merges)
    restored_digests = {merge.sealed.digest for merge in merges}
    acknowledged, unacknowledged = [], []
    for sealed in increments:
        if sealed.digest not in restored_digests:
            versions = [upload.reply.acknowledgement.merged_version for upload in sealed.acknowledged_uploads]
            if versions := [version for version in versions if version.epoch == epoch]:
                acknowledged.append(Merge(sealed, min(versions)))
            elif len(sealed.acknowledged_uploads) < len(sealed.uploads):
                unacknowledged.append(sealed)
    queue = deque(sorted(acknowledged, key=lambda merge: merge.max_version))
    for version, view in views:
        while queue and queue[0].max_version <= version:
            merges.append(queue.popleft())
            expected = expected.add(sum_increments([merges[-1].sealed.increment]))
        if view.checksum != expected:
            groups = _group_by_request(unacknowledged)
            candidates = [sum_increments(sealed.increment for sealed in group) for group in groups]
            subset = _find_subset(candidates, subtract_checksum(view.checksum, expected)) or ()
            digests = [sealed.digest for index in subset for sealed in groups[index]]
            if not digests or len(set(digests)) < len(digests):
                return (
                    f"at {version} the view has {view.checksum}, the {len(merges)} merged increments have {expected}, "
                    f"and no subset of the {len(unacknowledged)} unacknowledged increments explains the difference"
                )
            merges.extend(Merge(sealed, version) for sealed in unacknowledged if sealed.digest in digests)
            unacknowledged = [sealed for sealed in unacknowledged if sealed.digest not in digests]
            expected = view.checksum
    return None


def _group_by_request(increments: list[SealedIncrement]) -> list[list[SealedIncrement]]:
    """Return the sets that can be merged alone. Among many, each resend counts as one, which allows fewer subsets."""
    if len(increments) <= MAX_UNGROUPED_COUNT:
        return [[sealed] for sealed in increments]
    groups = defaultdict(list)
    for sealed in increments:
        for upload in sealed.uploads:
            if not isinstance(upload.reply, UploadReply):
                groups[id(upload.sent)].append(sealed)
    return list({tuple(sealed.digest for sealed in group): group for group in groups.values()}.values())


def _find_subset(checksums: list[Checksum], target: Checksum) -> tuple[int, ...] | None:
    """Return the ascending indices of the checksums whose sum is `target`, or None. The search meets in the middle."""
    halves = ({Checksum(): ()}, {Checksum(): ()})
    for index, checksum in enumerate(checksums):
        subsets = halves[2 * index // len(checksums)]
        subsets |= {
            total.add(checksum): (*subset, index)
            for total, subset in subsets.items()
            if total.row_count + checksum.row_count <= target.row_count
        }
    for total, subset in halves[0].items():
        if (rest := halves[1].get(subtract_checksum(target, total))) is not None:
            return subset + rest
    return None
