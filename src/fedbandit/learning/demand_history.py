"""What the chain has asked for, which one estimate passes to the next. A new leader starts without it."""

from typing import NamedTuple

from fedbandit.learning.arrays import FloatArray, IntArray


class Round(NamedTuple):
    """One batch of probes.

    Attributes:
        probability: The highest panel probability so far.
        run_counts: The runs that this has requested of each of `offer_numbers`, which is ascending.
    """

    start_s: float
    slot_exponent: int
    probability: float
    offer_numbers: IntArray
    run_counts: FloatArray


class DemandHistory(NamedTuple):
    slot_exponents: tuple[int, ...] = (0, 0)
    """By demand, those of the last estimate."""
    rounds: tuple[Round, ...] = ()
    """Those whose evidence may still be in flight, oldest first."""
