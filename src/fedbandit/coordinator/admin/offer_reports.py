"""Reports over the offers: exact totals, and rankings from the models that the stores receive."""

import asyncio
import math
from collections.abc import AsyncIterator, Iterable

import msgspec

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.admin.schema import ChainTotals, OfferEstimate, OfferTotals
from fedbandit.coordinator.state import CoordinatorState, Segment
from fedbandit.learning.model import decode_model


async def build_chain_totals(state: CoordinatorState) -> ChainTotals:
    """Capture every segment at one version, then yield to the event loop between segments."""
    result = ChainTotals(*state.version, state.merged_count, [])
    for name, rows in [(name, list(segment.totals.values())) for name, segment in state.segments.items()]:
        await asyncio.sleep(0)
        result.totals.extend(OfferTotals(name, *row) for row in rows)
    return result


async def iterate_rankings(state: CoordinatorState, segment_names: Iterable[str]) -> AsyncIterator[list[OfferEstimate]]:
    for name in sorted(segment_names):
        await asyncio.sleep(0)
        yield rank_offers(state, name)


def rank_offers(state: CoordinatorState, segment_name: str) -> list[OfferEstimate]:
    """Return the active offers with evidence, best first, and then the others without a rank."""
    segment, time_s = state.segments[segment_name], state.time_ms / 1000
    rates = _decode_rates(segment, time_s)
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


def _decode_rates(segment: Segment, time_s: float) -> dict[int, tuple[float, float, float, float]]:
    """Return (rate, lower bound, upper bound, evidence age) by offer number, for the offers that have evidence."""
    encoded = segment.estimates.encoded
    if not encoded:
        return {}
    model = decode_model(encoded)
    ages_s = model.evidence_age_s + max(0.0, time_s - model.prior.time_s)
    columns = (model.prior.mean_rate[:-1], *model.get_rate_intervals(), ages_s)
    rows = zip(model.offer_numbers, *(column.tolist() for column in columns), strict=True)
    return {int(number): (rate, low, high, age_s) for number, rate, low, high, age_s in rows if math.isfinite(age_s)}
