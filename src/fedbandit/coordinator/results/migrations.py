"""Turns the summaries of release 0.3.0 into one period, which ends at the upgrade."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.estimates.evidence_copy import StoredRows
from fedbandit.coordinator.results import evaluation, tables
from fedbandit.coordinator.results.basis import MAX_OWNER_COUNT, RowIndex
from fedbandit.coordinator.results.inputs import ResultsInput
from fedbandit.coordinator.results.periods import create_period, create_run, list_runs, list_served_ends
from fedbandit.coordinator.results.records import Results, Run
from fedbandit.coordinator.results.released import OfferSummary
from fedbandit.coordinator.results.runs import decode_runs
from fedbandit.protocol.catalogue import Catalogue, Offer

CELL_DTYPE = np.dtype(
    [("segment_index", "<u2"), ("has_evidence", "?"), ("log_sd", "<f2")]
    + [(name, "<f2") for name in ("log_rate", "log_lower", "log_upper")]
)


def migrate_results(job: ResultsInput, catalogue: Catalogue, numbers: Mapping[str, int], rows: StoredRows) -> Results:
    """An offer that is no longer served keeps its rates. The others are fitted over the period by the next run."""
    assert job.released is not None
    start_ms, offer_ids = job.released.created_ms, {number: offer_id for offer_id, number in numbers.items()}
    summaries = {offer_ids[number]: summary for number, summary in job.released.offer_summaries.items()}
    points = tuple(
        (point.time_ms, {name: {offer_ids[key]: each[key] for key in each} for name, each in point.values.items()})
        for point in job.released.history.points
    )
    has_started = 1000 * catalogue.campaign_start_s < job.time_ms
    span_s = (catalogue.campaign_start_s, catalogue.campaign_end_s) if has_started else (0.0, None)
    runs = _infer_runs(catalogue, summaries, start_ms, job.time_ms)
    if (period := create_period(runs, span_s, job.store_counts, job.log_format_version)) is None:
        return Results(job.time_ms, migrated_points=points)
    runs, ends_ms = decode_runs(period.runs), list_served_ends(period)
    table = evaluation.create_table(runs, job.store_counts)
    basis = RowIndex(rows, rows.rows["time_ms"], job.time_ms).describe_rows(
        np.array([numbers[offer_id] for offer_id in ends_ms]), period.start_ms, np.array(list(ends_ms.values()))
    )
    scope_indexes = {name: index for index, name in enumerate(table.store_counts)}
    scopes = np.array([scope_indexes.get(name, -1) for name in rows.segment_names])
    for index, offer_id in enumerate(table.offer_ids):
        summary = summaries.get(offer_id, OfferSummary())
        _write_summary(summary, table, index, scopes)
        stored_count = summary.basis.row_count + summary.basis.excluded_row_count
        if stored_count > basis["stored_count"][index]:  # Any store may have owned the evicted rows.
            basis["stored_count"][index], basis["owner_count"][index] = stored_count, MAX_OWNER_COUNT
            basis["owner_checksum"][index] = basis["exclusion_checksum"][index]
        if summary.evidence_time_ms is None or ends_ms[offer_id] == job.time_ms:
            basis["end_ms"][index] = 0
    evaluation.fill_chain_cells(table)
    evaluation.fill_gains(table, runs)
    period = replace(period, estimates=tables.encode_table(table), basis=basis.tobytes())
    return Results(job.time_ms, (period,), period.estimates, migrated_points=points)


def _infer_runs(catalogue: Catalogue, summaries: Mapping[str, OfferSummary], start_ms: int, end_ms: int) -> list[Run]:
    """The dates of pauses and of earlier campaigns were not stored, so such an offer ends with its last evidence.

    A retired offer has lost its name and its value. It is recorded as paused with the value 0, and so has no rank.
    """
    runs = list_runs(catalogue, start_ms, end_ms)
    scheduled, offers = {run.offer_id: run for run in runs}, {offer.offer_id: offer for offer in catalogue.offers}
    runs = [run for run in runs if not run.is_paused]
    for offer_id, summary in summaries.items():
        run = scheduled.get(offer_id)
        if summary.evidence_time_ms is None or (run is not None and not run.is_paused):
            continue
        last_ms = min(summary.evidence_time_ms + 1, end_ms)
        whole = create_run(offers.get(offer_id, Offer(offer_id, value=0.0)), 0.0)
        if offer_id not in offers:
            runs.append(replace(whole, is_paused=True, start_ms=start_ms, end_ms=end_ms))
            continue
        first_ms = whole.start_ms if start_ms < whole.start_ms < last_ms else min(start_ms, last_ms - 1)
        runs.append(replace(whole, is_paused=False, start_ms=first_ms, end_ms=last_ms))
        if run is not None and last_ms < run.end_ms:
            runs.append(replace(run, start_ms=last_ms))
    return runs


def _write_summary(summary: OfferSummary, table: tables.Table, index: int, scopes: np.ndarray) -> None:
    """`scopes` has the table's scope of each segment index, or -1."""
    cells = np.frombuffer(summary.cells, CELL_DTYPE)
    cells = cells[scopes[cells["segment_index"]] >= 0]
    rates = [np.exp(cells[name].astype(float)) for name in ("log_rate", "log_lower", "log_upper")]
    table.cells[: tables.LOG_SD + 1, scopes[cells["segment_index"]], index] = [*rates, cells["log_sd"]]
    table.cells[tables.HAS_EVIDENCE, scopes[cells["segment_index"]], index] = cells["has_evidence"]
    table.offers["delay_log_sd"][index] = summary.delay_log_sd
    if summary.evidence_time_ms is not None:
        table.offers["evidence_time_s"][index] = summary.evidence_time_ms / 1000
