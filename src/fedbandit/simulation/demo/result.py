"""The outcome of a demo, which `--json` writes and the report shows."""

from dataclasses import dataclass

from fedbandit.simulation.demo.audit import CheckResult
from fedbandit.simulation.demo.campaign import Conditions, Interval
from fedbandit.simulation.demo.timeline import Quantiles, Sample


@dataclass(frozen=True)
class RegretCurve:
    times_s: list[float]
    regret_per_store: list[float]


@dataclass(frozen=True, kw_only=True)
class DemoResult:
    """Times are campaign seconds since the start. `decisions_per_s` and `max_lag_s` are in real seconds."""

    store_process_count: int
    replica_count: int
    decisions_per_s: float
    acknowledged_count: int
    merged_count: int
    violation_count: int
    learners: dict[str, dict[str, float]]
    decision_count: int
    shared_decision_count: int
    offline_decision_count: int
    lost_acknowledgement_count: int
    backlog_count: int
    """Stores of the regional outage that began an upload within 10 real seconds of its end."""
    in_flight_count: int
    """Increments that had been sent and had no final answer when the leader was killed."""
    max_lag_s: float
    max_call_duration_s: float
    """The longest call on the decision path, in real seconds, including its waits for a core."""
    upload_duration_s: Quantiles
    """From an increment's first request until its final answer."""
    store_cpu_ms_per_s: float
    """The mean over the store processes, per real second."""
    peak_pss_bytes: int
    workload_name: str
    log_backend: str
    epsilon: float
    conditions: Conditions
    campaign_duration_s: float
    time_scale: float
    min_download_interval_s: float
    regional_outage: Interval
    leader_outage: Interval
    checks: list[CheckResult]
    regret_curves: dict[str, RegretCurve]
    upload_counts: list[int]
    """Merged increments in equal parts of the campaign."""
    samples: list[Sample]
