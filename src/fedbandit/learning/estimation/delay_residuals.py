"""What the finite set of delay curves leaves unexplained: a smooth deviation by age, and noise from panel to panel.

Both vanish where a curve is 1, so open evidence adapts to closed evidence and never the reverse.
"""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.estimation.delay_curves import LOG_AGES, interpolate_curves
from fedbandit.learning.estimation.delay_smoother import Cells
from fedbandit.learning.view.delay import normalize_log_weights

SIZES = np.array([0.5, 2.0, 10.0, 50.0, 1e4])
_SIZE_LOG_PRIOR = np.log([0.02, 0.02, 0.02, 0.04, 0.9])


def refine_curves(
    cells: Cells, curves: FloatArray, levels: FloatArray, step_variance: FloatArray
) -> tuple[FloatArray, float]:
    """Return one series' curves by period with their deviation, and its error in the newest evidence.

    This is Gaussian process regression. The log rate is a random walk around the log of `levels`, which is by period
    like `step_variance`. Periods share a deviation as far as their curves are equal.
    """
    periods, log_shares = cells.periods, interpolate_curves(curves, cells.periods, cells.log_ages)
    means = levels[periods] * np.exp(log_shares)
    point = np.maximum((means + cells.rates) / 2, means / 2)
    residuals, variance = (cells.rates - means) / point, cells.compute_variance(point) / point**2
    distances = np.abs(np.exp(curves)[:, None] - np.exp(curves)).max(axis=2)
    similarity = np.exp(-2 * np.abs((position := np.append(0, np.diag(distances, 1).cumsum()))[:, None] - position))

    def compute_covariance(other_periods: IndexArray, log_ages: FloatArray, other_log_shares: FloatArray) -> FloatArray:
        scales = [
            constants.CURVE_DEVIATION_SD * np.sqrt(np.maximum(-np.expm1(each), 0.0))
            for each in (other_log_shares, log_shares)
        ]
        correlation = np.exp(-np.abs(log_ages[:, None] - cells.log_ages) / constants.CURVE_CORRELATION_LENGTH)
        return np.asarray(np.outer(*scales) * correlation * similarity[other_periods][:, periods])

    deviation = compute_covariance(periods, cells.log_ages, log_shares)
    walk = 1 + (step_variance + np.diff(np.log(levels), prepend=0.0) ** 2).cumsum()
    rate_covariance = walk[np.minimum.outer(periods, periods)]
    inverse = np.linalg.inv(deviation + rate_covariance + np.diag(variance))
    node_periods, nodes = np.indices(curves.shape).reshape(2, -1)
    shifts = compute_covariance(node_periods, LOG_AGES[nodes], curves.ravel()) @ (inverse @ residuals)
    # The newest rate's variance, less what it would be without any deviation.
    newest, known = rate_covariance[periods.argmax()], rate_covariance + np.diag(variance)
    error = newest @ np.linalg.solve(known, newest) - newest @ inverse @ newest
    return np.minimum(curves + shifts.reshape(curves.shape), 0.0), float(np.sqrt(max(error, 0.0)))


def fit_sizes(cells: Cells, shares: FloatArray, due_shares: FloatArray, series_count: int) -> FloatArray:
    """Return by series the size c of `view.delay` with which one panel's share varies around the curve's `shares`.

    Each cell is one panel at one age, and its expected rate is its share. `due_shares` take the place of 1 - F. Reports
    that arrive in batches give a small c.
    """
    point = np.maximum((2 * shares + cells.rates) / 3, shares / 2)
    variance = cells.compute_variance(point) + shares * due_shares / (SIZES[:, None] + 1)
    misfit = 3 * np.log1p((cells.rates - shares) ** 2 / (5 * variance)) + np.log(variance) / 2
    totals = np.array([np.bincount(cells.series, each, series_count) for each in misfit]).T
    return np.asarray(np.exp(normalize_log_weights(_SIZE_LOG_PRIOR - totals) @ np.log(SIZES)))
