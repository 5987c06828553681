"""A view: what the coordinator knows, for the stores of one segment.

Invariant: a version and a segment determine the view's bytes on every replica. `Estimates.totals` plus `View.recent`
equal, to the integer, the sum of the segment's increments that were merged at or before that version.
"""

import hashlib
from typing import NamedTuple

import msgspec

from fedbandit.protocol.limits import Count, Seconds, Tag


class ViewVersion(NamedTuple):
    epoch: Count
    position: Count


class Totals(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Sums of merged increments, in parallel columns. An offer whose sums are all 0 is omitted."""

    offer_numbers: tuple[Count, ...] = ()
    increment_counts: tuple[Count, ...] = ()
    decision_counts: tuple[Count, ...] = ()
    noised_counts: tuple[int, ...] = ()
    noised_sums: tuple[int, ...] = ()

    def __post_init__(self) -> None:
        if len(set(map(len, msgspec.structs.astuple(self)))) > 1:
            raise ValueError("the columns of totals differ in length")


class Estimates(msgspec.Struct, frozen=True, array_like=True):
    position: Count
    """The log position of the state that the estimator read."""
    totals: Totals
    """The segment's totals at `position`."""
    model: bytes
    """The prior and the demand, encoded by `fedbandit.learning`."""


class View(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`catalogue` and `estimates` are encoded messages, or None if the request named their current tags."""

    version: ViewVersion
    time_s: Seconds
    """The coordinator's logged time."""
    catalogue: bytes | None
    estimates: bytes | None
    recent: Totals
    """What was merged in this segment after `Estimates.position`."""


class KnownSections(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The tags of the sections that a store already holds."""

    catalogue_tag: Tag = b""
    estimates_tag: Tag = b""


def compute_tag(encoded_section: bytes) -> bytes:
    return hashlib.blake2b(encoded_section, digest_size=12).digest()
