"""Decides which evidence the chain asks for, by weighing its value against the regret and budget that it costs.

An error variance v in a log rate costs about `stake * v` of regret, and one unit of precision costs `price`, so the
target precision is sqrt(stake / price). Arrays are indexed by (offer, segment).
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.evidence import ChainDescription
from fedbandit.learning.fit import Fit, OfferColumns
from fedbandit.learning.model import Demand
from fedbandit.learning.planner import MAX_PLAN_OFFER_COUNT
from fedbandit.learning.prior import DAY_S, FloatArray
from fedbandit.privacy.budget import compute_noise_variance

DEFAULT_HORIZON_S = 28 * DAY_S
INCREMENT_BUDGET_SHARE = 0.5
MAX_INCREMENT_COST = 10**8
VALUE_SCALE = 1.0
LOCAL_HORIZON = 15.0
TAIL_WIDTH = 1.2
MIN_GAP = 0.1
MAX_PRECISION_GROWTH = 6.0
KEEP_FACTOR = 2.0
RUN_SCALE = 1.0
TRIGGER_STORE_COUNT = 1200.0
SPEED = 1.0
DEADLINE_PER_AGE = 0.2
CALM_SHARE = 0.1
MIN_WASTE_GAP = 0.02
SETTLED_OFFER_COUNT = 3.0
PENDING_SCALE = 1.0
MAX_OVERSHOOT = 8.0
BUDGET_RESERVE = 0.5
ROUND_BUDGET_SHARE = 0.4


@dataclass(frozen=True, slots=True)
class Situation:
    """What the demand depends on besides the fit.

    Attributes:
        eligibility: By offer, the probability that a shared decision contributes.
        checkouts_per_s: The mean over the stores.
    """

    chain: ChainDescription
    offers: OfferColumns
    store_count: FloatArray
    eligibility: FloatArray
    checkouts_per_s: float
    download_interval_s: float


def compute_demands(fit: Fit, situation: Situation) -> tuple[list[Demand], FloatArray]:
    """Return the demand of each segment, and by offer the error variance that it is about to remove."""
    chain, offers, spread = situation.chain, situation.offers, fit.spread
    store_count = situation.store_count
    start_s = np.maximum(offers.start_s, chain.now_s)
    remaining_s = np.minimum(offers.end_s, _get_horizon_s(chain)) - start_s - offers.outcome_window_s
    is_open = ~offers.is_paused & (offers.start_s <= chain.now_s + situation.download_interval_s) & (remaining_s > 0)
    cost = max(2, int(min(chain.budget_limit * INCREMENT_BUDGET_SHARE, MAX_INCREMENT_COST)))
    if not is_open.any() or not len(store_count):
        return [Demand(0.0, cost, *np.zeros((4, len(is_open))))] * len(store_count), np.zeros(len(is_open))

    log_rate = fit.compute_log_rates()[:, :, -1]
    rate = np.exp(log_rate + fit.cell_variance / 2)
    revenue = rate * offers.value[:, None]
    best_revenue = revenue[is_open].max(axis=0)
    density = np.zeros_like(rate)
    density[is_open] = _compute_contention(
        (log_rate + np.log(offers.value)[:, None])[is_open], np.sqrt(spread.store_variance + fit.cell_variance[is_open])
    )

    # A run is most efficient where privacy noise and the spread between stores are equal.
    noise_variance = compute_noise_variance(cost)
    row_spread = spread.store_variance + spread.level_variance / SETTLED_OFFER_COUNT
    full_redemptions = RUN_SCALE * np.sqrt(noise_variance / row_spread)
    trigger_precision = TRIGGER_STORE_COUNT / store_count.sum() / fit.chain_variance[:, None]
    trigger_redemptions = np.minimum(np.sqrt(noise_variance * trigger_precision), full_redemptions)
    yield_rate = rate * situation.eligibility[:, None]
    run_length, trigger_count = full_redemptions / yield_rate, trigger_redemptions / yield_rate
    row_precision = 1 / ((noise_variance / trigger_redemptions + 1) / trigger_redemptions + row_spread)
    gap = np.maximum(1 - revenue / best_revenue, 0)
    price = (gap + MIN_GAP) * best_revenue * trigger_count / row_precision

    # An error matters until the store's own data overrule it, the offer ends, or drift supersedes it.
    local_horizon = LOCAL_HORIZON / rate / (spread.store_variance + fit.cell_variance)
    horizon = 1 / (1 / local_horizon + 1 / (situation.checkouts_per_s * np.maximum(remaining_s, 1)[:, None]))
    flow = VALUE_SCALE * store_count * best_revenue * density / 2
    own_target = np.sqrt(flow * horizon / price)
    share = store_count / price**2
    share /= share.sum(axis=1, keepdims=True)
    chain_price = (share * price).sum(axis=1)
    drift_per_checkout = fit.components.drift_variance_per_day / DAY_S / situation.checkouts_per_s
    chain_target = np.minimum(
        np.sqrt((flow * horizon).sum(axis=1) / chain_price),
        np.cbrt(flow.sum(axis=1) / (2 * chain_price * drift_per_checkout)),
    )
    chain_need = np.clip(chain_target * fit.chain_variance - 1, 0, MAX_PRECISION_GROWTH) / fit.chain_variance
    own_need = np.clip(own_target * fit.own_variance - 1, 0, 1) / fit.own_variance
    own_need *= fit.own_variance / (fit.own_variance + fit.chain_variance[:, None])
    row_count = np.maximum(chain_need[:, None] * share, own_need) / row_precision
    is_useful = (
        KEEP_FACTOR * np.maximum((chain_target * fit.chain_variance)[:, None], own_target * fit.own_variance) > 1
    )

    total_row_count = row_count.sum(axis=0) + 1e-12
    mix = row_count / total_row_count
    affordable = store_count * _get_spendable_fraction(chain) * chain.budget_limit / cost + 1e-12
    mean_length = (mix * trigger_count).sum(axis=0)
    delay = situation.checkouts_per_s * (situation.download_interval_s + offers.outcome_window_s @ mix)
    chain_gain = fit.chain_variance - 1 / (1 / fit.chain_variance + chain_need)
    own_gain = fit.own_variance - 1 / (1 / fit.own_variance + own_need)
    loss_ratio = (density / 2 * (chain_gain[:, None] + own_gain)).sum(axis=0) / (
        (mix * gap).sum(axis=0) + MIN_WASTE_GAP
    )
    # Sharing a fraction f of the checkouts finishes `work` after work / f, and wastes f * latency on abandoned plans.
    work = total_row_count * mean_length / store_count
    single_share = SPEED * np.sqrt(loss_ratio * work / (mean_length + delay + 1))
    offer_count = np.clip(
        total_row_count / affordable,
        np.clip(CALM_SHARE / (single_share + 1e-12), 1, SETTLED_OFFER_COUNT),
        MAX_PLAN_OFFER_COUNT,
    )
    inclusion = np.minimum(offer_count * mix, 1)
    increment_count = np.minimum(total_row_count / np.maximum(inclusion.sum(axis=0), 1e-12), affordable)
    plan_length = (inclusion * trigger_count).sum(axis=0)
    work = increment_count * plan_length / store_count
    latency = plan_length + delay + 1
    shared_fraction = np.minimum(SPEED * np.sqrt(loss_ratio * work / latency), MAX_OVERSHOOT * work / latency)
    shared_fraction /= max(chain.budget_left_fraction, 0.1) ** 1.5
    start_probability = np.minimum(shared_fraction / (plan_length + 1) / np.maximum(1 - shared_fraction, 0.02), 1)
    age_s = np.maximum(chain.now_s - offers.start_s, 0) + situation.download_interval_s
    deadline_s = DEADLINE_PER_AGE * age_s[:, None] / (gap**2 + 1e-6) * is_useful
    supply = min(1, (increment_count * inclusion).sum() / total_row_count.sum())
    reachable = 1 / fit.chain_variance + supply * np.maximum(chain_target - 1 / fit.chain_variance, 0)
    pending_variance = PENDING_SCALE * (fit.chain_variance - 1 / reachable)
    demands = [
        Demand(float(probability), cost, *columns)
        for probability, *columns in zip(
            start_probability,
            inclusion.T,
            (run_length * is_useful).T,
            (trigger_count * is_useful).T,
            deadline_s.T,
            strict=True,
        )
    ]
    return demands, pending_variance


def _compute_contention(log_revenue: FloatArray, sd: FloatArray) -> FloatArray:
    """Return the density, in log revenue, of the stores at which each offer ties with the best alternative."""
    low, high = (log_revenue - 4 * sd).max(axis=0), (log_revenue + 4 * sd).max(axis=0)
    for _ in range(10):
        threshold = (low + high) / 2
        is_too_low = (1 + np.tanh(0.85 * (log_revenue - threshold) / sd)).sum(axis=0) > 2
        low, high = np.where(is_too_low, threshold, low), np.where(is_too_low, high, threshold)
    width = TAIL_WIDTH * sd
    density: FloatArray = np.exp(-0.5 * ((log_revenue - low) / width) ** 2) / (np.sqrt(2 * np.pi) * width)
    return density


def _get_horizon_s(chain: ChainDescription) -> float:
    """Without a campaign end in the future, assume that the campaign lasts as long again, and at least four weeks."""
    start_s, end_s = chain.catalogue.campaign_start_s, chain.catalogue.campaign_end_s
    if end_s is not None and chain.now_s < end_s:
        return end_s
    return chain.now_s + max(DEFAULT_HORIZON_S, chain.now_s - start_s if start_s else 0)


def _get_spendable_fraction(chain: ChainDescription) -> float:
    """Return the part of the budget that one round may use. A reserve falls linearly until the period ends."""
    end_s = min(_get_horizon_s(chain), chain.budget_end_s or np.inf)
    start_s = chain.catalogue.campaign_start_s
    reserve = BUDGET_RESERVE * min((end_s - chain.now_s) / max(end_s - start_s, 1), 1)
    return ROUND_BUDGET_SHARE * max(chain.budget_left_fraction - reserve, 0.002 * chain.budget_left_fraction)
