"""The chain's estimator: a pure function from privatized evidence and public facts to one model per segment."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.chain_size import compute_small_chain_weight
from fedbandit.learning.cohorts import CohortRule
from fedbandit.learning.demand import compute_demand, create_empty_demand
from fedbandit.learning.demand_inputs import build_demand_inputs
from fedbandit.learning.evidence import ChainDescription, EvidenceTable
from fedbandit.learning.faulty_stores import find_faulty_rows
from fedbandit.learning.fit import fit_rates
from fedbandit.learning.fit_result import Fit, OfferColumns
from fedbandit.learning.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S, SegmentModel, encode_model
from fedbandit.learning.observations import extract_observations
from fedbandit.learning.outliers import estimate_outliers
from fedbandit.learning.pacing import compute_exhaustion
from fedbandit.learning.prior import UNINFORMED_OUTLIER_PROBABILITY, Prior
from fedbandit.learning.segment_mixing import add_mixing_variance
from fedbandit.learning.small_chain import bound_store_variance
from fedbandit.learning.traffic_effect import remove_traffic_effect

DOWNLOAD_INTERVAL_PER_AGE = 0.1  # The suggested interval, over the time since the newest offer's first outcomes.
SUSPECTED_DOWNLOAD_INTERVAL_S = 60.0  # The longest interval, times the probability of an unconfirmed shift.
STORE_DRIFT_SHARE = 0.14  # The drift variance of a store-offer effect, relative to that of the segment mean.


@dataclass(frozen=True, slots=True)
class Estimate:
    models: list[bytes]
    """The encoded `SegmentModel` of each segment."""
    cohort_rules: list[CohortRule]
    """By segment. They apply to the stores that use secure aggregation."""
    fit: Fit
    """Passing it to the next call saves most of the iterations. It need not be stored."""


def estimate_models(table: EvidenceTable, chain: ChainDescription, previous: Fit | None = None) -> Estimate:
    offers = _list_offers(chain)
    store_count = chain.get_store_counts()
    rows = extract_observations(table, offers.number, len(store_count), chain.now_s)
    rows = rows.select_rows(~find_faulty_rows(rows))
    fit = fit_rates(rows, offers, chain, previous)
    outliers = estimate_outliers(remove_traffic_effect(rows, fit.traffic_effect), fit, offers, store_count.sum())
    interval_s = _suggest_download_interval_s(offers, chain.now_s, fit)
    if inputs := build_demand_inputs(chain, fit, outliers, offers, rows.eligibility, table, interval_s):
        demand = compute_demand(inputs)
    else:
        demand = create_empty_demand(len(offers.number), len(store_count), chain.budget_limit)
    evidence_time_s = np.full(len(offers.number), -np.inf)
    np.maximum.at(evidence_time_s, rows.offer, rows.time_s)
    # An offer that the chain can no longer check may be far better than its prior says, so stores search as if alone.
    # A small chain's probability is an upper bound already.
    search_weight = compute_exhaustion(chain, fit) * (1 - compute_small_chain_weight(store_count.sum()))
    outlier_probability = max(outliers.probability, search_weight * UNINFORMED_OUTLIER_PROBABILITY)
    priors = _build_priors(fit, demand.pending_variance, outlier_probability, store_count.sum())
    evidence_age_s, shift_history = chain.now_s - evidence_time_s, fit.shifts.history
    models = [
        encode_model(SegmentModel(offers.number, prior, segment_demand, evidence_age_s, interval_s, shift_history))
        for prior, segment_demand in zip(priors, demand.demands, strict=True)
    ]
    return Estimate(models, demand.cohort_rules, fit)


def _list_offers(chain: ChainDescription) -> OfferColumns:
    offers = sorted(
        (offer for offer in chain.catalogue.offers if offer.end_s is None or chain.now_s < offer.end_s),
        key=lambda offer: offer.number,
    )
    return OfferColumns(
        number=np.array([offer.number for offer in offers], dtype=np.int64),
        value=np.array([offer.value for offer in offers], dtype=np.float64),
        start_s=np.array([max(offer.start_s, chain.catalogue.campaign_start_s) for offer in offers], dtype=np.float64),
        end_s=np.array([offer.end_s or np.inf for offer in offers], dtype=np.float64),
        outcome_window_s=np.array([offer.outcome_window_s for offer in offers], dtype=np.float64),
        is_paused=np.array([offer.is_paused for offer in offers], dtype=np.bool_),
    )


def _build_priors(
    fit: Fit, pending_variance: FloatArray, outlier_probability: float, store_count: float
) -> list[Prior]:
    components, spread, factors, traffic_effect = fit.components, fit.spread, fit.factors, fit.traffic_effect
    log_rate = np.vstack([fit.compute_log_rates()[:, :, -1], components.intercept + fit.segment_level])
    new_offer_variance = np.full_like(fit.segment_level, components.offer_variance + components.segment_variance)
    variance = np.vstack([fit.cell_variance, new_offer_variance])
    store_variance = bound_store_variance(fit, store_count) + np.append(traffic_effect.slope_variance, 0)
    shift_time_s, shift_step = fit.shifts.compute_last_step(fit.knot_s, fit.log_path)
    return [
        Prior(
            time_s=fit.knot_s[-1],
            mean_rate=np.exp(segment_log_rate),
            mean_variance=segment_variance,
            store_variance=add_mixing_variance(store_variance, mixing_variance),
            drift_variance_per_day=np.full(len(log_rate), components.drift_variance_per_day),
            loadings=np.pad(factors.loadings, ((0, 0), (0, 1))),
            level_variance=np.log1p(spread.level_variance) + components.intercept_variance,
            store_drift_variance_per_day=STORE_DRIFT_SHARE * components.drift_variance_per_day,
            outlier_probability=outlier_probability,
            misfit_probability=spread.compute_misfit_probability(factors.unexplained_variance),
            pending_variance=np.append(segment_pending, 0),
            traffic_slope=np.append(traffic_effect.slope, 0),
            reference_checkouts_per_day=traffic_effect.reported_reference,
            shift_time_s=shift_time_s,
            shift_step=np.append(shift_step, 0),
        )
        for segment_log_rate, segment_variance, segment_pending, mixing_variance in zip(
            log_rate.T, variance.T, pending_variance.T, fit.mixing_variance.T, strict=True
        )
    ]


def _suggest_download_interval_s(offers: OfferColumns, now_s: float, fit: Fit) -> float:
    """The view changes fastest just after an offer's first outcomes can be known, and around a shift."""
    age_s = np.minimum(now_s - (offers.start_s + offers.outcome_window_s), fit.shift_age_s)
    interval_s = np.where(age_s >= 0, DOWNLOAD_INTERVAL_PER_AGE * age_s, -age_s / 1.5)
    longest_s = min(SUSPECTED_DOWNLOAD_INTERVAL_S / (fit.shifts.probability + 1e-9), MAX_DOWNLOAD_INTERVAL_S)
    return max(float(interval_s.min(initial=longest_s)), MIN_DOWNLOAD_INTERVAL_S)
