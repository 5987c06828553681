"""The exact posterior of a rate and a delay curve that both change over time, on a grid of each.

A series, such as an offer, is a hidden Markov chain over periods. Its state is a log rate and a curve, and the rate
that it reports at an age is their product. There is no iteration, so the result depends on no starting point.
"""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.estimation.trust import number_groups

RATE_STEP = 0.25
_LOW_LOG_RATES = (-12.0, -7.0, -6.0, -5.0, -4.0)
LOG_RATES = np.concatenate([_LOW_LOG_RATES, RATE_STEP * np.arange(-13, 14)])
"""Relative to the series' expected rate."""
_MODEL_VARIANCE = constants.CELL_VARIANCE + (np.minimum(np.gradient(LOG_RATES), 1.0) - RATE_STEP) ** 2 / 6
"""By rate, what the model misses in a cell. The grid is coarse near 0."""
_RATES = np.exp(LOG_RATES, dtype=np.float32)
_DISTANCES = LOG_RATES[:, None] - LOG_RATES
_DEGREES_OF_FREEDOM = 20.0


class Cells(NamedTuple):
    """Measured rates, each with the variance `noise + sampling * mean + spread * mean ** 2`."""

    series: IndexArray
    periods: IndexArray
    age_bins: IndexArray
    log_ages: FloatArray
    row_counts: FloatArray
    rates: FloatArray
    noise: FloatArray
    sampling: FloatArray
    spread: FloatArray

    def compute_variance(self, means: FloatArray) -> FloatArray:
        return self.noise + (self.sampling + self.spread * means) * means

    def divide(self, divisors: FloatArray) -> Self:
        return self._replace(
            rates=self.rates / divisors, noise=self.noise / divisors**2, sampling=self.sampling / divisors
        )

    def discount(self, weights: FloatArray) -> Self:
        variances = {name: getattr(self, name) / (weights + 1e-9) for name in ("noise", "sampling", "spread")}
        return self._replace(row_counts=self.row_counts * weights, **variances)

    def select(self, mask: NDArray[np.bool_]) -> "Cells":
        return Cells._make(column[mask] for column in self)


def pool_cells(cells: Cells, clips_outliers: bool = False) -> Cells:
    """Merge the cells of each series, period and age bin, weighted by their precision. The result is in that order."""
    groups, members = number_groups(cells.series, cells.periods, cells.age_bins)
    rates, weights = cells.rates, 1 / (cells.sampling + cells.noise)
    for _ in range(3 if clips_outliers else 1):
        means = np.maximum(np.bincount(groups, weights * rates) / np.bincount(groups, weights), 0.0)[groups]
        variance = cells.compute_variance(means + cells.sampling / 4)
        weights = 1 / variance
        if clips_outliers:
            limit = constants.RESIDUAL_LIMIT * np.sqrt(variance * np.minimum(cells.row_counts, 1.0))
            rates = np.clip(cells.rates, means - limit, means + 1.3 * limit)
    weights /= np.bincount(groups, weights)[groups]
    return Cells._make(
        [
            *(column[members] for column in cells[:3]),
            np.bincount(groups, weights * cells.log_ages),
            np.bincount(groups, cells.row_counts),
            np.bincount(groups, weights * rates),
            *(np.bincount(groups, weights**2 * column) for column in cells[-3:]),
        ]
    )


def create_rate_prior(variance: float, share: float | FloatArray = constants.TAIL_OFFER_SHARE) -> FloatArray:
    """Return a normal distribution, mixed with `share` of one that also allows rates near 0."""
    density = np.exp(-(LOG_RATES**2) / (2 * variance))
    tail = np.where(np.abs(LOG_RATES) > 3.5, 5.0, 1.0)
    return np.asarray((1 - share) * density / density.sum() + share * tail / tail.sum())


def _create_transition(variance: float) -> FloatArray:
    density = np.exp(-(_DISTANCES**2) / (2 * variance))
    return np.asarray(density / density.sum(axis=1, keepdims=True))


_DRIFT = _create_transition(RATE_STEP**2)
_JUMP = 0.7 * _create_transition(constants.STORE.jump_variance) + 0.15 * create_rate_prior(1.0)
_JUMP /= _JUMP.sum(axis=1, keepdims=True)
_STOP = np.eye(len(LOG_RATES))[0]


class Steps(NamedTuple):
    """One entry for each period in which a series has cells, in the order of series and period."""

    series: IndexArray
    periods: IndexArray
    cell_steps: IndexArray
    """By cell, its step."""


def find_steps(cells: Cells) -> Steps:
    cell_steps, members = number_groups(cells.series, cells.periods)
    return Steps(cells.series[members], cells.periods[members], cell_steps)


def _fit_grid_offsets(cells: Cells, steps: Steps, log_shares: FloatArray) -> FloatArray:
    """Return, by step and curve, the shift of the grid that puts one of its rates at the step's best one.

    Precise cells would otherwise prefer any curve whose product with a rate of the grid happens to fit.
    """
    shares, rates = np.exp(log_shares), np.maximum(cells.rates, 0.0)
    weighted = shares / (cells.compute_variance(rates) + constants.CELL_VARIANCE * rates**2)[:, None]
    starts = np.searchsorted(steps.cell_steps, np.arange(len(steps.series)))
    score, precision = (np.add.reduceat(weighted * each, starts) for each in (rates[:, None], shares))
    best = np.log(score / precision + 1e-9)
    return np.asarray(best - RATE_STEP * np.rint(best / RATE_STEP))


def _compute_likelihood(cells: Cells, steps: Steps, log_shares: FloatArray) -> NDArray[np.float32]:
    """Return the likelihood by step, curve and rate. `log_shares` is by cell and curve."""
    rates, noise, sampling, spread, row_counts = (
        each.astype(np.float32)[:, None, None] for each in (*cells[-4:], cells.row_counts)
    )
    offsets = _fit_grid_offsets(cells, steps, log_shares)
    means = np.exp(log_shares + offsets[steps.cell_steps], dtype=np.float32)[:, :, None] * _RATES
    # With the variance between the mean and the measurement, a squared residual is about a Poisson deviance.
    point = (2 * means + np.maximum(rates, 0)) / 3
    variance = noise + (sampling + (spread + _MODEL_VARIANCE.astype(np.float32)) * point) * point + np.float32(1e-12)
    misfit = (_DEGREES_OF_FREEDOM + 1) / 2 * np.log1p((rates - means) ** 2 / (_DEGREES_OF_FREEDOM * variance))
    misfit = np.minimum(misfit, constants.MAX_ROW_LOG_RATIO * row_counts + misfit.min(axis=(1, 2), keepdims=True))
    totals = np.zeros((len(steps.series), *misfit.shape[1:]), np.float32)
    ranks = np.arange(len(misfit)) - np.searchsorted(steps.cell_steps, steps.cell_steps)
    for rank in range(ranks.max() + 1):  # Several times faster than `np.add.reduceat`.
        totals[steps.cell_steps[ranks == rank]] += misfit[ranks == rank]
    likelihood = np.exp(np.maximum(totals.min(axis=(1, 2), keepdims=True) - totals, -40.0))
    # Back to the common grid by quadratic B-splines, whose variance does not depend on the shift. Rounding would favour
    # the curves whose rates stay at one grid point.
    shift, regular = (offsets / RATE_STEP).astype(np.float32)[:, :, None], likelihood[:, :, len(_LOW_LOG_RATES) :]
    upward, downward = regular[:, :, :-1] * ((0.5 + shift) ** 2 / 2), regular[:, :, 1:] * ((0.5 - shift) ** 2 / 2)
    flow = upward - downward
    regular[:, :, 1:] += flow
    regular[:, :, :-1] -= flow
    return np.asarray(likelihood)


class Dynamics(NamedTuple):
    """By step, the probabilities of a rate's drift by one grid point, of its jump, of its end, and of a new curve."""

    drift: FloatArray
    jump: FloatArray
    stop: FloatArray
    change: FloatArray


def smooth_states(
    cells: Cells,
    steps: Steps,
    log_shares: FloatArray,
    dynamics: Dynamics,
    rate_prior: FloatArray,
    curve_priors: tuple[FloatArray, FloatArray],
) -> NDArray[np.float32]:
    """Return the posterior by step, curve and rate, by the forward-backward algorithm.

    `curve_priors` are by step and curve: at a series' first step, and after a change.
    """
    likelihood = _compute_likelihood(cells, steps, log_shares)
    drift, jump, stop, change = (each.astype(np.float32)[:, None, None] for each in dynamics)
    transitions = (1 - jump) * ((1 - drift) * np.eye(len(LOG_RATES)) + drift * _DRIFT) + jump * _JUMP
    transitions = ((1 - stop) * transitions + stop * _STOP).astype(np.float32)
    first_rates = np.broadcast_to(rate_prior.astype(np.float32), (len(likelihood), len(LOG_RATES)))
    first_curves, new_curves = (each.astype(np.float32)[:, :, None] for each in curve_priors)
    ranks = np.arange(len(likelihood)) - np.searchsorted(steps.series, steps.series)
    posterior = np.empty_like(likelihood)
    for rank in range(ranks.max() + 1):
        indexes = np.flatnonzero(ranks == rank)
        if not rank:
            predicted = first_curves[indexes] * first_rates[indexes, None]
        else:
            moved = posterior[indexes - 1] @ transitions[indexes]
            predicted = moved + change[indexes] * (new_curves[indexes] * moved.sum(axis=1, keepdims=True) - moved)
        joint = predicted * likelihood[indexes]
        posterior[indexes] = np.maximum(joint / joint.sum(axis=(1, 2), keepdims=True), 1e-15)
    later = np.ones_like(likelihood)
    for rank in range(ranks.max(), 0, -1):
        indexes = np.flatnonzero(ranks == rank)
        moved = (later[indexes] * likelihood[indexes]) @ transitions[indexes].transpose(0, 2, 1)
        moved += change[indexes] * ((new_curves[indexes] * moved).sum(axis=1, keepdims=True) - moved)
        later[indexes - 1] = np.maximum(moved / moved.max(axis=(1, 2), keepdims=True), 1e-15)
    posterior *= later
    return np.asarray(posterior / posterior.sum(axis=(1, 2), keepdims=True))


def compute_rate_quantiles(probabilities: FloatArray, quantile: float) -> FloatArray:
    """Return a quantile of the log rate for each row of `probabilities`. Each is uniform around its grid point."""
    edges = np.concatenate([LOG_RATES[:1], (LOG_RATES[1:] + LOG_RATES[:-1]) / 2, LOG_RATES[-1:]])
    covered = np.clip((quantile - probabilities.cumsum(axis=1)) / (probabilities + 1e-30) + 1, 0.0, 1.0)
    return np.asarray(edges[0] + covered @ np.diff(edges))
