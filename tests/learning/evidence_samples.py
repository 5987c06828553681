"""Synthetic chains with known rates, and the evidence that their stores would upload."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import ChainDescription, create_evidence_table
from fedbandit.learning.model import decode_model
from fedbandit.privacy.budget import compute_noise_variance, convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S

BUDGET = convert_to_nanoepsilon(1.0)
COUNT_COST = BUDGET * 8 // 100
SUM_COST = BUDGET - COUNT_COST
SEGMENT_COUNT = 4
TYPICAL_CHECKOUTS_PER_DAY = 20_000


def create_catalogue(offer_count, end_s=14 * DAY_S):
    offers = (Offer(f"offer-{number}", number, outcome_window_s=0.0) for number in range(offer_count))
    return Catalogue(tuple(offers), 0.0, end_s)


def describe_chain(offer_count, now_s, store_count=12_000, **changes):
    fields = {
        "now_s": now_s,
        "catalogue": create_catalogue(offer_count),
        "segment_store_counts": [store_count // SEGMENT_COUNT] * SEGMENT_COUNT,
        "budget_limit": BUDGET,
    }
    return ChainDescription(**fields | changes)


def estimate_first_model(table, chain):
    return decode_model(estimate_models(table, chain).models[0])


@dataclass
class SampleChain:
    """`rates` has shape (segment, offer) and holds arithmetic means over the stores."""

    rates: np.ndarray
    random_source: np.random.Generator
    store_sd: float = 0.2
    level_sd: float = 0.2
    loadings: np.ndarray | None = None
    eligibility: np.ndarray | float = 1.0
    traffic_slope: np.ndarray | None = None
    zero_share: float = 0.0
    next_store: int = 0

    @classmethod
    def create(cls, offer_count, seed=0, segment_sd=0.15, **options):
        random_source = np.random.default_rng(seed)
        log_rates = random_source.normal(np.log(0.05), 0.4, offer_count)
        log_rates = log_rates + random_source.normal(0, segment_sd, (SEGMENT_COUNT, offer_count))
        return cls(np.exp(log_rates), random_source, **options)

    def draw_rows(
        self,
        store_count,
        start_s=0.0,
        end_s=3600.0,
        offers_per_store=4,
        decision_count=600,
        checkouts_per_day=TYPICAL_CHECKOUTS_PER_DAY,
    ):
        normal, offer_count = self.random_source.normal, self.rates.shape[1]
        store = np.repeat(np.arange(store_count), offers_per_store)
        offer = self.random_source.random((store_count, offer_count)).argsort(axis=1)[:, :offers_per_store].ravel()
        effect = normal(-(self.store_sd**2) / 2, self.store_sd, len(store))
        effect += normal(-(self.level_sd**2) / 2, self.level_sd, store_count)[store]
        if self.loadings is not None:
            effect += normal(size=store_count)[store] * self.loadings[offer] - self.loadings[offer] ** 2 / 2
        checkouts_per_day = np.broadcast_to(checkouts_per_day, store_count)[store]
        if self.traffic_slope is not None:
            effect += self.traffic_slope[offer] * np.log(checkouts_per_day / TYPICAL_CHECKOUTS_PER_DAY)
        if self.zero_share:
            effect[self.random_source.random(len(store)) < self.zero_share] = -np.inf
        count = self.random_source.binomial(decision_count, np.broadcast_to(self.eligibility, offer_count)[offer])
        total = self.random_source.binomial(
            count, np.minimum(self.rates[store % SEGMENT_COUNT, offer] * np.exp(effect), 1)
        )
        self.next_store += store_count
        return create_evidence_table(
            store_index=self.next_store - store_count + store,
            sequence=1,
            segment_index=store % SEGMENT_COUNT,
            offer_number=offer,
            time_s=self.random_source.uniform(start_s, end_s, store_count)[store],
            decision_count=decision_count,
            noised_count=np.rint(normal(count, compute_noise_variance(COUNT_COST) ** 0.5)),
            noised_sum=np.rint(normal(total, compute_noise_variance(SUM_COST) ** 0.5)),
            count_cost=COUNT_COST,
            sum_cost=SUM_COST,
            checkouts_per_day=checkouts_per_day,
        )

    def compute_log_errors(self, model):
        return np.log(model.prior.mean_rate[:-1] / self.rates[0])
