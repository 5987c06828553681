"""The result of several periods: the mean of their records, weighted by served time. It reads nothing else."""

import dataclasses
import functools
import itertools
from collections.abc import Collection, Iterable, Sequence

import numpy as np

from fedbandit.coordinator.results import tables
from fedbandit.coordinator.results.basis import BASIS_DTYPE, compute_exclusion_checksums
from fedbandit.coordinator.results.evaluation import divide_rate_sums, weigh_rates
from fedbandit.coordinator.results.records import Estimates, Period
from fedbandit.coordinator.results.tables import CHAIN, HAS_EVIDENCE, LOG_SD, RATE, SERVED_SHARE, Table
from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.protocol.errors import InputError

MAX_CELL_COUNT = 1_000_000
PRIOR_WEIGHT = 1e-12
"""Of a period in which an offer had no evidence. It matters only if the offer has no other."""


class ReportSizeError(InputError):
    pass


def check_report_size(cell_count: int) -> None:
    if cell_count > MAX_CELL_COUNT:
        raise ReportSizeError(
            f"the report would have {cell_count:,} rows, and the limit is {MAX_CELL_COUNT:,}; "
            "select one segment, the whole chain or fewer days"
        )


def sum_gains(periods: Iterable[Period]) -> tuple[dict[str, int], dict[str, FloatArray]]:
    """Return by scope the last store count, and `GAIN_FIELDS`."""
    store_counts, sums = {CHAIN: 0}, {CHAIN: np.zeros(len(tables.GAIN_FIELDS))}
    for period in periods:
        if period.estimates is not None:
            counts, gains = tables.decode_gains(period.estimates)
            store_counts |= counts
            sums |= {name: sums.get(name, 0.0) + row for name, row in zip(counts, gains, strict=True)}
    return dict(sorted(store_counts.items())), sums


def combine_periods(
    periods: Sequence[Period],
    segment: str | None,
    exclusions: bytes,
    max_read_count: float,
    offer_ids: Collection[str] | None = None,
    span_s: tuple[float, float] = (0.0, np.inf),
) -> Table:
    """Return the scopes `CHAIN` and `segment`, or all for None. `offer_ids` limits the offers.

    A period does not count for an offer that it served only before or after `span_s`.
    The errors of different periods are added as if they were fully correlated, because their fits share rows.
    Raises `ReportSizeError`, also if all segments would need more than `max_read_count` stored cells.
    """
    store_counts, gains = sum_gains(periods)
    store_counts = {name: count for name, count in store_counts.items() if segment is None or name in (CHAIN, segment)}
    records = tuple((each.estimates, each.basis) for each in periods if each.estimates and each.estimates.offers)
    ids = None if offer_ids is None else frozenset(offer_ids)
    table = _combine_records(records, tuple(store_counts), exclusions, max_read_count, ids, span_s)
    scope_gains = np.array([gains[name] for name in store_counts])
    return dataclasses.replace(table, store_counts=store_counts, gains=scope_gains)


@functools.lru_cache(2)
def _combine_records(
    records: tuple[tuple[Estimates, bytes], ...],
    scope_names: tuple[str, ...],
    exclusions: bytes,
    max_read_count: float,
    offer_ids: frozenset[str] | None,
    span_s: tuple[float, float],
) -> Table:
    """An open dashboard repeats its request every few seconds. The result is shared, and has no counts or gains."""
    names: dict[str, str] = {}
    selected, read_count = [], 0
    for estimates, basis in records:
        ids, offer_names, offers, _ = tables.decode_offers(estimates)
        is_in_span = (offers["first_served_s"] < span_s[1]) & (span_s[0] < offers["last_served_s"])
        is_in_span |= offers["served_s"] == 0
        if offer_ids is not None:
            is_in_span &= np.fromiter(map(offer_ids.__contains__, ids), bool, len(ids))
        if found := dict(itertools.compress(zip(ids, offer_names, strict=True), is_in_span.tolist())):
            names |= found
            selected.append((estimates, basis, is_in_span))
            read_count += len(ids) * len(scope_names)
    check_report_size(len(names) * len(scope_names))
    segment = None if len(scope_names) > 2 else scope_names[-1]
    if segment is None and read_count > max_read_count:
        raise ReportSizeError(f"the report would read {read_count:,} rates; select one segment or fewer days")
    sums = _Sums(list(names), scope_names)
    for estimates, basis, is_in_span in selected:
        rows = np.frombuffer(basis, BASIS_DTYPE)
        ignores_exclusions = rows["owner_checksum"] != compute_exclusion_checksums(exclusions, rows["owner_count"])
        sums.add_table(tables.decode_table(estimates, segment), is_in_span, ignores_exclusions)
    return sums.build_table(list(names.values()))


class _Sums:
    def __init__(self, offer_ids: list[str], scope_names: Sequence[str]) -> None:
        self._offer_indexes = {offer_id: index for index, offer_id in enumerate(offer_ids)}
        self._scope_indexes = {name: index for index, name in enumerate(scope_names)}
        self._offers = np.zeros(len(offer_ids), tables.OFFER_DTYPE)
        self._offers["first_served_s"] = np.inf
        self._offers["last_served_s"] = self._offers["evidence_time_s"] = -np.inf
        self._offer_weights = np.zeros(len(offer_ids))
        self._cells = np.zeros((len(tables.CELL_FIELDS), len(scope_names), len(offer_ids)))
        self._rate_weights, self._share_weights, self._values = np.zeros((3, len(scope_names), len(offer_ids)))

    def add_table(self, table: Table, is_selected: BoolArray, ignores_exclusions: BoolArray) -> None:
        source_offers, offers = tables.match_keys(table.offer_ids, self._offer_indexes)
        source_offers, offers = source_offers[is_selected[source_offers]], offers[is_selected[source_offers]]
        source_scopes, scopes = tables.match_keys(table.store_counts, self._scope_indexes)
        source, sums = table.offers[source_offers], self._offers
        weights = source["served_s"] + PRIOR_WEIGHT * source["paused_s"]
        self._offer_weights[offers] += weights
        for name in ("value", "delay_log_sd"):
            sums[name][offers] += weights * source[name]
        for name in ("served_s", "paused_s"):
            sums[name][offers] += source[name]
        for name in ("last_served_s", "evidence_time_s"):
            sums[name][offers] = np.maximum(sums[name][offers], source[name])
        sums["first_served_s"][offers] = np.minimum(sums["first_served_s"][offers], source["first_served_s"])
        sums["outcome_window_s"][offers] = source["outcome_window_s"]
        sums["ignores_exclusions"][offers[ignores_exclusions[source_offers]]] = 1.0

        cells, target = table.cells[:, source_scopes[:, None], source_offers], (scopes[:, None], offers)
        rate_weights = weights * np.where(table.has_evidence[source_offers], 1.0, PRIOR_WEIGHT)
        rate_weights = rate_weights * cells[SERVED_SHARE] * np.isfinite(cells[RATE])
        cells[: LOG_SD + 1] = weigh_rates(cells, rate_weights)
        cells[SERVED_SHARE] *= weights
        self._cells[:, *target] += cells
        self._values[target] += cells[RATE] * source["value"]
        self._rate_weights[target] += rate_weights
        self._share_weights[target] += weights

    def build_table(self, offer_names: list[str]) -> Table:
        cells, offers = self._cells, self._offers
        for name in ("value", "delay_log_sd"):
            offers[name] /= self._offer_weights
        # Values weigh by redemptions, so that the value times the mean rate is the mean of the periods' products.
        values = np.divide(
            self._values, cells[RATE], np.tile(offers["value"], (len(cells[RATE]), 1)), where=cells[RATE] > 0
        )
        cells[: LOG_SD + 1] = divide_rate_sums(cells[: LOG_SD + 1], self._rate_weights)
        cells[SERVED_SHARE] /= np.where(self._share_weights > 0, self._share_weights, 1.0)
        cells[HAS_EVIDENCE] = cells[HAS_EVIDENCE] > 0
        cells.flags.writeable = offers.flags.writeable = values.flags.writeable = False
        return Table(list(self._offer_indexes), offer_names, offers, {}, cells, np.zeros(0), values)
