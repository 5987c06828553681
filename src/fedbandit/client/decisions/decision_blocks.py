"""The stored form of open decisions: 7 bytes per checkout."""

import math
import struct
from collections.abc import Iterable

import msgspec
import numpy as np

ENTRY = struct.Struct("<Hf")
"""The offer's code, and the decision's time since `Block.start_s`."""
ABSENT, PENDING, NOT_REDEEMED, REDEEMED, FIRST_DELAY_BIN = 0, 1, 4, 5, 6
"""The state of a redemption is `FIRST_DELAY_BIN` plus the bin of its delay, or `REDEEMED` if that is unknown."""

_ENTRY_DTYPE = np.dtype([("offer_code", "<u2"), ("time_s", "<f4")])
_HELD_NOT_REDEEMED, _HELD_REDEEMED = 2, 3
_RELEASE_HELD = bytes.maketrans(bytes([_HELD_NOT_REDEEMED, _HELD_REDEEMED]), bytes([NOT_REDEEMED, REDEEMED]))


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


class LearnerSave(msgspec.Struct, array_like=True):
    count: int = 0
    time_s: float = 0.0
    watermarks_s: dict[str, float] | None = None
    """Only release 0.1.0 saved them. By prefix, the time since a block's start up to which its windows were closed."""


def migrate_blocks(blocks: Iterable[Block], save: LearnerSave, windows_s_by_code: dict[int, float]) -> None:
    """Convert blocks of release 0.1.0, whose entries hold the ends of windows.

    That release held some outcomes back from the learner until their windows closed. They become unlearned.
    """
    windows_s = np.zeros(2**16, np.float32)
    windows_s[list(windows_s_by_code)] = list(windows_s_by_code.values())
    for block in blocks:
        entries = np.frombuffer(block.entries, _ENTRY_DTYPE)
        watermark_s = (save.watermarks_s or {}).get(block.prefix, (save.time_s - block.start_s) // 1.0)
        learned = np.frombuffer(block.states if block.learned_states is None else block.learned_states, np.uint8).copy()
        learned[(learned == _HELD_REDEEMED) & (entries["time_s"][: len(learned)] >= watermark_s)] = PENDING
        block.learned_states, block.learner_save_count = learned.tobytes().translate(_RELEASE_HELD), save.count
        block.states = block.states.translate(_RELEASE_HELD)
        entries["time_s"] = np.maximum(entries["time_s"] - windows_s[entries["offer_code"]], 0)
