"""Late reports: the distribution of their delays, and the decisions whose redemptions are expected to have arrived.

A delay is seen only if it is shorter than its decision's age. For such right-truncated data, the estimator of
Lynden-Bell (1971) multiplies the probabilities of ending before each bin, given an end in it or earlier.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.simulation.learners.centralized.columns import move_columns
from fedbandit.simulation.learners.centralized.hierarchy import DEFAULT_RATE, REGRESSION_VARIANCE

BIN_END_S = 2.0 ** np.arange(0, 26, 0.25)
PARAMETRIC_REPORT_COUNT = 300.0
"""The weight in each bin of a lognormal distribution, which also extrapolates beyond the oldest decision."""
WINDOW_SHARE, WINDOW_SHARE_SD = 0.12, 1.0
"""The prior of the median delay over the outcome window."""
MAX_COHORT_WIDTH = 0.3
"""Relative to its age."""
_LOG_MEDIAN, _SD = (
    each.ravel() for each in np.meshgrid(np.log(BIN_END_S[::2]), [0.1, 0.3, 0.5, 0.65, 0.8, 0.95, 1.1, 1.3, 1.6, 2.0])
)
_GRID_SHARE = 1e-12 + np.vectorize(math.erfc)((_LOG_MEDIAN - np.log(BIN_END_S)[:, None]) / (_SD * 2**0.5)) / 2
_GRID_RATIO = np.clip(_GRID_SHARE[:-1] / _GRID_SHARE[1:], 1e-6, 1 - 1e-6)
_LOG_RATIO, _LOG_COMPLEMENT = np.log(_GRID_RATIO), np.log1p(-_GRID_RATIO)


class Delays:
    """`shares` is the share of redemptions that is reported by each of `BIN_END_S`."""

    def __init__(self, window_s: float) -> None:
        self._log_prior = -0.5 * ((_LOG_MEDIAN - np.log(WINDOW_SHARE * window_s)) / WINDOW_SHARE_SD) ** 2
        self._span_s, self._decision_counts = np.zeros((0, 2)), np.zeros(0)
        self._report_counts = np.zeros((0, len(BIN_END_S)))
        self.fit_shares(0.0)

    @property
    def median_s(self) -> float:
        return float(np.interp(0.5, self.shares, BIN_END_S))

    def add_decisions(self, start_s: float, end_s: float, count: int) -> None:
        self._span_s = np.vstack([self._span_s, [start_s, end_s]])
        self._decision_counts = np.append(self._decision_counts, count)
        self._report_counts = np.pad(self._report_counts, ((0, 1), (0, 0)))

    def add_reports(self, decision_s: FloatArray, report_s: FloatArray) -> None:
        steps = np.searchsorted(self._span_s[:, 0], decision_s, "right") - 1
        np.add.at(self._report_counts, (steps, np.searchsorted(BIN_END_S[:-1], report_s - decision_s)), 1.0)

    def fit_shares(self, now_s: float) -> None:
        counts, age_s = self._report_counts, now_s - self._span_s
        is_complete = age_s[:, 1:] >= BIN_END_S[1:]
        earlier = (counts.cumsum(axis=1)[:, :-1] * is_complete).sum(axis=0)
        within = (counts[:, 1:] * is_complete).sum(axis=0)
        weight = 1 / (1 + (earlier + within) / PARAMETRIC_REPORT_COUNT)
        log_weights = self._log_prior + (weight * earlier) @ _LOG_RATIO + (weight * within) @ _LOG_COMPLEMENT
        # Until the density of the reports peaks, only the prior of the rates says how many are still to come.
        bins = np.searchsorted(BIN_END_S[:-1], age_s.mean(axis=1))
        exposure = np.bincount(bins, self._decision_counts, len(BIN_END_S)) @ _GRID_SHARE
        log_weights -= np.log((counts.sum() + 1) / (DEFAULT_RATE * exposure + 1)) ** 2 / (2 * REGRESSION_VARIANCE[0])
        expected = _GRID_SHARE @ np.exp(log_weights - log_weights.max())
        ratio = weight * (earlier / PARAMETRIC_REPORT_COUNT + expected[:-1] / expected[1:])
        self.shares: FloatArray = np.maximum(np.append(np.cumprod(ratio[::-1])[::-1], 1.0), 1e-9)

    def get_shares(self, age_s: FloatArray) -> FloatArray:
        return np.asarray(np.exp(np.interp(np.log(np.maximum(age_s, 1.0)), np.log(BIN_END_S), np.log(self.shares))))


class Cohorts:
    """Each cell's decisions, by cohorts of steps that widen with their age, and the chain's decisions by step."""

    def __init__(self, store_count: int) -> None:
        self._counts: list[NDArray[np.float32]] = []
        self._first_steps: list[int] = []
        self._span_s, self._step_counts = np.zeros((0, 2)), np.zeros((0, 0))
        self.totals = np.zeros((store_count, 0))

    def select_columns(self, sources: IndexArray) -> None:
        self.totals, self._step_counts = move_columns(self.totals, sources), move_columns(self._step_counts, sources)
        self._counts = [move_columns(each, sources) for each in self._counts]

    def add_decisions(self, start_s: float, end_s: float, counts: FloatArray) -> None:
        self._first_steps.append(len(self._span_s))
        self._counts.append(counts.astype(np.float32))
        self._span_s = np.vstack([self._span_s, [start_s, end_s]])
        self._step_counts = np.vstack([self._step_counts, counts.sum(axis=0)])
        self.totals += counts
        for index in range(len(self._counts) - 3, -1, -1):
            first_s, last_s = (
                self._span_s[self._first_steps[index], 0],
                self._span_s[self._first_steps[index + 2] - 1, 1],
            )
            if last_s - first_s < MAX_COHORT_WIDTH * (end_s - last_s):
                self._counts[index] += self._counts.pop(index + 1)
                del self._first_steps[index + 1]
                break

    def _compute_step_shares(self, delays: Delays, time_s: float) -> FloatArray:
        fractions = np.array([0.125, 0.375, 0.625, 0.875])
        return np.asarray(delays.get_shares((time_s - self._span_s) @ [fractions, 1 - fractions]).mean(axis=1))

    def sum_exposure(self, delays: Delays, time_s: float) -> FloatArray:
        """Return, by offer, the decisions times the share of their redemptions that is reported by `time_s`."""
        return self._compute_step_shares(delays, time_s) @ self._step_counts

    def compute_exposure(self, delays: Delays, previous_s: float, now_s: float) -> tuple[FloatArray, FloatArray]:
        """Return the same by cell at `previous_s`, and its growth until `now_s`."""
        previous, present = (self._compute_step_shares(delays, each) for each in (previous_s, now_s))
        counts = np.add.reduceat(self._step_counts, self._first_steps) + 1e-9
        shares = [
            np.add.reduceat(each[:, None] * self._step_counts, self._first_steps) / counts
            for each in (previous, present - previous)
        ]
        exposure = np.matmul(np.array(shares, np.float32).transpose(2, 0, 1), np.array(self._counts).transpose(2, 0, 1))
        return exposure[:, 0].T, exposure[:, 1].T
