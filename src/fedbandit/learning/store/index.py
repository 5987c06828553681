"""The finite-horizon upper confidence bound that ranks a store's offers."""

from fedbandit.learning.arrays import Number
from fedbandit.learning.store.parameters import StoreParameters

FALL_RATIO = 0.1
"""The rate after a fall, over that before it."""
FALL_LOG_RATIO = -2.302585092994046
_E = 2.718281828459045
_MAX_EXPONENT = 60.0
_MAX_BODY_ADVANTAGE = 15.0


def compute_fall_exponent(new_redeemed: Number, new_exposure: Number, old_rate: Number) -> Number:
    """Return the log likelihood ratio of a fall at the last refresh."""
    exponent: Number = new_redeemed * FALL_LOG_RATIO + new_exposure * (1.0 - FALL_RATIO) * old_rate
    return exponent


def compute_index(
    new_count: Number,
    new_redeemed: Number,
    successes: Number,
    trials: Number,
    pending_count: Number,
    horizon: Number,
    maturity: Number,
    rise_odds: Number,
    rise_rate: Number,
    rise_log_ratio: Number,
    fall_odds: Number,
    max_fall_deficit: Number,
    fall_deficit: Number,
    parameters: StoreParameters,
) -> Number:
    """Return an approximate Gittins index of a redemption rate. The arguments are the index table's rows.

    The posterior has a Beta body and two point masses. The body's z-score grows with `horizon` relative to `trials`,
    and pending decisions narrow it without moving its mean. A point mass counts by its odds times the ratio of what
    testing it can gain to what the test costs. Only operators appear, so that floats and arrays share this code.
    """
    new_exposure, old_rate = maturity * new_count, successes / trials
    rate = (successes + new_redeemed) / (trials + new_exposure)
    size = trials + pending_count + new_count
    log_term = 32.0 * ((1.0 + parameters.horizon_scale * horizon / size) ** 0.03125 - 1.0)  # About log(1 + x).
    bonus = parameters.bonus_scale * (log_term * abs(rate - rate * rate) / size) ** 0.5
    body = rate + bonus * (1.0 + bonus / rate)
    # New decisions count against a rise at once, so that a test waits for its outcomes.
    rise_exponent = new_redeemed * rise_log_ratio - new_count * (rise_rate - old_rate)
    # A rate between the old one and the rise would confirm the rise for ever, so it must fit about as well as the body.
    log_ratio = rise_log_ratio - 32.0 * ((rate / old_rate) ** 0.03125 - 1.0)
    misfit = rise_exponent - (new_redeemed * log_ratio - new_count * (rise_rate - rate) + _MAX_BODY_ADVANTAGE)
    rise_exponent = rise_exponent - 0.5 * (misfit + abs(misfit))
    # A CUSUM statistic (Page, 1954): the redemptions before a fall are no evidence against it.
    restart = fall_deficit - max_fall_deficit
    fall_exponent = compute_fall_exponent(new_redeemed, new_exposure, old_rate) + 0.5 * (restart + abs(restart))
    rise = rise_odds * _E ** (rise_exponent / (1.0 + abs(rise_exponent) / _MAX_EXPONENT))
    fall = fall_odds * _E ** (fall_exponent / (1.0 + abs(fall_exponent) / _MAX_EXPONENT))
    excess = rise_rate - body
    index: Number = (body + 0.5 * (excess + abs(excess)) * rise / (1.0 + rise)) / (1.0 + fall)
    return index
