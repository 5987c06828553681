"""Ranks the offers of the present, of a campaign or of some dates, in each segment and in the chain.

Only the present depends on today's catalogue and stores. Everything else comes from `Results.periods`.
"""

import functools
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from types import MappingProxyType
from typing import NamedTuple

import msgspec
import numpy as np

from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.results import evaluation, tables
from fedbandit.coordinator.results.combination import check_report_size, combine_periods
from fedbandit.coordinator.results.inputs import count_stores
from fedbandit.coordinator.results.periods import create_run
from fedbandit.coordinator.results.records import Period, Results
from fedbandit.coordinator.results.tables import CHAIN, HAS_EVIDENCE, LOG_SD, RATE, SERVED_SHARE, Table
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.estimation.summary import INTERVAL_SD
from fedbandit.learning.view.delay import get_window_classes
from fedbandit.protocol.catalogue import Catalogue, ServedShares
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError

MAX_CONTENDER_COUNT = 64
DRAW_COUNT = 2_000
"""A probability of being the best offer has a standard error of at most 1.1%."""


class ReportSource(NamedTuple):
    """Immutable values from one version of the state, so that a report can be built in another thread."""

    time_ms: int
    catalogue: Catalogue
    store_counts: dict[str, int]
    results: Results
    max_read_count: float = np.inf
    """See `combine_periods`."""
    served_shares: Mapping[str, ServedShares] = MappingProxyType({})


class Gain(NamedTuple):
    """Values per checkout, averaged over the stores and the time, and the 95% interval of their ratio."""

    leading_value: float
    uniform_value: float
    ratio_lower: float
    ratio_upper: float


@dataclass(frozen=True)
class Rankings:
    """Methods take the index of a scope in `table.store_counts`, and return arrays by offer."""

    table: Table
    is_ranked: BoolArray
    periods: Sequence[Period]
    """The selected ones. Empty for the present."""

    def find_estimated(self, scope: int) -> BoolArray:
        return np.asarray(np.isfinite(self.table.cells[RATE, scope]) & self.table.has_evidence)

    def has_own_evidence(self, scope: int) -> bool:
        return bool(self.table.cells[HAS_EVIDENCE, scope].any())

    def compute_values(self, scope: int) -> FloatArray:
        """Return each offer's value per checkout of the scope, which counts those that cannot get it as 0."""
        cells = self.table.cells[:, scope]
        return np.asarray(self.table.get_values()[scope] * cells[RATE] * cells[SERVED_SHARE])

    def sort_offers(self, scope: int) -> IntArray:
        """Return the indexes of the ranked offers that have evidence, best first."""
        indexes = np.flatnonzero(self.is_ranked & self.find_estimated(scope))
        return indexes[np.argsort(-self.compute_values(scope)[indexes], kind="stable")]

    def list_offers(self, scope: int) -> list[int]:
        """Return the indexes of `sort_offers`, and then those of the scope's other offers."""
        is_chain = list(self.table.store_counts)[scope] == CHAIN
        listed = np.flatnonzero((self.table.cells[SERVED_SHARE, scope] > 0) | is_chain)
        return list(dict.fromkeys([*self.sort_offers(scope).tolist(), *listed.tolist()]))

    def compute_best_probabilities(self, scope: int) -> FloatArray:
        """Return the probability that each offer is the best. One without evidence competes by its prior.

        The error of a delay is common to the offers of a window class, so it matters only between classes.
        """
        values, log_sd, offers = self.compute_values(scope), self.table.cells[LOG_SD, scope], self.table.offers
        indexes = np.flatnonzero(self.is_ranked & (values > 0))
        log_value = np.log(np.where(values > 0, values, 1.0)) - log_sd**2 / 2
        # Both orders get contenders, or a large class with an unknown delay would displace the leaders.
        limits = log_value + 3 * log_sd, log_value + 3 * (log_sd + offers["delay_log_sd"])
        orders = np.column_stack([indexes[np.argsort(-each[indexes])] for each in limits])
        first = orders[:MAX_CONTENDER_COUNT].ravel().tolist()
        if not len(indexes := np.array(list(dict.fromkeys(first))[:MAX_CONTENDER_COUNT], np.intp)):
            return np.zeros(len(offers))
        classes = np.unique(get_window_classes(offers["outcome_window_s"][indexes]), return_inverse=True)[1]
        offer_normals, class_normals = _draw_normals()
        draws = log_value[indexes] + log_sd[indexes] * offer_normals[:, : len(indexes)]
        draws += offers["delay_log_sd"][indexes] * class_normals[:, classes]
        return np.bincount(indexes[draws.argmax(axis=1)], minlength=len(offers)) / DRAW_COUNT


def capture_source(state: CoordinatorState) -> ReportSource:
    return ReportSource(
        state.time_ms, state.catalogue, count_stores(state), state.results, served_shares=state.get_served_shares()
    )


def estimate_gain(gains: FloatArray) -> Gain | None:
    """`gains` has `GAIN_FIELDS`. Return None if half of the served offers never had evidence."""
    duration_s, leading, uniform, leading_error, uniform_error = gains.tolist()
    if not (leading > 0 and uniform > 0):
        return None
    factor = float(np.exp(INTERVAL_SD * np.hypot(leading_error / leading, uniform_error / uniform)))
    return Gain(leading / duration_s, uniform / duration_s, leading / uniform / factor, leading / uniform * factor)


def select_periods(results: Results, query: ResultsQuery) -> list[Period]:
    """Return the estimated periods of `query.campaign` that overlap the query's dates."""
    start_s, end_s = _get_span_s(query)
    if end_s <= start_s:
        raise InputError(f"end_s {end_s} is not after start_s {start_s}")
    periods = [each for each in results.periods if query.campaign in (None, each.campaign_number)]
    if query.campaign is not None and not periods:
        message = f"campaign {query.campaign} is unknown; `fedbandit offers campaigns` lists the recorded ones"
        raise RefusedError(Refusal(RefusalCode.NOT_FOUND, message))
    return [
        each for each in periods if each.estimates and start_s < each.end_ms / 1000 and each.start_ms / 1000 < end_s
    ]


def rank_periods(
    source: ReportSource, periods: Sequence[Period], query: ResultsQuery, offer_ids: Collection[str] | None = None
) -> Rankings:
    """An offer that was paused for longer than it was served keeps its rates, but has no rank."""
    exclusions, span_s = source.results.exclusions, _get_span_s(query)
    table = combine_periods(periods, query.segment, exclusions, source.max_read_count, offer_ids, span_s)
    return Rankings(table, table.offers["served_s"] >= table.offers["paused_s"], periods)


def build_rankings(source: ReportSource, query: ResultsQuery) -> Rankings:
    """Without a campaign or a date, rank the active offers, or if there is none, those of the last campaign.

    The catalogue's other offers then follow without a rank, with their recorded rates. Raises `ReportSizeError`.
    """
    if query.selects_periods:
        return rank_periods(source, select_periods(source.results, query), query)
    results, present = source.results, _build_present_table(source, query.segment)
    first = Rankings(present, present.offers["served_s"] > 0, ())
    is_first = first.is_ranked
    if not is_first.any() and results.periods:
        periods = select_periods(results, ResultsQuery(campaign=results.periods[-1].campaign_number))
        if (campaign := rank_periods(source, periods, query)).table.has_evidence.any():
            first, is_first = campaign, np.ones(len(campaign.is_ranked), bool)
    present.offers["served_s"] = 0.0
    other_ids = set(present.offer_ids) - {first.table.offer_ids[index] for index in np.flatnonzero(is_first)}
    recorded = combine_periods(
        results.periods if other_ids else (),
        query.segment,
        results.exclusions,
        source.max_read_count,
        other_ids,
    )
    parts = [(first.table, is_first), (recorded, recorded.has_evidence), (present, np.ones(len(present.offers), bool))]
    counts = present.store_counts | first.table.store_counts
    table = tables.join_tables(
        parts, {name: counts[name] for name in sorted(counts) if _is_selected(name, query.segment)}
    )
    is_ranked = np.zeros(len(table.offers), bool)
    is_ranked[: is_first.sum()] = first.is_ranked[is_first]
    return Rankings(table, is_ranked, first.periods)


def _get_span_s(query: ResultsQuery) -> tuple[float, float]:
    return query.start_s or 0.0, np.inf if query.end_s is None else query.end_s


def _is_selected(scope_name: str, segment: str | None) -> bool:
    return segment is None or scope_name in (CHAIN, segment)


def _build_present_table(source: ReportSource, segment: str | None) -> Table:
    """Apply the catalogue to the last model's rates, as a period of one second in which inactive offers are paused."""
    offers, time_s = source.catalogue.limit_to_campaign().offers, source.time_ms / 1000
    check_report_size(len(offers) * len(source.store_counts) if segment is None else 0)
    runs = [
        msgspec.structs.replace(
            create_run(offer, 0.0, source.served_shares.get(offer.offer_id)),
            is_paused=not offer.is_active(time_s),
            start_ms=0,
            end_ms=1000,
        )
        for offer in offers
    ]
    table = evaluation.create_table(runs, source.store_counts)
    if source.results.latest is not None:
        latest = tables.decode_table(source.results.latest)
        source_offers, indexes = tables.match_keys(latest.offer_ids, {key: i for i, key in enumerate(table.offer_ids)})
        source_scopes, scopes = tables.match_keys(
            latest.store_counts, {key: i for i, key in enumerate(table.store_counts)}
        )
        for field in (*range(LOG_SD + 1), HAS_EVIDENCE):
            table.cells[field, scopes[:, None], indexes] = latest.cells[field, source_scopes[:, None], source_offers]
        # In `latest`, every store serves every offer, so its shares are the eligible ones.
        table.cells[SERVED_SHARE, scopes[:, None], indexes] *= latest.cells[
            SERVED_SHARE, source_scopes[:, None], source_offers
        ]
        for name in ("evidence_time_s", "delay_log_sd"):
            table.offers[name][indexes] = latest.offers[name][source_offers]
    evaluation.fill_chain_cells(table)
    evaluation.fill_gains(table, runs)
    return table


@functools.cache
def _draw_normals() -> FloatArray:
    """The draws are fixed, so that a probability changes only with the estimates."""
    return np.random.default_rng(0).standard_normal((2, DRAW_COUNT, MAX_CONTENDER_COUNT))
