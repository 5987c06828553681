"""The two small panels that wait long, because only closed evidence shows a rate without a model of the delay.

The window panel waits for each offer's whole outcome window. The ladder ignores the window, which may be wrong: its
wait grows fourfold whenever the campaign's age does, from seconds to 12 days.
"""

import bisect
import math

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.design import Runs, Yields
from fedbandit.learning.demand.supply import Supply
from fedbandit.learning.demand.value import Stakes, compute_check_deficit
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.view.demand import MAX_RUN_LENGTH, MAX_SLOT_EXPONENT, MAX_WAIT_S, Demand
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S

_LADDER_EXPONENTS = (6, 8, 10, 12, 14, 16, 18, 20)
_WINDOW_SLOT_EXPONENTS = (16, 20)
_MAX_RUN_COUNT = 4
_MIN_FINAL_COUNT = 5
_WAIT_MARGIN = 1.06
"""The codec rounds a wait by up to 5%."""


def compute_waiting_share(store_count: int) -> float:
    """Return the largest share of the stores on one anchor's panel. A waiting store can measure nothing else.

    In a small chain it is higher, because the rows of fewer than a few stores get no weight.
    """
    return float(np.clip(constants.MIN_PANEL_SIZE / 4 / store_count, 0.1, 0.25))


def plan_anchors(
    fit: Fit, supply: Supply, yields: Yields, stakes: Stakes, survey_runs: Runs, weight: FloatArray
) -> tuple[Demand, Demand]:
    """`weight` is by offer, how far the chain acts on the value of evidence. The smallest panels ignore it."""
    # Redemptions that nobody has waited for make a rate look like 0.
    floor = np.exp(fit.offers.prior.log_rate) / 4
    yields = yields._replace(rate=np.maximum(yields.rate, floor), test_rate=np.maximum(yields.test_rate, floor))
    length = np.minimum(yields.compute_efficient_length(np.ones(1)), supply.decisions_per_s * DAY_S / 3)
    length = np.clip(length, 1, MAX_RUN_LENGTH)
    information, run_s = (
        yields.compute_information(length, np.ones(1)),
        supply.compute_mean(length) / supply.decisions_per_s,
    )

    # Any offer shows the curve of its class, so each class gets an equal share for its cheapest ones.
    classes, cheapness = (
        fit.offers.window_classes,
        supply.is_active * (information / length / stakes.decision_cost) ** 4,
    )
    shares = cheapness / (np.bincount(classes, cheapness)[classes] + 1e-300)

    def create_demand(run_counts: FloatArray, wait_s: FloatArray, slot_exponent: int, max_run_count: int) -> Demand:
        longest_s = float(wait_s.max(where=run_counts > 0, initial=0.0))
        plan_s = min(longest_s / 8, DAY_S / 8)
        run_count = int(np.clip(min(plan_s / run_s, int(np.count_nonzero(run_counts))), 1, max_run_count))
        # Short waits are many, and a few stores are enough to show that redemptions are missing.
        min_size = constants.MIN_PANEL_SIZE * (1.0 if longest_s > DAY_S / 4 else 0.4)
        size = max(run_counts.sum() / run_count, min_size) * run_counts.any()
        probability = min(
            size / supply.store_count,
            compute_waiting_share(supply.store_count) * min(2**slot_exponent / (longest_s + 1), 1.0),
        )
        # A store without keys has one increment, so the anchors get few of those.
        final_share = max(constants.FINAL_LAUNCH_SHARE / 4, _MIN_FINAL_COUNT / supply.store_count)
        final_probability = min(probability, final_share, 2**slot_exponent / supply.budget_s + final_share / 4)
        if supply.is_keyless:  # The census comes first.
            final_probability *= supply.can_spend_keyless(2 * _MIN_FINAL_COUNT)
        weights = run_counts / (run_counts.max() + 1e-300)
        return Demand(probability, final_probability, slot_exponent, run_count, plan_s, weights, length, wait_s)

    window_s = np.minimum(_WAIT_MARGIN * np.maximum(fit.delays.window_s, supply.min_delay_s), MAX_WAIT_S)
    is_open = (supply.age_s > 0) & (window_s > np.maximum(survey_runs.wait_s, DEFAULT_UPLOAD_INTERVAL_S / 2))
    cost = stakes.decision_cost * length / information
    loss = fit.delays.late_probability * stakes.jump_loss_rate / cost * np.maximum(supply.remaining_s - window_s, 0.0)
    run_counts = is_open * (constants.MIN_PANEL_SIZE * shares + weight * compute_check_deficit(loss) / information)
    exponent = np.clip(math.log2(window_s.min(where=run_counts > 0, initial=MAX_WAIT_S)) + 1, *_WINDOW_SLOT_EXPONENTS)
    window_panel = create_demand(run_counts, window_s, int(exponent), _MAX_RUN_COUNT)

    # A rung needs several stores, so a small chain can afford only every other one.
    exponents = _LADDER_EXPONENTS if supply.store_count > constants.SMALL_CHAIN_SIZE / 2 else _LADDER_EXPONENTS[1::2]
    rung = min(bisect.bisect_left(exponents, math.log2(2 * supply.age_s + 1)), len(exponents) - 1)
    # Each wait has its own length of slots, and so one new panel.
    exponent, slot_exponent = exponents[rung], MAX_SLOT_EXPONENT - (len(exponents) - 1 - rung)
    ladder = create_demand(
        shares * (supply.age_s > 0) * (supply.min_delay_s < 2**exponent),
        np.full(len(shares), 2.0**exponent),
        slot_exponent,
        1,
    )
    return window_panel, ladder
