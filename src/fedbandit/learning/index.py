"""The finite-horizon upper confidence bound that ranks a store's offers."""

from typing import NamedTuple, TypeVar

from fedbandit.learning.prior import FloatArray

Number = TypeVar("Number", float, FloatArray)


class Tuning(NamedTuple):
    """Constants of the store-side learner. Only experiments use values other than the defaults."""

    bonus_scale: float = 3.6
    horizon_scale: float = 0.3
    skew: float = 0.3
    drift_horizon_scale: float = 1.0


DEFAULT_TUNING = Tuning()


def compute_index(successes: Number, trials: Number, pending_count: Number, horizon: Number, tuning: Tuning) -> Number:
    """Return an upper bound on a redemption rate whose posterior is Beta(successes, trials - successes).

    The bound approximates the finite-horizon Gittins index: its z-score grows with `horizon`, the number of
    decisions that can still use what is learned, relative to `trials`. Pending decisions narrow the bound
    without moving the mean. Only arithmetic operators appear, so that floats and arrays share this code.
    """
    rate = successes / trials
    size = trials + pending_count
    growth = (((1.0 + tuning.horizon_scale * horizon / size) ** 0.5) ** 0.5) ** 0.5 - 1.0
    bonus = tuning.bonus_scale * (growth * abs(1.0 - rate) / (rate * size)) ** 0.5
    index: Number = rate * (1.0 + bonus * (1.0 + tuning.skew * bonus))
    return index
