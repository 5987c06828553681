"""The rates that the operator sees, with their 95% intervals.

A store needs only the differences between offers, and overrules a wrong prior with its own outcomes. The operator reads
the rates themselves. So an interval includes the errors of the common level, the delay, the eligible share and
the sample of customers, and every rate that the offer's own rows allow without the prior.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from fedbandit.learning.estimation.availability import MIN_RESOLVED_SHARE, MIN_SHARE
from fedbandit.learning.estimation.delay_series import INTERVAL_SD as INTERVAL_SD
from fedbandit.learning.estimation.delay_series import TAIL_PROBABILITY
from fedbandit.learning.estimation.fit import Fit, WeightedRows, refit_delays, weigh_rows
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.view.delay import normalize_log_weights
from fedbandit.learning.view.prior import Prior
from fedbandit.protocol.clock import DAY_S

_UNCERTAIN_ERROR = 0.1
_MAX_LOWER_ERROR = np.log(1000)
"""A lower limit that is further below the rate is 0."""
_LOG_JUMPS = 0.05 * np.arange(-60, 61)
_JUMP_BIN_ENDS = _LOG_JUMPS + 0.025
_JUMP_PROBABILITIES = normalize_log_weights(-(_LOG_JUMPS**2) / (2 * constants.STORE.jump_variance))
_MAX_LOG_SHOCK = np.log(constants.MAX_SHOCK_FACTOR)
_CLIPPED_JUMP_BINS = np.searchsorted(_JUMP_BIN_ENDS, np.clip(_LOG_JUMPS, -_MAX_LOG_SHOCK, _MAX_LOG_SHOCK))
_COMMON_JUMP_PROBABILITIES = 0.1 * _JUMP_PROBABILITIES + 0.9 * sum_by_index(
    _CLIPPED_JUMP_BINS, _JUMP_PROBABILITIES, len(_LOG_JUMPS)
)
"""Most of the tails' mass is at `MAX_SHOCK_FACTOR`, so a smaller jump is covered as early as without that limit."""
_RETURN_FACTOR = np.exp(INTERVAL_SD * np.sqrt(constants.STORE.jump_variance))
_MAX_LOG_ODDS = 500.0
_MAX_MIX_VARIANCE = constants.OFFER_VARIANCE
"""With a larger error of its own slope, an offer's rows say less about its rank among all customers than the prior."""
MIN_EVIDENCE_TRUST = 0.5
"""An offer or a segment has evidence once the trust of its rows adds up to this."""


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
    eligible_share: FloatArray
    """Of the checkouts. The rates are those of the eligible ones."""
    delay_log_sd: FloatArray
    """By offer, of the error that it shares with the offers of its window class."""

    def select_offers(self, mask: BoolArray) -> "RateSummary":
        return RateSummary._make(column[..., mask] for column in self)


def summarize_rates(
    fit: Fit,
    rows: Rows,
    priors: Sequence[Prior],
    store_count: int,
    now_s: float,
    usable_share: float,
    shock_hazard_per_day: float = constants.SHOCK_HAZARD_PER_DAY,
) -> RateSummary:
    """`usable_share` is that of the checkouts whose customers can still take part in a shared decision.

    The rows of an offer's earlier runs and campaigns are evidence, but narrow no interval beyond a jump's size.
    """
    rate, variance = np.array([each.mean_rate for each in priors]), np.array([each.mean_variance for each in priors])
    factor = np.exp(INTERVAL_SD * np.sqrt(variance + fit.paths.level_variance))
    cells = rows.segments * rate.shape[1] + rows.offers
    row_trust = rows.trust * fit.availability.weights if len(cells) else rows.trust
    trust, times_s = sum_by_index(cells, row_trust, *rate.shape), np.full(rate.shape[1], -np.inf)
    # A row from a stock-out does not make the rate more recent.
    np.maximum.at(times_s, rows.offers, np.where(row_trust > MIN_RESOLVED_SHARE**2 * rows.trust, rows.times_s, -np.inf))
    times_s[trust.sum(axis=0) < MIN_EVIDENCE_TRUST] = -np.inf
    columns = rate, np.sqrt(variance), rate / factor, rate * factor, np.minimum(fit.eligibility.shares, 1.0)
    summary = RateSummary(fit.offers.numbers, times_s, trust >= MIN_EVIDENCE_TRUST, *columns, np.zeros(len(times_s)))
    if not len(cells):
        return summary._replace(upper=np.minimum(summary.upper, 1.0))

    weighted = weigh_rows(rows, fit.find_row_bins(rows), fit, store_count)
    is_current = fit.find_row_bins(rows) >= fit.return_bins[rows.offers]
    (observed, all_observed), (expected, all_expected) = (
        [sum_by_index(cells, weighted.weight * each * mask, *rate.shape) + 1e-12 for mask in (is_current, True)]
        for each in (weighted.observed, weighted.expected)
    )
    lower, upper = _bound_ratio(observed.sum(axis=0), expected.sum(axis=0))
    all_lower, all_upper = _bound_ratio(all_observed.sum(axis=0), all_expected.sum(axis=0))
    lower = np.maximum(lower, np.minimum(all_lower, 1.0) / _RETURN_FACTOR)
    upper = np.minimum(upper, np.maximum(all_upper, 1.0) * _RETURN_FACTOR)
    # A segment's few rows would allow any rate, so they count only if they contradict its estimate.
    own_lower, own_upper = _bound_ratio(observed, expected)
    lower = np.where(own_upper < 1, np.minimum(lower, own_lower), lower)
    upper = np.where(own_lower > 1, np.maximum(upper, own_upper), upper)
    share_lower, share_upper = _bound_share_ratio(rows, weighted, rate.shape[1])
    lower, upper = lower / share_upper, upper / share_lower
    # The newest rows may contradict the fitted curves, so their errors are not taken from the last refit.
    delays = fit.delays if fit.delay_row_counts[0] == len(cells) else refit_delays(rows, fit, now_s)
    errors = np.hypot(delays.class_errors, delays.offer_errors)
    # The walks have extrapolated by the earlier curves, so the lower limit also undoes what those have added.
    errors[0] = np.maximum(errors[0], np.hypot(fit.delays.class_errors[0], fit.delays.offer_errors[0]))
    # The errors refer to the rates of that fit, which differ from the walks' as far as the delays are uncertain.
    shift = np.log(delays.present_rates / rate.mean(axis=0))
    errors += np.maximum([-shift, shift], 0.0) * np.minimum(errors.max(axis=0) / _UNCERTAIN_ERROR, 1.0)
    # A rate that is extrapolated too far also magnifies its rows' noise, so the two errors are correlated.
    sampling_error = np.log(np.maximum(factor, 1 / np.maximum(lower, 1e-9)))
    lower_error = np.sqrt(sampling_error**2 + errors[0] ** 2 + sampling_error * errors[0])
    upper_error = np.hypot(np.log(np.maximum(factor, upper)), errors[1])
    jump_errors = _bound_recent_jumps(rows, weighted, fit, now_s, shock_hazard_per_day)
    lower_error, upper_error = np.hypot(lower_error, jump_errors[0]), np.hypot(upper_error, jump_errors[1])
    # No row shows how the spent customers, who are the frequent visitors, differ from the others.
    selection_variance = (constants.SELECTION_POWER * np.log(usable_share) / INTERVAL_SD) ** 2
    gaps, gap_variances = _average_keyless_gaps(rows, weighted, len(times_s))
    # The errors of the stores' gaps cancel in the first order.
    common_mix_variance = gaps**2 * fit.mix.variance + (fit.mix.slopes**2 * gap_variances) ** 2
    own_mix_variance = gaps**2 * fit.mix.offers.variances
    selection_error = INTERVAL_SD * np.sqrt(selection_variance + common_mix_variance + own_mix_variance)
    lower_error, upper_error = np.hypot(lower_error, selection_error), np.hypot(upper_error, selection_error)
    is_unreported = _find_unreported_offers(rows, weighted, fit, np.exp(np.minimum(shift, 0.0)))
    # A rate near 1 that is mostly extrapolated is the left tail of a curve that does not fit.
    is_extrapolated = sum_by_index(rows.offers, rows.trust * (fit.row_shares - 0.5), len(times_s)) < 0
    is_unreported |= is_extrapolated & ((rate > 0.5) & (lower_error > 1)).all(axis=0)
    is_unreported |= own_mix_variance > _MAX_MIX_VARIANCE
    key_errors = _bound_key_adoption(rows, fit, fit.mix.slopes * gaps, now_s)
    return summary._replace(
        log_sd=np.sqrt(variance + own_mix_variance),
        evidence_time_s=np.where(is_unreported, -np.inf, times_s),
        has_evidence=summary.has_evidence & ~is_unreported,
        lower=rate * ((lower > 0) & (lower_error < _MAX_LOWER_ERROR)) * np.exp(-lower_error - key_errors[0]),
        upper=np.minimum(rate * np.exp(upper_error + key_errors[1]), 1.0),
        delay_log_sd=delays.class_errors.max(axis=0) / INTERVAL_SD,
    )


def _bound_ratio(observed: FloatArray, expected: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the interval of the true rate over the fitted one. The weighted sums behave like Poisson counts."""
    error = INTERVAL_SD * np.sqrt(np.maximum(observed, expected))
    return np.maximum(observed - error, 0.0) / expected, (np.maximum(observed, 0.0) + error) / expected


def _average_keyless_gaps(rows: Rows, weighted: WeightedRows, offer_count: int) -> tuple[FloatArray, FloatArray]:
    """Return, by offer, its rows' mean keyless gap and the mean variance of those gaps."""
    information = weighted.weight * weighted.expected
    columns = rows.keyless_gaps, rows.keyless_gap_variances, 1.0
    gaps, gap_variances, totals = (sum_by_index(rows.offers, information * each, offer_count) for each in columns)
    return gaps / (totals + 1e-12), gap_variances / (totals + 1e-12)


def _bound_key_adoption(rows: Rows, fit: Fit, log_mix_factors: FloatArray, now_s: float) -> FloatArray:
    """Return, by offer, how far keys for formerly keyless customers lower and raise the log limits.

    A store without keyless budget does not report its keyless share. If that share falls, its rows are still divided by
    exp(`log_mix_factors`), which looks like a change of all rates by up to that factor. So the limits also cover the
    rates without the common change since the rows with keyless customers, as far as that factor can explain it.
    """
    offer_count, paths = len(log_mix_factors), fit.paths
    log_ratios = paths.level[:, None] + paths.offer - fit.offers.prior.log_rate
    weights = rows.trust * (rows.keyless_shares > 0)
    present_weights = sum_by_index(rows.offers, rows.trust, offer_count) * (fit.offers.end_s > now_s)
    if not (weights.any() and present_weights.any()):
        return np.zeros((2, offer_count))
    reference = np.average(log_ratios[fit.find_row_bins(rows), rows.offers], weights=weights)
    log_fall = reference - np.average(log_ratios[-1], weights=present_weights)
    return np.maximum([np.minimum(-log_fall, -log_mix_factors), np.minimum(log_fall, log_mix_factors)], 0.0)


def _bound_recent_jumps(
    rows: Rows, weighted: WeightedRows, fit: Fit, now_s: float, shock_hazard_per_day: float
) -> FloatArray:
    """Return, by offer, how far a jump that the walks have not followed yet lowers and raises the log limits.

    The walks are Gaussian, and follow a jump only once it is likelier than not. An interval needs the quantiles of the
    mixture over the jump's size and time bin. All rates can jump together or one alone, also after the newest row.
    """
    time_bins, offer_count = fit.find_row_bins(rows), len(fit.offers.numbers)
    cells, shape = time_bins * offer_count + rows.offers, (len(fit.paths.bin_start_s), offer_count)
    # The walks wait for a quorum of stores. Fewer may widen an interval, within a jump's size.
    limit = constants.RESIDUAL_LIMIT * np.sqrt(rows.sum_variance + constants.STORE.jump_variance * weighted.expected**2)
    columns = np.clip(rows.sums, -limit, weighted.expected + limit), weighted.expected, rows.times_s, 1.0
    weight = weighted.weight * weighted.level_weight
    common = np.array([sum_by_index(time_bins, weight * each, shape[0], 1) for each in columns])
    own = np.array([sum_by_index(cells, weighted.weight * each, *shape) for each in columns])
    odds = _compute_jump_odds(common, shock_hazard_per_day, now_s) * _COMMON_JUMP_PROBABILITIES
    own_odds = _compute_jump_odds(own, fit.paths.dynamics.jump_hazard_per_day, now_s) * _JUMP_PROBABILITIES
    weights = odds + own_odds + (_LOG_JUMPS == 0)
    probabilities = [TAIL_PROBABILITY, 1 - TAIL_PROBABILITY]
    limits = np.array([np.interp(probabilities, each.cumsum() / each.sum(), _JUMP_BIN_ENDS) for each in weights]).T
    return np.asarray(np.maximum([-limits[0], limits[1]] - _JUMP_BIN_ENDS[len(_LOG_JUMPS) // 2], 0.0))


def _compute_jump_odds(sums: FloatArray, hazard_per_day: float, now_s: float) -> FloatArray:
    """Return the posterior odds of each of `_LOG_JUMPS` since the first row, over its prior probability, by series.

    `sums` has the weighted observed and expected redemptions, times and rows, each by time bin and series.
    """
    observed, expected, time_sums_s, totals = np.pad(sums, ((0, 0), (0, 1), (0, 0)))
    times_s = np.divide(time_sums_s, totals, np.full(totals.shape, np.nan), where=totals > 0)
    times_s[-1] = now_s
    odds = hazard_per_day * np.nan_to_num(np.diff(np.fmax.accumulate(times_s), axis=0)) / DAY_S
    retention = 1 / (1 + constants.CELL_VARIANCE * expected)
    observed, expected = ((retention * each)[:0:-1].cumsum(axis=0)[::-1, :, None] for each in (observed, expected))
    scores = np.minimum(observed * _LOG_JUMPS - expected * np.expm1(_LOG_JUMPS), _MAX_LOG_ODDS)
    return np.asarray(np.einsum("ts,tsj->sj", odds, np.exp(scores)))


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


def _find_unreported_offers(rows: Rows, weighted: WeightedRows, fit: Fit, rate_ratios: FloatArray) -> BoolArray:
    """Return a mask of the offers whose class's rows were sealed too early to show a rate.

    The walks take the shares as known, so a first batch of reports can raise them to any rate. The information is
    therefore that at `rate_ratios` times their rates, which are those of the fit that does not know the shares.
    """
    information = weighted.weight * weighted.expected * rate_ratios[rows.offers] ** 2
    classes, weights = fit.offers.window_classes, rows.trust * rows.decisions
    shares = np.where(rows.ages_s < fit.offers.window_s[rows.offers], fit.row_shares, 1.0)
    reported, total, information = (
        sum_by_index(classes[rows.offers], each, classes.max() + 1)[classes]
        for each in (weights * shares, weights, information)
    )
    return np.asarray((reported < MIN_RESOLVED_SHARE * total) & (information < INTERVAL_SD**2))
