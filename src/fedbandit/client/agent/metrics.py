"""The store's status in Prometheus's text format. No metric depends on an outcome, so they may leave the store."""

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from fedbandit.client.results import StoreStatus
from fedbandit.protocol.version import VERSION

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_PREFIX = "fedbandit_store"


class _StatusCollector(Collector):
    def __init__(self, status: StoreStatus) -> None:
        self._status = status

    def collect(self) -> list[Metric]:
        status = self._status
        view_age_s = float("inf") if status.view_age_s is None else status.view_age_s
        gauges = (
            ("view_age_seconds", "The age of the view; +Inf before the first one.", view_age_s),
            ("acknowledged_sequence", "The last acknowledged increment.", status.acknowledged_sequence),
            (
                "increment_pending",
                "1 while an increment awaits its acknowledgement.",
                status.pending_sequence is not None,
            ),
            ("budget_exhausted", "1 if the budget pays for no further increment.", status.is_budget_exhausted),
            ("error", "1 while the status has a last_error.", status.last_error is not None),
            ("storage_error", "1 while the state cannot be saved.", status.storage_error is not None),
        )
        return [
            InfoMetricFamily(_PREFIX, "The store and its client.", {"store_id": status.store_id, "version": VERSION}),
            CounterMetricFamily(f"{_PREFIX}_checkouts", "Since the state was created.", status.decision_count),
            *(GaugeMetricFamily(f"{_PREFIX}_{name}", help_text, value) for name, help_text, value in gauges),
        ]


def format_metrics(status: StoreStatus) -> bytes:
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    return generate_latest(registry)
