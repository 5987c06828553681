"""How far each cohort counts while some of its redemptions have not been reported: `view.delay`, in a store.

An offer's distribution of delays is the view's or a much faster one, corrected by the reports of its window class and
then by its own. A bin's probability is its reports over the redemptions that are expected of the decisions old enough
to have them.

Invariant: only reports that arrived after their window can lower the reported share of a closed cohort.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.cohorts import Ages
from fedbandit.learning.store.likelihood import TINY, clip_values, compute_softmax, sum_offers
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import COHORT_COUNT, DELAY_END_S, Table
from fedbandit.learning.view import delay

_BIN_WIDTH_S = np.diff(DELAY_END_S, prepend=0.0).astype(np.float32)
_BIN_MIDDLE_S = (DELAY_END_S - _BIN_WIDTH_S / 2).astype(np.float32)
_BIN_LOG_SD = np.log(2) / delay.BINS_PER_OCTAVE / 8**0.5  # Of a delay and an age that are known to a bin.
_MIN_SHARE = 1e-6
_NEGLIGIBLE_SHARE = 2e-3  # Of reports that are outstanding. Times a busy cohort, it would be many open decisions.
_MAX_DECAY = 20.0
_CUTOFFS_S = np.append(np.inf, 0.25 * 4.0 ** np.arange(10))[:, None]
_CUTOFF_FACTORS = (1.0 / (1.0 + (_BIN_MIDDLE_S / _CUTOFFS_S) ** 3) + _MIN_SHARE**2).astype(np.float32)
"""By hypothesis and bin. The first is the view's distribution, and the others cut it off at 0.25 s to 18 hours."""


class DelayPrior(NamedTuple):
    """
    Attributes:
        density: By store, bin and offer, as is every array by bin in `fit_delays`.
        size: The reports that it stands for.
        classes: As in `Offers`.
    """

    density: Table
    size: Table
    classes: Table


class Delays(NamedTuple):
    """
    Attributes:
        shares: By cohort, the mean share of the redemptions that has been reported.
        slopes: How much that share grows while the age grows by a factor of e.
        new_share: The same for a new decision.
        new_mean_s: The mean delay of the reports in `new_share`.
        report_count: The reports on which an offer's own correction rests.
    """

    shares: Table
    slopes: Table
    new_share: Table
    mean_s: Table
    new_mean_s: Table
    report_count: Table


def compute_mean_delay_s(reports: Table) -> Table:
    """Return each store's mean delay of `reports`, which is 0 without any."""
    counts = reports.sum(axis=2)
    mean_s: Table = _BIN_MIDDLE_S @ counts / (counts.sum(axis=0) + 1.0)
    return mean_s


def fit_delays(
    evidence: Table, expected: Table, ages: Ages, prior: DelayPrior, memory_s: Table, parameters: StoreParameters
) -> Delays:
    """`expected` is by cohort: the redemptions that the view expects once all are reported."""
    reports, quarter_s, classes = evidence[layout.REPORT_COUNT :].swapaxes(0, 1), 0.5 * ages.half_span_s, prior.classes
    age_s = np.concatenate([ages.mean_s - quarter_s, ages.mean_s + quarter_s, ages.new_s[None]]).T[..., None]
    span_s = np.concatenate([ages.half_span_s, ages.half_span_s, ages.new_s[None]]).T[..., None]
    # For each half of each cohort, the share of its decisions that is older than each bin's delays.
    excess_s = age_s - _BIN_MIDDLE_S
    reached = clip_values(0.5 + excess_s / np.maximum(span_s, _BIN_WIDTH_S), 0.0, 1.0)
    weights = reached * np.exp(clip_values(excess_s * (-1 / memory_s[:, None, None]), -_MAX_DECAY, 0.0))
    weights = 0.5 * (weights[:, :COHORT_COUNT] + weights[:, COHORT_COUNT:-1])
    at_risk = weights.swapaxes(1, 2) @ expected.swapaxes(0, 1)

    averages = classes / classes.sum(axis=0)
    counts, predicted = reports @ classes, (at_risk * prior.density) @ classes
    class_density, class_size = prior.density @ averages, (prior.size @ averages)[:, None]
    factors = _infer_cutoff(counts, predicted, class_density, class_size)
    size, predicted = class_density * factors * class_size, predicted * factors
    predicted *= (counts.sum(axis=1, keepdims=True) + 1.0) / (predicted.sum(axis=1, keepdims=True) + 1.0)
    correction = factors * (counts + size) / (predicted + size)
    density = prior.density * (correction @ classes.T)
    total, report_count = density.sum(axis=1), reports.sum(axis=1)
    at_risk *= ((report_count + 1.0) / (np.einsum("sbk,sbk->sk", at_risk, density) + 1.0) * total)[:, None]
    density = (reports + density * (parameters.offer_delay_size / total)[:, None]) / (
        at_risk + parameters.offer_delay_size
    )
    inverse_total = 1.0 / density.sum(axis=1)

    shares = (reached @ density).swapaxes(0, 1) * inverse_total
    shares = np.minimum(shares * (1.0 + _NEGLIGIBLE_SHARE), 1.0)
    younger, older = shares[:COHORT_COUNT], shares[COHORT_COUNT:-1]
    offset_s = evidence[layout.get_cohort_rows(layout.OFFSET_S)]
    position = clip_values(0.5 - offset_s / (ages.half_span_s[..., None] + delay.MIN_DELAY_S), -0.5, 1.5)
    cohort_shares = clip_values(younger + (older - younger) * position, _MIN_SHARE, 1.0)
    slopes = (older - younger) * (ages.mean_s / (ages.half_span_s + delay.MIN_DELAY_S))[..., None]
    mean_s = (_BIN_MIDDLE_S @ density) * inverse_total
    new_mean_s = ((reached[:, -1:] * _BIN_MIDDLE_S) @ density)[:, 0] * inverse_total / (shares[-1] + TINY)
    return Delays(cohort_shares, slopes, shares[-1], mean_s, new_mean_s, report_count)


def _infer_cutoff(counts: Table, predicted: Table, density: Table, size: Table) -> Table:
    """Return the posterior mean of the factors of `density`. The arrays are by store, bin and class.

    A correction by bin says nothing about delays that no decision is old enough to have. If the window is much longer
    than the delays, the view expects most redemptions there. The level of the rates has an exponential prior.
    """
    totals = _CUTOFF_FACTORS @ density
    count = counts.sum(axis=1, keepdims=True)
    scores = np.log(_CUTOFF_FACTORS) @ counts - count * np.log(totals)
    scores -= (count + 1.0) * np.log1p(_CUTOFF_FACTORS @ predicted / totals)
    scores[:, :1] += np.log(len(_CUTOFFS_S) * size)
    factors: Table = _CUTOFF_FACTORS.T @ (compute_softmax(scores.swapaxes(0, 1)).swapaxes(0, 1) / totals)
    return factors


def record_arrivals(schedule: FloatArray, elapsed_s: FloatArray, retention: Table) -> Table:
    """Return the mean number of other reports that arrive together with a report, beyond a steady flow."""
    count, steady_count = schedule[layout.NEW_REPORT_COUNT], schedule[layout.REPORTS_PER_S] * elapsed_s
    pair_count = count * np.maximum(count - 1.0 - steady_count, -1.0 - count)
    schedule[layout.REPORT_PAIR_COUNT] = retention * schedule[layout.REPORT_PAIR_COUNT] + pair_count
    schedule[layout.TOTAL_REPORT_COUNT] = retention * schedule[layout.TOTAL_REPORT_COUNT] + count
    schedule[layout.REPORTS_PER_S], schedule[layout.NEW_REPORT_COUNT] = count / (elapsed_s + 1.0), 0.0
    batch_size = np.maximum(schedule[layout.REPORT_PAIR_COUNT], 0.0) / (schedule[layout.TOTAL_REPORT_COUNT] + 1.0)
    return layout.to_column(batch_size)


def compute_weights(
    redeemed: Table, predicted: Table, batch_size: Table, delays: Delays, parameters: StoreParameters
) -> Table:
    """Return each cohort's Poisson variance over its whole variance. It is 1 once all of its reports have arrived.

    `predicted` includes the reported share, whose variance counts. So does the `batch_size` in which reports arrive.
    """
    size = delays.report_count * delays.shares + parameters.reported_share_size
    variance = delay.compute_relative_variance(delays.shares, size)  # type: ignore[arg-type]
    variance += (_BIN_LOG_SD * delays.slopes / delays.shares) ** 2
    # Regular batches matter as far as one of them holds all of the reports that are outstanding.
    outstanding = (predicted * (1.0 / delays.shares - 1.0)).sum(axis=(0, 2))[:, None]
    batch_size = batch_size * np.minimum(parameters.batch_scale * batch_size / (outstanding + 1.0), 1.0)
    batch_variance = batch_size * (1.0 - delays.shares) * predicted / (sum_offers(predicted) + TINY)
    # An excess of reports may be a batch that has arrived whole. Then the variance is that of a larger mean.
    excess = np.maximum(redeemed - 2.0 * (predicted + 1.0), 0.0) * (1.0 / delays.shares - 1.0)
    weights: Table = 1.0 / (1.0 + excess + predicted * variance + batch_variance)
    return weights
