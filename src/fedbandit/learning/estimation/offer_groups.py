"""What the other offers of an offer's category and brand show about its rate.

    log rate - its prediction from the value = category's effect + brand's effect + the offer's own effect

The three variances are shares of the variance between offers, and are learned. Each offer's prior comes from the other
offers alone, by Gaussian belief propagation, so its own evidence counts once. Brands may span categories.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.smoother import compute_log_evidence

_SHARES = np.array([each for each in itertools.product((0.01, 0.1, 0.25, 0.45, 0.7), repeat=2) if sum(each) < 0.85])
"""The equally probable candidates for the shares of categories and of brands."""
_ITERATION_COUNT = 4


def number_labels(labels: Sequence[str]) -> IndexArray:
    """Return a group below `len(labels)` for each label. An empty label is a group of its own."""
    first_indexes: dict[str | int, int] = {}
    return np.array(
        [first_indexes.setdefault(label.casefold() or index, index) for index, label in enumerate(labels)], np.intp
    )


def predict_from_groups(
    precision: FloatArray, score: FloatArray, groups: IndexArray, variance: float
) -> tuple[FloatArray, FloatArray]:
    """Return the mean and the variance of each offer's effect, given the evidence on the others.

    That evidence is `score / precision`. `groups` has a row of categories and one of brands.
    """
    if (groups == np.arange(count := len(precision))).all():
        return np.zeros(count), np.full(count, variance)
    # The axes are kind of group, candidate and offer.
    group_variances, own_variance = variance * _SHARES.T[..., None], variance * (1 - _SHARES.sum(axis=1))[:, None]
    means, variances = np.zeros((2, len(_SHARES), count)), group_variances.repeat(count, axis=2)
    cells = groups[:, None] + count * np.arange(len(_SHARES))[:, None]
    for kind in (0, 1) * _ITERATION_COUNT:
        retention = 1 / (1 + precision * (own_variance + variances[1 - kind]))
        other_precision, other_score = (
            sum_by_index(cells[kind].ravel(), each.ravel(), each.size)[cells[kind]] - each
            for each in (retention * precision, retention * (score - precision * means[1 - kind]))
        )
        variances[kind] = 1 / (1 / group_variances[kind] + other_precision)
        means[kind] = variances[kind] * other_score
    means, variances = means.sum(axis=0), variances.sum(axis=0) + own_variance
    log_likelihoods = compute_log_evidence(precision, score - precision * means, variances)
    log_likelihoods += means * (score - precision * means / 2)
    # Each offer is predicted from all others, which counts every pair twice.
    weights = np.exp((log_likelihoods.sum(axis=1) - log_likelihoods.sum(axis=1).max()) / 2)
    mean = np.average(means, axis=0, weights=weights)
    return mean, np.average(variances + (means - mean) ** 2, axis=0, weights=weights)
