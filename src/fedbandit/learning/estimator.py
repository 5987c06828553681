"""From the evidence table to one model per segment."""

from dataclasses import dataclass, replace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.cohorts import SINGLE_STORE_RULE, CohortRule
from fedbandit.learning.demand.match_levels import plan_level_demands
from fedbandit.learning.demand.request import Request, plan_request
from fedbandit.learning.demand.supply import estimate_usable_share
from fedbandit.learning.estimation import match_levels
from fedbandit.learning.estimation.delays import fit_view_delays
from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable
from fedbandit.learning.estimation.fit import Fit, fit_chain
from fedbandit.learning.estimation.mix_record import MixRecord, update_record
from fedbandit.learning.estimation.rows import prepare_table, select_offers
from fedbandit.learning.estimation.structure import compute_search_share
from fedbandit.learning.estimation.summary import RateSummary, summarize_rates
from fedbandit.learning.view.demand import get_slot_levels
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import Prior
from fedbandit.privacy.budget import compute_cohort_noise_factor
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT


@dataclass(frozen=True, slots=True)
class Estimate:
    models: list[SegmentModel]
    fit: Fit
    request: Request
    cohort_rules: list[CohortRule]
    mix_record: MixRecord


def estimate_models(table: EvidenceTable, chain: ChainDescription, previous: Fit | None) -> Estimate | None:
    """A pure function. `previous` is a warm start. Return None if the catalogue has no current offer."""
    offers = select_offers(table, chain.catalogue, chain.now_s)
    if not len(current := np.flatnonzero(offers.end_s > chain.now_s)):
        return None
    if not len(table):  # No pass would move a warm start to a new `prior_rate`, or undo an excluded store.
        previous = None
    prepared = prepare_table(table, offers, chain, previous.prepared if previous else None)
    rows = prepared.rows
    fit = replace(fit_chain(rows, offers, chain, previous), prepared=prepared)
    fit = _add_levels(fit, table, chain, previous)
    request = plan_request(fit, chain, compute_cohort_noise_factor(1.0) if chain.is_aggregated else 1.0)
    demands = tuple(demand.select_offers(current) for demand in request.demands)
    level_demands = tuple(each.select_offers(current) for each in plan_level_demands(fit, chain, request.demands[0]))
    fit = replace(fit, demand_history=request.history)
    priors = build_priors(fit, request.resolved_share, chain.now_s, chain.store_count)
    numbers, interval_s = offers.numbers[current], request.download_interval_s
    models = [
        SegmentModel(numbers, prior.select_offers(current), demands + level_demands, interval_s) for prior in priors
    ]
    request = request._replace(demands=demands, resolved_share=request.resolved_share[current])
    shares = prepared.share_record
    current_mix = MixRecord(shares.store_shares, shares.cohort_shares, fit.mix.statistics, fit.mix.offers.statistics)
    mix_record = update_record(chain.mix_record, current_mix)
    return Estimate(models, fit, request, [SINGLE_STORE_RULE] * len(models), mix_record)


def _add_levels(fit: Fit, table: EvidenceTable, chain: ChainDescription, previous: Fit | None) -> Fit:
    table = table[get_slot_levels(table["slot_id"]) >= 0]
    earlier = previous.prepared_levels if previous and previous.prepared else None  # Both are outdated together.
    prepared = prepare_table(table, fit.offers, chain, earlier, names_levels=True)
    if not match_levels.is_matching(prepared):
        return replace(fit, prepared_levels=prepared, levels=None)
    rows, structure = prepared.rows, fit.structure
    log_rates = fit.paths.log_rate[fit.paths.find_time_bins(rows.times_s), rows.segments, rows.offers]
    rates = np.exp(log_rates + fit.cycles.get_log_factors(rows.times_s, rows.offers)) * fit.delays.get_row_shares(rows)
    levels = match_levels.fit_levels(rows, rates, structure.spread + structure.level_variance, fit.paths.offer_variance)
    return replace(fit, prepared_levels=prepared, levels=levels)


def summarize_estimate(estimate: Estimate, chain: ChainDescription) -> RateSummary:
    assert estimate.fit.prepared is not None
    fit = estimate.fit
    priors = build_priors(fit, np.zeros(len(fit.offers.numbers)), chain.now_s, chain.store_count)
    usable_share = estimate_usable_share(fit, estimate.fit.prepared, chain)
    # A young chain has not shown that changes of all rates are as rare as the model assumes.
    rows = estimate.fit.prepared.rows
    stable_days = max((chain.now_s - rows.times_s.min(initial=chain.now_s)) / DAY_S, constants.MIN_STABLE_DAYS)
    hazard_per_day = max(1 / stable_days, constants.SHOCK_HAZARD_PER_DAY)
    summary = summarize_rates(fit, rows, priors, chain.store_count, chain.now_s, usable_share, hazard_per_day)
    return summary.select_offers(np.isin(summary.numbers, estimate.models[0].offer_numbers))


def build_priors(fit: Fit, resolved_share: FloatArray, now_s: float, store_count: int) -> list[Prior]:
    """Return each segment's prior. `resolved_share` is the part of each mean's error that is pending."""
    paths, structure, dynamics = fit.paths, fit.structure, fit.paths.dynamics
    error = paths.offer_variance + paths.segment_variance
    log_paths = paths.log_rate + paths.offer_variance / 2 - np.log1p(-structure.zero_probability)
    jumps = (np.diff(paths.offer, axis=0) * np.minimum(paths.steps.jump_probability, 1)).sum(axis=0)
    store_variance = structure.store_variance + constants.STORE.path_step_share / 2 * np.minimum(jumps**2, 1.0)

    # A walk that is known with the variance V lags by about V over its drift, and stores must follow that part alone.
    shocks_per_day = float(paths.steps.shock_variance.sum(axis=0).mean()) / (1 + (now_s - paths.bin_start_s[0]) / DAY_S)
    drift_per_day = dynamics.drift_per_day + dynamics.segment_drift_per_day + shocks_per_day
    log_revenue = paths.offer[-1] + np.log(fit.offers.values)
    lag_s = DAY_S * float(np.median(error[:, log_revenue >= np.quantile(log_revenue, 0.8)])) / drift_per_day
    lag_share = lag_s / (lag_s + constants.STORE.max_horizon_s / 2)
    unexplained_share = constants.STORE.path_step_share + (1 - constants.STORE.path_step_share) * lag_share

    # Stores leave it to a large chain to confirm an offer's outliers. A small one sees too few stores to rule them out.
    size_share = compute_search_share(store_count)
    outliers = structure.niche_probability
    outliers = outliers**2 / (outliers + constants.FAULTY_SHARE * size_share**2)
    delays = fit_view_delays(fit.delays, fit.offers.window_s)
    has_ended = fit.offers.end_s <= now_s
    level_counts = fit.levels.list_counts(has_ended) if fit.levels else np.zeros((2, MATCH_LEVEL_COUNT, len(outliers)))
    return [
        Prior(
            time_s=now_s,
            bin_start_s=paths.bin_start_s,
            log_path=log_paths[:, segment],
            mean_variance=error[segment],
            pending_variance=resolved_share * paths.offer_variance,
            store_variance=store_variance,
            zero_probability=structure.zero_probability,
            outlier_probability=np.maximum(outliers, constants.OUTLIER_PROBABILITY * (1 - size_share) ** 2),
            loadings=structure.loadings,
            cycle_profile=fit.cycles.profile,
            cycle_loadings=fit.cycles.loadings,
            level_variance=structure.level_variance + paths.level_variance,
            drift_variance_per_day=constants.STORE_DRIFT_VARIANCE_PER_DAY + unexplained_share * drift_per_day,
            level_drift_variance_per_day=dynamics.level_drift_per_day,
            rise_hazard_per_day=constants.STORE.rise_hazard_per_day
            * dynamics.jump_hazard_per_day
            / constants.JUMP_HAZARD_PER_DAY,
            tail_share=max(structure.tail_share, constants.TAIL_SHARE * (1 - size_share) / 2),
            level_counts=level_counts,
            **delays,
        )
        for segment in range(len(error))
    ]
