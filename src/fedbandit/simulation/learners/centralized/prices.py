"""Chain-wide prices for the caps, from exact totals. Arrays are by kind of cap, prints first, and by offer.

Each price integrates the excess of the last round's use over an even share of what is left of its cap.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.simulation.workload import Campaign

UNLIMITED = 1e18
GAIN = 0.15
"""The change of a price, over its scale, after a round that used twice its share."""
MIN_PRINT_SCALE = 0.3
"""Of the best value per checkout: the scale of a print price that is 0."""
MIN_TARGET = 3.0
EARLY_END_SHARE = 0.03


class Prices:
    def __init__(self, campaign: Campaign) -> None:
        self._campaign = campaign
        unlimited = np.full((2, campaign.offer_count), UNLIMITED)
        self._caps = unlimited if campaign.caps is None else np.minimum(campaign.caps, unlimited)
        self._use = np.zeros(self._caps.shape)
        self.print_prices, self.redemption_shares = np.zeros(campaign.offer_count), np.ones(campaign.offer_count)
        """What a print costs, and the share of a redemption's value that its price leaves."""

    def get_budgets(self, offers: IntArray, rates: FloatArray) -> FloatArray:
        """Return the prints and the exposure that `offers` have left, at `rates` per exposure."""
        left = np.maximum(self._caps[:, offers] - self._use[:, offers], 0.0)
        return np.array([np.floor(left[0]), left[1] / rates])

    def update_prices(
        self,
        offers: IntArray,
        added: FloatArray,
        redemptions: FloatArray,
        time_s: float,
        round_s: float,
        best_value: float,
    ) -> None:
        """A round has `added` prints and expected redemptions, in the checkouts of `round_s` mean seconds."""
        start_s, end_s = np.maximum(self._campaign.offer_start_s[offers], 0.0), self._campaign.offer_end_s[offers]
        remaining_s = np.maximum(end_s - time_s - EARLY_END_SHARE * (end_s - start_s), round_s)
        targets = np.maximum(self._caps[:, offers] - self._use[:, offers], 0.0) * round_s / remaining_s
        steps = GAIN * np.clip((added - targets) / np.maximum(targets, MIN_TARGET), -1.0, 3.0)
        prices = self.print_prices[offers]
        self.print_prices[offers] = np.maximum(prices + steps[0] * (prices + MIN_PRINT_SCALE * best_value), 0.0)
        self.redemption_shares[offers] = np.clip(self.redemption_shares[offers] * np.exp(-steps[1]), 1e-6, 1.0)
        self._use[:, offers] = self._use[0, offers] + added[0], redemptions
