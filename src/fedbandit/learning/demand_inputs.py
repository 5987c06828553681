"""What the demand is computed from: the chain's state, and where each open offer stands against the best.

Arrays are indexed by (offer, segment) and cover the open offers only. A length of 1 on either axis broadcasts.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.chain_size import compute_small_chain_weight
from fedbandit.learning.cohorts import estimate_pooled_store_counts
from fedbandit.learning.evidence import ChainDescription, EvidenceTable
from fedbandit.learning.fit_result import Fit, OfferColumns
from fedbandit.learning.outliers import OutlierEstimate
from fedbandit.learning.pacing import compute_horizon_s, compute_pace, compute_round_pace, compute_scarcity
from fedbandit.protocol.clock import DAY_S

DEFAULT_CHECKOUTS_PER_DAY = 20_000.0
TRAFFIC_ROW_COUNT = 5_000  # The newest rows, from which the checkout rate is estimated.
TRAFFIC_QUANTILE = 0.35  # The quantile of their reported rates that approximates the mean over all stores.
LOG_TRAFFIC_VARIANCE = 0.6  # Between the stores of a typical chain.
EXPLORATION_STORE_COUNT = 200.0  # A larger chain needs the budget that short runs would use for its later checks.
FIRST_TRIAL_COUNT = 3000.0  # The checkouts in which a store tries its offers for the first time.
ROUTINE_VARIANCE = 0.03  # A larger error variance of a likely contender, such as a new offer, makes a round urgent.
SHIFT_URGENCY = 0.9  # The part of the log pace that a round just after a shift disregards,
SHIFT_URGENCY_S = 7200.0  # and the time constant with which that part decays.
TAIL_WIDTH = 0.9  # Multiplies the standard deviation of the density of ties.
LOOKAHEAD_DAYS = 3.0  # An offer that drift could make the best within this time is a contender.
TAIL_SHRINKAGE = 0.45  # The fall in the log of a measured offer's error variance, per unit of its log gap.
OPTIMISM_SD = 0.9  # The most by which `design_rate` exceeds the estimate, in standard errors of the log rate.


@dataclass(frozen=True, slots=True)
class OfferComparison:
    """Revenue is rate times value.

    Attributes:
        gap: The regret of serving the offer in place of the view's best, as a fraction of `best_revenue`.
        final_gap: The same, against the offer that a store would find by itself in the end.
        density: The density, in log revenue, of the stores at which the offer ties with its best alternative.
        contention: About 0 if one offer is the best in every store, and above 1 if many compete.
        design_rate: The optimistic rate at which runs are sized: evidence matters only if the offer is that good.
        contender_rate: The rate at which the offer would equal the best.
        chain_variance: As in `Fit`, for the upper tail.
    """

    best_revenue: FloatArray
    gap: FloatArray
    final_gap: FloatArray
    density: FloatArray
    contention: float
    design_rate: FloatArray
    contender_rate: FloatArray
    store_variance: FloatArray
    chain_variance: FloatArray
    own_variance: FloatArray

    @property
    def view_revenue_ratio(self) -> float:
        """The revenue of the view's best offer over that of a store's own best, averaged over the segments."""
        return float(1 - self.final_gap.min(axis=0).mean())


@dataclass(frozen=True, slots=True)
class DemandInputs:
    """The chain at one moment.

    Attributes:
        is_open: For all of the fit's offers, whether shared decisions made now would still be of use.
        store_count: By segment.
        checkouts_per_s: The mean over the stores.
        pooled_store_count: By segment, the stores that have lately shared a row, and so its noise.
        eligibility: The probability that a shared decision contributes.
        age_s: The time since the offer started or the rates last shifted, when stores next see the view.
        remaining_s: The time for which the offer's evidence can be used.
        delay_s: The time from a run's last decision until other stores know of it.
        pace: See `pacing`.
        scarcity: See `pacing.compute_scarcity`. It is nearer to 1 just after a shift.
    """

    chain: ChainDescription
    fit: Fit
    outliers: OutlierEstimate
    comparison: OfferComparison
    is_open: BoolArray
    store_count: FloatArray
    checkouts_per_s: float
    pooled_store_count: FloatArray
    eligibility: FloatArray
    age_s: FloatArray
    remaining_s: FloatArray
    delay_s: float
    pace: float
    scarcity: float

    @property
    def round_pace(self) -> float:
        """The pace that sizes this round's plans."""
        urgent_variance = np.maximum(self.comparison.chain_variance - ROUTINE_VARIANCE, 0)
        pace = compute_round_pace(self.pace, (self.comparison.density * urgent_variance).sum(axis=0).mean() / 2)
        return float(pace ** _compute_shift_exponent(self.fit))

    @property
    def small_chain_weight(self) -> float:
        """A small chain's rows are cheap only while its stores would explore anyway, so it shares early and stops."""
        return compute_small_chain_weight(float(self.store_count.sum()))

    @property
    def exploration_weight(self) -> float:
        """About 1 in the smallest chains while stores try every offer briefly anyway, so that short runs are free."""
        checkout_ratio = self.checkouts_per_s * self.age_s / FIRST_TRIAL_COUNT
        size_weight = 1 / (1 + (self.store_count.sum() / EXPLORATION_STORE_COUNT) ** 2)
        return float(size_weight * np.mean(1 / (1 + checkout_ratio**2)))


def build_demand_inputs(
    chain: ChainDescription,
    fit: Fit,
    outliers: OutlierEstimate,
    offers: OfferColumns,
    eligibility: FloatArray,
    table: EvidenceTable,
    download_interval_s: float,
) -> DemandInputs | None:
    """Return None if no offer is open or the chain has no segment."""
    start_s = np.maximum(offers.start_s, chain.now_s)
    remaining_s = np.minimum(offers.end_s, compute_horizon_s(chain)) - start_s - offers.outcome_window_s
    is_open = ~offers.is_paused & (start_s <= chain.now_s + download_interval_s) & (remaining_s > 0)
    if not is_open.any() or not chain.segment_store_counts:
        return None
    return DemandInputs(
        chain=chain,
        fit=fit,
        outliers=outliers,
        comparison=_compare_offers(fit, offers.value, is_open),
        is_open=is_open,
        store_count=chain.get_store_counts(),
        checkouts_per_s=_estimate_checkouts_per_s(table),
        pooled_store_count=estimate_pooled_store_counts(table, len(chain.segment_store_counts)),
        eligibility=eligibility[is_open, None],
        age_s=np.minimum(start_s - offers.start_s, fit.shift_age_s)[is_open, None] + download_interval_s,
        remaining_s=remaining_s[is_open, None],
        delay_s=download_interval_s + float(offers.outcome_window_s[is_open].mean()),
        pace=compute_pace(chain, fit),
        scarcity=compute_scarcity(chain, fit) ** _compute_shift_exponent(fit),
    )


def _compute_shift_exponent(fit: Fit) -> float:
    """Return the power at which the budget's limits apply: nearly 0 just after a shift, and otherwise 1."""
    return float(1 - SHIFT_URGENCY * np.exp(-fit.shift_age_s / SHIFT_URGENCY_S))


def _compare_offers(fit: Fit, value: FloatArray, is_open: BoolArray) -> OfferComparison:
    log_rate, cell_variance = fit.compute_log_rates()[is_open, :, -1], fit.cell_variance[is_open]
    log_revenue = log_rate + np.log(value[is_open, None])
    revenue = np.exp(log_revenue + cell_variance / 2)
    best_revenue, log_gap = revenue.max(axis=0), log_revenue.max(axis=0) - log_revenue
    # Noise is additive, so the data rule out a high rate more firmly than the log-scale variance at a low rate says.
    measured_share = np.maximum(1 - cell_variance / fit.components.offer_variance, 0)
    shrinkage = np.exp(-TAIL_SHRINKAGE * measured_share * np.minimum(log_gap, 2))
    traffic_variance = LOG_TRAFFIC_VARIANCE * (fit.traffic_effect.slope**2 + fit.traffic_effect.slope_variance)
    store_variance = (fit.factors.total_variance + traffic_variance)[is_open, None]
    drift_variance = LOOKAHEAD_DAYS * fit.components.drift_variance_per_day
    sd = np.sqrt(store_variance + cell_variance * shrinkage + drift_variance)
    threshold = _find_threshold(log_revenue, sd)
    closeness = np.exp(-0.5 * ((log_revenue - threshold) / (TAIL_WIDTH * sd)) ** 2) / np.sqrt(2 * np.pi)
    optimism = np.clip(threshold - log_revenue, 0, OPTIMISM_SD * np.sqrt(cell_variance))
    return OfferComparison(
        best_revenue=best_revenue,
        gap=1 - revenue / best_revenue,
        final_gap=1 - revenue / np.maximum(np.exp(threshold), best_revenue),
        density=closeness / (TAIL_WIDTH * sd),
        contention=float(closeness.sum(axis=0).mean()),
        design_rate=np.minimum(np.exp(log_rate + optimism), 1),
        contender_rate=np.minimum(np.exp(log_rate + log_gap), 1),
        store_variance=store_variance,
        chain_variance=fit.chain_variance[is_open, None] * shrinkage.mean(axis=1, keepdims=True),
        own_variance=fit.own_variance[is_open],
    )


def _find_threshold(log_revenue: FloatArray, sd: FloatArray) -> FloatArray:
    """Bisect for the log revenue that, on average, one offer exceeds in a store. tanh approximates the normal CDF."""
    low: FloatArray = (log_revenue - 4 * sd).max(axis=0)
    high = (log_revenue + 4 * sd).max(axis=0)
    for _ in range(10):
        middle = (low + high) / 2
        is_too_low = (1 + np.tanh(0.85 * (log_revenue - middle) / sd)).sum(axis=0) > 2
        low, high = np.where(is_too_low, middle, low), np.where(is_too_low, high, middle)
    return low


def _estimate_checkouts_per_s(table: EvidenceTable) -> float:
    """Stores take part in proportion to their traffic, so the chain's mean lies below the median of the rows."""
    reported = table["checkouts_per_day"][-TRAFFIC_ROW_COUNT:]
    reported = reported[reported > 0]
    return (float(np.quantile(reported, TRAFFIC_QUANTILE)) if len(reported) else DEFAULT_CHECKOUTS_PER_DAY) / DAY_S
