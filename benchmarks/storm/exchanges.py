"""The requests of one store's exchange, encoded before the storm starts."""

import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from benchmarks.storm.connection import encode_request
from fedbandit.client.sealing import load_mask
from fedbandit.privacy.budget import STORE_NOISE_SHARE
from fedbandit.protocol import messages
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.increment import Increment, compute_digest, pack_values
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections

MAX_OFFERS_NAMED = 8
COUNT_COST, SUM_COST = 20_000_000, 225_000_000

OfferTotals = dict[str, tuple[int, int]]
"""The noised count and the noised sum for each offer ID."""


@dataclass(frozen=True, slots=True)
class Exchange:
    increment: Increment
    digest: bytes
    reserve_request: bytes
    upload_request: bytes


def build_exchange(
    config: StoreConfig, catalogue_tag: bytes, now_s: float, random_source: random.Random, sequence: int = 1
) -> Exchange:
    """The store holds the catalogue but not the current estimates, as after an outage."""
    offers = random_source.sample(config.catalogue.offers, random_source.randint(1, MAX_OFFERS_NAMED))
    decision_counts = tuple(random_source.randint(100, 1_000) for _ in offers)
    mask = load_mask(config.privacy)
    noise_scale = STORE_NOISE_SHARE**0.5 if mask else 1.0  # A cohort with more noise than this counts as spoiled.
    increment = Increment(
        format_version=3,
        store_id=config.store_id,
        sequence=sequence,
        salt=random_source.randbytes(16),
        count_cost=COUNT_COST,
        sum_cost=SUM_COST,
        evidence_start_s=now_s - 600,
        evidence_end_s=now_s,
        checkouts_per_day=round(50_000 * random_source.lognormvariate(0, 0.8)),
        offer_ids=tuple(offer.offer_id for offer in offers),
        decision_counts=decision_counts,
        noised_values=pack_values(
            (
                round(random_source.gauss(count, 70 * noise_scale)),
                round(random_source.gauss(0.04 * count, 6 * noise_scale)),
            )
            for count in decision_counts
        ),
    )
    if mask:
        increment = mask(increment)
    sealed_bytes = encode_message(increment)
    digest = compute_digest(sealed_bytes)
    reserve = messages.ReserveRequest(config.store_id, increment.sequence, digest, increment.cost)
    upload = messages.UploadRequest(config.store_id, sealed_bytes, KnownSections(catalogue_tag))
    return Exchange(
        increment,
        digest,
        encode_request(messages.RESERVE_PATH, config.token, encode_message(reserve)),
        encode_request(messages.UPLOAD_PATH, config.token, encode_message(upload)),
    )


def sum_increments(increments: Iterable[Increment]) -> OfferTotals:
    counts, sums = Counter(), Counter()
    for increment in increments:
        for offer_id, (noised_count, noised_sum) in zip(increment.offer_ids, increment.unpack_values(), strict=True):
            counts[offer_id] += noised_count
            sums[offer_id] += noised_sum
    return {offer_id: (counts[offer_id], sums[offer_id]) for offer_id in counts}
