"""The expectation step: each store's posterior given all of its decisions, by the store learner's own `fit_rates`."""

import functools
from collections.abc import Callable

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.constants import StoreConstants
from fedbandit.learning.estimation.structure import Structure
from fedbandit.learning.store.posterior import SCRATCH_ROW_COUNT, fit_rates
from fedbandit.simulation import simd
from fedbandit.simulation.compilation import compile_kernel
from fedbandit.simulation.simd import view_table
from fedbandit.simulation.store_kernels import hash_kernel_sources

# Rows of a store's table.
REDEEMED = 0
EXPOSURE = 1
RATE = 2  # The posterior mean.
INFORMATION = 3  # With SCORE, the curvature and the gradient of the store's log likelihood in the prior's log rate.
SCORE = 4
LOG_VARIANCE = 5
ROW_COUNT = 6


def allocate_tables(store_count: int, offer_count: int) -> FloatArray:
    return simd.allocate_aligned(store_count, ROW_COUNT, simd.choose_width(offer_count))


def infer_store_rates(tables: FloatArray, prior_rate: FloatArray, structure: Structure) -> None:
    """Fill the last four rows of `tables`, for stores of one segment. `prior_rate` excludes the zeros."""
    offer_count, width = len(prior_rate), tables.shape[2]
    prior = simd.allocate_aligned(5 + len(structure.loadings), width)
    prior[:, :offer_count] = [
        prior_rate,
        structure.store_variance,
        structure.zero_probability,
        structure.outlier_probability + constants.STORE.misfit_odds,
        np.full(offer_count, np.sqrt(structure.level_variance + constants.STORE_VARIANCE)),
        *structure.loadings,
    ]
    _compile_inference(width if width <= simd.MAX_WIDTH else 0)(tables, prior, offer_count, constants.STORE)


@functools.cache
def _compile_inference(width: int) -> Callable[[FloatArray, FloatArray, int, StoreConstants], None]:
    source_hash = hash_kernel_sources()

    @compile_kernel
    def infer_rates(tables: FloatArray, packed_prior: FloatArray, offer_count: int, constants: StoreConstants) -> None:
        assert len(source_hash) > 0
        prior, loadings = view_table(packed_prior, offer_count, width), view_table(packed_prior[4:], offer_count, width)
        scratch = view_table(np.zeros((SCRATCH_ROW_COUNT, tables.shape[2])), offer_count, width)
        prior_rate, variance, zero_odds = prior[0], prior[1], prior[2] / (1.0 - prior[2])
        for store in range(len(tables)):
            table = view_table(tables[store], offer_count, width)
            redeemed, exposure = table[REDEEMED], table[EXPOSURE]
            # Decisions count only as far as the store's rate is not 0.
            log_ratio = np.minimum(np.log(1.0 + exposure * prior_rate * variance) / variance, 40.0)
            share = 1.0 / (1.0 + zero_odds * np.exp(log_ratio) * np.maximum(1.0 - redeemed, 0.0))
            rate, precision, _, _ = fit_rates(
                redeemed, share * exposure, prior_rate, variance, prior[3], loadings, scratch, constants
            )
            inverse_dispersion = 1.0 / np.maximum(1.0 - rate, constants.min_dispersion)
            expected = share * exposure * rate * inverse_dispersion
            table[RATE], table[LOG_VARIANCE] = share * rate, 1.0 / precision
            # The identities of Fisher and of Louis (1982).
            table[SCORE] = redeemed * inverse_dispersion - expected
            table[INFORMATION] = expected * np.maximum(1.0 - expected / precision, 0.0)

    return infer_rates
