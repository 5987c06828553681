"""Decides which evidence the chain asks for, by weighing its value against the regret and budget that it costs.

An error variance v in a log rate costs about `stake * v` of regret, and one unit of precision costs `price`, so the
target precision is sqrt(stake / price). Arrays are indexed by (offer, segment), and cover the open offers only.
journal/sharing.md gives what each constant gains.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.evidence import ChainDescription
from fedbandit.learning.fit import Fit, OfferColumns
from fedbandit.learning.model import Demand
from fedbandit.learning.planner import MAX_PLAN_OFFER_COUNT
from fedbandit.learning.prior import DAY_S, FloatArray
from fedbandit.privacy.budget import compute_noise_variance

DEFAULT_HORIZON_S = 28 * DAY_S
INCREMENT_BUDGET_SHARE = 1.0
URGENT_BUDGET_SHARE = 1.0
URGENT_VARIANCE = 0.4
MAX_INCREMENT_COST = 10**8
PACE_EXPONENT = 2.5
PACE_PRICE_EXPONENT = 2.5
ROUND_BUDGET_SHARE = 0.4

VALUE_SCALE = 0.6
DRIFT_VALUE_SCALE = 1.0
LOCAL_HORIZON = 15.0
TAIL_WIDTH = 1.1
TAIL_SHRINKAGE = 0.7
OPTIMISM_SD = 0.6
MIN_GAP = 0.1
MAX_PRECISION_GROWTH = 6.0
KEEP_FACTOR = 1.4
MIN_RELEVANT_VARIANCE = 0.01
SPREAD_ERROR_SCALE = 0.8
SPREAD_ROW_SHARE = 0.3
SPREAD_LOSS = 0.002
CONTENDER_DENSITY = 0.1
SETTLED_VARIANCE = 0.01
JUMP_LOSS = 0.05
CHECK_SCALE = 2.6
CHECK_ROWS = 1.0

RUN_SCALE = 1.3
TRIGGER_STORE_COUNT = 800.0
SPEED = 1.5
MAX_OVERSHOOT = 6.0
OVERSHOOT_STORE_COUNT = 800.0
LOCAL_LEARNING_COUNT = 1500.0
DENSE_STORE_COUNT = 2500.0
MAX_PLAN_TIME_SHARE = 0.1
MIN_WASTE_GAP = 0.01
DEADLINE_PER_AGE = 0.35
CALM_SHARE = 0.1
SETTLED_OFFER_COUNT = 7.0
PENDING_SCALE = 1.0
PENDING_STORE_COUNT = 100.0


@dataclass(frozen=True, slots=True)
class Situation:
    """What the demand depends on besides the fit.

    Attributes:
        store_count: By segment.
        eligibility: By offer, the probability that a shared decision contributes.
        checkouts_per_s: The mean over the stores.
    """

    chain: ChainDescription
    offers: OfferColumns
    store_count: FloatArray
    eligibility: FloatArray
    checkouts_per_s: float
    download_interval_s: float


@dataclass(frozen=True, slots=True)
class _Standing:
    """Where each offer stands against the segment's best.

    Attributes:
        gap: The regret of serving the offer, as a fraction of `best_revenue`.
        final_gap: The same, against the offer that a store would find by itself in the end.
        contention: About 0 if one offer is the best in every store, and above 1 if many compete.
        density: The density, in log revenue, of the stores at which the offer ties with its best alternative.
        design_rate: The optimistic rate at which runs are sized: evidence matters only if the offer is that good.
        contender_rate: The rate at which the offer would equal the best.
        chain_variance: As in `Fit`, for the upper tail. It has shape (offer, 1).
    """

    best_revenue: FloatArray
    gap: FloatArray
    final_gap: FloatArray
    contention: float
    density: FloatArray
    design_rate: FloatArray
    contender_rate: FloatArray
    store_variance: FloatArray
    chain_variance: FloatArray
    own_variance: FloatArray


@dataclass(frozen=True, slots=True)
class _Need:
    """The precision to gather in this round, and the regret per checkout that it removes, relative to the best."""

    precision: FloatArray
    is_useful: NDArray[np.bool_]
    relative_loss: FloatArray


def compute_demands(fit: Fit, situation: Situation) -> tuple[list[Demand], FloatArray]:
    """Return the demand of each segment, and by offer the error variance that it is about to remove."""
    chain, offers, store_count = situation.chain, situation.offers, situation.store_count
    start_s = np.maximum(offers.start_s, chain.now_s)
    remaining_s = np.minimum(offers.end_s, _get_horizon_s(chain)) - start_s - offers.outcome_window_s
    is_open = ~offers.is_paused & (start_s <= chain.now_s + situation.download_interval_s) & (remaining_s > 0)
    columns, pending_variance = np.zeros((4, *fit.cell_variance.shape)), np.zeros_like(fit.cell_variance)
    start_probability = np.zeros(len(store_count))
    is_urgent = (fit.chain_variance[is_open] > URGENT_VARIANCE * fit.components.offer_variance).any()
    budget_share = URGENT_BUDGET_SHARE if is_urgent else INCREMENT_BUDGET_SHARE
    cost = max(2, int(min(chain.budget_limit * budget_share, MAX_INCREMENT_COST)))
    if is_open.any() and len(store_count):
        standing = _rank_offers(fit, offers.value, is_open)
        row_spread = fit.spread.store_variance + fit.spread.level_variance / 3
        noise_variance = compute_noise_variance(cost)
        eligibility = situation.eligibility[is_open, None]

        def get_row_precision(redemptions: FloatArray | float) -> FloatArray:
            return np.asarray(1 / ((noise_variance / redemptions + 1) / redemptions + row_spread))

        # A run buys the most precision per decision where privacy noise and the spread between stores are equal.
        full_redemptions = RUN_SCALE * float(np.sqrt(noise_variance / row_spread))
        run_length = full_redemptions / standing.design_rate / eligibility
        pace = _get_budget_pace(chain)
        decision_cost = (standing.final_gap + MIN_GAP) * standing.best_revenue / pace**PACE_PRICE_EXPONENT
        price = decision_cost * run_length / get_row_precision(full_redemptions)
        need = _compute_need(fit, situation, standing, price, remaining_s[is_open, None])

        spendable = ROUND_BUDGET_SHARE * chain.budget_left_fraction * pace**PACE_EXPONENT * chain.budget_limit
        affordable = store_count * spendable / cost + 1e-12
        trigger_precision = np.maximum(
            TRIGGER_STORE_COUNT / store_count.sum() / standing.chain_variance, need.precision.sum(axis=0) / affordable
        )
        spread_share = np.minimum(trigger_precision * row_spread, 0.99)
        trigger_redemptions = np.minimum(
            np.sqrt(noise_variance * trigger_precision / (1 - spread_share)), full_redemptions
        )
        trigger_count = trigger_redemptions / standing.design_rate / eligibility
        row_count = need.precision / get_row_precision(trigger_redemptions)

        spread_error = fit.spread.store_variance_error / (fit.spread.store_variance + MIN_RELEVANT_VARIANCE)
        spread_ratio = (spread_error * standing.contention / SPREAD_ERROR_SCALE) ** 2 * np.sqrt(store_count.sum())
        contender_share = standing.density * store_count / (standing.density * store_count).sum()
        is_contender = standing.density > CONTENDER_DENSITY * standing.density.max(axis=0)
        spread_growth = np.clip(spread_ratio - 1, 0, 1) * np.exp(
            -(contender_share * standing.chain_variance).sum() / SETTLED_VARIANCE
        )
        row_count = row_count + SPREAD_ROW_SHARE * spread_growth * affordable.sum() * contender_share * is_contender
        is_useful = need.is_useful | is_contender & (KEEP_FACTOR * spread_ratio > 1)

        check_length = CHECK_SCALE * np.sqrt(noise_variance) / standing.contender_rate / eligibility
        alarm = _compute_alarm(fit, situation, standing, is_open, decision_cost * check_length, remaining_s[is_open])
        is_check = (alarm > -3) & ~is_useful
        row_count = np.maximum(
            row_count,
            CHECK_ROWS * np.logaddexp(0, 2 * np.minimum(alarm, 6)) / 2 * (alarm > -3) * store_count / store_count.sum(),
        )
        run_length, trigger_count = np.where(is_check, check_length, [run_length, trigger_count])
        relative_loss = (
            need.relative_loss
            + SPREAD_LOSS * spread_growth
            + JUMP_LOSS * np.minimum(fit.jump_odds[is_open], 1) @ (alarm > -3)
        )

        delay_s = situation.download_interval_s + offers.outcome_window_s[is_open].mean()
        inclusion, start_probability, supply = _size_plans(
            situation, relative_loss, standing, row_count, trigger_count, affordable, delay_s
        )
        age_s = chain.now_s - np.minimum(offers.start_s[is_open, None], chain.now_s) + situation.download_interval_s
        deadline_s = np.minimum(
            DEADLINE_PER_AGE * age_s / (standing.gap**2 + 1e-6),
            MAX_PLAN_TIME_SHARE * remaining_s[is_open, None] / np.maximum(inclusion.sum(axis=0), 1),
        )
        columns[:, is_open] = np.array([inclusion, run_length, trigger_count, deadline_s]) * (is_useful | is_check)
        # What is not worth measuring for the whole chain is not worth exploring for one store either.
        supply = min(supply, 3 * pace)
        pending_share = PENDING_SCALE * supply * store_count / (store_count + PENDING_STORE_COUNT)
        own_variance = fit.cell_variance[is_open] - np.minimum(
            fit.chain_variance[is_open, None], fit.cell_variance[is_open]
        )
        chain_share = PENDING_SCALE * supply * store_count.sum() / (store_count.sum() + PENDING_STORE_COUNT)
        pending_variance[is_open] = pending_share * own_variance + chain_share * (
            fit.cell_variance[is_open] - own_variance
        )
    demands = [
        Demand(float(start_probability[index]), cost, *columns[:, :, index]) for index in range(len(store_count))
    ]
    return demands, pending_variance


def _compute_alarm(
    fit: Fit,
    situation: Situation,
    standing: _Standing,
    is_open: NDArray[np.bool_],
    check_cost: FloatArray,
    remaining_s: FloatArray,
) -> FloatArray:
    """Return the log of each offer's jump odds over the odds at which a check pays, with shape (offer, 1).

    Checks every T seconds cost check_cost / T, and leave jumps unnoticed for T / 2 on average.
    """
    loss_per_s = JUMP_LOSS * situation.checkouts_per_s * situation.store_count @ standing.best_revenue
    cost = check_cost.mean(axis=1)
    threshold = np.sqrt(2 * cost * fit.jumps_per_day / DAY_S / loss_per_s) + cost / (loss_per_s * remaining_s)
    alarm: FloatArray = np.log(fit.jump_odds[is_open] / threshold + 1e-12)[:, None]
    return alarm


def _rank_offers(fit: Fit, value: FloatArray, is_open: NDArray[np.bool_]) -> _Standing:
    log_rate, cell_variance = fit.compute_log_rates()[is_open, :, -1], fit.cell_variance[is_open]
    log_revenue = log_rate + np.log(value[is_open, None])
    revenue = np.exp(log_revenue + cell_variance / 2)
    log_gap = log_revenue.max(axis=0) - log_revenue
    # Noise is additive, so the data rule out a high rate more firmly than the log-scale variance at a low rate says.
    measured_share = np.maximum(1 - cell_variance / fit.components.offer_variance, 0)
    shrinkage = np.exp(-TAIL_SHRINKAGE * measured_share * np.minimum(log_gap, 2))
    store_variance = fit.factors.total_variance[is_open, None]
    sd = np.sqrt(store_variance + cell_variance * shrinkage)
    # The threshold is the log revenue that one offer exceeds on average in a store.
    low, high = (log_revenue - 4 * sd).max(axis=0), (log_revenue + 4 * sd).max(axis=0)
    for _ in range(10):
        threshold = (low + high) / 2
        is_too_low = (1 + np.tanh(0.85 * (log_revenue - threshold) / sd)).sum(axis=0) > 2
        low, high = np.where(is_too_low, threshold, low), np.where(is_too_low, high, threshold)
    width = TAIL_WIDTH * sd
    closeness = np.exp(-0.5 * ((log_revenue - low) / width) ** 2) / np.sqrt(2 * np.pi)
    return _Standing(
        best_revenue=revenue.max(axis=0),
        gap=1 - revenue / revenue.max(axis=0),
        final_gap=np.maximum(1 - revenue / np.maximum(np.exp(low), revenue.max(axis=0)), 0),
        contention=float(closeness.sum(axis=0).mean()),
        density=closeness / width,
        design_rate=np.minimum(
            np.exp(log_rate + np.clip(low - log_revenue, 0, OPTIMISM_SD * np.sqrt(cell_variance))), 1
        ),
        contender_rate=np.minimum(np.exp(log_rate + log_gap), 1),
        store_variance=store_variance,
        chain_variance=fit.chain_variance[is_open, None] * shrinkage.mean(axis=1, keepdims=True),
        own_variance=fit.own_variance[is_open],
    )


def _compute_need(
    fit: Fit, situation: Situation, standing: _Standing, price: FloatArray, remaining_s: FloatArray
) -> _Need:
    """Set one target for an offer's chain-wide error, which any segment's rows reduce, and one for each segment."""
    chain_variance, own_variance = standing.chain_variance, standing.own_variance
    # An error matters until the store's own data overrule it, the offer ends, or drift supersedes it.
    local_horizon = LOCAL_HORIZON / standing.contender_rate / (standing.store_variance + chain_variance + own_variance)
    horizon = 1 / (1 / local_horizon + 1 / (situation.checkouts_per_s * remaining_s))
    stake_per_checkout = VALUE_SCALE * situation.store_count * standing.best_revenue * standing.density / 2
    share = situation.store_count / price**2
    share /= share.sum(axis=1, keepdims=True)
    chain_price = (share * price).sum(axis=1, keepdims=True)
    drift_per_checkout = fit.components.drift_variance_per_day / DAY_S / situation.checkouts_per_s
    chain_ratio = chain_variance * np.minimum(
        np.sqrt((stake_per_checkout * horizon).sum(axis=1, keepdims=True) / chain_price),
        np.cbrt(
            DRIFT_VALUE_SCALE * stake_per_checkout.sum(axis=1, keepdims=True) / (2 * chain_price * drift_per_checkout)
        ),
    )
    own_ratio = own_variance * np.sqrt(stake_per_checkout * horizon / price)
    chain_growth = np.clip(chain_ratio - 1, 0, MAX_PRECISION_GROWTH)
    own_growth = np.clip(own_ratio - 1, 0, 1) * own_variance / (own_variance + chain_variance)
    removed = chain_variance * chain_growth / (1 + chain_growth) + own_variance * own_growth / (1 + own_growth)
    return _Need(
        precision=np.maximum(share * chain_growth / chain_variance, own_growth / own_variance),
        is_useful=KEEP_FACTOR * np.maximum(chain_ratio, own_ratio) > 1,
        relative_loss=(standing.density * removed).sum(axis=0) / 2,
    )


def _size_plans(
    situation: Situation,
    relative_loss: FloatArray,
    standing: _Standing,
    row_count: FloatArray,
    trigger_count: FloatArray,
    affordable: FloatArray,
    delay_s: float,
) -> tuple[FloatArray, FloatArray, float]:
    """Return the inclusion and start probabilities, and the fraction of `row_count` that the budget pays for.

    Sharing a fraction f of the checkouts finishes `work` decisions per store after work / f checkouts, and wastes
    f * latency decisions on plans that the view overtakes. The best f balances the two regrets.
    """
    total_row_count = row_count.sum(axis=0) + 1e-12
    mix = row_count / total_row_count
    delay = situation.checkouts_per_s * delay_s + 1
    store_count = situation.store_count.sum()
    overshoot = 1 + MAX_OVERSHOOT * store_count / (store_count + OVERSHOOT_STORE_COUNT)

    def get_shared_fraction(increment_count: FloatArray, plan_length: FloatArray) -> FloatArray:
        load = increment_count * plan_length / situation.store_count / (plan_length + delay)
        # A long plan also postpones what the store would have learned by itself.
        learned = plan_length / (plan_length + LOCAL_LEARNING_COUNT)
        gap = (mix * (standing.gap + learned * (standing.final_gap - standing.gap))).sum(axis=0) + MIN_WASTE_GAP
        return np.asarray(np.minimum(SPEED * np.sqrt(relative_loss / gap * load), overshoot * load))

    # One offer per plan answers soonest. Several cancel the store level and share one budget charge.
    urgency = get_shared_fraction(total_row_count, (mix * trigger_count).sum(axis=0))
    min_offer_count = np.maximum(
        np.clip(CALM_SHARE / (urgency + 1e-12), 1, SETTLED_OFFER_COUNT),
        min(np.sqrt(DENSE_STORE_COUNT / store_count) / _get_budget_pace(situation.chain), MAX_PLAN_OFFER_COUNT),
    )
    inclusion = np.minimum(np.clip(total_row_count / affordable, min_offer_count, MAX_PLAN_OFFER_COUNT) * mix, 1)
    increment_count = np.minimum(total_row_count / np.maximum(inclusion.sum(axis=0), 1e-12), affordable)
    plan_length = (inclusion * trigger_count).sum(axis=0)
    # Busy stores spend their budget first, so the traffic that can take part falls faster than the budget.
    fraction = get_shared_fraction(increment_count, plan_length) / max(situation.chain.budget_left_fraction, 0.1) ** 1.5
    start_probability = np.minimum(fraction / (plan_length + 1) / np.maximum(1 - fraction, 0.02), 1)
    return (
        inclusion,
        start_probability,
        min(1.0, float(MAX_PLAN_OFFER_COUNT * affordable.sum() / total_row_count.sum())),
    )


def _get_horizon_s(chain: ChainDescription) -> float:
    """Without a campaign end in the future, assume that the campaign lasts as long again, and at least four weeks."""
    start_s, end_s = chain.catalogue.campaign_start_s, chain.catalogue.campaign_end_s
    if end_s is not None and chain.now_s < end_s:
        return end_s
    return chain.now_s + max(DEFAULT_HORIZON_S, chain.now_s - start_s if start_s else 0)


def _get_budget_pace(chain: ChainDescription) -> float:
    """Return the budget left over the time left in its period, at most 1. Below 1, evidence gets dearer."""
    end_s = min(_get_horizon_s(chain), chain.budget_end_s or np.inf)
    start_s = max(chain.catalogue.campaign_start_s, chain.budget_start_s)
    time_left_fraction = np.clip((end_s - chain.now_s) / max(end_s - start_s, 1), 1e-3, 1)
    return float(np.clip(chain.budget_left_fraction / time_left_fraction, 0.01, 1))
