"""A store's customers: how often they visit, how readily they redeem, and when a redemption is reported.

A keyed customer has a standard normal visit score z and visits at a rate proportional to exp(VISIT_RATE_SD * z), so
over checkouts z is normal with mean VISIT_RATE_SD. `StoreCustomers` draws individual customers, for real clients.
`CustomerPools` tracks the expected values of the same model, for the simulator. All magnitudes are assumptions.
"""

import hashlib
import math
import random
from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.protocol.clock import DAY_S

DEFAULT_KEYED_SHARE = 0.7
MEAN_VISIT_INTERVAL_DAYS = 7
VISIT_RATE_SD = 1.0
RATE_FACTOR_SD = 0.3
RATE_FACTOR_CORRELATION = 0.5
"""Between a customer's log rate factor and log visit rate."""
CUSTOMER_LIFETIME_S = 100 * 7 * DAY_S
"""1% of the customers are replaced each week."""
REDEMPTION_DELAY_SD = 1.0
IMMEDIATE_OUTCOME_WINDOW_S = 30.0
OUTCOME_WINDOW_IN_MEDIAN_DELAYS = 7
CLASS_COUNT = 8
NEWTON_STEP_COUNT = 20

_STANDARD_NORMAL = NormalDist()
_VISIT_SLOPE = RATE_FACTOR_SD * RATE_FACTOR_CORRELATION
_RESIDUAL_SD = math.sqrt(RATE_FACTOR_SD**2 - _VISIT_SLOPE**2)
_LOG_MEAN_FACTOR = _VISIT_SLOPE * VISIT_RATE_SD + RATE_FACTOR_SD**2 / 2


def get_outcome_window_s(redemption_delay_s: float) -> float:
    return OUTCOME_WINDOW_IN_MEDIAN_DELAYS * redemption_delay_s or IMMEDIATE_OUTCOME_WINDOW_S


def draw_redemption_delay_s(median_s: float, random_source: random.Random) -> float:
    return median_s * random_source.lognormvariate(0, REDEMPTION_DELAY_SD)


def count_customers(checkouts_per_day: FloatArray | float, keyed_share: float) -> FloatArray:
    """Return the number of keyed customers of each store, which is at least 1."""
    return np.asarray(np.maximum(np.rint(MEAN_VISIT_INTERVAL_DAYS * keyed_share * checkouts_per_day), 1.0))


class Customer(NamedTuple):
    key: str | None
    rate_factor: float
    """Multiplies the store's redemption rates. Its mean over checkouts is 1."""


class StoreCustomers:
    """One store's customers in constant memory: a rank gives the visit score, and a hash gives the rest."""

    def __init__(self, checkouts_per_day: float, keyed_share: float, seed: int) -> None:
        self._customer_count = int(count_customers(checkouts_per_day, keyed_share))
        self._keyed_share = keyed_share
        self._seed = seed
        self._random_source = random.Random(f"customers {seed}")

    def draw_customer(self, time_s: float, has_key: bool | None = None) -> Customer:
        """Return the customer of a checkout at `time_s` since the campaign's start. `has_key` defaults to a draw."""
        if not (self._random_source.random() < self._keyed_share if has_key is None else has_key):
            return Customer(None, 1.0)
        quantile = _STANDARD_NORMAL.cdf(self._random_source.gauss(VISIT_RATE_SD))
        rank = min(int(quantile * self._customer_count), self._customer_count - 1)
        generation = math.floor(time_s / CUSTOMER_LIFETIME_S + self._hash_to_uniform(str(rank)))
        key = f"{rank}.{generation}"
        visit_score = _STANDARD_NORMAL.inv_cdf((rank + 0.5) / self._customer_count)
        residual = _STANDARD_NORMAL.inv_cdf(self._hash_to_uniform(key))
        return Customer(key, math.exp(_VISIT_SLOPE * visit_score + _RESIDUAL_SD * residual - _LOG_MEAN_FACTOR))

    def _hash_to_uniform(self, text: str) -> float:
        digest = hashlib.blake2b(f"{self._seed} {text}".encode(), digest_size=4).digest()
        return (int.from_bytes(digest) + 0.5) / 2**32


def _build_classes() -> tuple[FloatArray, FloatArray, FloatArray]:
    """Use Gauss-Hermite nodes in z, centred between its mean over customers and its mean over checkouts."""
    nodes, weights = np.polynomial.hermite_e.hermegauss(CLASS_COUNT)
    customer_weight, checkout_weight = (weights * np.exp(sign * VISIT_RATE_SD / 2 * nodes) for sign in (-1, 1))
    factor = np.exp(_VISIT_SLOPE * nodes)
    return (
        customer_weight / customer_weight.sum(),
        checkout_weight / checkout_weight.sum(),
        factor / np.average(factor, weights=checkout_weight),
    )


CLASS_CUSTOMER_SHARE, CLASS_CHECKOUT_SHARE, CLASS_RATE_FACTOR = _build_classes()
"""For each class of visit rate: its share of keyed customers, its share of keyed checkouts, and its mean factor."""
_CLASS_VISIT_RATE = CLASS_CHECKOUT_SHARE / CLASS_CUSTOMER_SHARE


class CustomerPools:
    """The keyed customers of all stores, as the expected fraction of each class whose budget is unspent.

    An argument `stores` holds distinct store indexes, and the other arrays have one entry for each of them.
    """

    def __init__(self, checkouts_per_day: FloatArray, keyed_share: float) -> None:
        self.customer_count = count_customers(checkouts_per_day, keyed_share)
        self.unspent_fraction = np.ones((len(self.customer_count), CLASS_COUNT))

    def get_unspent_share(self, stores: IntArray) -> FloatArray:
        """Return the probability that the next keyed checkout has an unspent customer."""
        return self.unspent_fraction[stores] @ CLASS_CHECKOUT_SHARE

    def count_unspent_visitors(self, stores: IntArray, keyed_checkout_counts: FloatArray) -> FloatArray:
        """Return the expected number of distinct unspent customers in the next keyed checkouts."""
        visitor_shares = self._get_visitor_shares(stores, keyed_checkout_counts / self.customer_count[stores])
        return self.customer_count[stores] * (visitor_shares @ CLASS_CUSTOMER_SHARE)

    def spend_customers(self, stores: IntArray, counts: FloatArray) -> FloatArray:
        """Spend the next `counts` unspent customers who visit, or all that are left. Return their mean rate factor."""
        unspent = self.unspent_fraction[stores]
        target_share = np.minimum(counts / self.customer_count[stores], unspent @ CLASS_CUSTOMER_SHARE)
        visits_per_customer, spent = np.zeros(len(stores)), np.zeros_like(unspent)
        for _ in range(NEWTON_STEP_COUNT):  # The share of visitors is concave in the visits, so no step overshoots.
            missing_share = target_share - spent @ CLASS_CUSTOMER_SHARE
            if np.all(missing_share <= 1e-4 * target_share):
                break
            visits_per_customer += missing_share / np.maximum((unspent - spent) @ CLASS_CHECKOUT_SHARE, 1e-300)
            spent = self._get_visitor_shares(stores, np.maximum(visits_per_customer, 0))
        self.unspent_fraction[stores] = unspent - spent
        spent_share = spent @ CLASS_CUSTOMER_SHARE
        factor_sum = spent @ (CLASS_CUSTOMER_SHARE * CLASS_RATE_FACTOR)
        return np.divide(factor_sum, spent_share, out=np.ones(len(stores)), where=spent_share > 1e-15)

    def replace_customers(self, duration_s: float) -> None:
        """Replace the customers who leave within `duration_s` by unspent ones."""
        self.unspent_fraction += (1 - self.unspent_fraction) * -math.expm1(-duration_s / CUSTOMER_LIFETIME_S)

    def _get_visitor_shares(self, stores: IntArray, visits_per_customer: FloatArray) -> FloatArray:
        """Return the fraction of each class that is unspent and visits at least once."""
        return self.unspent_fraction[stores] * -np.expm1(-np.outer(visits_per_customer, _CLASS_VISIT_RATE))
