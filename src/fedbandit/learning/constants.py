"""The learner's tuned constants. Variances are those of log rates, and information is their inverse.

They were tuned on random chains below 200 and on the other workloads' first seeds (journal/design/learner.md).
"""

from typing import NamedTuple

# The model before any evidence.
DEFAULT_RATE = 0.04  # Of redemptions.
UNKNOWN_LEVEL_VARIANCE = 1.0  # Of the effect that is common to all offers.
VALUE_SLOPE = -0.4  # The slope of log rate in log value.
VALUE_SLOPE_SD = 0.5  # Its standard deviation.
OFFER_VARIANCE = 0.2  # Between offers.
SEGMENT_VARIANCE = 0.023  # Between segments, for one offer.
STORE_VARIANCE = 0.04  # Between stores, for one offer.
STORE_LEVEL_VARIANCE = 0.08  # Between stores, for all offers together.
FACTOR_COUNT = 5.0  # The expected number of store factors.
OUTLIER_PROBABILITY = 1e-3  # That an offer is far above its mean in a store, and that its rate there is 0.
PRIOR_RATE_ERROR_PROBABILITY = 0.05  # That an offer is the best of a store without a view, whatever its `prior_rate`.
OUTLIER_DISTANCE = 4.3  # The least distance of an outlier from the mean, in standard deviations.
TAIL_OFFER_SHARE = 0.05  # The share of offers that have zeros, or outliers.
TAIL_SHARE = 0.018  # The weight of Student's t in the store-offer effect, if the offers' spreads differ.
DRIFT_VARIANCE_PER_DAY = 1e-3  # Of an offer across the chain, and of all offers together.
STORE_DRIFT_VARIANCE_PER_DAY = 1e-4  # Of an offer in one store.
JUMP_HAZARD_PER_DAY = 0.0036  # Of an offer across the chain.
SHOCK_HAZARD_PER_DAY = 0.012  # Of a change in all offers at once.
RETURN_VARIANCE = 0.1  # Of an offer between two of its runs, or between two campaigns,
RETURN_JUMP_ODDS = 0.3  # and the odds of a jump besides.
MIN_STABLE_DAYS = 25.0  # The present intervals allow for one such change in this time, or in that of all rows,
MAX_SHOCK_FACTOR = 3.0  # by up to this factor unless rows suggest a larger one.
CYCLE_SD = 0.27  # Of an offer between hours of the day, or between days of the week.
CYCLE_LOG_ODDS = -1.2  # The prior log odds of one more cycle.
AVAILABILITY_CHANGE_COUNT = 0.2  # The expected changes of an offer's eligible share among its rows.
VARIANCE_PRIOR_SD = 1.5  # Of the logarithm of each variance that the chain estimates.

# The delays before any evidence.
DELAY_WINDOW_SHARE = 0.12  # The median delay over the outcome window.
DELAY_TAIL_DENSITY = 0.04  # The prior density of much shorter delays, over its maximum.
OWN_DELAY_PROBABILITY = 0.1  # That an offer does not have the delays of its window class.
CURVE_DEVIATION_SD = 0.5  # Of a small reported share's logarithm from the nearest curve.
CURVE_CORRELATION_LENGTH = 1.5  # Of that deviation, in log age.
PERIOD_JUMP_PROBABILITY = 0.01  # The least one of a rate's jump between two periods. The next three are relative to it.
STOP_ODDS = 0.18  # That all redemptions end.
CLASS_DELAY_CHANGE_ODDS = 3.0  # That a window class gets a new curve.
OFFER_DELAY_CHANGE_ODDS = 0.5  # That an offer does.
HOLD_ODDS = 15.0  # That a class's new curve holds back all reports, as closed days and late imports do.
LATE_WAVE_POWER = 1.3  # An upper limit assumes a reported share of at least this power of the age over the window,
MIN_EARLY_SHARE = 0.1  # and at least this share.

# The uncertainty that a store adds to a view.
CONTRAST_SD = 0.1  # Of the factor by which a store's offers differ more or less than the view's.


class StoreConstants(NamedTuple):
    """What the chain assumes about a store. `store.parameters` has the store's own parameters."""

    max_horizon_s: float = 28 * 86_400.0  # No exploration is planned further ahead.
    min_dispersion: float = 0.1  # A lower bound on the binomial variance's factor 1 - rate.
    jump_variance: float = 0.7  # Of a jump, and of an outlier.
    path_step_share: float = 0.22  # The variance between stores of a jump or drift of the path, over its square.
    rise_hazard_per_day: float = 1.6e-5  # That an offer becomes a store's best, unseen by the chain.
    rise_ratio: float = 1.7  # A risen offer's revenue over the previous best.


STORE = StoreConstants()

# The chain's fit.
CELL_VARIANCE = 0.003  # What the model misses in one offer's hour.
MIN_SIGNAL_SHARE = 0.55  # A row shows the spread if its squared mean exceeds this share of its noise variance.
RESIDUAL_LIMIT = 3.5  # In standard deviations. It bounds one row's influence.
MAX_ROW_LOG_RATIO = 2.5  # It bounds one row's evidence for a change of delays or availability.
REFIT_GROWTH = 0.12  # The new rows that make the slow parts' refit due, as a share of the earlier ones.
REFIT_INTERVAL_S = 3 * 3600.0  # The same in time.

# Faulty stores.
FAULTY_SHARE = 0.01  # The share of stores that may be faulty.
FAULTY_ROW_SHARE = 0.025  # Their share of the rows, because they can answer every slot in full.
VARIANCE_PER_NICHE = 0.005  # The variance left to the stores that pays for one niche that faulty stores could explain.
NICHE_PROBABILITY_PER_VARIANCE = 0.5  # Such a niche's highest probability, over that variance,
MAX_NICHE_PROBABILITY = 0.0075  # and at any variance.
NICHE_SEARCH_VARIANCE = 0.025  # The variance that pays for all of a very large chain's probes for such niches.
PANEL_RANGE_SLACK = 1.5  # How far a store's runs, costs and waits may lie outside its panel's range.
MISFIT_SLACK = 2.0  # The misfit per row that a store may have, besides one outlier.
OFFER_DRAW_SLACK = 4.0  # How much more often than the panel's mean a store may measure an offer.
UNASSIGNED_ROW_COUNT = 10.0  # The unassigned rows per offer and hour that count, if every store sends them.

# The value of evidence.
SELF_LEARNING_COUNT = 17.0  # Over the spread, the redemptions after which a store has learned much by itself.
ROUND_VALUE = 0.3  # Scales the regret of waiting for one more round of evidence.
CHECK_INFORMATION = 35.0  # What it takes to confirm or rule out a jump or a niche.
MIN_COST_SHARE = 0.15  # A shared decision's least regret, over the best revenue.
INFORMATION_GROWTH = 1.8  # The most information that a quick round asks for, over what is known.
SAVED_REGRET_SHARE = 0.4  # Of the regret that the chain's means save its stores, what shared decisions may cost.
FREE_REGRET_SHARE = 0.03  # Of the stores' regret alone, what they may cost in any case.
SMALL_CHAIN_SIZE = 190.0  # A chain of this many stores asks for half of the evidence that its model calls for.
LARGE_CHAIN_SIZE = 3000.0  # A chain of this many stores takes over half of the search for niches from them.

# The customers' budget.
CUSTOMER_DAYS = 5.0  # A store's customers with a key, in days of its checkouts. A customer comes about weekly.
SPENDABLE_SHARE = 0.6  # Of those customers. The others come too rarely to fill a run.
SELECTION_POWER = 0.1  # The unspent customers' rate may differ from that of all by their share to this power.
KEYLESS_CHECKOUT_SHARE = 0.3  # Of a typical store.
UNKNOWN_KEYLESS_SHARE = 0.75  # What the intervals allow for if no row has ever shown it.
KEY_SLOPE_SDS = (0.15, 1.2)  # Of a log rate's slope in the share of customers with a key. Both are equally likely.
OFFER_SLOPE_SDS = (0.1, 0.3, 0.6, 1.1, 2.0)  # Of that slope between the offers of one chain,
OFFER_SLOPE_PROBABILITIES = (0.65, 0.2, 0.09, 0.04, 0.02)  # and their prior probabilities.
DEPLETION_PRICE_PER_DAY = 0.025  # What a spent customer costs later runs, over the best revenue, per day that is left.

# Panels and plans.
LAUNCH_RUN_REDEMPTIONS = 0.6  # The expected redemptions of the first runs.
LAUNCH_SHARE = 0.32  # A plan's duration over the campaign's age, and the stores used while that age grows by e.
LAUNCH_PANEL_SIZE = 6000.0  # The stores on the first panel.
MIN_PANEL_SIZE = 24.0  # Slots get longer until this many stores answer in each.
MAX_PANEL_PROBABILITY = 0.7  # The largest share of the stores on one panel.
SURVEY_RUN_COUNT = 24  # The offers that one store measures in a survey.
RUN_LENGTH_RATIO = 1.4  # A survey's runs are this much longer than is best for a mean, and probes this much shorter.
WAIT_SPREAD = 2.0  # Waits vary between stores by up to this factor.
PLAN_OVERRUN = 3.0  # A plan is cut off after this multiple of its expected duration.
COUNT_COST_SHARE = 0.06  # The part of an increment's cost that noises the counts.
MIN_UNSPENT_SHARE = 0.1  # Below this share of checkouts with an unspent key, a store's next increment is its last.
FINAL_DURATION_FACTOR = 30.0  # A last increment's duration over the usual one.
FINAL_LAUNCH_SHARE = 0.04  # The share of the last increments that is spent while the campaign's age grows by e.
