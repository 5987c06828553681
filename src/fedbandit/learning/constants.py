"""Every tuned constant of the learner. Variances are those of log rates, and information is their inverse.

They were tuned on the random chains 0 to 47 and on the standard workloads' seed 0 (journal/learner.md).
"""

from typing import NamedTuple

# The model before any evidence.
DEFAULT_RATE = 0.04
UNKNOWN_LEVEL_VARIANCE = 1.0  # Of the effect that is common to all offers.
VALUE_SLOPE = -0.4  # The slope of log rate in log value,
VALUE_SLOPE_SD = 0.5  # and its standard deviation.
OFFER_VARIANCE = 0.2  # Between offers.
SEGMENT_VARIANCE = 0.015  # Between segments, for one offer.
STORE_VARIANCE = 0.04  # Between stores, for one offer.
STORE_LEVEL_VARIANCE = 0.08  # Between stores, for all offers together.
DRIFT_VARIANCE_PER_DAY = 1e-3  # Of an offer across the chain.
LEVEL_DRIFT_VARIANCE_PER_DAY = 5e-4  # Of all offers together.
STORE_DRIFT_VARIANCE_PER_DAY = 1e-4  # Of an offer in one store.
VARIANCE_PRIOR_SD = 1.5  # Of the logarithm of each variance that the chain estimates.
JUMP_HAZARD_PER_DAY = 2e-3  # Of an offer across the chain. It counts as one observed jump.
SHOCK_HAZARD_PER_DAY = 0.02  # Of a change in all offers at once.
CYCLE_SD = 0.25  # Of an offer between hours of the day, or between days of the week.
MIN_CYCLE_LOG_EVIDENCE = 1.5
CYCLE_EXCLUDED_SHARE = 0.02
HORIZON_EXPONENT = 1.5
MEAN_HORIZON_EXPONENT = 1.5
UNFOUND_SHARE = 2.0
ZERO_PROBABILITY = 2e-3
OUTLIER_PROBABILITY = 5e-4
TAIL_OFFER_SHARE = 0.05  # The share of offers that have zeros, or outliers.
DELAY_WINDOW_SHARE = 0.12  # The median delay over the outcome window.
DELAY_TAIL_DENSITY = 0.04  # The prior density of much shorter delays, over its maximum.

# How far a store doubts a view.
LEVEL_VARIANCE_FLOOR = 0.03
CONTRAST_SD = 0.1  # Of the factor by which a store's offers differ more or less than the view's.
STORE_DRIFT_SHARE = 0.15  # Of the chain's drift, which stores do not share.
STORE_RISE_HAZARD_SHARE = 0.01  # A store's own hazard of a rise under a fresh view, over the chain's.


class StoreConstants(NamedTuple):
    """A tuple, because compiled code cannot see a changed global."""

    bonus_scale: float = 0.84  # Of the index's z-score.
    horizon_scale: float = 0.6  # Of the horizon in that z-score.
    skew: float = 1.1  # Of the index's second-order term, for the lognormal's right tail.
    drift_horizon_scale: float = 0.4  # The drift, over the posterior's variance, that ends the horizon.
    max_horizon_s: float = 28 * 86_400.0
    pending_lifetime_s: float = 3600.0  # The time constant with which a stale view's pending variance returns.
    min_dispersion: float = 0.1  # A lower bound on the binomial variance's factor 1 - rate.
    jump_hazard_per_day: float = 0.003  # Of an offer in one store.
    jump_variance: float = 1.0  # Of a jump, and of an outlier.
    path_step_share: float = 0.3  # The variance between stores of a step in the path, over its square.
    level_step_share: float = 1.0  # The same for a step of all offers.
    lone_rise_hazard_per_day: float = 3e-5  # That an offer becomes the best unseen, without a fresh view.
    return_hazard_per_day: float = 1.0  # That a leading offer returns after a fall.
    retest_scale: float = 1.0  # Scales how often a store tests whether an offer has risen.
    rise_ratio: float = 1.8  # A risen offer's revenue over the previous best.
    tail_scale: float = 2.5
    excess_drift_per_day: float = 0.002  # The scale of a store's drift beyond the view's.
    rise_scale: float = 0.08  # The inverse of the expected redemptions that a test of a rise costs.
    fall_scale: float = 0.1  # The same for a test of a fall.
    misfit_odds: float = 0.01  # That an offer's evidence is far from the view for any other reason.
    misfit_scale: float = 0.3  # The share of a store's mean outlier variance that its other offers get.
    misfit_prior_count: float = 5.0  # The offers without outliers that this mean starts from.


STORE = StoreConstants()

# The chain's fit.
RESIDUAL_LIMIT = 3.5  # In standard deviations. It bounds one row's influence.
FAULTY_SHARE = 0.01  # The share of stores that may be faulty.
MIN_PANEL_DENSITY = 0.05  # The share of assigned stores that must answer for a slot to count, and twice it in full.
PANEL_RANGE_SLACK = 1.5  # How far a store's runs, costs and waits may lie outside its panel's range.
MAX_ROW_MISFIT = 25.0  # The most that one row's squared standardized residuals add to its store's misfit.
MISFIT_SLACK = 2.0  # The misfit per row that a store may have, besides one outlier.
OFFER_DRAW_SLACK = 4.0  # How much more often than the panel's mean a store may measure an offer.
UNASSIGNED_ROW_COUNT = 10.0  # The unassigned rows per offer and hour that count, if every store sends them.
CELL_VARIANCE = 0.003  # What the model misses in one offer's hour, or in one bin of delays.
REFIT_GROWTH = 0.12  # The new rows that make the slow parts' refit due, as a share of the earlier ones.
REFIT_INTERVAL_S = 3 * 3600.0

# The value of evidence.
PRECISION_VALUE = 1.2  # Scales the regret that an error of a mean causes.
SELF_LEARNING_COUNT = 19.0  # The redemptions after which a store depends less on the chain's precision.
MONITORING_VALUE = 0.13  # The regret that an undetected jump causes, over the best revenue.
SUSPICION_VALUE = 0.3  # Scales the hazard that a suspected jump adds.
MIN_COST_SHARE = 0.15  # A shared decision's least regret, over the best revenue.
INFORMATION_GROWTH = 1.5  # The most information that one round asks for, over what is known.
RUN_SIZE = 1.0  # A run's length over that at which noise and the spread between stores cost the same.
LAUNCH_RUN_REDEMPTIONS = 1.5  # The expected redemptions of the first runs.
LAUNCH_TIME_SHARE = 0.3  # A plan's duration, over the time since the first evidence.
LAUNCH_PANEL_SIZE = 3000.0  # The stores on the first panel.
PLAN_DURATION_S = 600.0
SURVEY_RUN_COUNT = 24
SURVEY_RUN_SIZE = 1.0
SURVEY_TIME_SHARE = 1.0
RUN_COUNT_SLACK = 1.5
FACTOR_COUNT = 3.0

MIN_SIGNAL_SHARE = 0.1
TAIL_SHARE = 0.004
OUTLIER_DISTANCE = 4.5
UNCONFIRMED_OUTLIER_PROBABILITY = 0.01
LEVEL_NOISE = 3e-4
LAUNCH_PANEL_SHARE = 0.25
FACTOR_THRESHOLD = 2.1
SURVEY_DELAY = 2.0
SURVEY_BREADTH = 0.85
STRUCTURE_VALUE = 2.5
MIN_CHECK_INFORMATION = 10.0
MAX_CHECK_INFORMATION = 30.0
MIN_PANEL_SIZE = 24.0  # Slots get longer until this many stores answer in each.
MAX_PANEL_PROBABILITY = 0.6
MAX_LATENCY_S = 60_000.0  # The delay at which evidence is worth a quarter, once a launch is over.
SMALL_CHAIN_SIZE = 170.0
ROUND_VALUE = 0.3
WAIT_SPREAD = 2.0  # Waits vary by up to this factor.
PLAN_OVERRUN = 3.0  # A plan is cut off after this multiple of its expected duration.
COUNT_COST_SHARE = 0.06  # The part of an increment's cost that noises the counts.
MIN_UNSPENT_SHARE = 0.1  # Below this share of checkouts with an unspent key, a store's next increment is its last.
FINAL_PLAN_STRETCH = 30.0  # A last increment's duration over the usual one.
FINAL_LAUNCH_SHARE = 0.04  # The share of the last increments that is spent while the campaign's age grows by e.
GAP_SCALE = 1.5
