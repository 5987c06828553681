"""The messages by which a store receives its quotas of capped offers. None of them depends on a quota's use."""

import math
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from fedbandit.protocol.limits import Count

HOLDER_ID_BYTES = 8
RATE_CLASSES_PER_DOUBLING = 2
MAX_RATE_CLASS = 63


class QuotaCursor(NamedTuple):
    """The rounds of grants that a store has received. Each epoch numbers its rounds from 1."""

    epoch: Count = 0
    round_count: Count = 0


class QuotaHolder(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One state of a store. A wiped or restored state directory draws another `holder_id`."""

    holder_id: Annotated[bytes, Meta(min_length=HOLDER_ID_BYTES, max_length=HOLDER_ID_BYTES)]
    rate_class: Annotated[int, Meta(ge=0, le=MAX_RATE_CLASS)] = 0
    """See `classify_rate`. It is 0 until the store has had enough checkouts."""
    is_settled: bool = False
    """Whether the rate covers a whole day."""


class ReportedHolder(QuotaHolder, frozen=True):
    """What a store sends. The log of release 0.4.0 has no room for the added field."""

    generation: Count = 0
    """Rises with a process's first checkouts under a lease, and then hourly. A machine's snapshot has a lower one."""


class QuotaGrant(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the rounds after the request's cursor add to the holder's quotas. The lists have one item per tranche."""

    cursor: QuotaCursor
    offer_numbers: list[Count] = []
    print_counts: list[Count] = []
    redemption_counts: list[Count] = []
    granted_percents: list[Annotated[int, Meta(ge=1, le=100)]] = []
    """The part of the caps that the chain has granted with that tranche."""
    end_totals: list[Count] = []
    """The prints that the chain has granted with that tranche, or 0 if unknown. Empty before cluster version 6."""
    start_totals: list[Count] = []
    """The same before that tranche. Empty unless a restore can have lost grants."""
    generation: Count = 0
    """The highest that the holder has reported, if that is above the request's. The grant has no tranche then."""

    def __post_init__(self) -> None:
        columns = self.offer_numbers, self.print_counts, self.redemption_counts, self.granted_percents
        totals = filter(None, (self.end_totals, self.start_totals))
        if len(lengths := set(map(len, (*columns, *totals)))) > 1:
            raise ValueError(f"the lists of a quota grant have different lengths: {sorted(lengths)}")


def classify_rate(checkouts_per_day: float) -> int:
    """Class n stands for the square root of 2 to the power of n - 1."""
    return min(MAX_RATE_CLASS, 1 + round(RATE_CLASSES_PER_DOUBLING * math.log2(max(checkouts_per_day, 1.0))))
