"""What a refresh needs to know about the offers that one store can serve."""

import math
from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store.priors import Offers, StorePriors
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import Prior, create_default_prior
from fedbandit.protocol.catalogue import Catalogue

MIN_RELATIVE_VALUE = 1e-4
"""The posterior sees at least this share of the highest value, which keeps its logarithms and quotients finite."""


def compute_relative_values(values: FloatArray) -> FloatArray:
    return np.asarray(np.maximum(values / values.max(), MIN_RELATIVE_VALUE))


class Selection(NamedTuple):
    """The catalogue at one time. Equal selections have equal `ActiveOffers`.

    Attributes:
        columns: The indexes of the active offers.
        start_s: When the store's evidence starts, to the minute, which ignores small corrections of the clock.
        end_s: The campaign's end, which is infinite once it has passed.
    """

    catalogue: Catalogue
    columns: list[int]
    start_s: float
    end_s: float

    @classmethod
    def create(cls, catalogue: Catalogue, start_s: float, now_s: float) -> Self:
        columns = [column for column, offer in enumerate(catalogue.offers) if offer.is_active(now_s)]
        end_s = catalogue.campaign_end_s or math.inf
        return cls(catalogue, columns, min(start_s, now_s) // 60 * 60, end_s if end_s > now_s else math.inf)


class ActiveOffers(NamedTuple):
    offer_ids: list[str]
    columns: IntArray
    numbers: IntArray
    values: FloatArray
    facts: Offers
    default_prior: Prior

    @classmethod
    def create(cls, selection: Selection) -> Self:
        """`selection` has at least one column."""
        offers = [selection.catalogue.offers[column] for column in selection.columns]
        values = np.array([offer.value for offer in offers], float)
        relative_values = compute_relative_values(values)
        prior_rates = np.array([offer.prior_rate or np.nan for offer in offers], float)
        known_since_s = max(selection.start_s, *(offer.start_s for offer in offers))
        prior = create_default_prior(relative_values, prior_rates, known_since_s)
        error_probability = constants.PRIOR_RATE_ERROR_PROBABILITY * np.isfinite(prior_rates)
        end_s = np.array([min(offer.end_s or math.inf, selection.end_s) for offer in offers])
        return cls(
            [offer.offer_id for offer in offers],
            np.array(selection.columns),
            np.array([offer.number for offer in offers], np.int64),
            values,
            Offers.create(relative_values, end_s, np.array([offer.outcome_window_s for offer in offers], float)),
            replace(prior, outlier_probability=prior.outlier_probability + error_probability),
        )

    def pack_priors(self, model: SegmentModel | None) -> StorePriors:
        prior = self.default_prior if model is None else model.get_prior(self.numbers, self.default_prior)
        return StorePriors.pack(prior, self.facts)
