"""Audits a finished campaign, and compares its regret with that of the simulated learners."""

import numpy as np

from fedbandit.simulation.demo.audit import Evidence, audit_campaign
from fedbandit.simulation.demo.campaign import Campaign, Interval, count_chain_checkouts
from fedbandit.simulation.demo.comparators import LearnerOutcome
from fedbandit.simulation.demo.result import DemoResult, RegretCurve
from fedbandit.simulation.demo.run import Setup
from fedbandit.simulation.demo.timeline import Sample, compute_quantiles
from fedbandit.simulation.engine import Result, apply_caps
from fedbandit.simulation.fleet.history import REGRET_BUCKET_COUNT, StoreHistory
from fedbandit.simulation.workload import Workload

UPLOAD_BIN_COUNT = 72
BACKLOG_WINDOW_REAL_S = 10.0


def _summarize_fleet(evidence: Evidence, workload: Workload) -> LearnerOutcome:
    decisions = [store.history.decisions for store in evidence.stores]
    regret_by_bucket = np.array([summary.regret_by_bucket for summary in decisions])
    best_values = np.array([summary.best_value for summary in decisions])
    times_s = np.linspace(0, workload.duration_s, REGRET_BUCKET_COUNT + 1)
    curve = np.append(0.0, regret_by_bucket.mean(axis=0).cumsum())
    result = Result(regret_by_bucket.sum(axis=1), best_values, times_s, curve, {}, 0 * best_values)
    if workload.caps is not None:
        coupons = [evidence.coupons[offer.offer_id] for offer in evidence.offers]
        usage = np.array([(each.prints, each.rate_sum) for each in coupons], float).T
        progress = count_chain_checkouts(workload, times_s)
        result = apply_caps(workload, result, usage, progress, np.ones((1, workload.offer_count), bool))
    return LearnerOutcome.create(result)


def _count_uploads(histories: list[StoreHistory], duration_s: float) -> list[int]:
    """Count each increment at its first attempt that the coordinator acknowledged."""
    times_s = {
        upload.sealed_bytes: min(upload.time_s, duration_s)
        for history in histories
        for upload in reversed(history.uploads)
        if upload.acknowledgement
    }
    return [int(count) for count in np.histogram(list(times_s.values()), UPLOAD_BIN_COUNT, (0, duration_s))[0]]


def _count_backlog(campaign: Campaign, histories: list[StoreHistory]) -> int:
    outages, end_s = campaign.workload.outages, campaign.regional_outage.end_s
    window_s = BACKLOG_WINDOW_REAL_S * campaign.time_scale
    return sum(
        any(0 <= start_s - end_s < window_s for start_s, _ in histories[int(index)].upload_intervals)
        for index in np.unique(outages[outages[:, 2] == end_s, 0])
    )


def summarize_campaign(
    campaign: Campaign,
    setup: Setup,
    evidence: Evidence,
    samples: list[Sample],
    leader_outage: Interval,
    comparators: dict[str, LearnerOutcome],
) -> DemoResult:
    duration_s = campaign.workload.duration_s
    histories = [store.history for store in evidence.stores]
    decisions = [history.decisions for history in histories]
    outcomes = {"federated": (fleet := _summarize_fleet(evidence, campaign.workload))}
    # The simulator draws its own checkouts, whose number differs from the fleet's by chance.
    outcomes |= {name: outcome.scale_regret(fleet.best_value_per_store) for name, outcome in comparators.items()}
    checks = audit_campaign(evidence)
    uploads = [upload for history in histories for upload in history.uploads if upload.acknowledgement]
    intervals = [interval for history in histories for interval in history.upload_intervals]
    decision_count = sum(summary.decision_count for summary in decisions)
    return DemoResult(
        store_process_count=len(histories),
        replica_count=setup.replica_count,
        decisions_per_s=decision_count / (campaign.real_duration_s + max(item.end_lag_s for item in decisions)),
        acknowledged_count=len({upload.sealed_bytes for upload in uploads if not upload.is_reply_lost}),
        merged_count=evidence.totals.merged_count,
        violation_count=sum(check.violation_count for check in checks),
        learners={name: outcome.figures for name, outcome in outcomes.items()},
        decision_count=decision_count,
        shared_decision_count=sum(summary.shared_decision_count for summary in decisions),
        offline_decision_count=sum(summary.offline_decision_count for summary in decisions),
        lost_acknowledgement_count=sum(upload.is_reply_lost for upload in uploads),
        backlog_count=_count_backlog(campaign, histories),
        in_flight_count=sum(start_s < leader_outage.start_s < end_s for start_s, end_s in intervals),
        max_lag_s=max((sample.max_lag_s for sample in samples), default=0.0),
        max_call_duration_s=max(summary.max_call_duration_s for summary in decisions),
        upload_duration_s=compute_quantiles(np.array([end_s - start_s for start_s, end_s in intervals])),
        store_cpu_ms_per_s=1000 * float(np.mean([item.cpu_time_s for item in decisions])) / campaign.real_duration_s,
        peak_pss_bytes=max((sample.pss_bytes for sample in samples), default=0),
        workload_name=campaign.name,
        log_backend="etcd" if setup.replica_count > 1 else "embedded SQLite log",
        epsilon=setup.privacy.epsilon,
        conditions=setup.conditions,
        campaign_duration_s=duration_s,
        time_scale=campaign.time_scale,
        min_download_interval_s=setup.min_download_interval_s,
        regional_outage=campaign.regional_outage,
        leader_outage=leader_outage,
        checks=checks,
        regret_curves={
            name: RegretCurve(item.curve_time_s, item.curve_regret_per_store) for name, item in outcomes.items()
        },
        upload_counts=_count_uploads(histories, duration_s),
        samples=samples,
    )
