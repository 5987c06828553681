"""The value per checkout of each offer, in each segment and in the chain, from the models that the stores receive."""

import asyncio
import functools
import logging
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedbandit.coordinator.evidence import view_rows
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.view.published import decode_published_model
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_SEGMENT_COUNT

logger = logging.getLogger(__name__)

INTERVAL_SD = 1.96
MAX_CONTENDER_COUNT = 64
DRAW_COUNT = 2_000
"""A probability of being the best offer has a standard error of at most 1.1%."""
CHAIN = ""
"""The name of the whole chain's ranking. No segment can have it."""


@functools.lru_cache(MAX_SEGMENT_COUNT)
def read_rates(encoded_model: bytes) -> tuple[IntArray, FloatArray, FloatArray]:
    """Return a model's offer numbers, their mean rates in the segment, and the error variances of the rates' logs."""
    try:
        model = decode_published_model(encoded_model)
    except ProtocolError as error:
        logger.error("the reports omit a published model that does not decode: %s", error)
        model = None
    if model is None:
        return np.zeros(0, np.int64), np.zeros(0), np.zeros(0)
    return model.offer_numbers, model.prior.mean_rate, model.prior.mean_variance


@dataclass(frozen=True)
class Ranking:
    """Arrays follow the catalogue's offers. `rate` and `log_sd` are NaN for an offer that has no estimate here."""

    name: str
    store_count: int
    has_own_evidence: bool
    is_served: BoolArray
    rate: FloatArray
    log_sd: FloatArray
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
        self.offers = state.catalogue.limit_to_campaign().offers
        self.values = np.array([offer.value for offer in self.offers], np.float64)
        self.is_active = np.array([offer.is_active(self.time_s) for offer in self.offers], np.bool_)
        self._numbers = np.array([offer.number for offer in self.offers], np.int64)
        self._limited_offers = [(index, offer) for index, offer in enumerate(self.offers) if offer.segments]
        segments = {name: state.segments[name] for name in sorted(state.list_populated_segments())}
        self._segments = {name: (item.store_count, item.estimates.encoded) for name, item in segments.items()}
        self._offer_number_count = len(state.offer_numbers)
        self.is_ranked = self.is_active if self.is_active.any() else _find_last_served(self.offers, self.time_s)
        newest_s, self._segments_with_evidence = _scan_evidence(state)
        self.evidence_age_s: FloatArray = self.time_s - newest_s[self._numbers]
        """Of the offer's newest evidence from any segment. Infinite if there is none."""

    def build_segment_ranking(self, name: str) -> Ranking:
        store_count, encoded_model = self._segments.get(name, (0, b""))
        columns, is_served = np.full((2, self._offer_number_count), np.nan), np.ones(len(self.offers), np.bool_)
        numbers, *estimates = read_rates(encoded_model)
        columns[:, numbers] = estimates
        for index, offer in self._limited_offers:
            is_served[index] = offer.is_in_segment(name)
        rate, variance = np.where(is_served, columns[:, self._numbers], np.nan)
        has_own_evidence = name in self._segments_with_evidence
        return Ranking(name, store_count, has_own_evidence, is_served, rate, np.sqrt(variance), is_served.astype(float))

    async def build_all_rankings(self) -> dict[str, Ranking]:
        """Return the chain's ranking and each segment's, yielding to the event loop between them.

        The chain's rate is the mean over the stores that serve the offer. The segments' errors are added as if they
        were fully correlated, because their estimates share evidence.
        """
        rankings = {}
        store_counts, rate_sums, error_sums = np.zeros((3, len(self.offers)))
        for name in self._segments:
            await asyncio.sleep(0)
            ranking = rankings[name] = self.build_segment_ranking(name)
            store_counts += ranking.store_count * np.isfinite(ranking.rate)
            rate_sums += ranking.store_count * np.nan_to_num(ranking.rate)
            error_sums += ranking.store_count * np.nan_to_num(ranking.rate * ranking.log_sd)
        with np.errstate(invalid="ignore"):
            rate, log_sd = rate_sums / store_counts, error_sums / rate_sums
        store_count = sum(ranking.store_count for ranking in rankings.values())
        chain = Ranking(
            CHAIN,
            store_count,
            bool(self._segments_with_evidence),
            np.ones(len(rate), bool),
            rate,
            log_sd,
            store_counts / max(store_count, 1),
        )
        return {CHAIN: chain} | rankings

    def find_estimated(self, ranking: Ranking) -> BoolArray:
        return np.isfinite(ranking.rate) & np.isfinite(self.evidence_age_s)

    def compute_values(self, ranking: Ranking) -> FloatArray:
        """Return each offer's value per checkout of all the ranking's stores, also of those that do not serve it."""
        return self.values * ranking.rate * ranking.served_share

    def compute_intervals(self, ranking: Ranking) -> tuple[FloatArray, FloatArray]:
        factor = np.exp(INTERVAL_SD * ranking.log_sd)
        return ranking.rate / factor, np.minimum(ranking.rate * factor, 1.0)

    def sort_offers(self, ranking: Ranking) -> IntArray:
        """Return the indexes of the ranked offers that have evidence, best first."""
        indexes = np.flatnonzero(self.is_ranked & self.find_estimated(ranking))
        return indexes[np.argsort(-self.compute_values(ranking)[indexes], kind="stable")]

    def compute_best_probabilities(self, ranking: Ranking) -> FloatArray:
        """Return the probability that each offer is the best. One without evidence competes by its prior."""
        log_value = np.log(self.compute_values(ranking)) - ranking.log_sd**2 / 2
        indexes = np.flatnonzero(self.is_ranked & np.isfinite(ranking.rate))
        indexes = indexes[np.argsort(-(log_value + 3 * ranking.log_sd)[indexes])[:MAX_CONTENDER_COUNT]]
        if not len(indexes):
            return np.zeros(len(self.offers))
        draws = log_value[indexes] + ranking.log_sd[indexes] * _draw_normals()[:, : len(indexes)]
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


def _find_last_served(offers: tuple[Offer, ...], time_s: float) -> BoolArray:
    """Return the offers that ended last, and those that are paused. No offer is active."""
    ends_s = np.array([(offer.end_s or np.inf) if offer.start_s <= time_s else np.nan for offer in offers], float)
    return np.asarray(ends_s >= ends_s[ends_s <= time_s].max(initial=0.0))


@functools.cache
def _draw_normals() -> FloatArray:
    """The draws are fixed, so that a probability changes only with the estimates."""
    return np.random.default_rng(0).standard_normal((DRAW_COUNT, MAX_CONTENDER_COUNT))


def _scan_evidence(state: CoordinatorState) -> tuple[FloatArray, set[str]]:
    """Return the time of the newest row by offer number, and the segments that have a row. Exclusions apply."""
    rows, accounts = view_rows(state.evidence), list(state.accounts.values())
    excluded_indexes = [account.index for account in accounts if account.is_excluded]
    is_used = (rows["decision_count"] > 0) & ~np.isin(rows["store_index"], excluded_indexes)
    is_used &= rows["owner_index"] < len(accounts)
    newest_s = np.full(len(state.offer_numbers), -np.inf)
    np.maximum.at(newest_s, rows["offer_number"][is_used].astype(np.intp), rows["time_ms"][is_used] / 1000)
    owners, names = rows["owner_index"][is_used], list(state.segments)
    owner_indexes = np.flatnonzero(np.bincount(owners[owners >= 0])).tolist()
    unowned = {names[index] for index in np.unique(rows["segment_index"][is_used][owners < 0])}
    return newest_s, {accounts[index].segment for index in owner_indexes} | unowned
