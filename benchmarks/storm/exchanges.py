"""The requests of one store's exchange, encoded before the storm starts."""

import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from benchmarks.storm.connection import encode_request
from fedbandit.client.budget.sealing import load_mask
from fedbandit.learning.store.sharing import SharingPolicy, split_cost
from fedbandit.learning.view.demand import Demand, compute_store_key
from fedbandit.privacy.budget import STORE_NOISE_SHARE
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.increment import Increment, compute_digest, pack_values
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections

MAX_OFFERS_NAMED = 8
COUNT_COST, SUM_COST = split_cost(245_000_000)
PLAN_DURATION_S = 600.0
SLOT_EXPONENT = 12

OfferTotals = dict[str, tuple[int, int]]
"""The noised count and the noised sum for each offer ID."""


@dataclass(frozen=True, slots=True)
class Exchange:
    increment: Increment
    digest: bytes
    reserve_request: bytes
    upload_request: bytes
    token: str
    known: KnownSections
    """In `upload_request`."""


def build_known_sections(catalogue_tag: bytes) -> KnownSections:
    return KnownSections(catalogue_tag, catalogue_format=CATALOGUE_FORMAT, served_epoch=1)


def plan_increment(config: StoreConfig, start_s: float, random_source: random.Random) -> SharingPolicy:
    """Return the product's plan for a busy store that is on the panel, so that the estimator fits its rows."""
    policy, store = SharingPolicy(np.array([compute_store_key(config.store_id)], np.uint64)), np.zeros(1, np.int64)
    policy.add_checkouts(store, *np.full((3, 1), 1e6), PLAN_DURATION_S)
    ones = np.ones(len(config.catalogue.offers))
    run_length = np.random.default_rng(random_source.getrandbits(64)).uniform(100, 1_000, len(ones))
    run_count = random_source.randint(1, MAX_OFFERS_NAMED)
    demand = Demand(1.0, 1.0, SLOT_EXPONENT, run_count, PLAN_DURATION_S, ones, run_length, 30 * ones)
    numbers = np.array([offer.number for offer in config.catalogue.offers])
    policy.start_plans(store, [demand], numbers, np.ones(1, bool), start_s)
    return policy


def encode_upload(increment: Increment, token: str, known: KnownSections) -> bytes:
    body = encode_message(messages.UploadRequest(increment.store_id, encode_message(increment), known))
    return encode_request(messages.UPLOAD_PATH, token, body, takes_heartbeats=not increment.envelope)


def build_exchange(
    config: StoreConfig,
    catalogue_tag: bytes,
    now_s: float,
    random_source: random.Random,
    sequence: int = 1,
    **known_fields: object,
) -> Exchange:
    """The store holds the catalogue but not the current estimates, as after an outage."""
    plan = plan_increment(config, now_s - PLAN_DURATION_S, random_source)
    decision_counts = tuple(filter(None, plan.run_lengths[0].tolist()))
    offer_ids = {offer.number: offer.offer_id for offer in config.catalogue.offers}
    mask = load_mask(config.privacy)
    noise_scale = STORE_NOISE_SHARE**0.5 if mask else 1.0  # A cohort with more noise than this is out of range.
    increment = Increment(
        format_version=3,
        store_id=config.store_id,
        sequence=sequence,
        salt=random_source.randbytes(16),
        count_cost=COUNT_COST,
        sum_cost=SUM_COST,
        evidence_start_s=now_s - PLAN_DURATION_S,
        evidence_end_s=now_s,
        checkouts_per_day=round(50_000 * random_source.lognormvariate(0, 0.8)),
        offer_ids=tuple(offer_ids[number] for number in plan.offers[0, : len(decision_counts)].tolist()),
        decision_counts=decision_counts,
        noised_values=pack_values(
            (
                round(random_source.gauss(count, 70 * noise_scale)),
                round(random_source.gauss(0.04 * count, 6 * noise_scale)),
            )
            for count in decision_counts
        ),
        wait_s=float(plan.wait_s[0]),
        slot_id=int(plan.slot_id[0]),
    )
    if mask:
        increment = mask(increment)
    digest = compute_digest(encode_message(increment))
    reserve = messages.ReserveRequest(config.store_id, increment.sequence, digest, increment.cost)
    known = replace(build_known_sections(catalogue_tag), **known_fields)
    return Exchange(
        increment,
        digest,
        encode_request(messages.RESERVE_PATH, config.token, encode_message(reserve), takes_heartbeats=True),
        encode_upload(increment, config.token, known),
        config.token,
        known,
    )


def sum_increments(increments: Iterable[Increment]) -> OfferTotals:
    return add_totals(dict(zip(each.offer_ids, each.unpack_values(), strict=True)) for each in increments)


def add_totals(parts: Iterable[OfferTotals]) -> OfferTotals:
    counts, sums = Counter(), Counter()
    for part in parts:
        for offer_id, (noised_count, noised_sum) in part.items():
            counts[offer_id] += noised_count
            sums[offer_id] += noised_sum
    return {offer_id: (counts[offer_id], sums[offer_id]) for offer_id in counts}
