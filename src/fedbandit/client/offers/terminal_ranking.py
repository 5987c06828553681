"""What a terminal needs to decide while it cannot reach the agent."""

from typing import NamedTuple

import numpy as np

from fedbandit.client.offers.payloads import Payloads
from fedbandit.client.results import RankedOffer
from fedbandit.learning.arrays import FloatArray


class TerminalRanking(NamedTuple):
    offers: list[RankedOffer]
    """Best first, for a checkout without match levels."""
    level_scores: FloatArray
    """By offer and match level. It has no rows in a holdout, which ignores levels."""
    payloads: Payloads
    time_s: float
    """Campaign time."""
    uses_existing_system: bool
    capped_offer_ids: list[str]

    def rank_levels(self) -> list[list[int]]:
        """Return each score's rank among all of them, from 0 for the highest. Ranks encode in fewer bytes."""
        ranks = np.empty(self.level_scores.shape, np.int64)
        ranks.flat[np.argsort(-self.level_scores, axis=None, kind="stable")] = np.arange(ranks.size)
        return [row.tolist() for row in ranks]
