"""The rates that the operator sees, with their 95% intervals.

A store needs only the differences between offers, and overrules a wrong prior with its own outcomes. The operator reads
the rates themselves. So an interval includes the errors of the common level, the delay and the eligible share, and
every rate that the offer's own rows allow without the prior.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from fedbandit.learning.estimation import late_shares, reporting
from fedbandit.learning.estimation.availability import MIN_RESOLVED_SHARE, MIN_SHARE
from fedbandit.learning.estimation.fit import Fit, WeightedRows, fit_delays, weigh_rows
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.view import delay
from fedbandit.learning.view.prior import Prior

INTERVAL_SD = 1.96
TAIL_PROBABILITY = 0.025
MIN_EVIDENCE_TRUST = 0.5
"""An offer or a segment has evidence once the trust of its rows adds up to this."""
_CONFIRMING_INFORMATION = 100.0
"""Rows with this many expected redemptions show a rate to 10%."""


class RateSummary(NamedTuple):
    """Arrays are by segment and offer, except the first two and the last."""

    numbers: IntArray
    evidence_time_s: FloatArray
    """By offer, the time of its newest trusted row, or -inf if it has no evidence."""
    has_evidence: BoolArray
    rate: FloatArray
    log_sd: FloatArray
    """Of the error that the offers do not share."""
    lower: FloatArray
    upper: FloatArray
    delay_log_sd: FloatArray
    """By offer, of the error that it shares with the offers of its window class."""


def summarize_rates(fit: Fit, rows: Rows, priors: Sequence[Prior], store_count: int) -> RateSummary:
    rate, variance = np.array([each.mean_rate for each in priors]), np.array([each.mean_variance for each in priors])
    rate /= fit.rate_factors  # `_compute_delay_factors` replaces those.
    factor = np.exp(INTERVAL_SD * np.sqrt(variance + fit.paths.level_variance))
    cells = rows.segments * rate.shape[1] + rows.offers
    row_trust = rows.trust * fit.availability.weights if len(cells) else rows.trust
    trust, times_s = sum_by_index(cells, row_trust, *rate.shape), np.full(rate.shape[1], -np.inf)
    # A row from a stock-out does not make the rate more recent.
    np.maximum.at(times_s, rows.offers, np.where(row_trust > MIN_RESOLVED_SHARE**2 * rows.trust, rows.times_s, -np.inf))
    times_s[trust.sum(axis=0) < MIN_EVIDENCE_TRUST] = -np.inf
    columns = rate, np.sqrt(variance), rate / factor, rate * factor
    summary = RateSummary(fit.offers.numbers, times_s, trust >= MIN_EVIDENCE_TRUST, *columns, np.zeros(len(times_s)))
    if not len(cells):
        return summary._replace(upper=np.minimum(summary.upper, 1.0))

    weighted = weigh_rows(rows, fit.paths.find_epochs(rows.times_s), fit, store_count)
    observed, expected = (
        sum_by_index(cells, weighted.weight * each, *rate.shape) + 1e-12
        for each in (weighted.observed, weighted.expected)
    )
    lower, upper = _bound_ratio(observed.sum(axis=0), expected.sum(axis=0))
    # A segment's few rows would allow any rate, so they count only if they contradict its estimate.
    own_lower, own_upper = _bound_ratio(observed, expected)
    lower = np.where(own_upper < 1, np.minimum(lower, own_lower), lower)
    upper = np.where(own_lower > 1, np.maximum(upper, own_upper), upper)
    share_lower, share_upper = _bound_share_ratio(rows, weighted, rate.shape[1])
    lower, upper = lower / share_upper, upper / share_lower
    (delay_lower, delay_factor, delay_upper), delay_log_sd, is_unreported = _compute_delay_factors(rows, weighted, fit)
    lower = np.minimum(lower * delay_lower, _compute_confirmed_ratio(rows, weighted, fit))
    rate = np.minimum(rate * delay_factor, 1.0)
    return summary._replace(
        evidence_time_s=np.where(is_unreported, -np.inf, times_s),
        has_evidence=summary.has_evidence & ~is_unreported,
        rate=rate,
        lower=np.minimum(summary.rate * lower, np.minimum(rate, summary.rate) / factor),
        upper=np.minimum(np.maximum(summary.rate * upper * delay_upper, np.maximum(rate, summary.rate) * factor), 1.0),
        delay_log_sd=delay_log_sd,
    )


def _bound_ratio(observed: FloatArray, expected: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the interval of the true rate over the fitted one. The weighted sums behave like Poisson counts."""
    error = INTERVAL_SD * np.sqrt(np.maximum(observed, expected))
    return np.maximum(observed - error, 0.0) / expected, (np.maximum(observed, 0.0) + error) / expected


def _compute_confirmed_ratio(rows: Rows, weighted: WeightedRows, fit: Fit) -> FloatArray:
    """Return, by offer, the rate that its rows with the longest waits have already shown, over the fitted one.

    The rest is extrapolated by the delay's distribution, which does not hold for reports that arrive in batches.
    """
    cells, shape = rows.offers * delay.BIN_COUNT + rows.age_bins, fit.reported_shares.shape
    observed, expected, complete = (
        sum_by_index(cells, weighted.weight * each, *shape)[:, ::-1].cumsum(axis=1)
        for each in (weighted.observed, weighted.expected, weighted.expected / fit.get_row_shares(rows))
    )
    is_enough = expected >= np.minimum(expected[:, -1:], _CONFIRMING_INFORMATION)
    indexes = np.arange(shape[0]), is_enough.argmax(axis=1)
    return np.asarray((np.maximum(observed[indexes], 0.0) + 1e-12) / (complete[indexes] + 1e-12))


def _bound_share_ratio(rows: Rows, weighted: WeightedRows, offer_count: int) -> tuple[FloatArray, FloatArray]:
    """Return, by offer, the interval of its rows' eligible share over the fitted one. It includes 1."""
    weight = weighted.weight * weighted.expected / (weighted.eligible_shares * rows.decisions)
    expected, counts, decisions = (
        sum_by_index(rows.offers, weight * each, offer_count) + 1e-12
        for each in (weighted.eligible_shares * rows.decisions, rows.counts, rows.decisions)
    )
    error = INTERVAL_SD * np.sqrt(sum_by_index(rows.offers, weight**2 * rows.count_variance, offer_count))
    upper = np.minimum(counts + error, decisions) / expected
    return np.clip((counts - error) / expected, MIN_SHARE, 1.0), np.maximum(upper, 1.0)


def _compute_delay_factors(rows: Rows, weighted: WeightedRows, fit: Fit) -> tuple[FloatArray, FloatArray, BoolArray]:
    """Return, by offer, the lower limit, the estimate and the upper limit of the delay's factor on the fitted rate.

    The fit explains missing redemptions by a long delay. Here they can also be missing for good.
    Also return `RateSummary.delay_log_sd`, and a mask of the offers whose rate is the prior's, because their rows were
    sealed too early to show any.
    """
    shape, window_classes = fit.reported_shares.shape, fit.offers.window_classes
    information = weighted.weight * weighted.expected * (rows.window_classes == window_classes[rows.offers])
    seen = sum_by_index(rows.offers * delay.BIN_COUNT + rows.age_bins, information, *shape)
    factors, log_sd, is_unreported = np.ones((3, shape[0])), np.zeros(shape[0]), np.zeros(shape[0], bool)
    for window_class, (posterior, _, _) in fit_delays(rows, weighted, fit):
        if len(indexes := np.flatnonzero((window_classes == window_class) & (seen.sum(axis=1) > 0))):
            exposure = seen[indexes] / fit.class_shares[window_class]
            weights = exposure / exposure.sum(axis=1, keepdims=True)
            factors[:, indexes] = (weights @ fit.class_shares[window_class]) / [
                reporting.compute_share_quantiles(posterior, weights, 1 - TAIL_PROBABILITY),
                weights @ reporting.get_reported_shares(posterior),
                reporting.compute_share_quantiles(posterior, weights, TAIL_PROBABILITY),
            ]
            log_range = np.log(factors[2, indexes] / factors[0, indexes]).mean()
            log_sd[window_classes == window_class] = log_range / (2 * INTERVAL_SD)
            lower, upper = late_shares.bound_share_ratios(fit.late_posterior[indexes], window_class, seen[indexes])
            factors[::2, indexes] /= [upper, lower]
            is_early = reporting.compute_share_quantiles(posterior, weights, 0.5) < MIN_RESOLVED_SHARE
            total = (weighted.weight * weighted.expected)[np.isin(rows.offers, indexes)].sum()
            is_unreported[indexes] = is_early & (total < INTERVAL_SD**2)
    return factors, log_sd, is_unreported
