"""The posterior of the lifts, from Gaussian approximations of the counts.

    log rate[level, offer] = log view's rate + base[offer] + shared[level] + departure[level, offer]

`base` has a flat prior. The view is one more observation: the rate's mean over the levels is the view's, times the
store's common factor. Each hypothesis has its own priors of the shared lifts and of the departures, from useless levels
to lifts that differ for every offer. Given a hypothesis, the departures and `base` are integrated out offer by offer.
That leaves -2 log likelihood as a quadratic form in (shared[0], ..., shared[-1], common factor, 1).

Arrays have the axes (hypothesis, store, level, offer), or the last of them.
Invariant: which operations a fit executes, and on how many values, depends on no level and on no outcome.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store.likelihood import TINY, compute_softmax, sum_offers
from fedbandit.learning.store.matching.parameters import MatchParameters
from fedbandit.learning.store.state import Table

_LINEARIZATION_SIZE = 2.0  # The redemptions that the previous estimate stands for in the point of linearization.
_MAX_LOG_LIFT = 5.0


class Counts(NamedTuple):
    """
    Attributes:
        expected: The redemptions that the view's rate gives by now, without a lift.
        shares: Of the store's checkouts.
        lifts: The previous estimate.
    """

    redeemed: Table
    expected: Table
    shares: Table
    lifts: Table


class Lifts(NamedTuple):
    """
    Attributes:
        log_lifts: The posterior means, up to a constant for each offer.
        shared_log_lifts: Their part that all offers share.
        departure_variance: By store, the posterior mean of the hypotheses' variances.
        shared_variance: By store and level, of the shared lift over that of the mean redemption.
    """

    log_lifts: Table
    shared_log_lifts: Table
    departure_variance: Table
    shared_variance: Table


def sum_levels(values: Table) -> Table:
    sums: Table = np.add.reduce(values, axis=-2, keepdims=True)
    return sums


def _compute_min_rate(redeemed: Table, expected: Table) -> Table:
    """Return the least multiple of `expected` from which a Newton step on its logarithm is at most about 1."""
    rate: Table = (redeemed - _LINEARIZATION_SIZE) / (2.0 * expected + TINY)
    return rate


def has_diverged(forms: FloatArray) -> bool:
    """Return whether `forms` put a shared lift beyond its limit, as those of a diverged fit of 0.4.0 do."""
    log_lifts = np.linalg.solve(forms[..., :-2, :-2] + np.eye(forms.shape[-1] - 2), forms[..., :-2, -1:])
    return bool(np.abs(log_lifts).max() > _MAX_LOG_LIFT)


class Likelihood:
    """`forms` has the quadratic form of each hypothesis and store."""

    def __init__(self, counts: Counts, view_variance: Table | float, parameters: MatchParameters) -> None:
        self._variances = np.array(parameters.hypotheses, counts.lifts.dtype)[:, -1, None, None, None]
        information, self._observed, mean_observed = self._linearize_counts(counts)
        inflation = 1.0 + self._variances * information
        self._precision = precision = information / inflation
        self._loadings = self._redemption_shares / inflation  # Of the view's observation, on `base + shared`.
        self._view_variance = view_variance + self._variances * sum_levels(self._loadings * self._redemption_shares)
        view_observed = mean_observed - sum_levels((self._redemption_shares - self._loadings) * self._observed)
        self._base_loading, score = sum_levels(self._loadings), precision * self._observed
        view_gain = self._base_loading / self._view_variance
        self._base_precision = sum_levels(precision) + view_gain * self._base_loading

        # With the unknowns as a vector v: `v @ _view_row` is the view's residual, and `v @ _base_row` base's score.
        self._view_row = np.concatenate([-self._loadings, np.ones_like(view_observed), view_observed], axis=-2)
        self._base_row = view_gain * self._view_row
        self._base_row[..., :-2, :] -= precision
        self._base_row[..., -1:, :] += sum_levels(score)
        forms = (self._view_row / self._view_variance) @ self._view_row.swapaxes(-1, -2)
        self.forms: FloatArray = forms.astype(float)
        self.forms -= (self._base_row / self._base_precision) @ self._base_row.swapaxes(-1, -2)
        levels, level_score = np.arange(precision.shape[-2]), score.sum(axis=-1)
        self.forms[..., levels, levels] += precision.sum(axis=-1)
        self.forms[..., :-2, -1] -= level_score
        self.forms[..., -1, :-2] -= level_score
        constants = sum_levels(score * self._observed + np.log(inflation))
        self.forms[..., -1, -1] += (constants + np.log(self._view_variance * self._base_precision)).sum(axis=(-1, -2))

    def _linearize_counts(self, counts: Counts) -> tuple[Table, Table, Table]:
        """Return the cells' precisions and observed log rates, and the view's observation of their weighted mean.

        A fit is one Newton step from this point. From below, that step is the redemptions over the expected ones, which
        has no limit. So the point explains about half of the redemptions of each level and each cell, or more.
        """
        redeemed, expected, shares, lifts = counts
        size, offer_redeemed, offer_expected = _LINEARIZATION_SIZE, sum_levels(redeemed), sum_levels(expected * lifts)
        common = (offer_redeemed.sum(axis=-1) + size) / (offer_expected.sum(axis=-1) + size)
        rate = lifts * ((offer_redeemed + size) / (offer_expected + size / common[..., None]))
        rate *= np.maximum(_compute_min_rate(sum_offers(redeemed), sum_offers(expected * rate)), 1.0)
        rate = np.maximum((redeemed + size) / (expected + size / rate), _compute_min_rate(redeemed, expected))
        information, log_rate, mean_rate = expected * rate + TINY, np.log(rate), sum_levels(shares * rate)
        self._redemption_shares = shares * rate / mean_rate
        mean_observed = sum_levels(self._redemption_shares * log_rate) - np.log(mean_rate)
        return information, log_rate + redeemed / information - 1.0, mean_observed

    def infer_lifts(self, prior_forms: FloatArray, common_variance: Table) -> Lifts:
        """`prior_forms` are like `forms`. `common_variance` is by store, that of the common factor's prior."""
        forms, dtype = self.forms + prior_forms, self._observed.dtype
        forms[..., -2, -2] += 1.0 / common_variance
        covariance, unknowns = np.linalg.inv(forms[..., :-1, :-1]), np.ones_like(forms[..., :1, :])
        unknowns[..., :-1] = -forms[..., -1:, :-1] @ covariance
        deviance = (unknowns @ forms[..., -1:])[..., 0, 0] - np.linalg.slogdet(covariance)[1]
        probabilities = compute_softmax(-0.5 * deviance).astype(dtype)[..., None, None]

        unknowns = unknowns.astype(dtype)
        shared, base = unknowns[..., 0, :-2, None], unknowns @ self._base_row / self._base_precision
        view_score = (unknowns @ self._view_row - self._base_loading * base) / self._view_variance
        scores = self._precision * (self._observed - base - shared) + self._loadings * view_score
        log_lifts = (probabilities * (shared + self._variances * scores)).sum(axis=0)
        contrasts = np.eye(shared.shape[-2]) - self._redemption_shares.mean(axis=-1)[:, None]
        shared_variance = (contrasts @ covariance[..., :-1, :-1] * contrasts).sum(axis=-1, keepdims=True)
        return Lifts(
            np.clip(log_lifts, -_MAX_LOG_LIFT, _MAX_LOG_LIFT),
            np.clip((probabilities * shared).sum(axis=0), -_MAX_LOG_LIFT, _MAX_LOG_LIFT),
            (probabilities * self._variances).sum(axis=0),
            (probabilities * shared_variance.astype(dtype)).sum(axis=0),
        )
