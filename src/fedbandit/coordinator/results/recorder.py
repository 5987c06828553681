"""In the estimator process, estimates each period that is new, has grown, or has received late evidence."""

import itertools
import logging
import time
from collections.abc import Mapping, Sequence
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.estimates.evidence_copy import StoredRows, convert_rows
from fedbandit.coordinator.estimates.retired_offers import create_offer
from fedbandit.coordinator.results import evaluation, tables
from fedbandit.coordinator.results.basis import BASIS_DTYPE, RowIndex, compare_bases
from fedbandit.coordinator.results.inputs import ResultsInput
from fedbandit.coordinator.results.migrations import migrate_results
from fedbandit.coordinator.results.overhangs import ServedTimes
from fedbandit.coordinator.results.periods import DAY_MS, create_run, extend_results, list_served_ends
from fedbandit.coordinator.results.records import Estimates, Period, PeriodUpdate, Results, ResultsUpdate
from fedbandit.coordinator.results.runs import decode_runs
from fedbandit.coordinator.results.tables import HAS_EVIDENCE, LOG_SD, LOWER, UPPER, Table
from fedbandit.learning.arrays import IndexArray, IntArray, sum_by_index
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.summary import RateSummary
from fedbandit.learning.past_rates import summarize_past_rates
from fedbandit.protocol.catalogue import Catalogue, Offer

logger = logging.getLogger(__name__)

MAX_DUTY_CYCLE = 0.1
BURST_S = 3.0
"""The refill rate and the capacity of a token bucket of CPU time, which keeps the past from delaying the models."""
MAX_RUNNING_LAG_MS = 600_000
RUNNING_LAG_SHARE = 0.05
"""The rates of offers that are still served lag by at most this share of their period so far, and at most that time."""
SLOT_MARGIN_MS = 2 * DAY_MS
"""A row's trust depends on the other rows of its slot, which can be this much later."""
UNKNOWN_NUMBER = -1


class ResultRecorder:
    """Serves the successive jobs of one `InputBuilder`."""

    def __init__(self) -> None:
        self._periods: dict[int, Period] = {}
        """Those that are not final, by `start_ms`."""
        self._offer_numbers: Mapping[str, int] = {}
        self._served_ends: dict[bytes, dict[str, int]] = {}
        """The cache of `list_served_ends`."""
        self._served_times = ServedTimes()
        self._estimated_ids: dict[Estimates, list[str]] = {}
        """The offers of each period's estimates."""
        self._campaign_starts_s: dict[int, float] = {}
        """By number, of the campaigns that follow another one. The catalogue can give both the same start."""
        self._next_start_ms = 0
        """The periods take turns, from the newest to the oldest. The last run stopped before this one."""
        self._bucket_full_s = 0.0

    def build_update(
        self,
        job: ResultsInput,
        catalogue: Catalogue,
        rows: StoredRows,
        chain: ChainDescription,
        latest: RateSummary | None,
        *,
        is_urgent: bool = False,
    ) -> ResultsUpdate:
        """`chain` also has the offers that `catalogue` has retired. `latest` summarizes a published model.

        With `is_urgent`, the periods are left to the next job.
        """
        known = self._periods | {each.start_ms: each for each in job.changed_periods}
        self._periods = {start_ms: known[start_ms] for start_ms in job.open_starts_ms}
        self._offer_numbers = self._offer_numbers if job.offer_numbers is None else job.offer_numbers
        update = ResultsUpdate(exclusions=rows.exclusions)
        if latest is not None:
            table = _build_latest_table(latest, chain)
            offer_ids = tuple(table.offer_ids[index] for index in np.flatnonzero(table.has_evidence))
            update = msgspec.structs.replace(update, latest=tables.encode_table(table), estimated_offer_ids=offer_ids)
        if job.released is not None:
            migrated = migrate_results(job, catalogue, self._offer_numbers, rows)
            return msgspec.structs.replace(update, migrated=migrated, has_backlog=True)
        if is_urgent:
            return msgspec.structs.replace(update, has_backlog=True)
        results = Results(job.until_ms, tuple(self._periods.values()))
        shares, format_version = chain.served_shares, job.log_format_version
        periods = extend_results(results, catalogue, job.store_counts, job.time_ms, shares, format_version).periods
        # After a restore, logged time can be behind the periods from a copy of the settings.
        periods = tuple(each for each in periods if each.end_ms <= job.time_ms)
        updates, has_backlog = self._update_periods(periods, rows, chain, job.time_ms)
        return msgspec.structs.replace(update, periods=updates, has_backlog=has_backlog)

    def _update_periods(
        self, periods: Sequence[Period], rows: StoredRows, chain: ChainDescription, time_ms: int
    ) -> tuple[tuple[PeriodUpdate, ...], bool]:
        """Also return whether the token bucket ran out before the last period."""
        self._served_ends = {each.runs: self._served_ends.get(each.runs) or list_served_ends(each) for each in periods}
        self._estimated_ids = {
            each: self._estimated_ids.get(each) or tables.decode_table(each, tables.CHAIN).offer_ids
            for period in periods
            if (each := period.estimates) is not None
        }
        self._campaign_starts_s = {
            after.campaign_number: after.start_ms / 1000
            for before, after in itertools.pairwise(periods)
            if before.campaign_number != after.campaign_number
        }
        updates: list[PeriodUpdate] = []
        self._served_times.update_periods(periods, self._offer_numbers)
        index = None
        for period in sorted(periods, key=lambda each: (each.start_ms > self._next_start_ms, -each.start_ms)):
            now_s, start_s = time.monotonic(), time.process_time()
            if self._bucket_full_s > now_s + BURST_S / MAX_DUTY_CYCLE:
                self._next_start_ms = period.start_ms
                return tuple(updates), True
            if index is None:
                uploaded_times_ms, rows = (
                    rows.rows["time_ms"],
                    rows._replace(rows=self._served_times.move_rows(rows.rows)),
                )
                index = RowIndex(rows, uploaded_times_ms, time_ms)
            try:
                if (update := self._update_period(period, index, rows, chain, time_ms)) is None:
                    continue
                updates.append(update)
            except Exception:  # One day's fit must not stop the models, or the other days. Each run repeats it.
                logger.exception("estimating the period with start_ms %d failed", period.start_ms)
            self._bucket_full_s = max(self._bucket_full_s, now_s) + (time.process_time() - start_s) / MAX_DUTY_CYCLE
        self._next_start_ms = 0
        return tuple(updates), False

    def _update_period(
        self, period: Period, index: RowIndex, rows: StoredRows, chain: ChainDescription, time_ms: int
    ) -> PeriodUpdate | None:
        ends_ms = self._served_ends[period.runs]
        numbers = np.array([self._offer_numbers.get(offer_id, UNKNOWN_NUMBER) for offer_id in ends_ms], np.int64)
        current = index.describe_rows(numbers, period.start_ms, np.array(list(ends_ms.values()), np.int64))
        recorded, stored = np.zeros_like(current), np.frombuffer(period.basis, BASIS_DTYPE)
        stored_indexes, indexes = tables.match_keys(
            self._estimated_ids[period.estimates] if period.estimates else (), {key: i for i, key in enumerate(ends_ms)}
        )
        recorded[indexes] = stored[stored_indexes]
        has_lost_offers = len(indexes) < len(stored)  # After a step back of logged time.
        is_replaced, is_contested, basis = compare_bases(recorded, current)
        lag_ms = min(MAX_RUNNING_LAG_MS, RUNNING_LAG_SHARE * (time_ms - period.start_ms))
        is_deferred = (current["end_ms"] >= time_ms) & (recorded["end_ms"] > time_ms - lag_ms)
        is_deferred &= recorded["exclusion_checksum"] == current["exclusion_checksum"]
        is_deferred &= recorded["end_ms"] <= current["end_ms"]
        if not (has_lost_offers or ((is_replaced | is_contested) & ~is_deferred).any()):
            basis[is_deferred] = recorded[is_deferred]
            is_unchanged = basis[indexes].tobytes() == period.basis
            return None if is_unchanged else PeriodUpdate(period.start_ms, basis[indexes].tobytes(), None)
        table = estimate_period(period, numbers, rows, chain, self._campaign_starts_s.get(period.campaign_number, 0.0))
        if period.estimates is not None:
            previous = tables.decode_table(period.estimates)
            if len(previous.gains) == len(table.gains):
                is_narrower = _measure_intervals(table)[indexes] < _measure_intervals(previous)[stored_indexes]
                is_replaced[indexes] |= is_contested[indexes] & is_narrower
                _copy_rates(previous, stored_indexes[~is_replaced[indexes]], table, indexes[~is_replaced[indexes]])
            else:  # A restore has replaced the period while it was estimated.
                is_replaced[:] = True
        if not (has_lost_offers or is_replaced.any()):
            return PeriodUpdate(period.start_ms, basis[indexes].tobytes(), None)
        basis[is_replaced] = current[is_replaced]
        evaluation.fill_gains(table, decode_runs(period.runs))
        return PeriodUpdate(period.start_ms, basis.tobytes(), tables.encode_table(table))


def estimate_period(
    period: Period, numbers: IntArray, rows: StoredRows, chain: ChainDescription, campaign_start_s: float
) -> Table:
    """Fit the period under its own terms and segments. `numbers` has each offer's. The result has no gains yet."""
    runs = decode_runs(period.runs)
    table, last_runs = evaluation.create_table(runs, period.store_counts), {run.offer_id: run for run in runs}
    indexes = np.flatnonzero((table.offers["served_s"] > 0) & (numbers != UNKNOWN_NUMBER))
    if not len(indexes := indexes[np.argsort(numbers[indexes])]):
        return table
    offers = [create_offer(last_runs[table.offer_ids[index]], int(numbers[index])) for index in indexes]
    earlier_offers = (each for each in chain.catalogue.offers if 1000 * (each.end_s or np.inf) <= period.start_ms)
    offers += [each for each in earlier_offers if each.offer_id not in last_runs]
    selected = _select_rows(rows, list(period.store_counts), period.end_ms + SLOT_MARGIN_MS)
    names, counts = list(period.store_counts), list(period.store_counts.values())
    if len(other_indexes := np.unique(selected["owner_index"][selected["segment_index"] == len(names)])):
        names, counts = [*names, tables.CHAIN], [*counts, len(other_indexes)]
    connected_share = chain.count_connected_stores(np.array([period.end_ms / 1000]))[0] / max(sum(counts), 1)
    past_chain = replace(
        chain,
        catalogue=Catalogue(tuple(offers), campaign_start_s),
        served_shares={key: run.served_shares for key, run in last_runs.items() if run.served_shares is not None},
        segment_names=tuple(names),
        segment_store_counts=np.ceil(np.array(counts) * min(connected_share, 1.0)).astype(np.int64),
    )
    spans_s = np.column_stack([table.offers[name][indexes] for name in ("first_served_s", "last_served_s")])
    _write_summary(summarize_past_rates(convert_rows(selected), past_chain, spans_s), table, indexes)
    evaluation.fill_chain_cells(table)
    _count_rows(selected, table, indexes, numbers[indexes], period.start_ms)
    return table


def _select_rows(stored: StoredRows, segment_names: list[str], end_ms: int) -> NDArray[np.void]:
    """Return the included rows up to `end_ms`, with an index into `segment_names` as their `segment_index`.

    That is the segment in which a row was merged, else its store's present one, else `len(segment_names)`.
    """
    is_selected = stored.is_included & (stored.rows["time_ms"] <= end_ms)
    rows, indexes = stored.rows[is_selected], {name: index for index, name in enumerate(segment_names)}
    lookup = np.array([*(indexes.get(name, len(indexes)) for name in stored.segment_names), len(indexes)])
    merged, present = lookup[rows["segment_index"]], lookup[stored.present_segments[is_selected]]
    rows["segment_index"] = np.where(merged < len(indexes), merged, present)
    return np.asarray(rows)


def _write_summary(summary: RateSummary, table: Table, indexes: IndexArray) -> None:
    """`indexes` has the table's index of each offer of `summary`, which can have an additional segment."""
    segment_count = len(table.store_counts) - 1
    table.cells[: LOG_SD + 1, 1:, indexes] = np.array([summary.rate, summary.lower, summary.upper, summary.log_sd])[
        :, :segment_count
    ]
    table.cells[tables.SERVED_SHARE][1:, indexes] *= summary.eligible_share[:segment_count]
    table.cells[HAS_EVIDENCE][1:, indexes] = summary.has_evidence[:segment_count]
    table.offers["evidence_time_s"][indexes] = summary.evidence_time_s
    table.offers["delay_log_sd"][indexes] = summary.delay_log_sd


def _count_rows(rows: NDArray[np.void], table: Table, indexes: IndexArray, numbers: IntArray, start_ms: int) -> None:
    """Count the rows of the period by segment. `numbers` is ascending, and has the number at each of `indexes`.

    A row whose segment the period lacks counts only chain-wide.
    """
    shape, positions = table.cells[0].shape, np.searchsorted(numbers[:-1], rows["offer_number"])
    offers, times_ms = indexes[positions], rows["time_ms"]
    is_counted = numbers[positions] == rows["offer_number"]
    is_counted &= (start_ms <= times_ms) & (times_ms / 1000 <= table.offers["last_served_s"][offers])
    cells = (rows["segment_index"].astype(np.intp) * shape[1] + offers)[is_counted]
    for field, weights in (tables.INCREMENT_COUNT, is_counted), (tables.DECISION_COUNT, rows["decision_count"]):
        counts = sum_by_index(cells, weights[is_counted].astype(float), *shape)
        table.cells[field, 0], table.cells[field, 1:] = counts.sum(axis=0), counts[:-1]


def _measure_intervals(table: Table) -> NDArray[np.float64]:
    """Return the width of each offer's chain-wide interval, or infinity without evidence."""
    return np.where(table.has_evidence, table.cells[UPPER, 0] - table.cells[LOWER, 0], np.inf)


def _copy_rates(source: Table, source_indexes: IndexArray, target: Table, indexes: IndexArray) -> None:
    target.cells[:, :, indexes] = source.cells[:, :, source_indexes]
    for name in ("evidence_time_s", "delay_log_sd"):
        target.offers[name][indexes] = source.offers[name][source_indexes]


def _build_latest_table(summary: RateSummary, chain: ChainDescription) -> Table:
    """Only the rates by segment count. A report applies the catalogue of its own time to them."""
    offers = {offer.number: offer for offer in chain.catalogue.offers}
    runs = [create_run(Offer(offers[number].offer_id, end_s=1.0), 0.0) for number in summary.numbers.tolist()]
    table = evaluation.create_table(runs, dict.fromkeys(chain.segment_names, 1))
    _write_summary(summary, table, np.arange(len(runs)))
    return table
