"""What the stores can deliver: their traffic, and the part of their customers' budget that the present offers may use.

A customer takes part in one shared decision per budget period. Each day of each offer gets an equal share of the
customers, so a campaign's first offers cannot spend what its last ones need. The number of customers is an assumption,
so each store also compares its own share of unspent keys with the one that the allowance implies.
"""

import math
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.estimation.evidence import FIRST_SEQUENCE, ChainDescription, EvidenceTable
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import PreparedTable
from fedbandit.learning.estimation.trust import count_faulty_stores
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S
from fedbandit.protocol.clock import DAY_S

DEFAULT_CHECKOUTS_PER_DAY = 3000.0
CUSTOMER_LIFETIME_S = 700 * DAY_S
_DEPLETION_POWER = 3
"""Frequent visitors are spent first: the unspent share of the checkouts is that of the customers to this power."""
OPEN_CAMPAIGN_S = 182 * DAY_S
"""The time for which customers are kept if the campaign has no end."""


class Supply(NamedTuple):
    """Arrays run over the offers.

    Attributes:
        checkouts_per_s: Of a typical store.
        usable_share: The share of its checkouts whose customer can still contribute.
        age_s: The time since the campaign's first evidence.
        decision_allowance: The shared decisions that the chain may still ask for until new offers start.
        keyless_spent_share: The share of the stores that have used their keyless budget.
        is_keyless: Whether nearly all shared decisions so far had no key.
        keyless_pace: The share of the stores that may have used their keyless budget by now, in a small chain.
        min_unspent_share: The share of a store's keyed checkouts that should still be unspent.
        budget_s: The time that the keyless budgets must last.
        customer_budget_s: The time that the customers must last.
        next_start_s: The time until the next offers start.
        next_start_share: The share of the stores that those will need.
        min_delay_s: The offer's own.
        remaining_s: The time until the offer ends, within the stores' horizon.
    """

    store_count: int
    checkouts_per_s: float
    usable_share: float
    age_s: float
    decision_allowance: float
    keyless_spent_share: float
    is_keyless: bool
    keyless_pace: float
    min_unspent_share: float
    budget_s: float
    customer_budget_s: float
    next_start_s: float
    next_start_share: float
    min_delay_s: FloatArray
    remaining_s: FloatArray
    is_active: FloatArray

    @property
    def decisions_per_s(self) -> float:
        return self.checkouts_per_s * self.usable_share

    @property
    def keyless_store_count(self) -> float:
        return self.store_count * (1 - self.keyless_spent_share)

    def can_spend_keyless(self, store_count: float) -> bool:
        """In a small chain each panel takes a large share of the stores, so their total must keep to the pace."""
        is_large = self.store_count > 2 * constants.SMALL_CHAIN_SIZE
        return is_large or self.keyless_spent_share + store_count / self.store_count <= self.keyless_pace

    def compute_mean(self, values: FloatArray) -> float:
        return float(np.average(values, weights=self.is_active + 1e-9))


def describe_supply(fit: Fit, prepared: PreparedTable, chain: ChainDescription) -> Supply:
    offers, now_s, store_count = fit.offers, chain.now_s, chain.store_count
    has_started = offers.prior.start_s <= now_s + MAX_DOWNLOAD_INTERVAL_S
    is_active = has_started * (offers.end_s > now_s) * (1 - offers.is_paused)
    end_s = chain.catalogue.campaign_end_s or np.inf
    end_s = end_s if end_s > now_s else np.inf
    remaining_s = np.clip(np.minimum(offers.end_s, end_s) - now_s, 0, constants.STORE.max_horizon_s)
    starts_s = np.array([each.start_s - now_s for each in chain.catalogue.offers])
    starts_s = starts_s[starts_s > MAX_DOWNLOAD_INTERVAL_S]
    next_start_s = float(starts_s.min(initial=np.inf))

    checkouts_per_s, age_s = _measure_stores(prepared, chain)
    period_start_s = chain.budget_end_s - chain.budget_period_s if chain.budget_period_s < np.inf else -np.inf
    budget_s, elapsed_s = min(end_s, chain.budget_end_s) - now_s, min(age_s, now_s - period_start_s)
    customer_budget_s = budget_s if budget_s < np.inf else max(age_s, OPEN_CAMPAIGN_S)
    covered_s = elapsed_s + min(float(np.average(remaining_s, weights=is_active + 1e-9)), customer_budget_s)
    customer_count = constants.CUSTOMER_DAYS * DAY_S * checkouts_per_s * (1 + covered_s / CUSTOMER_LIFETIME_S)
    spent_counts, keyless_count = _count_spent_budgets(prepared.table, period_start_s)
    # A faulty store can claim any number of decisions, but no store has many more customers than a typical one.
    spent_share = float(np.minimum(spent_counts / customer_count, 1.5).sum()) / store_count
    allowed_share = constants.SPENDABLE_SHARE * covered_s / (elapsed_s + customer_budget_s + 1)
    keyless_spent_share = min(keyless_count / store_count, 1.0)
    unspent_share = (1 - min(spent_share, constants.SPENDABLE_SHARE)) ** _DEPLETION_POWER
    min_delays_s = {each.number: each.min_delay_s for each in chain.catalogue.offers}
    return Supply(
        store_count=store_count,
        checkouts_per_s=checkouts_per_s,
        usable_share=unspent_share * (1 - constants.KEYLESS_CHECKOUT_SHARE * keyless_spent_share),
        age_s=age_s,
        decision_allowance=max(allowed_share - spent_share, 0.0) * customer_count * store_count,
        keyless_spent_share=keyless_spent_share,
        is_keyless=bool(age_s and _measure_keyed_share(prepared.table) < constants.MIN_UNSPENT_SHARE),
        keyless_pace=math.sqrt(max(elapsed_s, DAY_S) / (elapsed_s + customer_budget_s + 1)),
        min_unspent_share=(1 - min(allowed_share, 1.0)) ** _DEPLETION_POWER,
        budget_s=budget_s if budget_s < np.inf else max(age_s, constants.STORE.max_horizon_s),
        customer_budget_s=customer_budget_s,
        next_start_s=next_start_s,
        next_start_share=min(2 * int((starts_s < next_start_s + DAY_S).sum()) / (is_active.sum() + 1), 1.0),
        min_delay_s=np.array([min_delays_s.get(number, 0.0) for number in offers.numbers.tolist()]),
        remaining_s=remaining_s,
        is_active=is_active,
    )


def estimate_usable_share(fit: Fit, prepared: PreparedTable, chain: ChainDescription) -> float:
    """Return `Supply.usable_share`, as if each store's evicted increments had been like those in the table."""
    table, size = prepared.table, len(chain.store_keys) + 1
    first, last = np.full(size, np.inf), np.zeros(size)
    np.minimum.at(first, table["store_index"], table["sequence"].astype(float))
    np.maximum.at(last, table["store_index"], table["sequence"].astype(float))
    # With a renewal, the missing increments are mostly those of earlier periods.
    if chain.budget_period_s == np.inf and (has_gaps := (first > FIRST_SEQUENCE) & (last > 0)).any():
        table = table.copy()
        table["decision_count"] *= np.where(has_gaps, last / (last - first + 1), 1.0)[table["store_index"]]
    return describe_supply(fit, prepared._replace(table=table), chain).usable_share


def _count_spent_budgets(table: EvidenceTable, period_start_s: float) -> tuple[FloatArray, int]:
    """Return the spent customers by store, and the number of stores whose keyless budget is spent."""
    is_used = (table["time_s"] >= period_start_s) & (table["store_index"] >= 0)
    stores, counts, shares = (table[name][is_used] for name in ("store_index", "decision_count", "keyless_share"))
    return np.bincount(stores, counts * (1 - shares)).astype(float), int(np.count_nonzero(np.bincount(stores, shares)))


def _measure_keyed_share(table: EvidenceTable) -> float:
    """Return the mean over stores, because a faulty one can send most of the rows."""
    stores = np.unique(table["store_index"], return_inverse=True)[1]
    return float(1 - np.mean(np.bincount(stores, table["keyless_share"]) / np.bincount(stores)))


def _measure_stores(prepared: PreparedTable, chain: ChainDescription) -> tuple[float, float]:
    """Return a typical store's checkouts per second, and the time since the campaign's first evidence.

    The rows of offers that have left the fit count too, or each new set of offers would be a launch.
    """
    table, offers, rows = prepared.table, prepared.offers, prepared.rows
    is_past = (table["store_index"] >= 0) & ~np.isin(table["offer_number"], offers.numbers)
    is_past &= table["time_s"] >= chain.catalogue.campaign_start_s
    is_trusted = (rows.trust > 0.3) & (rows.stores >= 0)
    traffic = np.zeros(len(chain.store_keys))
    traffic[table["store_index"][is_past]] = table["checkouts_per_day"][is_past] + 1
    if np.count_nonzero(traffic) <= count_faulty_stores(chain.store_count):
        traffic[:], is_past[:] = 0, False
    traffic[rows.stores[is_trusted]] = rows.checkouts_per_day[is_trusted] + 1
    if not traffic.any():
        return DEFAULT_CHECKOUTS_PER_DAY / DAY_S, 0.0
    first_s = np.append(table["time_s"][is_past], rows.times_s[is_trusted]).min()
    return float(np.median(traffic[traffic > 0])) / DAY_S, max(chain.now_s - float(first_s), 1.0)
