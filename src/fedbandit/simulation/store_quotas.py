"""The quotas of a chain's stores: the coordinator's tranches, and each store's pacing, as arrays."""

import numpy as np

from fedbandit.learning import quotas
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import pacing
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.engine import Settings, Step
from fedbandit.simulation.store_kernels import PaceArrays
from fedbandit.simulation.workload import Campaign

MIN_REPORTED_CHECKOUT_COUNT = 30
RATE_STEPS_PER_DOUBLING = 2
"""As the client reports its checkout rate, which is exponentially weighted over a day."""


class Grants:
    """Arrays are by kind of cap, store and offer, for the `offers` that have a cap.

    Attributes:
        quotas, shares: As each store last received them. The second is the granted share of the caps.
    """

    def __init__(self, campaign: Campaign, settings: Settings, rng: np.random.Generator) -> None:
        caps, self._window_s = np.array(campaign.caps), settings.outcome_window_s
        self.offers = np.flatnonzero(np.isfinite(caps).any(axis=0))
        self._caps, self._rng = caps[:, self.offers], rng
        self.start_s, self.end_s = np.maximum(campaign.offer_start_s[self.offers], 0), campaign.offer_end_s[self.offers]
        self._granted = np.where(np.isfinite(self._caps), 0.0, np.inf)[:, None].repeat(campaign.store_count, axis=1)
        self._percents = np.zeros(len(self.offers))
        self.quotas, self.shares = self._granted.copy(), np.zeros(self._granted.shape[1:])
        self._is_outdated = np.zeros(campaign.store_count, bool)
        self._checkout_counts, self._weighted_counts, self._weighted_days = np.zeros((3, campaign.store_count))

    def advance_time(self, step: Step) -> None:
        """Grant the tranches that are due, and deliver them. Call it before the step's first decision."""
        settled_share = float(np.mean(self._weighted_days >= -np.expm1(-1)))
        is_due = (self.start_s - quotas.LEAD_TIME_S <= step.start_s) & (step.start_s < self.end_s)
        for index in np.flatnonzero(is_due & (self._percents < 100)).tolist():
            progress = (step.start_s - self.start_s[index]) / (self.end_s[index] - self.start_s[index])
            percent = quotas.compute_granted_percent(
                progress, has_end=True, connected_share=1.0, settled_share=settled_share
            )
            if percent > self._percents[index]:
                self._grant_tranche(index, percent)
        stores = np.flatnonzero(self._is_outdated & step.online)
        self.quotas[:, stores], self.shares[stores] = self._granted[:, stores], self._percents / 100
        self._is_outdated[stores] = False
        self._checkout_counts += step.decision_count
        days = (step.end_s - step.start_s) / DAY_S * (self._checkout_counts > 0)
        self._weighted_counts = self._weighted_counts * np.exp(-days) + step.decision_count
        self._weighted_days = self._weighted_days * np.exp(-days) - np.expm1(-days)

    def _grant_tranche(self, index: int, percent: int) -> None:
        is_known, weights = self._checkout_counts >= MIN_REPORTED_CHECKOUT_COUNT, np.ones(len(self._checkout_counts))
        if is_known.any():
            steps = RATE_STEPS_PER_DOUBLING * np.log2(
                1 + self._weighted_counts[is_known] / self._weighted_days[is_known]
            )
            weights[is_known] = np.exp2(np.rint(steps) / RATE_STEPS_PER_DOUBLING)
            weights[~is_known] = np.quantile(weights[is_known], 0.25)
        min_quota = quotas.compute_min_quota(
            has_print_cap=bool(np.isfinite(self._caps[0, index])),
            window_s=self._window_s,
            life_s=self.end_s[index] - self.start_s[index],
            checkouts_per_day=weights.mean() if is_known.any() else np.inf,
        )
        ranks = quotas.compute_ranks(self.offers[[index]].astype(np.uint64), np.arange(len(weights), dtype=np.uint64))
        weights *= ranks <= quotas.find_max_rank(ranks, self._caps[1, index], min_quota)
        seed, self._percents[index], self._is_outdated[:] = int(self._rng.integers(2**63)), percent, True
        for kind in np.flatnonzero(np.isfinite(self._caps[:, index])):
            granted = self._granted[kind, :, index]
            if count := int(np.ceil(np.floor(self._caps[kind, index]) * percent / 100) - granted.sum()):
                granted += quotas.split_tranche(count, weights, seed)


class PopulationQuotas:
    """What the decisions of a `StorePopulation` need to keep to `Grants`. Its members are the stores with a weight."""

    def __init__(self, campaign: Campaign, settings: Settings, weights: FloatArray, rng: np.random.Generator) -> None:
        self._grants, self._weights, self._stores = Grants(campaign, settings, rng), weights, np.flatnonzero(weights)
        self._indexes = np.full(campaign.offer_count, -1)
        self._indexes[self._grants.offers] = np.arange(len(self._grants.offers))
        shape = len(self._stores), len(self._grants.offers)
        self._print_counts, self._summary = np.zeros(shape), np.zeros((pacing.SUMMARY_ROW_COUNT, *shape))
        self._shared_counts = np.zeros(self._grants.shares.shape)
        """By store. They are public, so they include the planned decisions for ineligible customers."""
        self._shared_shares = np.zeros(len(self._grants.offers))
        self.view_rates = np.ones(campaign.offer_count)
        """By offer, in the latest view of any segment."""

    def advance_time(self, step: Step) -> None:
        grants = self._grants
        grants.advance_time(step)
        self._shared_shares = pacing.compute_shared_share(grants.start_s, grants.end_s, step.start_s)
        if len(self._stores) < len(self._weights):
            quotas = np.where(np.isfinite(grants.quotas[0]), grants.quotas[0], grants.quotas[1])
            step.customers.usage_scales[grants.offers] = quotas.sum(axis=0) / np.maximum(self._weights @ quotas, 1.0)

    def get_shared_limits(self, stores: IntArray, offers: IntArray) -> FloatArray:
        """Return the shared decisions that the reserves have left. The arguments broadcast."""
        indexes = self._indexes[offers]
        prints, redemptions = self._grants.quotas[:, stores, indexes]
        limits = pacing.count_shared_decisions(
            prints, redemptions, self.view_rates[offers], self._shared_shares[indexes]
        )
        return np.where(indexes < 0, np.inf, np.maximum(limits - self._shared_counts[stores, indexes], 0.0))

    def add_shared_decisions(self, stores: IntArray, offers: IntArray, planned: IntArray, shown: IntArray) -> None:
        is_capped = self._indexes[offers] >= 0
        cells = stores[is_capped], self._indexes[offers[is_capped]]
        np.add.at(self._shared_counts, cells, planned[is_capped])
        is_counted = is_capped & (self._weights[stores] > 0)
        cells = np.searchsorted(self._stores, stores[is_counted]), self._indexes[offers[is_counted]]
        np.add.at(self._print_counts, cells, shown[is_counted])

    def record_refresh(self, members: IntArray, offers: IntArray, summary: FloatArray) -> None:
        columns = np.flatnonzero(self._indexes[offers] >= 0)
        self._summary[:, members[:, None], self._indexes[offers[columns]]] = summary[..., columns]

    def create_arrays(self, offers: IntArray, now_s: float) -> PaceArrays:
        """Return the state for private decisions at `now_s`, in a table with the columns `offers`."""
        grants = self._grants
        prints, redemptions = grants.quotas[:, self._stores]
        schedule = pacing.Schedule.create(
            prints, redemptions, grants.start_s, grants.end_s, grants.shares[self._stores]
        )
        reserves = np.maximum(np.floor(self._shared_shares * schedule.prints) - self._shared_counts[self._stores], 0.0)
        return PaceArrays(
            self._indexes[offers],
            np.ascontiguousarray(schedule.prints),
            np.ascontiguousarray(schedule.prints - reserves),
            np.ascontiguousarray(schedule.redemptions),
            pacing.compute_time_share(schedule.end_s, schedule.duration_s, np.array(now_s)),
            np.ascontiguousarray(schedule.duration_s),
            self._print_counts,
            self._summary,
            pacing.PACING,
        )
