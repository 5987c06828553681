"""The chain's side of the censoring model of `view.delay`: which share of a row's redemptions preceded its seal.

The offers of a window class share a curve, and a few have their own. Either can change, like a rate. Every curve within
the window is 1 for closed rows, so those anchor the rate. Open rows show it only as far as the curve is known, and
their fall may also be a longer delay. The fit is a function of the rows alone.
"""

from typing import Any, NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation import delay_curves, delay_residuals, delay_series
from fedbandit.learning.estimation.delay_curves import (
    CLASS_CURVES,
    LOG_AGES,
    NODE_STEP,
    WINDOW_NODE,
    interpolate_curves,
)
from fedbandit.learning.estimation.delay_series import Periods
from fedbandit.learning.estimation.delay_smoother import Cells, pool_cells
from fedbandit.learning.estimation.rows import Offers, Rows
from fedbandit.learning.estimation.trust import number_groups
from fedbandit.learning.view.delay import MIN_DELAY_S
from fedbandit.protocol.clock import HOUR_S

_MAX_VIEW_SIZE = 30.0
"""Stores differ, so a store's own reports soon outweigh the chain's curve."""
_STEADY_SIZE = 100.0
"""Above this size, the variation of the share between panels is ignored."""


class Delays(NamedTuple):
    """Curves are log shares at the nodes of `delay_curves`, and the last axis of the other arrays is the offer.

    Attributes:
        window_s: The longest outcome window of the offer's class.
        period_start_s: Ascending.
        curves: By period, offer and node, the central estimate.
        rates: Averaged over time. They only weigh rows.
        present_rates: Those of the last period.
        panel_sizes: The size c of `view.delay` with which the share varies between panels.
        planning_curves: By offer and node, the central prediction for new decisions, times the weight of their rows.
        mean_curves: The same for the mean prediction.
        view_sizes: The size c that also has the uncertainty of the mean prediction.
        late_probability: That the offer has its own, slower curve, and the evidence does not show it yet.
        class_errors: How far the unknown curve of the class lowers and raises the 95% limits of the log rate.
        offer_errors: The same for the offer's own curve.
    """

    window_s: FloatArray
    period_start_s: FloatArray
    curves: FloatArray
    rates: FloatArray
    present_rates: FloatArray
    panel_sizes: FloatArray
    planning_curves: FloatArray
    mean_curves: FloatArray
    view_sizes: FloatArray
    late_probability: FloatArray
    class_errors: FloatArray
    offer_errors: FloatArray

    def get_row_shares(self, rows: Rows) -> FloatArray:
        indexes = np.searchsorted(self.period_start_s[1:], rows.times_s, "right") * len(self.window_s) + rows.offers
        return np.exp(interpolate_curves(self.curves, indexes, _get_log_ages(rows.ages_s, self.window_s[rows.offers])))

    def get_due_shares(self, rows: Rows) -> FloatArray:
        """Return the shares that are missing at half of each open row's age. A late batch can hold back as much."""
        shares = self.get_row_shares(rows._replace(ages_s=rows.ages_s / 2))
        window_s = self.window_s[rows.offers]
        window_shares = self.get_row_shares(rows._replace(ages_s=window_s))
        return np.asarray((1 - shares) * np.where(rows.ages_s < window_s, 1.0, 1 - window_shares))

    def compute_row_weights(self, rows: Rows, shares: FloatArray) -> FloatArray:
        """The rows of one panel and age have the same error of their share, which bounds their information."""
        if self.panel_sizes.min() > _STEADY_SIZE:
            return np.ones(len(shares))
        cells = _create_row_cells(rows, rows.decisions * self.rates[rows.offers], self.window_s)
        groups, _ = number_groups(rows.window_classes, _get_hours(rows), cells.age_bins)
        information = np.bincount(groups, shares**2 / cells.compute_variance(shares))[groups]
        variance = self.get_due_shares(rows) / (shares * (self.panel_sizes[rows.offers] + 1))
        return np.asarray(1 / (1 + information * variance))

    def predict_shares(self, ages_s: FloatArray) -> FloatArray:
        """Return the shares of `planning_curves`. `ages_s` broadcasts with the offers."""
        curves = self.planning_curves
        return np.exp(interpolate_curves(curves, np.arange(len(curves)), _get_log_ages(ages_s, self.window_s)))


def create_delays(offers: Offers) -> Delays:
    """Return the prior."""
    ones, classes = np.ones(len(offers.numbers)), np.zeros(len(offers.numbers), np.intp)
    windows_s = np.ones(offers.window_classes.max() + 1)
    np.maximum.at(windows_s, offers.window_classes, offers.window_s)
    mean_curves, view_sizes = (each[classes] for each in _predict_curves(CLASS_CURVES.prior[None]))
    return Delays(
        window_s=windows_s[offers.window_classes],
        period_start_s=np.zeros(1),
        curves=delay_series.PRIOR_CURVE[None, classes],
        rates=np.exp(offers.prior.log_rate),
        present_rates=np.exp(offers.prior.log_rate),
        panel_sizes=delay_residuals.SIZES.max() * ones,
        planning_curves=delay_series.PRIOR_CURVE[classes],
        mean_curves=mean_curves,
        view_sizes=view_sizes,
        late_probability=constants.OWN_DELAY_PROBABILITY / 2 * ones,
        class_errors=np.zeros((2, len(ones))),
        offer_errors=np.zeros((2, len(ones))),
    )


def fit_delays(rows: Rows, offers: Offers, eligible_shares: FloatArray, now_s: float) -> Delays:
    """`rows` is not empty. `eligible_shares` is by row."""
    rows, periods = (
        rows._replace(decisions=rows.decisions * eligible_shares),
        delay_series.choose_periods(rows, offers, now_s),
    )
    classes = np.unique(offers.window_classes, return_inverse=True)[1]
    delays = _fit_curves(rows, offers, classes, periods)

    shares, due_shares = delays.get_row_shares(rows), delays.get_due_shares(rows)
    if due_shares.max() < 1 / _STEADY_SIZE:
        return delays
    cells = _create_row_cells(rows, rows.decisions * delays.rates[rows.offers], delays.window_s)
    cells = cells._replace(series=classes[rows.offers], periods=_get_hours(rows))
    # `pool_cells` averages `log_ages` with the weights of the rates.
    panels, due = (pool_cells(cells._replace(log_ages=each), clips_outliers=True) for each in (shares, due_shares))
    panels = panels._replace(spread=panels.spread + constants.CYCLE_SD**2)
    sizes = delay_residuals.fit_sizes(panels, panels.log_ages, due.log_ages, classes.max() + 1)[classes]
    delays = delays._replace(panel_sizes=sizes)
    if sizes.min() < _STEADY_SIZE:
        rows = rows._replace(trust=rows.trust * delays.compute_row_weights(rows, shares))
        delays = _fit_curves(rows, offers, classes, periods)
        shares = np.exp(delays.planning_curves)
        variance = (
            (1 - np.roll(shares, 2, axis=1))
            * np.where(LOG_AGES < 0, 1.0, 1 - shares[:, WINDOW_NODE, None])
            / (shares * (sizes[:, None] + 1))
        )
        planning_curves = delays.planning_curves - np.log1p(constants.CHECK_INFORMATION * variance)
        delays = delays._replace(panel_sizes=sizes, planning_curves=planning_curves)
    return delays._replace(view_sizes=np.minimum(delays.view_sizes, sizes))


def _fit_curves(rows: Rows, offers: Offers, classes: IndexArray, periods: Periods) -> Delays:
    """Return the delays without `panel_sizes`."""
    prior = create_delays(offers)
    cells = _create_row_cells(rows, rows.decisions * prior.rates[rows.offers], prior.window_s)
    cells = pool_cells(cells._replace(periods=periods.find_periods(rows.times_s)), clips_outliers=True)
    class_indexes = cells.periods * (classes.max() + 1) + classes[cells.series]

    def fit_classes(expected: FloatArray, weights: FloatArray) -> tuple[delay_series.ClassFit, FloatArray]:
        ratios = _fit_offer_ratios(cells.discount(weights), expected, classes)[cells.series]
        relative = cells.divide(ratios).discount(weights)._replace(series=classes[cells.series])
        fit = delay_series.fit_classes(pool_cells(relative), periods, classes, prior.window_s)
        return fit, fit.levels.ravel()[class_indexes] * np.exp(
            interpolate_curves(fit.curves, class_indexes, cells.log_ages)
        )

    def fit_offers(class_fit: delay_series.ClassFit) -> delay_series.OfferFit:
        relative = cells.divide(class_fit.levels.ravel()[class_indexes])
        return delay_series.fit_offers(relative, periods, class_fit.curves[:, classes], prior.window_s)

    # The first pass assumes no delay, so that offers which are measured at different ages do not imitate one.
    ones = np.ones(len(cells.rates))
    class_fit, expected = fit_classes(fit_classes(ones, ones)[1], ones)
    offer_fit = fit_offers(class_fit)
    if offer_fit.memberships.min() < 0.5:
        class_fit, _ = fit_classes(expected, offer_fit.memberships)
        offer_fit = fit_offers(class_fit)

    mean_curves, view_sizes = (each[classes] for each in _predict_curves(class_fit.probabilities))
    mean_curves += offer_fit.own_weights[:, None] * (offer_fit.curves[-1] - mean_curves)
    means = prior.rates * class_fit.levels[:, classes] * offer_fit.levels
    indexes, class_errors, offer_errors = (
        cells.periods * len(classes) + cells.series,
        class_fit.errors,
        offer_fit.errors,
    )
    log_shares = interpolate_curves(offer_fit.curves, indexes, cells.log_ages)
    rates = means.ravel()[indexes] / prior.rates[cells.series] * np.exp(log_shares)
    columns = cells.log_ages, log_shares, rates**2 / cells.compute_variance(rates)
    class_errors = np.maximum(class_errors, _bound_extrapolation(classes[cells.series], *columns, classes.max() + 1))
    own_errors = offer_fit.own_weights * _bound_extrapolation(cells.series, *columns, len(classes))[0]
    offer_errors[0] = np.maximum(offer_errors[0], own_errors)
    return prior._replace(
        period_start_s=periods.start_s,
        curves=offer_fit.curves,
        rates=np.average(means, axis=0, weights=sum_by_index(cells.periods, cells.row_counts, len(means))),
        present_rates=means[-1],
        planning_curves=offer_fit.curves[-1],
        mean_curves=mean_curves,
        view_sizes=view_sizes,
        late_probability=offer_fit.late_probability,
        class_errors=class_errors[:, classes],
        offer_errors=offer_errors,
    )


def _bound_extrapolation(
    series: IndexArray, log_ages: FloatArray, log_shares: FloatArray, information: FloatArray, series_count: int
) -> FloatArray:
    """Return by series how far the redemptions after the age of its oldest cells can lower and raise the log rate.

    No curve is assumed for them. There may be none, or a later wave.
    """
    order = np.lexsort((-log_ages, series))
    series, log_shares, information = series[order], log_shares[order], information[order]
    earlier, needed = information.cumsum() - information, constants.CHECK_INFORMATION / 2
    weights = np.clip(needed - earlier + earlier[np.searchsorted(series, series)], 0, information)
    least_log_shares = np.clip(constants.LATE_WAVE_POWER * log_ages[order], np.log(constants.MIN_EARLY_SHARE), 0.0)
    errors = -log_shares - np.expm1(log_shares) / np.sqrt(needed), log_shares - least_log_shares
    totals = np.array([sum_by_index(series, weights * each, series_count) for each in errors])
    return np.asarray(totals / (sum_by_index(series, weights, series_count) + 1e-300))


def _get_log_ages(ages_s: FloatArray, window_s: FloatArray) -> FloatArray:
    return np.asarray(np.clip(np.log(np.maximum(ages_s, MIN_DELAY_S) / window_s), LOG_AGES[0], LOG_AGES[-1]))


def _get_hours(rows: Rows) -> IndexArray:
    return np.asarray((rows.times_s - rows.times_s.min()) // HOUR_S, np.intp)


def _create_row_cells(rows: Rows, expected: FloatArray, window_s: FloatArray) -> Cells:
    """Return one cell per row, in period 0, with its rate relative to `expected` redemptions."""
    log_ages, ones = _get_log_ages(rows.ages_s, window_s[rows.offers]), np.ones(len(expected))
    nodes = ((log_ages - LOG_AGES[0]) / NODE_STEP + 1e-9).astype(np.intp)
    # Octaves, which are halved in the three before the window, where most curves are steep.
    age_bins = nodes - nodes % 2 * ((nodes < WINDOW_NODE - 6) | (nodes >= WINDOW_NODE))
    spread = (constants.STORE_VARIANCE + constants.STORE_LEVEL_VARIANCE) / rows.store_counts
    cells = Cells(rows.offers, 0 * age_bins, age_bins, log_ages, ones, rows.sums, rows.sum_variance, ones, spread)
    return cells.divide(expected).discount(rows.trust)


def _fit_offer_ratios(cells: Cells, expected: FloatArray, classes: IndexArray) -> FloatArray:
    """Return each offer's rate over its `expected` one, shrunk to the mean of its class and relative to that."""

    def divide_class_sums(values: FloatArray, weights: FloatArray, prior_weight: float) -> FloatArray:
        ratios = (np.bincount(classes, values) + prior_weight) / (np.bincount(classes, weights) + prior_weight)
        return np.asarray(ratios[classes])

    weight = expected / cells.compute_variance(np.maximum((expected + cells.rates) / 2, cells.sampling / 4))
    observed, exposure = (sum_by_index(cells.series, weight * each, len(classes)) for each in (cells.rates, expected))
    observed, size = np.maximum(observed, 0.0), 1 / (2 * constants.OFFER_VARIANCE)
    exposure *= divide_class_sums(observed, exposure, 1.0)
    for _ in range(3):
        ratios, reliability = (observed + size) / (exposure + size), exposure / (exposure + size)
        exposure *= (mean := divide_class_sums(reliability * ratios, reliability, 1e-3))
    return np.asarray(ratios / mean)


def _predict_curves(probabilities: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return `mean_curves` and `view_sizes` for each distribution over `CLASS_CURVES`."""
    shares = np.exp(CLASS_CURVES.log_shares)
    mean = probabilities @ shares
    variance = probabilities @ shares**2 - mean**2
    sizes = ((mean * (1 - mean)).sum(axis=1) + 1e-3) / (variance.sum(axis=1) + 1e-4) - 1
    return np.log(mean), sizes


_VIEW_LOG_MEDIANS, _VIEW_SHAPES = (
    each.ravel() for each in np.meshgrid(np.arange(-18, 1.1, 0.25), [0.2, 0.5, 1, 1.4, 2, 3, 6])
)
_VIEW_ROOTS = np.sqrt(delay_curves.compute_log_logistic(_VIEW_LOG_MEDIANS, _VIEW_SHAPES, is_truncated=True))


def fit_view_delays(delays: Delays, offer_window_s: FloatArray) -> dict[str, Any]:
    """Return the delay fields of a `Prior`: the truncated log-logistic curve that is closest to each mean curve."""
    best = ((_VIEW_ROOTS**2).sum(axis=1) - 2 * np.exp(delays.mean_curves / 2) @ _VIEW_ROOTS.T).argmin(axis=1)
    return {
        "delay_median_share": np.exp(_VIEW_LOG_MEDIANS[best]) * delays.window_s / offer_window_s,
        "delay_shape": _VIEW_SHAPES[best],
        "delay_size": np.clip(delays.view_sizes, 1.0, _MAX_VIEW_SIZE),
    }
