"""From runs and the segments' rates to a table: the chain-wide rates, and the gains.

The segments' errors are added as if they were fully correlated, because their estimates share evidence.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedbandit.coordinator.results import tables
from fedbandit.coordinator.results.records import Run
from fedbandit.coordinator.results.tables import CHAIN, LOG_SD, RATE, SERVED_SHARE, UPPER, Table
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.protocol.catalogue import compute_segment_shares

MAX_INSTANT_COUNT = 96
"""If the served offers change more often within a period, its gain is sampled at this many equally spaced times."""
MAX_CORRECTION_MS = 300_000
"""A value that is replaced this soon counts as mistyped."""


class _Runs(NamedTuple):
    offers: IndexArray
    values: FloatArray
    starts_s: FloatArray
    ends_s: FloatArray
    is_paused: BoolArray
    served_shares: FloatArray
    """By segment and run, the share of the stores that serve it."""


def create_table(runs: Sequence[Run], store_counts: Mapping[str, int]) -> Table:
    """Return a table without rates. Its offers are in the order of their first runs."""
    last_runs = {run.offer_id: run for run in runs}
    offer_ids, count = list(last_runs), len(last_runs)
    columns = _list_columns(runs, offer_ids, list(store_counts))
    run_s = _measure_runs_s(columns, *_list_instants(columns))
    served_s, is_served = run_s * ~columns.is_paused, ~columns.is_paused

    offers = np.zeros(count, tables.OFFER_DTYPE)
    offers["served_s"] = np.bincount(columns.offers, served_s, count)
    offers["paused_s"] = np.bincount(columns.offers, run_s - served_s, count)
    offers["first_served_s"], offers["last_served_s"], offers["evidence_time_s"] = np.inf, -np.inf, -np.inf
    np.minimum.at(offers["first_served_s"], columns.offers[is_served], columns.starts_s[is_served])
    np.maximum.at(offers["last_served_s"], columns.offers[is_served], columns.ends_s[is_served])
    offers["outcome_window_s"] = [run.outcome_window_s for run in last_runs.values()]
    weights = _weigh_runs(columns, served_s)
    offers["value"] = np.bincount(columns.offers, weights * columns.values, count)

    cells, counts = tables.create_cells(1 + len(store_counts), count), np.array(list(store_counts.values()))
    cells[SERVED_SHARE, 1:] = _average_served_shares(columns, weights, count)
    cells[SERVED_SHARE, 0] = counts @ cells[SERVED_SHARE, 1:] / max(counts.sum(), 1)
    scopes, names = {CHAIN: int(counts.sum()), **store_counts}, [run.name for run in last_runs.values()]
    return Table(offer_ids, names, offers, scopes, cells, np.zeros((len(scopes), len(tables.GAIN_FIELDS))))


def fill_chain_cells(table: Table) -> None:
    """A chain-wide rate is the mean over the checkouts that can get the offer and whose segment has an estimate."""
    cells, counts = table.cells, np.array(list(table.store_counts.values()))[1:, None]
    cells[SERVED_SHARE, 0] = (counts * cells[SERVED_SHARE, 1:]).sum(axis=0) / max(counts.sum(), 1)
    cells[: LOG_SD + 1, cells[SERVED_SHARE] == 0] = np.nan
    weights = counts * cells[SERVED_SHARE, 1:] * np.isfinite(cells[RATE, 1:])
    cells[: LOG_SD + 1, 0] = divide_rate_sums(weigh_rates(cells[:, 1:], weights).sum(axis=1), weights.sum(axis=0))
    cells[tables.HAS_EVIDENCE, 0] = table.has_evidence
    cells[tables.INCREMENT_COUNT :, 0] = cells[tables.INCREMENT_COUNT :, 1:].sum(axis=1)


def weigh_rates(cells: FloatArray, weights: FloatArray) -> FloatArray:
    """Return the terms of a weighted mean of the first four fields. `weights` is 0 where they are NaN."""
    terms = np.nan_to_num(cells[: LOG_SD + 1])
    terms[LOG_SD] *= terms[RATE]
    return np.asarray(terms * weights)


def divide_rate_sums(sums: FloatArray, weights: FloatArray) -> FloatArray:
    with np.errstate(invalid="ignore"):
        return np.concatenate([sums[: UPPER + 1] / weights, sums[LOG_SD:] / sums[RATE]])


def fill_gains(table: Table, runs: Sequence[Run]) -> None:
    """Compare each segment's leading offer with a uniform choice among the offers that were served at the same time.

    A time counts only if at least half of its offers have evidence.
    """
    columns = _list_columns(runs, table.offer_ids, list(table.store_counts)[1:])
    times_s, durations_s = _list_instants(columns)
    weights = _weigh_runs(columns, _measure_runs_s(columns, times_s, durations_s) * ~columns.is_paused)
    store_shares = _average_served_shares(columns, weights, len(table.offer_ids))
    eligible_shares = np.minimum(table.cells[SERVED_SHARE, 1:] / np.maximum(store_shares, 1e-300), 1.0)
    shares = columns.served_shares * eligible_shares[:, columns.offers]
    if len(times_s) > MAX_INSTANT_COUNT:
        step_s = durations_s.sum() / MAX_INSTANT_COUNT
        times_s = times_s[np.searchsorted(np.cumsum(durations_s), step_s * (np.arange(MAX_INSTANT_COUNT) + 0.5))]
        durations_s = np.full(MAX_INSTANT_COUNT, step_s)
    values = np.where(shares > 0, columns.values * table.cells[RATE, 1:][:, columns.offers], np.nan)
    errors = values * table.cells[LOG_SD, 1:][:, columns.offers]
    is_estimated = (table.has_evidence & np.isfinite(table.cells[RATE, 0]))[columns.offers]
    counts = np.array(list(table.store_counts.values()))[1:]
    table.gains[:] = 0.0
    for time_s, duration_s in zip(times_s, durations_s, strict=True):
        is_served = ~columns.is_paused & (columns.starts_s <= time_s) & (time_s < columns.ends_s)
        if is_served.sum() <= 2 * is_estimated[is_served].sum():
            served = values[:, is_served], errors[:, is_served], shares[:, is_served]
            gains = _compare_offers(*served)
            table.gains[1:] += duration_s * gains
            table.gains[0] += duration_s * (counts @ gains) / max(counts @ gains[:, 0], 1)


def _compare_offers(values: FloatArray, errors: FloatArray, shares: FloatArray) -> FloatArray:
    """Return `GAIN_FIELDS` by segment for one second. An offer without evidence counts by its prior, and can lead.

    A checkout's leading offer is the best that it can get. The offers' limits are taken to be independent.
    """
    shares = shares * np.isfinite(values)
    has_choice = np.count_nonzero(shares, axis=1) > 1  # A single error cancels.
    values, errors = np.nan_to_num(values), np.nan_to_num(errors) * has_choice[:, None]
    order = np.argsort(-values, axis=1, kind="stable")
    values, errors, shares = (np.take_along_axis(each, order, axis=1) for each in (values, errors, shares))
    leading_shares = -np.diff(np.cumprod(1 - shares, axis=1), axis=1, prepend=1.0)
    serving_shares = 1 - (1 - shares).prod(axis=1, keepdims=True)
    uniform_shares = shares / (1 + shares.sum(axis=1, keepdims=True) - shares)  # Over itself and its expected rivals.
    uniform_shares *= serving_shares / np.maximum(uniform_shares.sum(axis=1, keepdims=True), 1e-300)
    leading, uniform = ((each * values).sum(axis=1) for each in (leading_shares, uniform_shares))
    leading_error, uniform_error = (np.linalg.norm(each * errors, axis=1) for each in (leading_shares, uniform_shares))
    gains = np.column_stack([np.ones(len(values)), leading, uniform, leading_error, uniform_error])
    return np.asarray(gains * (leading > 0)[:, None])


def _list_columns(runs: Sequence[Run], offer_ids: Sequence[str], segment_names: Sequence[str]) -> _Runs:
    offer_indexes = {offer_id: index for index, offer_id in enumerate(offer_ids)}
    served_shares = np.ones((len(segment_names), len(runs)))
    for index, run in enumerate(runs):
        if run.segments or run.served_shares is not None:
            served_shares[:, index] = compute_segment_shares(run.segments, run.served_shares, segment_names)
    return _Runs(
        np.array([offer_indexes[run.offer_id] for run in runs], np.intp),
        _correct_values(runs),
        np.array([run.start_ms for run in runs], float) / 1000,
        np.array([run.end_ms for run in runs], float) / 1000,
        np.array([run.is_paused for run in runs], bool),
        served_shares,
    )


def _correct_values(runs: Sequence[Run]) -> FloatArray:
    """Return each run's value, or the one that replaced it within `MAX_CORRECTION_MS`."""
    values: dict[tuple[str, int], float] = {}
    for run in sorted(runs, key=lambda run: -run.start_ms):
        is_short = run.end_ms - run.start_ms <= MAX_CORRECTION_MS
        values[run.offer_id, run.start_ms] = (
            values.get((run.offer_id, run.end_ms), run.value) if is_short else run.value
        )
    return np.array([values[run.offer_id, run.start_ms] for run in runs], float)


def _measure_runs_s(runs: _Runs, times_s: FloatArray, durations_s: FloatArray) -> FloatArray:
    """Return the time within each run in which some offer is served. The arguments are those of `_list_instants`."""
    elapsed_s = np.append(0.0, np.cumsum(durations_s))
    return np.asarray(
        elapsed_s[np.searchsorted(times_s, runs.ends_s)] - elapsed_s[np.searchsorted(times_s, runs.starts_s)]
    )


def _weigh_runs(runs: _Runs, served_s: FloatArray) -> FloatArray:
    """Return each run's share of its offer's served time, or equal shares if there is none."""
    weights = np.where(np.bincount(runs.offers, served_s)[runs.offers] > 0, served_s, 1.0)
    return np.asarray(weights / np.bincount(runs.offers, weights)[runs.offers])


def _average_served_shares(runs: _Runs, weights: FloatArray, offer_count: int) -> FloatArray:
    """Return, by segment and offer, the share of the stores that serve it."""
    shares = [np.bincount(runs.offers, weights * each, offer_count) for each in runs.served_shares]
    return np.reshape(shares, (len(shares), offer_count))


def _list_instants(runs: _Runs) -> tuple[FloatArray, FloatArray]:
    """Return the start and the duration of each time span in which some offer is served and no run starts or ends."""
    times_s = np.unique([runs.starts_s, runs.ends_s])
    starts_s, ends_s = np.sort(runs.starts_s[~runs.is_paused]), np.sort(runs.ends_s[~runs.is_paused])
    is_served = np.searchsorted(starts_s, times_s[:-1], "right") > np.searchsorted(ends_s, times_s[:-1], "right")
    return times_s[:-1][is_served], np.diff(times_s)[is_served]
