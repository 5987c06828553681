"""Rounds: probes that all stores start at once, because evidence is worth most when it is early.

A round is one lottery for the whole chain, so its panel probability is an amount and not a rate: a store that opens
later joins, and no store joins twice. It lasts until half of its evidence is due, or until new offers start. The next
round subtracts what is still in flight.
"""

import math
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.demand_history import Round
from fedbandit.learning.view.demand import MAX_SLOT_EXPONENT, MIN_SLOT_EXPONENT, get_round_slot_id

_MAX_ROUND_COUNT = 16


class Schedule(NamedTuple):
    """
    Attributes:
        past_rounds: Those that have ended, and whose evidence is partly in flight.
        current_round: If none is running, one that starts now and has requested nothing.
        pending_counts: By offer, the runs of `past_rounds` that are still in flight.
    """

    past_rounds: tuple[Round, ...]
    current_round: Round
    pending_counts: FloatArray

    def record_request(self, probability: float, run_counts: FloatArray) -> tuple[Round, ...]:
        """Return the rounds, after a request with `probability` for `run_counts` in all. A lower one recalls no run."""
        current = self.current_round
        if probability > current.probability:
            added = run_counts * (1 - current.probability / probability)
            current = current._replace(probability=probability, run_counts=current.run_counts + added)
        return (*self.past_rounds, current)[-_MAX_ROUND_COUNT:]


def advance_rounds(
    rounds: tuple[Round, ...], offer_numbers: IntArray, now_s: float, cycle_s: float, offer_start_s: float
) -> Schedule:
    """`cycle_s` is the median time from a round's start to its seals, and `offer_start_s` the newest offer's start."""
    rounds = tuple(
        _select_offers(each, offer_numbers) for each in rounds if now_s - each.start_s < constants.WAIT_SPREAD * cycle_s
    )
    if rounds and _is_running(rounds[-1], now_s, cycle_s, offer_start_s):
        rounds, current = rounds[:-1], rounds[-1]
    else:
        start_s = max(now_s, offer_start_s)
        exponent = int(np.clip(math.log2(cycle_s), MIN_SLOT_EXPONENT, MAX_SLOT_EXPONENT))
        used_ids = {get_round_slot_id(each.start_s, each.slot_exponent) for each in rounds}
        while exponent > MIN_SLOT_EXPONENT and get_round_slot_id(start_s, exponent) in used_ids:
            exponent -= 1
        current = Round(start_s, exponent, 0.0, offer_numbers, np.zeros(len(offer_numbers)))
    # Waits are uniform in their logarithm, and open plans follow the newest view.
    pending_counts = np.zeros(len(offer_numbers))
    for each in rounds:
        sealed_share = 0.5 + math.log(max(now_s - each.start_s, 1e-3) / cycle_s, constants.WAIT_SPREAD**2)
        pending_counts += each.run_counts * np.clip(1 - sealed_share, 0.0, 1.0)
    return Schedule(rounds, current, pending_counts)


def _is_running(last: Round, now_s: float, duration_s: float, offer_start_s: float) -> bool:
    return offer_start_s <= last.start_s and now_s - last.start_s < min(duration_s, 2.0 ** (last.slot_exponent + 1))


def _select_offers(each: Round, offer_numbers: IntArray) -> Round:
    _, new, old = np.intersect1d(offer_numbers, each.offer_numbers, assume_unique=True, return_indices=True)
    run_counts = np.zeros(len(offer_numbers))
    run_counts[new] = each.run_counts[old]
    return each._replace(offer_numbers=offer_numbers, run_counts=run_counts)
