"""A holdout's draw, as the operator's file and as the chain's record of it."""

import zlib
from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec

from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import Seconds

MAX_DRAW_BYTES = 4 * 2**20
MAX_DECOMPRESSED_BYTES = 32 * 2**20
STORES_PER_GROUP = 2
"""The fewest from which a block's variance can be estimated."""


class Block(msgspec.Struct, frozen=True):
    """Stores of similar segment and traffic, split at random."""

    holdout_ids: list[str]
    learning_ids: list[str]


class Assignment(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    start_s: float
    end_s: float | None = None
    offer_ids: tuple[str, ...]
    uses_existing_system: bool = False
    blocks: list[Block]

    @property
    def holdout_ids(self) -> tuple[str, ...]:
        return tuple(store_id for block in self.blocks for store_id in block.holdout_ids)


class HoldoutDesign(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The chain's record of its latest holdout, which stays after its end."""

    start_s: Seconds
    uses_existing_system: bool = False
    """Whether the holdout's stores serve no offer, so that their terminals ask the chain's previous system."""
    encoded_blocks: Annotated[bytes, msgspec.Meta(max_length=MAX_DRAW_BYTES)] = b""
    """From `encode_blocks`. Only the comparison of uploaded totals reads it."""
    end_s: Seconds | None = None


def uses_existing_system(design: HoldoutDesign | None) -> bool:
    return design is not None and design.uses_existing_system and design.end_s is None


def encode_blocks(blocks: Sequence[Block]) -> bytes:
    """Return nothing for a draw above `MAX_DRAW_BYTES`, which then stays only in the operator's file."""
    encoded = zlib.compress(msgspec.json.encode(blocks))
    return encoded if len(encoded) <= MAX_DRAW_BYTES else b""


def decode_blocks(encoded: bytes) -> list[Block]:
    try:
        return msgspec.json.decode(zlib.decompressobj().decompress(encoded, MAX_DECOMPRESSED_BYTES), type=list[Block])
    except (zlib.error, msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"the chain's record of the draw is invalid: {error}") from error
