"""The figures of one storm, and the check of the server's totals."""

import dataclasses
from collections import Counter
from collections.abc import Sequence

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from benchmarks.storm.exchanges import Exchange, OfferTotals, sum_increments
from benchmarks.storm.generator import PHASES, LoadResult
from fedbandit.protocol.aggregation import AggregatorConnection
from fedbandit.simulation.cohort_audit import audit_cohorts, read_cohorts


def summarize_load(result: LoadResult, store_count: int) -> dict[str, object]:
    if len(result.records) != store_count:
        message = f"{len(result.records)} of {store_count} stores were acknowledged: {dict(result.error_counts)}"
        raise AssertionError(message)
    times_s = _get_times_s(result)
    scheduled_s, finished_s, durations_s = times_s[:, 0], times_s[:, -1], np.diff(times_s)
    p50_s, p99_s, max_s = np.quantile(finished_s - scheduled_s, [0.5, 0.99, 1]).tolist()
    start_s, end_s = find_main_period_s(result)
    slowest = np.flatnonzero(finished_s - scheduled_s >= p99_s)
    slowest_records = [result.records[index] for index in slowest]
    return {
        "p50_s": p50_s,
        "p99_s": p99_s,
        "max_s": max_s,
        "acknowledged_count": store_count,
        # Until the last store starts, since later gaps are the stores' backoff.
        "longest_gap_s": np.diff(np.sort(finished_s.clip(max=scheduled_s.max())), prepend=start_s).max().item(),
        "goodput_per_s": 0.9 * store_count / (end_s - start_s),
        # From the 10th to the 90th percentile, so without the round trips that precede the first acknowledgement.
        "steady_goodput_per_s": 0.8 * store_count / (end_s - np.quantile(finished_s, 0.1).item()),
        "error_counts": dict(result.error_counts),
        "generator_p99_start_lag_s": np.quantile(durations_s[:, 0], 0.99).item(),
        "generator_cpu_s": result.cpu_s,
        "phase_p50_p99_s": _summarize_phases(durations_s, [0.5, 0.99]),
        "phase_half_90_all_finished_s": _summarize_phases(times_s[:, 1:] - start_s, [0.5, 0.9, 1]),
        "slowest_percent": {
            "phase_mean_s": dict(zip(PHASES, durations_s[slowest].mean(axis=0).round(3).tolist(), strict=True)),
            "hedged_share": np.mean([record.hedge_count > 0 for record in slowest_records]).item(),
            "failed_share": np.mean([record.failure_count > 0 for record in slowest_records]).item(),
            "first_url_counts": dict(Counter(record.first_url for record in slowest_records).most_common(3)),
        },
    }


def find_main_period_s(result: LoadResult) -> tuple[float, float]:
    """From the first store until 90% have finished. The last ones are in backoff while the server is idle."""
    times_s = _get_times_s(result)
    return times_s[:, 0].min().item(), np.quantile(times_s[:, -1], 0.9).item()


def _get_times_s(result: LoadResult) -> np.ndarray:
    return np.array([record[: 1 + len(PHASES)] for record in result.records])


def _summarize_phases(values_s: np.ndarray, probabilities: list[float]) -> dict[str, list[float]]:
    return dict(zip(PHASES, np.quantile(values_s, probabilities, axis=0).T.round(3).tolist(), strict=True))


def summarize_period(result: LoadResult, start_s: float, end_s: float) -> dict[str, float]:
    """Return the latency of the stores that start in the period, and the rate of acknowledgements in it."""
    scheduled_s, finished_s = _get_times_s(result)[:, [0, -1]].T
    latencies_s = (finished_s - scheduled_s)[(start_s <= scheduled_s) & (scheduled_s < end_s)]
    p50_s, p99_s = np.quantile(latencies_s, [0.5, 0.99]).tolist()
    acknowledged_count = np.count_nonzero((start_s <= finished_s) & (finished_s < end_s))
    return {"p50_s": p50_s, "p99_s": p99_s, "acknowledged_per_s": float(acknowledged_count / (end_s - start_s))}


def check_totals(exchanges: Sequence[Exchange], merged_count: int, totals: OfferTotals) -> None:
    compare_totals(len(exchanges), sum_increments(each.increment for each in exchanges), merged_count, totals)


def compare_totals(acknowledged_count: int, expected: OfferTotals, merged_count: int, totals: OfferTotals) -> None:
    if merged_count != acknowledged_count:
        raise AssertionError(f"{acknowledged_count} increments were acknowledged, but {merged_count} were merged")
    if totals != expected:
        raise AssertionError("the server's totals differ from the sum of the acknowledged increments")


def unmask_exchanges(
    exchanges: Sequence[Exchange], connection: AggregatorConnection, private_key: X25519PrivateKey
) -> list[Exchange]:
    """Audit the cohorts, and replace each masked increment by what it contributes to the totals."""
    sealed = {exchange.digest: exchange.increment for exchange in exchanges}
    audit = audit_cohorts(list(read_cohorts(connection)), sealed, private_key)
    if audit.violations:
        raise AssertionError(f"the audit of the cohorts failed: {audit.violations[:5]}")
    return [dataclasses.replace(exchange, increment=audit.contributions[exchange.digest]) for exchange in exchanges]
