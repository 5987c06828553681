"""Reports over the offers: exact totals, and rankings from the models that the stores receive."""

import asyncio
from collections.abc import AsyncIterator, Iterable

import msgspec
import numpy as np

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.admin.schema import ChainTotals, OfferEstimate, OfferTotals
from fedbandit.coordinator.evidence import view_rows
from fedbandit.coordinator.state import CoordinatorState, Segment
from fedbandit.learning.view.published import decode_published_model

INTERVAL_Z_SCORE = 1.96


async def build_chain_totals(state: CoordinatorState) -> ChainTotals:
    """Capture every segment at one version, then yield to the event loop between segments."""
    result = ChainTotals(*state.version, state.merged_count, [])
    for name, rows in [(name, list(segment.totals.values())) for name, segment in state.segments.items()]:
        await asyncio.sleep(0)
        result.totals.extend(OfferTotals(name, *row) for row in rows)
    return result


async def iterate_rankings(state: CoordinatorState, segment_names: Iterable[str]) -> AsyncIterator[list[OfferEstimate]]:
    evidence_ages_s = compute_evidence_ages_s(state)
    for name in sorted(segment_names):
        await asyncio.sleep(0)
        yield rank_offers(state, name, evidence_ages_s)


def compute_evidence_ages_s(state: CoordinatorState) -> dict[int, float]:
    """Return the age of the chain's newest evidence by offer number, for the offers that have any."""
    rows, newest_ms = view_rows(state.evidence), np.full(len(state.offer_numbers), -1)
    is_used = ~np.isin(rows["store_index"], [each.index for each in state.accounts.values() if each.is_excluded])
    np.maximum.at(newest_ms, rows["offer_number"][is_used], rows["time_ms"][is_used])
    numbers = np.flatnonzero(newest_ms >= 0)
    return dict(zip(numbers.tolist(), (np.maximum(state.time_ms - newest_ms[numbers], 0) / 1000).tolist(), strict=True))


def rank_offers(state: CoordinatorState, segment_name: str, evidence_ages_s: dict[int, float]) -> list[OfferEstimate]:
    """Return the active offers with evidence, best first, and then the others without a rank."""
    segment, time_s = state.segments[segment_name], state.time_ms / 1000
    rates = _decode_rates(segment, evidence_ages_s)
    estimates = []
    for offer in state.catalogue.limit_to_campaign().offers:
        if not offer.is_in_segment(segment_name):
            continue
        rate, lower, upper, evidence_age_s = rates.get(offer.number, (None, None, None, None))
        increment_count, decision_count = segment.totals.get(offer.offer_id, ("", 0, 0))[1:3]
        estimates.append(
            OfferEstimate(
                segment=segment_name,
                rank=None,
                offer_id=offer.offer_id,
                name=offer.name,
                state=get_offer_state(offer, time_s),
                value=offer.value,
                rate=rate,
                rate_lower=lower,
                rate_upper=upper,
                expected_value=None if rate is None else rate * offer.value,
                evidence_age_s=evidence_age_s,
                increment_count=increment_count,
                decision_count=decision_count,
            )
        )
    estimates.sort(key=lambda item: (item.state != "active", item.rate is None, -(item.expected_value or 0)))
    return [
        msgspec.structs.replace(item, rank=rank) if item.state == "active" and item.rate is not None else item
        for rank, item in enumerate(estimates, 1)
    ]


def _decode_rates(segment: Segment, ages_s: dict[int, float]) -> dict[int, tuple[float, float, float, float]]:
    """Return (rate, lower bound, upper bound, evidence age) by offer number, for the offers that have evidence."""
    if (model := decode_published_model(segment.estimates.encoded)) is None:
        return {}
    rate, factor = model.prior.mean_rate, np.exp(INTERVAL_Z_SCORE * np.sqrt(model.prior.mean_variance))
    columns = (model.offer_numbers, rate, rate / factor, np.minimum(rate * factor, 1.0))
    rows = zip(*(column.tolist() for column in columns), strict=True)
    return {number: (mean, low, high, ages_s[number]) for number, mean, low, high in rows if number in ages_s}
