"""Prometheus metrics. Their labels are bounded: none names a store or an offer, and there are at most 64 gateways."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.server.replica_status import GatewayLinks, ReplicaStatus


@dataclass(eq=False)
class Scrape(Collector):
    chain: ChainStatus
    replica: ReplicaStatus
    clock_offset_s: float
    round_count: int
    response_counts: Mapping[int, int]

    def encode_metrics(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        return generate_latest(registry)

    def collect(self) -> Iterator[Metric]:
        for name, description, value in self._list_gauges():
            if value is not None:
                yield GaugeMetricFamily(f"fedbandit_{name}", description, value)
        yield CounterMetricFamily("fedbandit_merged_increments", "Increments merged.", self.chain.merged_count)
        yield CounterMetricFamily(
            "fedbandit_out_of_range_cohorts", "Cohorts whose sums were dropped.", self.chain.out_of_range_cohort_count
        )
        yield CounterMetricFamily("fedbandit_commit_rounds", "Batches and quorum reads.", self.round_count)
        responses = CounterMetricFamily("fedbandit_responses", "Responses of this replica.", labels=["status"])
        for status, count in sorted({200: 0, 401: 0, 409: 0, 503: 0, **self.response_counts}.items()):
            responses.add_metric([str(status)], count)
        yield responses
        stores = self.chain.stores
        yield _count_stores("last_contact", "the age of their last view", stores.counts_by_last_contact)
        yield _count_stores("budget_left", "the budget that they have left", stores.budget.store_counts_by_left)
        yield from _describe_gateways(self.replica.gateways)

    def _list_gauges(self) -> list[tuple[str, str, float | None]]:
        chain, replica, stores = self.chain, self.replica, self.chain.stores
        budget = stores.budget
        exhaustion_s = budget.exhaustion_s or math.inf
        return [
            ("replica_available", "1 if this replica has a quorum and serves stores.", replica.is_available),
            ("replica_leader", "1 if this replica leads the log.", replica.is_leader),
            ("certificate_expiry_timestamp_seconds", "Expiry of the certificate.", replica.certificate_expiry_s),
            ("clock_offset_seconds", "This replica's clock minus logged time.", self.clock_offset_s),
            ("epoch", "Rises with a restore or a forced start.", chain.epoch),
            ("log_position", "The last log position that this replica applied.", chain.position),
            ("estimates_timestamp_seconds", "The estimator's last complete run.", chain.estimates_time_s),
            ("estimator_running", "0 if the estimator fails, or is stale.", chain.estimator_state == "running"),
            ("offers_estimated", "Active offers that have trusted evidence.", chain.estimated_offer_count),
            ("pending_increments", "Masked increments that wait for their cohort.", chain.pending_count),
            ("pending_age_seconds", "How long the oldest of them has waited.", chain.pending_age_s),
            ("settings_unsaved", "1 while the replica cannot write settings_path.", bool(replica.settings_error)),
            ("replaying_batches", "1 until the epoch has read the aggregator's batches.", replica.is_replaying_batches),
            ("offers_active", "Offers that can be shown now.", chain.active_offer_count),
            ("offers_suspended", "Capped offers that get no grants since a restore.", chain.suspended_offer_count),
            ("stores_enrolled", "Enrolled stores, revoked ones included.", stores.enrolled_count),
            ("stores_revoked", "Stores without a valid token.", stores.revoked_count),
            ("stores_excluded", "Stores that the estimator ignores.", stores.excluded_count),
            ("stores_silent", "Stores enrolled and without a view for a day.", stores.counts_by_condition["silent"]),
            ("stores_outdated_catalogue", "Stores yet to confirm their offers.", stores.outdated_catalogue_count),
            ("budget_left_ratio", "Fraction of the privacy budget left in stores that share.", budget.left_fraction),
            ("budget_exhaustion_timestamp_seconds", "When the budget runs out.", exhaustion_s),
        ]


def _describe_gateways(gateways: Sequence[GatewayLinks]) -> list[GaugeMetricFamily]:
    def create_family(name: str, description: str, *labels: str) -> GaugeMetricFamily:
        return GaugeMetricFamily(f"fedbandit_gateway_{name}", description, labels=["gateway", *labels])

    workers = create_family("workers", "The gateway's workers that use this replica.")
    holds = create_family("held_downloads", "The downloads that those workers hold.")
    expiry = create_family("certificate_expiry_timestamp_seconds", "Expiry of the gateway's certificate.")
    info = create_family("info", "The version that the gateway runs.", "version")
    for gateway in gateways:
        workers.add_metric([gateway.name], gateway.worker_count)
        holds.add_metric([gateway.name], gateway.held_count)
        if gateway.certificate_expiry_s is not None and gateway.version is not None:
            expiry.add_metric([gateway.name], gateway.certificate_expiry_s)
            info.add_metric([gateway.name, gateway.version], 1)
    return [workers, holds, expiry, info]


def _count_stores(name: str, description: str, counts: Mapping[str, int]) -> Metric:
    family = GaugeMetricFamily(f"fedbandit_stores_by_{name}", f"Stores by {description}.", labels=["range"])
    for label, count in counts.items():
        family.add_metric([label], count)
    return family
