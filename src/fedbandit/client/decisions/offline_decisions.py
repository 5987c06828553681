"""IDs of decisions that a terminal makes while it cannot reach the agent.

The ID names the offer and its match level, so the agent can take the outcome from any terminal, before or after
the decision's report.
"""

import re
import secrets
from collections.abc import Iterator
from typing import NamedTuple, Self

from fedbandit.client.coupons.coupon_codes import draw_block_tags
from fedbandit.protocol.limits import MAX_ID_LENGTH, NO_MATCH_LEVEL

DECISIONS_PER_PREFIX = 100
_ID_PATTERN = re.compile(rf"(t[0-9a-f]{{16}}|t[0-9a-f]{{20}})-([1-9]?[0-9])(?:\.([0-7]))?:(.{{1,{MAX_ID_LENGTH}}})")


class OfflineDecision(NamedTuple):
    prefix: str
    number: int
    offer_id: str
    match_level: int = NO_MATCH_LEVEL

    @classmethod
    def parse_id(cls, decision_id: str) -> Self | None:
        match = _ID_PATTERN.fullmatch(decision_id)
        return None if match is None else cls(match[1], int(match[2]), match[4], int(match[3] or NO_MATCH_LEVEL))


def generate_id_stems(store_tag: str | None = None) -> Iterator[str]:
    """Yield unique strings for `format_decision_id`.

    Without `store_tag`, the IDs have no coupon code.
    """
    while True:
        prefix = "t" + (secrets.token_hex(8) if store_tag is None else draw_block_tags(store_tag))
        yield from (f"{prefix}-{number}" for number in range(DECISIONS_PER_PREFIX))


def format_decision_id(stem: str, offer_id: str, match_level: int = NO_MATCH_LEVEL) -> str:
    return f"{stem}:{offer_id}" if match_level == NO_MATCH_LEVEL else f"{stem}.{int(match_level)}:{offer_id}"
