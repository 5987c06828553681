"""The stored form of open decisions: 8 bytes per checkout."""

import math
import struct

import msgspec

from fedbandit.protocol.limits import NO_MATCH_LEVEL

ENTRY = struct.Struct("<Hf")
"""The offer's code, and the decision's time since `Block.start_s`."""
ABSENT, PENDING, NOT_REDEEMED, REDEEMED, FIRST_DELAY_BIN = 0, 1, 4, 5, 6
"""The state of a redemption is `FIRST_DELAY_BIN` plus the bin of its delay, or `REDEEMED` if that is unknown."""


class Block(msgspec.Struct, array_like=True, gc=False):
    """The decision with the ID "PREFIX-INDEX" is element INDEX of `entries` and `states`."""

    row_id: int
    prefix: str
    """Random, so that IDs stay unique after a crash or a restore of the state directory."""
    start_s: float
    end_s: float = -math.inf
    """The time by which every window ends, whichever offers were served."""
    entries: bytearray = bytearray()
    states: bytearray = bytearray()
    learned_states: bytes | None = None
    """The states that the saved learner has seen, if they differ from `states`."""
    learner_save_count: int = 0
    """The save of the learner that `learned_states` refers to. A later save includes all of `states`."""
    levels: bytearray = bytearray()
    """Each decision's match level. It is empty in a block of release 0.3.0 or earlier."""
    uncoded_offer_ids: dict[int, str] = {}
    """By index, the offers of a terminal's decisions that had no code. Only catalogues may issue one."""
    provisional_counts: dict[int, tuple[int, str] | None] = {}
    """By index, a terminal's decisions that are known only from an outcome, with a redemption's day and offer."""

    def __post_init__(self) -> None:
        self.levels += bytes([NO_MATCH_LEVEL]) * (len(self.states) - len(self.levels))


class LearnerSave(msgspec.Struct, array_like=True):
    count: int = 0
