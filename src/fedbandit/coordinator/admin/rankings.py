"""The value per checkout of each offer, in each segment and in the chain, from the estimator's summaries."""

import asyncio
import functools
from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedbandit.coordinator.estimates.offer_summaries import decode_cells
from fedbandit.coordinator.state.commands import OfferSummary
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.estimation.summary import INTERVAL_SD
from fedbandit.learning.view.delay import get_window_classes
from fedbandit.protocol.catalogue import Catalogue

MAX_CONTENDER_COUNT = 64
DRAW_COUNT = 2_000
"""A probability of being the best offer has a standard error of at most 1.1%."""
CHAIN = ""
"""The name of the whole chain's ranking. No segment can have it."""


@dataclass(frozen=True)
class Ranking:
    """Arrays follow the catalogue's offers. Those of `RateSummary` are NaN for an offer that has no estimate here."""

    name: str
    store_count: int
    has_own_evidence: bool
    is_served: BoolArray
    rate: FloatArray
    log_sd: FloatArray
    lower: FloatArray
    upper: FloatArray
    served_share: FloatArray
    """The share of the stores that serve the offer."""


class Gain(NamedTuple):
    """Values per checkout, averaged over the stores, and the 95% interval of their ratio."""

    leading_value: float
    uniform_value: float
    ratio_lower: float
    ratio_upper: float


class Rankings:
    """Describes the state as it was at construction."""

    def __init__(self, state: CoordinatorState) -> None:
        self.time_s = state.time_ms / 1000
        self.catalogue = state.catalogue
        self.offers = state.catalogue.limit_to_campaign().offers
        self.values = np.array([offer.value for offer in self.offers], np.float64)
        self.is_active = np.array([offer.is_active(self.time_s) for offer in self.offers], np.bool_)
        self._limited_offers = [(index, offer) for index, offer in enumerate(self.offers) if offer.segments]
        segments = {name: state.segments[name] for name in sorted(state.list_populated_segments())}
        # A revoked store gets no offers, so it has no weight, unless the whole chain is revoked.
        valid_counts = Counter([account.segment for account in state.accounts.values() if account.token_hash])
        store_counts = valid_counts or {name: item.store_count for name, item in segments.items()}
        self._segments = {name: (store_counts[name], item.index) for name, item in segments.items()}
        self.is_ranked = self.is_active if self.is_active.any() else _find_last_served(self.catalogue, self.time_s)
        summaries = [state.offer_summaries.get(offer.number, OfferSummary()) for offer in self.offers]
        self._cell_offers, self._cells = decode_cells(summaries)
        self._cell_segments = self._cells["segment_index"].copy()
        self._delay_log_sd = np.array([each.delay_log_sd for each in summaries], float)
        times_ms = [-np.inf if each.evidence_time_ms is None else each.evidence_time_ms for each in summaries]
        self.evidence_age_s: FloatArray = self.time_s - np.array(times_ms, float) / 1000
        """Of the offer's newest trusted row from any segment. Infinite if there is none."""

    def build_segment_ranking(self, name: str) -> Ranking:
        store_count, segment_index = self._segments.get(name, (0, -1))
        columns, is_served = np.full((4, len(self.offers)), np.nan), np.ones(len(self.offers), np.bool_)
        indexes = np.flatnonzero(self._cell_segments == segment_index)
        cells = self._cells[indexes]
        columns[:, self._cell_offers[indexes]] = [
            cells[key] for key in ("log_sd", "log_rate", "log_lower", "log_upper")
        ]
        for index, offer in self._limited_offers:
            is_served[index] = offer.is_in_segment(name)
        columns[:, ~is_served] = np.nan
        served_share = is_served.astype(float)
        (rate, lower, upper), has_evidence = np.exp(columns[1:]), bool(cells["has_evidence"].any())
        return Ranking(name, store_count, has_evidence, is_served, rate, columns[0], lower, upper, served_share)

    async def build_all_rankings(self) -> dict[str, Ranking]:
        """Return the chain's ranking and each segment's, yielding to the event loop between them.

        The chain's rate is the mean over the stores that serve the offer and whose segment has an estimate. The
        segments' errors are added as if they were fully correlated, because their estimates share evidence.
        """
        rankings = {}
        (served_counts, store_counts), sums = np.zeros((2, len(self.offers))), np.zeros((4, len(self.offers)))
        for name in self._segments:
            await asyncio.sleep(0)
            ranking = rankings[name] = self.build_segment_ranking(name)
            served_counts += ranking.store_count * ranking.is_served
            store_counts += ranking.store_count * np.isfinite(ranking.rate)
            columns = [ranking.rate, ranking.rate * ranking.log_sd, ranking.lower, ranking.upper]
            sums += ranking.store_count * np.nan_to_num(columns)
        with np.errstate(invalid="ignore"):
            rate, error, lower, upper = sums / store_counts
        store_count = sum(ranking.store_count for ranking in rankings.values())
        chain = Ranking(
            CHAIN,
            store_count,
            bool(np.isfinite(self.evidence_age_s).any()),
            np.ones(len(rate), bool),
            rate,
            error / rate,
            lower,
            upper,
            served_counts / max(store_count, 1),
        )
        return {CHAIN: chain} | rankings

    def find_estimated(self, ranking: Ranking) -> BoolArray:
        return np.isfinite(ranking.rate) & np.isfinite(self.evidence_age_s)

    def compute_values(self, ranking: Ranking) -> FloatArray:
        """Return each offer's value per checkout of all the ranking's stores, also of those that do not serve it."""
        return self.values * ranking.rate * ranking.served_share

    def sort_offers(self, ranking: Ranking) -> IntArray:
        """Return the indexes of the ranked offers that have evidence, best first."""
        indexes = np.flatnonzero(self.is_ranked & self.find_estimated(ranking))
        return indexes[np.argsort(-self.compute_values(ranking)[indexes], kind="stable")]

    def compute_best_probabilities(self, ranking: Ranking) -> FloatArray:
        """Return the probability that each offer is the best. One without evidence competes by its prior.

        The error of a delay is common to the offers of a window class, so it matters only between classes.
        """
        log_value = np.log(self.compute_values(ranking)) - ranking.log_sd**2 / 2
        indexes = np.flatnonzero(self.is_ranked & np.isfinite(ranking.rate))
        # Both orders get contenders, or a large class with an unknown delay would displace the leaders.
        limits = log_value + 3 * ranking.log_sd, log_value + 3 * (ranking.log_sd + self._delay_log_sd)
        orders = np.column_stack([indexes[np.argsort(-each[indexes])] for each in limits])
        indexes = np.array(list(dict.fromkeys(orders.ravel().tolist()))[:MAX_CONTENDER_COUNT], np.intp)
        if not len(indexes):
            return np.zeros(len(self.offers))
        windows_s = np.array([self.offers[index].outcome_window_s for index in indexes])
        classes = np.unique(get_window_classes(windows_s), return_inverse=True)[1]
        offer_normals, class_normals = _draw_normals()
        draws = log_value[indexes] + ranking.log_sd[indexes] * offer_normals[:, : len(indexes)]
        draws += self._delay_log_sd[indexes] * class_normals[:, classes]
        return np.bincount(indexes[draws.argmax(axis=1)], minlength=len(self.offers)) / DRAW_COUNT

    def estimate_gain(self, rankings: dict[str, Ranking]) -> Gain | None:
        """Compare each segment's leading offer with a uniform choice. None until half of the offers have evidence."""
        if not 0 < self.is_ranked.sum() <= 2 * len(self.sort_offers(rankings[CHAIN])):
            return None
        sums, store_count = np.zeros(4), 0
        for ranking in rankings.values():
            if ranking.name != CHAIN and len(order := self.sort_offers(ranking)):
                value, is_candidate = self.values * ranking.rate, self.is_ranked & np.isfinite(ranking.rate)
                error = value * ranking.log_sd * (is_candidate.sum() > 1)  # A single offer's error cancels.
                uniform_error = np.linalg.norm(error[is_candidate]) / is_candidate.sum()
                columns = (value[order[0]], value[is_candidate].mean(), error[order[0]], uniform_error)
                sums, store_count = sums + ranking.store_count * np.array(columns), store_count + ranking.store_count
        leading, uniform, leading_error, uniform_error = (sums / store_count).tolist()
        factor = float(np.exp(INTERVAL_SD * np.hypot(leading_error / leading, uniform_error / uniform)))
        return Gain(leading, uniform, leading / uniform / factor, leading / uniform * factor)


def _find_last_served(catalogue: Catalogue, time_s: float) -> BoolArray:
    """Return the offers that ended last, and those that are paused. No offer is active."""
    offers = catalogue.limit_to_campaign().offers
    ends_s = np.array([(offer.end_s or np.inf) if offer.start_s <= time_s else np.nan for offer in offers], float)
    if catalogue.limits_offers and catalogue.campaign_end_s:
        ends_s[np.array([offer.start_s for offer in offers]) >= catalogue.campaign_end_s] = np.nan
    return np.asarray(ends_s >= ends_s[ends_s <= time_s].max(initial=0.0))


@functools.cache
def _draw_normals() -> FloatArray:
    """The draws are fixed, so that a probability changes only with the estimates."""
    return np.random.default_rng(0).standard_normal((2, DRAW_COUNT, MAX_CONTENDER_COUNT))
