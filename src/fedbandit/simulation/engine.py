"""The virtual-time engine: it steps a learner through a workload and accounts for its regret.

A learner sees the public `Campaign` and one `Step` at a time. Hidden rates stay in `Customers`, which only
`Step` and the decision kernels read.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field, fields, replace
from typing import Literal

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.attainable_value import compute_attainable_values, settle_caps
from fedbandit.simulation.compilation import compile_kernel
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE, get_outcome_window_s
from fedbandit.simulation.outcomes import create_streams, draw_batch_redemptions
from fedbandit.simulation.workload import Campaign, Workload

CUSTOMER_CLASS_COUNT = 8
MIN_STEP_DECISIONS = 5.0
MIN_STEP_RANGE_S = (1.0, 300.0)
STEP_GROWTH = 0.1
MIN_DELAYED_STEP_S = 60.0


@dataclass(frozen=True)
class Settings:
    """The conditions of one run. They apply to every learner.

    Attributes:
        eligibility: Probability that a class of customers is eligible for an offer.
        step_scale: Multiplies the length of every step.
        min_delay_s: What the catalogue states for every offer.
        end_s: Stop early. Learners still plan for the whole campaign.
        uses_match_levels: Whether the stores of `federated` and `local-only` pass a workload's match levels.
        level_lifts: Their catalogue's initial lifts.
        store_weights: From `sampling.draw_store_weights`, for `federated` and `local-only`. None simulates all stores.
    """

    seed: int = 0
    epsilon: float = 1.0
    privacy: Literal["local", "distributed"] = "local"
    outcome_delay_s: float = 0.0
    keyed_share: float = DEFAULT_KEYED_SHARE
    redemption_delay_s: float = 0.0
    eligibility: float = 1.0
    end_s: float = np.inf
    max_step_s: float = 1200.0
    step_scale: float = 1.0
    renew_every_days: float | None = None
    min_download_interval_s: float = 0.0
    uses_match_levels: bool = True
    level_lifts: tuple[float, ...] = ()
    min_delay_s: float = 0.0
    store_weights: FloatArray | None = field(default=None, compare=False)

    @property
    def outcome_window_s(self) -> float:
        return self.outcome_delay_s + get_outcome_window_s(self.redemption_delay_s)


@compile_kernel
def _average_contexts(
    rates: FloatArray, offers: IndexArray, multipliers: FloatArray, class_values: FloatArray
) -> FloatArray:
    """Replace the `rates` of `offers` by their means over the contexts. Return the mean best value by store and class.

    `multipliers` is by entry of `offers` and context, and `class_values` by class and entry.
    """
    best_value, context_rates = np.empty((len(rates), len(class_values))), np.empty(multipliers.shape[1])
    for store in range(len(rates)):
        best = np.zeros((len(class_values), len(context_rates)))
        for column in range(len(offers)):
            offer, total = offers[column], 0.0
            rate = rates[store, offer]
            for context in range(len(context_rates)):
                context_rates[context] = min(rate * multipliers[column, context], 1.0)
                total += context_rates[context]
            rates[store, offer] = total / len(context_rates)
            for index in range(len(class_values)):
                value = class_values[index, column]
                if value > 0.0:
                    for context in range(len(context_rates)):
                        best[index, context] = max(best[index, context], value * context_rates[context])
        for index in range(len(class_values)):
            best_value[store, index] = best[index].mean()
    return best_value


class Customers:
    """The hidden side of a run: true rates, eligibility, outcome streams and the regret so far.

    Customers fall into equally frequent classes, each eligible for a fixed subset of the offers. Contexts are
    independent of classes. `rates` are the means over the contexts, which a learner that ignores them faces, and
    `best_value` is the mean of each context's best. `extrapolated_regret` is the part of a sampled store's `regret`
    that stands for other stores. `usage_scales` are by offer: the chain's quota over the sample's weighted one.
    """

    def __init__(self, workload: Workload, settings: Settings, rng: np.random.Generator) -> None:
        self._workload, self.contexts = workload, workload.contexts
        self.streams = create_streams(workload.store_count, workload.offer_count, rng)
        class_count = 1 if settings.eligibility == 1.0 else CUSTOMER_CLASS_COUNT
        self.is_eligible = rng.random((class_count, workload.offer_count)) < settings.eligibility
        self.regret, self.extrapolated_regret = np.zeros((2, workload.store_count))
        self.usage_scales = np.ones(workload.offer_count)
        self._period: tuple[int, bytes] | None = None
        self.set_time(0.0)

    def set_time(self, time_s: float) -> None:
        """Switch to the rates and the active offers at `time_s`."""
        workload = self._workload
        phase = int(np.searchsorted(workload.phase_start_s, time_s, "right")) - 1
        active = (workload.offer_start_s <= time_s) & (time_s < workload.offer_end_s)
        if self._period == (period := (phase, active.tobytes())):
            return
        self._period, self.active, self.rates = period, active, workload.redemption_rate[phase].astype(float)
        self.base_rates = workload.redemption_rate[phase]  # A context's multiplier applies to these.
        self.can_serve = self.is_eligible & self.active  # Shape (classes, offers).
        contexts, offers = self.contexts, np.flatnonzero(active)
        multipliers = np.ones((1, len(offers))) if contexts is None else contexts.context_multiplier[:, offers]
        class_values = (self.can_serve * workload.offer_value).take(offers, axis=1)
        self.best_value = _average_contexts(self.rates, offers, np.array(multipliers.T, float, order="C"), class_values)


@dataclass
class Step:
    """The checkouts in [start_s, end_s). They all have the rates of the step's middle.

    Attributes:
        decision_count: Per store, the checkouts not served yet. The learner must bring it to 0.
        online: Per store, whether it can reach the coordinator at `start_s`.
        max_next_step_s: The learner may lower this to get a shorter next step.
    """

    start_s: float
    end_s: float
    decision_count: IntArray
    active: BoolArray
    online: BoolArray
    customers: Customers
    _workload: Workload
    _rng: np.random.Generator
    max_next_step_s: float = np.inf

    def serve_offers(
        self, stores: IntArray, offers: IntArray, counts: IntArray, rate_factors: FloatArray | float = 1.0
    ) -> tuple[IntArray, IntArray]:
        """Offer `offers[i]` to `counts[i]` customers of `stores[i]`. Return the counts served and redeemed.

        A store may appear more than once. Ineligible customers are not served, and stay in `decision_count`.
        `rate_factors` says how much more readily than the average these customers redeem.
        """
        customers = self.customers
        can_serve = customers.can_serve[:, offers].T
        eligible_class_count = can_serve.sum(axis=1)
        served = self._rng.binomial(counts, eligible_class_count / can_serve.shape[1])
        np.subtract.at(self.decision_count, stores, served)
        if (self.decision_count[stores] < 0).any():
            raise ValueError("counts exceeds a store's decision_count")
        best_value = (customers.best_value[stores] * can_serve).sum(axis=1) / np.maximum(eligible_class_count, 1)
        value = customers.rates[stores, offers] * self._workload.offer_value[offers]
        np.add.at(customers.regret, stores, served * (best_value - value))
        rates = customers.rates[stores, offers] * rate_factors
        return served, draw_batch_redemptions(customers.streams, rates, stores, offers, served)

    @property
    def checkouts_per_day(self) -> FloatArray:
        """Each store's long-run traffic, which sets its number of customers. No policy may read it."""
        return self._workload.checkouts_per_day

    def get_transfer_s(self, stores: IntArray, round_trip_count: int, byte_count: int) -> FloatArray:
        """Return how long an exchange takes on the links of `stores`."""
        workload = self._workload
        bytes_per_s = 125 * workload.bandwidth_kbit_s[stores]
        return round_trip_count * workload.round_trip_ms[stores] / 1000 + byte_count / bytes_per_s

    def draw_reply_loss(self, stores: IntArray) -> BoolArray:
        """Return, for one request from each of `stores`, whether its reply is lost."""
        return self._rng.random(len(stores)) < self._workload.reply_loss[stores]


class Learner(ABC):
    """A policy for the whole chain."""

    @abstractmethod
    def run_step(self, step: Step) -> None:
        """Serve all of `step.decision_count`."""

    def get_statistics(self) -> dict[str, float]:
        """Return figures to report beside the regret, such as the number of uploads."""
        return {}


LearnerFactory = Callable[[Campaign, Settings], Learner]


@dataclass(frozen=True)
class Result:
    """Per store, the regret and the value of always showing the best offer; and their means over time.

    With caps, `best_value` is the attainable value, and `statistics` has the deliveries.
    """

    regret: FloatArray
    best_value: FloatArray
    curve_time_s: FloatArray
    curve_regret_per_store: FloatArray
    statistics: dict[str, float]
    extrapolated_regret: FloatArray


def summarize_regret(regret: FloatArray, best_value: FloatArray) -> dict[str, float]:
    """Return the figures of one entry of `learners`, from each store's regret and best attainable value."""

    def compute_percent(stores: IndexArray) -> float:
        total = best_value[stores].sum()
        return float(100 * regret[stores].sum() / total) if total > 0 else 0.0

    order = np.argsort(-np.divide(regret, best_value, out=np.zeros(len(regret)), where=best_value > 0))
    return {
        "regret_per_store": float(regret.mean()),
        "value_lost_percent": compute_percent(order),
        "worst_decile_value_lost_percent": compute_percent(order[: -(-len(order) // 10)]),
    }


def summarize_sample(result: Result, store_weights: FloatArray | None) -> dict[str, float]:
    """Return the figures of `summarize_regret` for a run with `store_weights`, and the error that sampling adds."""
    summary = summarize_regret(result.regret, result.best_value)
    if store_weights is None:
        return summary
    stores = np.flatnonzero(store_weights * result.best_value)
    weights, best_value = store_weights[stores], result.best_value[stores]
    shares = (result.regret - result.extrapolated_regret)[stores] / best_value
    order = np.argsort(-shares)
    decile_weights = np.diff(np.minimum(weights[order].cumsum(), weights.sum() / 10), prepend=0.0) * best_value[order]
    values = weights * best_value / (weights @ best_value)
    residuals = values * (shares - values @ shares)
    return summary | {
        "worst_decile_value_lost_percent": float(100 * decile_weights @ shares[order] / (decile_weights.sum() or 1.0)),
        "sampled_store_count": float(np.count_nonzero(store_weights)),
        "sampling_error_percent": float(100 * np.sqrt((1 - 1 / weights) @ residuals**2)),
    }


def run_learner(workload: Workload, create_learner: LearnerFactory, settings: Settings) -> Result:
    """Run one learner. Equal `settings` give every learner the same checkouts and the same outcome streams."""
    traffic_rng, customer_rng, step_rng = np.random.default_rng(settings.seed).spawn(3)
    if workload.contexts is not None:
        settings = replace(settings, keyed_share=float(workload.contexts.context_has_key.mean()))
    # A copy of the public fields, because `workload` itself would give the learner the hidden rates.
    campaign = Campaign(**{each.name: getattr(workload, each.name) for each in fields(Campaign)})
    campaign = replace(campaign, offer_end_s=np.minimum(workload.offer_end_s, workload.duration_s))
    learner = create_learner(campaign, settings)
    customers = Customers(workload, settings, customer_rng)
    best_value = np.zeros(workload.store_count)
    curve = [(0.0, 0.0, 0.0)]
    boundaries_s = np.unique(np.concatenate([[np.inf], workload.offer_start_s, workload.offer_end_s]))
    start_s, stop_s = 0.0, min(workload.duration_s, settings.end_s)
    max_step_s, trading_s, offer_trading_s = np.inf, 0.0, 0.0
    while start_s < stop_s:
        profile = workload.traffic_profile[:, int(start_s // HOUR_S) % workload.traffic_profile.shape[1]]
        decisions_per_s = workload.peak_decisions_per_s * profile[workload.time_zone]
        offer_trading_s *= start_s not in workload.offer_start_s
        step_s = _choose_step_s(float(decisions_per_s.mean()), trading_s, offer_trading_s, max_step_s, settings)
        next_boundary_s = min(boundaries_s[boundaries_s > start_s][0], (start_s // HOUR_S + 1) * HOUR_S, stop_s)
        end_s = float(min(start_s + step_s, next_boundary_s))
        customers.set_time((start_s + end_s) / 2)
        counts = traffic_rng.poisson(decisions_per_s * customers.active.any() * (end_s - start_s))
        best_value += counts * customers.best_value.mean(axis=1)
        if counts.any():
            trading_s, offer_trading_s = trading_s + end_s - start_s, offer_trading_s + end_s - start_s
        online = _get_online_mask(workload, start_s)
        step = Step(start_s, end_s, counts, customers.active, online, customers, workload, step_rng)
        learner.run_step(step)
        if step.decision_count.any():
            raise RuntimeError(f"{type(learner).__name__} left checkouts unserved in the step at {start_s} s")
        curve.append((end_s, float(customers.regret.mean()), float(best_value.mean())))
        start_s, max_step_s = end_s, step.max_next_step_s
    curve_time_s, curve_regret, curve_value = np.array(curve).T
    statistics = learner.get_statistics()
    result = Result(customers.regret, best_value, curve_time_s, curve_regret, statistics, customers.extrapolated_regret)
    if workload.caps is None:
        return result
    weights = np.ones(workload.store_count) if settings.store_weights is None else settings.store_weights
    usage = customers.usage_scales * [weights @ customers.streams[name] for name in ("print_count", "rate_sum")]
    capped = apply_caps(workload, result, usage, curve_value, customers.is_eligible)
    # The sample's regret includes what the caps cost its stores, so that cost is extrapolated like it.
    extrapolated_costs = (weights - 1) * (result.best_value - capped.best_value)
    return replace(
        capped,
        regret=capped.regret - extrapolated_costs,
        extrapolated_regret=result.extrapolated_regret - extrapolated_costs,
    )


def apply_caps(
    workload: Workload, result: Result, usage: FloatArray, progress: FloatArray, is_eligible: BoolArray
) -> Result:
    """Return `result` against the attainable value. The curve takes the correction in proportion to `progress`."""
    attainable_values = compute_attainable_values(workload, float(result.curve_time_s[-1]), is_eligible)
    settlement = settle_caps(workload, attainable_values, result.regret, result.best_value, usage)
    correction = (settlement.regret - result.regret).mean() * progress / max(progress[-1], 1e-300)
    return replace(
        result,
        regret=settlement.regret,
        best_value=settlement.best_value,
        curve_regret_per_store=result.curve_regret_per_store + correction,
        statistics=result.statistics | settlement.get_statistics(np.array(workload.caps)),
    )


def _choose_step_s(
    decisions_per_s: float, trading_s: float, offer_trading_s: float, max_step_s: float, settings: Settings
) -> float:
    """Steps are short in the first trading hours of the campaign and of an offer, when knowledge changes quickly.

    They do not depend on the phases, which would tell the learner about them.
    """
    if decisions_per_s == 0:
        return HOUR_S
    min_step_s = float(np.clip(MIN_STEP_DECISIONS / decisions_per_s, *MIN_STEP_RANGE_S))
    step_s = max(min_step_s, min(STEP_GROWTH * min(trading_s, 3 * offer_trading_s + 30 * min_step_s), max_step_s))
    if delay_s := settings.outcome_delay_s + settings.redemption_delay_s:  # Redemptions are reported between steps.
        step_s = min(step_s, max(delay_s / 4, MIN_DELAYED_STEP_S))
    return settings.step_scale * min(step_s, settings.max_step_s)


def _get_online_mask(workload: Workload, time_s: float) -> BoolArray:
    start_s, end_s = workload.coordinator_outages.T
    online = np.full(workload.store_count, not ((start_s <= time_s) & (time_s < end_s)).any())
    stores, start_s, end_s = workload.outages.T
    online[stores[(start_s <= time_s) & (time_s < end_s)].astype(int)] = False
    return online
