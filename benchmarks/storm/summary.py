"""The figures of one storm, and the check of the server's totals."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from benchmarks.storm.exchanges import Exchange, OfferTotals, sum_increments
from benchmarks.storm.generator import LoadResult
from fedbandit.protocol.aggregation import AggregatorConnection
from fedbandit.simulation.cohort_audit import audit_cohorts, read_cohorts


def summarize_load(result: LoadResult, store_count: int) -> dict[str, object]:
    if len(result.finished_s) != store_count:
        message = f"{len(result.finished_s)} of {store_count} stores were acknowledged: {dict(result.error_counts)}"
        raise AssertionError(message)
    finished_s = np.array(result.finished_s)
    p50_s, p99_s, max_s = np.quantile(finished_s - result.scheduled_s, [0.5, 0.99, 1]).tolist()
    return {
        "p50_s": p50_s,
        "p99_s": p99_s,
        "max_s": max_s,
        "acknowledged_count": store_count,
        # Until the last store starts, since later gaps are the stores' backoff.
        "longest_gap_s": np.diff(np.sort(finished_s.clip(max=max(result.scheduled_s))), prepend=min(result.scheduled_s))
        .max()
        .item(),
        # Up to the 90th percentile: the last stores are in backoff while the server is idle.
        "goodput_per_s": 0.9 * store_count / (np.quantile(finished_s, 0.9).item() - min(result.scheduled_s)),
        "error_counts": dict(result.error_counts),
        "generator_p99_start_lag_s": np.quantile(result.start_lags_s, 0.99).item(),
        "generator_cpu_s": result.cpu_s,
    }


def summarize_period(result: LoadResult, start_s: float, end_s: float) -> dict[str, float]:
    """Return the latency of the stores that start in the period, and the rate of acknowledgements in it."""
    scheduled_s, finished_s = np.array(result.scheduled_s), np.array(result.finished_s)
    latencies_s = (finished_s - scheduled_s)[(start_s <= scheduled_s) & (scheduled_s < end_s)]
    p50_s, p99_s = np.quantile(latencies_s, [0.5, 0.99]).tolist()
    acknowledged_count = np.count_nonzero((start_s <= finished_s) & (finished_s < end_s))
    return {"p50_s": p50_s, "p99_s": p99_s, "acknowledged_per_s": float(acknowledged_count / (end_s - start_s))}


def check_totals(exchanges: Sequence[Exchange], merged_count: int, totals: OfferTotals) -> None:
    if merged_count != len(exchanges):
        raise AssertionError(f"{len(exchanges)} increments were acknowledged, but {merged_count} were merged")
    if totals != sum_increments(exchange.increment for exchange in exchanges):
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
