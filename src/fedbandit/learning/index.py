"""The finite-horizon upper confidence bound that ranks a store's offers."""

from typing import NamedTuple

from fedbandit.learning.arrays import Number


class Tuning(NamedTuple):
    """The constants that experiments vary. They are arguments because compiled code cannot see a changed global.

    journal/index.md and journal/store-drift.md give what each one gains.
    """

    bonus_scale: float = 0.89
    horizon_scale: float = 0.6
    skew: float = 1.1
    drift_horizon_scale: float = 0.4
    outlier_horizon_scale: float = 0.7
    carry_over: float = 1.0
    excess_drift_scale: float = 1.0
    cusum_threshold: float = 11.0
    is_constant_time: bool = False
    """Whether a refresh also does the work that cannot change its result, so that its running time hides the outcomes.

    `StoreLearner` always sets it. The simulator does not, because it only costs time (journal/timing-channels.md).
    """


DEFAULT_TUNING = Tuning()


def compute_index(successes: Number, trials: Number, pending_count: Number, horizon: Number, tuning: Tuning) -> Number:
    """Return an upper bound on a redemption rate whose posterior is Beta(successes, trials - successes).

    The bound approximates the finite-horizon Gittins index: its z-score grows with `horizon`, the number of
    decisions that can still use what is learned, relative to `trials`. Pending decisions narrow the bound
    without moving the mean. Only arithmetic operators appear, so that floats and arrays share this code.
    """
    rate = successes / trials
    size = trials + pending_count
    rate_variance = ((rate - rate * rate) ** 2) ** 0.5 / size
    log_term = 32.0 * ((1.0 + tuning.horizon_scale * horizon / size) ** 0.03125 - 1.0)  # About log(1 + x).
    bonus = tuning.bonus_scale * (log_term * rate_variance) ** 0.5
    index: Number = rate + bonus * (1.0 + tuning.skew * bonus / rate)
    return index
