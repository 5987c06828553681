"""The variances between stores, from one short and noised run per store, as in a launch."""

import numpy as np
import pytest

from fedbandit.learning import constants
from fedbandit.learning.estimation.structure import Cells, create_structure, fit_structure

STORE_COUNT, OFFER_COUNT = 200_000, 20


def fit_single_runs(expected_count, total_variance):
    rng, ones = np.random.default_rng(0), np.ones(STORE_COUNT)
    log_variance, ratio = np.log1p(total_variance), np.exp(-1.0)
    counts = rng.poisson(expected_count * rng.lognormal(-log_variance / 2, np.sqrt(log_variance), STORE_COUNT))
    observed = counts + np.subtract(*rng.geometric(1 - ratio, (2, STORE_COUNT))).astype(float)
    stores, noise_variance = np.arange(STORE_COUNT), 2 * ratio / (1 - ratio) ** 2
    cells = Cells(
        stores, stores % OFFER_COUNT, observed, expected_count * ones, noise_variance * ones, ones, ones, ones
    )
    structure = create_structure(OFFER_COUNT)
    for _ in range(3):
        structure = fit_structure(structure, cells)
    return structure


@pytest.mark.parametrize("expected_count", [2.0, 4.0])
def test_noise_of_short_runs_does_not_lower_the_total_variance(expected_count):
    structure = fit_single_runs(expected_count, 0.2)
    assert (1 + structure.level_variance) * (1 + structure.spread.mean()) - 1 == pytest.approx(0.2, rel=0.15)


def test_total_variance_at_the_levels_prior_leaves_a_part_for_the_spread():
    structure = fit_single_runs(6.0, constants.STORE_LEVEL_VARIANCE)
    assert 0.2 < structure.spread.mean() / constants.STORE_LEVEL_VARIANCE < 0.6
