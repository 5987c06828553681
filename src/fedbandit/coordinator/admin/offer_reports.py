"""Reports over the offers: exact totals, and rankings as records."""

import asyncio
from collections.abc import AsyncIterator

import numpy as np

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.admin.rankings import CHAIN, Ranking, Rankings
from fedbandit.coordinator.admin.schema import ChainTotals, OfferEstimate, OfferTotals
from fedbandit.coordinator.state.coordinator_state import CoordinatorState


async def build_chain_totals(state: CoordinatorState) -> ChainTotals:
    """Capture every segment at one version, then yield to the event loop between segments."""
    result = ChainTotals(*state.version, state.merged_count, [])
    for name, rows in [(name, list(state.get_totals(name).values())) for name in state.segments]:
        await asyncio.sleep(0)
        result.totals.extend(OfferTotals(name, *row) for row in rows)
    return result


async def iterate_rankings(state: CoordinatorState, segment_name: str | None) -> AsyncIterator[list[OfferEstimate]]:
    """Yield the records of one segment, of the chain for `CHAIN`, or of each segment that has stores for None."""
    if segment_name:
        yield rank_offers(state, segment_name)
        return
    rankings = Rankings(state)
    for name, ranking in (await rankings.build_all_rankings()).items():
        if (name == CHAIN) == (segment_name == CHAIN):
            await asyncio.sleep(0)
            yield list_estimates(state, rankings, ranking)


def rank_offers(state: CoordinatorState, segment_name: str) -> list[OfferEstimate]:
    rankings = Rankings(state)
    return list_estimates(state, rankings, rankings.build_segment_ranking(segment_name))


def list_estimates(
    state: CoordinatorState, rankings: Rankings, ranking: Ranking, max_count: int | None = None
) -> list[OfferEstimate]:
    """Return the active offers with evidence, best first, and then the others without a rank."""
    ranks = {index: rank for rank, index in enumerate(rankings.sort_offers(ranking).tolist(), 1)}
    others = [index for index in np.flatnonzero(ranking.is_served).tolist() if index not in ranks]
    segment_totals = list(map(state.get_totals, state.segments if ranking.name == CHAIN else [ranking.name]))
    is_estimated, probabilities = rankings.find_estimated(ranking), rankings.compute_best_probabilities(ranking)
    values, estimates = rankings.compute_values(ranking), []
    for index in [*ranks, *sorted(others, key=lambda index: not rankings.is_active[index])][:max_count]:
        offer = rankings.catalogue.offers[index]
        totals = [row for rows in segment_totals if (row := rows.get(offer.offer_id))]
        estimate = {
            "rate": float(ranking.rate[index]),
            "rate_lower": float(ranking.lower[index]),
            "rate_upper": float(ranking.upper[index]),
            "expected_value": float(values[index]),
            "evidence_age_s": float(rankings.evidence_age_s[index]),
            "best_probability": float(probabilities[index]),
        }
        estimates.append(
            OfferEstimate(
                segment=ranking.name,
                rank=ranks.get(index),
                offer_id=offer.offer_id,
                name=offer.name,
                state=get_offer_state(offer, rankings.catalogue, rankings.time_s),
                value=offer.value,
                increment_count=sum(row[1] for row in totals),
                decision_count=sum(row[2] for row in totals),
                **{name: value if is_estimated[index] else None for name, value in estimate.items()},
            )
        )
    return estimates
