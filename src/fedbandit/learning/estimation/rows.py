"""The offers in the model, and the evidence table's rows for them as columns."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray
from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable
from fedbandit.learning.estimation.paths import OfferPrior
from fedbandit.learning.estimation.trust import compute_trust
from fedbandit.learning.view import delay
from fedbandit.learning.view.demand import MAX_RUN_LENGTH
from fedbandit.learning.view.prior import center_log_values, get_initial_log_rates
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S

UPCOMING_S = DAY_S
"""Offers that start within this time are in the model already, for the stores that are offline then."""


class Offers(NamedTuple):
    """The offers in the model, in ascending order of their numbers."""

    numbers: IntArray
    values: FloatArray
    end_s: FloatArray
    is_paused: FloatArray
    window_classes: IntArray
    prior: OfferPrior


class Rows(NamedTuple):
    """The usable rows of an evidence table, as columns. `stores` is `COHORT_STORE_INDEX` in a pooled row."""

    stores: IndexArray
    slot_ids: IntArray
    segments: IndexArray
    offers: IndexArray
    times_s: FloatArray
    age_bins: IndexArray
    decisions: FloatArray
    counts: FloatArray
    count_variance: FloatArray
    sums: FloatArray
    sum_variance: FloatArray
    store_counts: FloatArray
    checkouts_per_day: FloatArray
    keyless_shares: FloatArray
    trust: FloatArray


def select_offers(catalogue: Catalogue, now_s: float) -> Offers:
    offers = sorted(
        (each for each in catalogue.offers if each.start_s < now_s + UPCOMING_S and (each.end_s or np.inf) > now_s),
        key=lambda offer: offer.number,
    )
    values = np.array([offer.value for offer in offers])
    prior_rates = np.array([getattr(offer, "prior_rate", None) for offer in offers], float)
    starts_s = np.array([max(offer.start_s, catalogue.campaign_start_s) for offer in offers])
    return Offers(
        np.array([offer.number for offer in offers], np.int64),
        values,
        np.array([offer.end_s or np.inf for offer in offers]),
        np.array([offer.is_paused for offer in offers], float),
        delay.get_window_classes(np.array([offer.outcome_window_s for offer in offers])),
        OfferPrior(get_initial_log_rates(values, prior_rates), center_log_values(values), starts_s),
    )


class PreparedTable(NamedTuple):
    """`rows` are those of `table` at `positions`."""

    table: EvidenceTable
    offers: Offers
    positions: IndexArray
    rows: Rows


def prepare_table(
    table: EvidenceTable, offers: Offers, chain: ChainDescription, previous: PreparedTable | None
) -> PreparedTable:
    """Drop the rows of other offers, and those that no honest store could send.

    If `table` only appends to the previous one, the work is limited to the new rows and their slots.
    """
    if previous is not None and not _is_extension(table, offers, previous):
        previous = None
    first = 0 if previous is None else len(previous.table)
    numbers, decisions = table["offer_number"][first:], table["decision_count"][first:]
    indexes = np.searchsorted(offers.numbers[:-1], numbers)
    is_usable = (offers.numbers[indexes] == numbers) & (decisions > 0)
    is_usable &= decisions <= 2 * MAX_RUN_LENGTH * table["effective_store_count"][first:]
    positions, new = first + np.flatnonzero(is_usable), table[first:][is_usable]
    rows = Rows(
        stores=new["store_index"].copy(),
        slot_ids=new["slot_id"].copy(),
        segments=new["segment_index"].copy(),
        offers=indexes[is_usable],
        times_s=np.minimum(new["time_s"], chain.now_s),
        age_bins=delay.get_delay_bins(new["wait_s"]),
        decisions=new["decision_count"].copy(),
        counts=new["noised_count"].copy(),
        count_variance=new["noise_variance_factor"] * compute_noise_variance(new["count_cost"]),
        sums=new["noised_sum"].copy(),
        sum_variance=new["noise_variance_factor"] * compute_noise_variance(new["sum_cost"]),
        store_counts=new["effective_store_count"].astype(float),
        checkouts_per_day=new["checkouts_per_day"].astype(float),
        keyless_shares=new["keyless_share"].astype(float),
        trust=np.zeros(len(new)),
    )
    if previous is not None:
        positions = np.concatenate([previous.positions, positions])
        rows = Rows._make(map(np.concatenate, zip(previous.rows, rows, strict=True)))
    changed = np.flatnonzero(np.isin(rows.slot_ids, np.unique(new["slot_id"])))
    rows.trust[changed] = compute_trust(table[positions[changed]], rows.offers[changed], chain)
    return PreparedTable(table, offers, positions, rows)


def _is_extension(table: EvidenceTable, offers: Offers, previous: PreparedTable) -> bool:
    """Rows keep their order, so a removal would move another row to the last previous position."""
    last = len(previous.table) - 1
    is_same_last_row = 0 <= last < len(table) and table[last] == previous.table[last]
    return bool(is_same_last_row and np.array_equal(offers.numbers, previous.offers.numbers))
