"""The chain's fit of the whole model. Each call continues from the previous fit, and a new leader starts without one.

A row is a noised count whose variance also holds the noise and the spread between stores. Weighted by its mean over
that variance it behaves like a Poisson count, and that one robust likelihood serves every part of the model.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, find_largest, sum_by_index
from fedbandit.learning.demand_history import DemandHistory
from fedbandit.learning.estimation import cycles as cycle_fit
from fedbandit.learning.estimation import eligibility
from fedbandit.learning.estimation.availability import NO_AVAILABILITY, Availability, fit_availability
from fedbandit.learning.estimation.customer_mix import CustomerMix, MixRows, create_customer_mix, fit_customer_mix
from fedbandit.learning.estimation.cycles import Cycles
from fedbandit.learning.estimation.delays import Delays, create_delays, fit_delays
from fedbandit.learning.estimation.eligibility import Eligibility
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, ChainDescription
from fedbandit.learning.estimation.match_levels import LevelFit
from fedbandit.learning.estimation.misfit import Predictions, limit_misfit, limit_patterns
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.learning.estimation.offer_slopes import OfferSlopes, find_age_bins
from fedbandit.learning.estimation.paths import (
    Counts,
    Paths,
    center_segments,
    choose_bin_starts_s,
    create_paths,
    fit_level,
    fit_paths,
    get_step_days,
    move_to_time_bins,
)
from fedbandit.learning.estimation.rows import Offers, PreparedTable, Rows
from fedbandit.learning.estimation.smoother import Steps, linearize_counts
from fedbandit.learning.estimation.structure import Cells, Structure, create_structure, fit_structure
from fedbandit.learning.estimation.trust import count_faulty_stores, number_groups
from fedbandit.learning.view.demand import is_anchor_slot
from fedbandit.protocol.clock import DAY_S, HOUR_S

COLD_PASSES = (False, False, True, False, False, True, False, False)
"""By pass of a fit without a useful warm start, whether it refits the slow parts, which take most of the time."""
MAX_SHARE_CHANGE = 0.15
"""Of an offer's reported shares, over the sum of the old and the new ones. A larger change ends the warm start."""
MAX_MIX_CHANGE = 0.2
"""Of a row's log factor for its customers. After a larger change, the fit is repeated."""
_MIN_CONTRAST_SHARE = 4 * constants.FAULTY_ROW_SHARE
"""Of an offer's rows. Faulty stores are a minority among this many."""


@dataclass(frozen=True, slots=True)
class Fit:
    offers: Offers
    paths: Paths
    structure: Structure
    cycles: Cycles
    eligibility: Eligibility
    delays: Delays
    mix: CustomerMix
    refit_time_s: float = -np.inf
    refit_row_count: int = 0
    delay_row_counts: tuple[int, int] = (-1, -1)
    """All rows and the anchors' rows in the last fit of `delays`."""
    prepared: PreparedTable | None = None
    prepared_levels: PreparedTable | None = None
    levels: LevelFit | None = None
    """None while no store is known to pass match levels."""
    return_bins: IndexArray = field(default_factory=lambda: np.zeros(0, np.intp))
    """By offer, the first time bin of its latest run or campaign if it has earlier rows, and otherwise 0."""
    demand_history: DemandHistory = field(default_factory=DemandHistory)
    availability: Availability = NO_AVAILABILITY
    """Of the rows of the last fit."""
    row_shares: FloatArray = field(default_factory=lambda: np.zeros(0))
    """By row of the last fit, the share of its redemptions that preceded its seal."""
    row_weights: FloatArray = field(default_factory=lambda: np.zeros(0))
    """By row of the last fit, how far its sum counts, given its availability and the uncertainty of its share."""

    def find_row_bins(self, rows: Rows) -> IndexArray:
        """No time bin has rows of an offer's latest run and of an earlier one."""
        time_bins, return_bins = self.paths.find_time_bins(rows.times_s), self.return_bins[rows.offers]
        is_earlier = (rows.times_s < self.offers.prior.start_s[rows.offers]) & (return_bins > 0)
        return np.where(is_earlier, np.minimum(time_bins, return_bins - 1), np.maximum(time_bins, return_bins))


def fit_chain(rows: Rows, offers: Offers, chain: ChainDescription, previous: Fit | None) -> Fit:
    start = start_fit(offers, len(chain.segment_store_counts), chain.now_s, previous)
    if previous is None:
        start = replace(start, mix=create_customer_mix(len(offers.numbers), chain.mix_record))
    if not len(rows.trust):
        return replace(start, delays=create_delays(offers), delay_row_counts=(-1, -1))
    fit = _continue_fit(rows, start, chain)
    if abs(fit.mix.slope - start.mix.slope) * rows.keyless_gaps.max() > MAX_MIX_CHANGE:
        # The other parts have explained what is now the customers' mix, so all of them start again.
        fit = _continue_fit(
            rows, replace(_restart_fit(fit, fit.paths.bin_start_s, chain.now_s), refit_row_count=0), chain
        )
    return fit


def _continue_fit(rows: Rows, fit: Fit, chain: ChainDescription) -> Fit:
    segment_count, offer_count, now_s = len(chain.segment_store_counts), len(fit.offers.numbers), chain.now_s
    bin_start_s = choose_bin_starts_s(rows.times_s.min(), now_s)
    availability = fit.availability
    if fit.prepared is None or fit.prepared.rows is not rows:
        discounted = eligibility.discount_ineligible_segments(rows, segment_count, offer_count)
        availability = fit_availability(discounted, offer_count)
    paths, shares = move_to_time_bins(fit.paths, bin_start_s, now_s), fit.delays.get_row_shares(rows)
    return_bins = _find_return_bins(rows, fit.offers, paths, now_s)
    fit = replace(fit, paths=paths, return_bins=return_bins, availability=availability, row_shares=shares)
    row_count, time_bins = int(rows.trust.sum()), fit.find_row_bins(rows)
    growth = abs(row_count - fit.refit_row_count) / (fit.refit_row_count + 1)
    is_refit_due = growth > constants.REFIT_GROWTH or (
        growth > 0 and now_s - fit.refit_time_s > constants.REFIT_INTERVAL_S
    )
    is_cold = growth > 2
    # Without this, a refit of the structure would take stores without eligible customers for zeros.
    if is_cold or fit.eligibility.is_outdated(availability):
        fit = replace(fit, eligibility=eligibility.fit_eligibility(rows, rows.trust, availability, segment_count))
    counts = len(shares), int(is_anchor_slot(rows.slot_ids).sum())
    if is_refit_due or counts[1] != fit.delay_row_counts[1]:
        delays = refit_delays(rows, fit, now_s)
        fit = replace(fit, delays=delays, row_shares=delays.get_row_shares(rows), delay_row_counts=counts)
        if _has_changed_shares(rows, shares, fit.row_shares, offer_count):
            # The walks and the slow parts have explained what are now delays, so all of them start again.
            fit, is_cold, is_refit_due = _restart_fit(fit, bin_start_s, now_s), True, True
    fit = replace(fit, row_weights=availability.weights * fit.delays.compute_row_weights(rows, fit.row_shares))
    contrasts = _find_contrasts(rows, offer_count, chain.store_count)
    for refits_slow_parts in COLD_PASSES if is_cold else (is_refit_due,):
        weighted = weigh_rows(rows, time_bins, fit, chain.store_count)
        if refits_slow_parts:
            fit = _refit_slow_parts(rows, weighted, fit, chain)
            fit = replace(fit, refit_time_s=now_s, refit_row_count=row_count)
            weighted = weigh_rows(rows, time_bins, fit, chain.store_count)
        mix = _fit_mix(rows, time_bins, weighted, contrasts, fit, chain)
        changes = (mix.slopes - fit.mix.slopes)[rows.offers]
        weighted = weighted._replace(expected=weighted.expected * np.exp(changes * rows.keyless_gaps))
        fit = replace(fit, mix=mix, paths=_fit_means(rows, time_bins, weighted, fit, now_s, is_refit_due))
    return fit


def _find_return_bins(rows: Rows, offers: Offers, paths: Paths, now_s: float) -> IndexArray:
    starts_s = offers.prior.start_s
    earlier_trust = sum_by_index(rows.offers, rows.trust * (rows.times_s < starts_s[rows.offers]), len(starts_s))
    time_bins = np.clip(paths.find_time_bins(starts_s), 1, len(paths.bin_start_s) - 1)
    return np.asarray(time_bins * ((earlier_trust > 0) & (starts_s <= now_s) & (starts_s < offers.end_s)))


def refit_delays(rows: Rows, fit: Fit, now_s: float) -> Delays:
    shares, _ = eligibility.predict_row_shares(fit.availability.scale_rows(rows), fit.eligibility)
    rows = rows._replace(trust=rows.trust * fit.availability.weights)
    shares *= fit.availability.ratios * fit.mix.compute_factors(rows.offers, rows.keyless_gaps)
    return fit_delays(rows, fit.offers, shares, now_s)


def _has_changed_shares(rows: Rows, old: FloatArray, new: FloatArray, offer_count: int) -> bool:
    """Return whether the exposure of any offer, or that of the newest rows, has changed by a large factor."""
    is_new = rows.times_s >= np.sort(rows.times_s)[-min(int(2 * constants.MIN_PANEL_SIZE), len(new))]
    columns = rows.trust * rows.decisions * np.array([np.abs(new - old), new + old])
    change, total = (np.append(sum_by_index(rows.offers, each, offer_count), each @ is_new) for each in columns)
    return bool((change > MAX_SHARE_CHANGE * total).any())


def _restart_fit(fit: Fit, bin_start_s: FloatArray, now_s: float) -> Fit:
    initial = start_fit(fit.offers, fit.paths.segment.shape[1], now_s, None)
    paths = move_to_time_bins(initial.paths, bin_start_s, now_s)
    return replace(fit, paths=paths, structure=initial.structure, cycles=initial.cycles)


def start_fit(offers: Offers, segment_count: int, now_s: float, previous: Fit | None) -> Fit:
    """Return `previous` for `offers`. A new offer starts at its prior, moved by the level of the others."""
    count = len(offers.numbers)
    if previous is not None and previous.paths.segment.shape[1] != segment_count:
        previous = None
    if previous is not None:
        _, new, old = np.intersect1d(offers.numbers, previous.offers.numbers, return_indices=True)
        if len(new) == count == len(previous.offers.numbers) and (previous.offers.window_s == offers.window_s).all():
            return replace(previous, offers=offers)
    fit = Fit(
        offers,
        create_paths(offers.prior, segment_count, now_s),
        create_structure(count),
        cycle_fit.create_cycles(count),
        Eligibility(np.ones((segment_count, count)), np.zeros(count), np.ones(count)),
        create_delays(offers),
        create_customer_mix(count, MixRecord()),
    )
    if previous is None:
        return fit

    def carry_over(values: FloatArray, default: FloatArray | float) -> FloatArray:
        result = np.zeros((*values.shape[:-1], count)) + default
        result[..., new] = values[..., old]
        return result

    paths, structure = previous.paths, previous.structure
    level = (paths.offer[0] - previous.offers.prior.log_rate).mean()
    return Fit(
        offers,
        replace(
            paths,
            offer=carry_over(paths.offer, offers.prior.log_rate + level),
            segment=carry_over(paths.segment, 0.0),
            offer_variance=carry_over(paths.offer_variance, paths.dynamics.offer_variance),
            segment_variance=carry_over(paths.segment_variance, 0.0),
            steps=Steps(*(carry_over(each, 0.0) for each in paths.steps)),
        ),
        Structure(
            structure.level_variance,
            carry_over(structure.loadings, 0.0),
            carry_over(structure.store_variance, float(structure.spread.mean())),
            carry_over(structure.zero_probability, constants.OUTLIER_PROBABILITY),
            carry_over(structure.outlier_probability, constants.OUTLIER_PROBABILITY),
            carry_over(structure.information, 0.0),
            carry_over(structure.niche_probability, constants.OUTLIER_PROBABILITY),
            carry_over(structure.niche_uncertainty, 0.0),
            structure.tail_share,
        ),
        Cycles(
            previous.cycles.profile,
            carry_over(previous.cycles.loadings, previous.cycles.loadings.mean(axis=1, keepdims=True)),
        ),
        Eligibility(
            carry_over(previous.eligibility.shares, float(previous.eligibility.shares.mean())),
            carry_over(previous.eligibility.concentration, 0.0),
            carry_over(previous.eligibility.peak_shares, 1.0),
        ),
        previous.delays._replace(
            window_s=carry_over(previous.delays.window_s, fit.delays.window_s),
            rates=carry_over(previous.delays.rates, fit.delays.rates),
            panel_sizes=carry_over(previous.delays.panel_sizes, fit.delays.panel_sizes),
            curves=carry_over(previous.delays.curves.transpose(0, 2, 1), 0.0).transpose(0, 2, 1),
        ),
        previous.mix._replace(offers=OfferSlopes(carry_over(previous.mix.offers.means, 0.0), fit.mix.offers.variances)),
        refit_row_count=previous.refit_row_count,
        demand_history=previous.demand_history,
    )


class WeightedRows(NamedTuple):
    log_rate: FloatArray
    """The segment's mean, without the cycle."""
    cycle_factor: FloatArray
    expected: FloatArray
    """At the segment's mean."""
    dispersion: FloatArray
    store_level: FloatArray
    """As a ratio, from the store's other rows."""
    level_weight: FloatArray
    """Lowers the weight for the common level, because a store's own level is in all of its rows."""
    observed: FloatArray
    """Within `RESIDUAL_LIMIT` of the fit."""
    trust: FloatArray
    """With the limit on each store's misfit."""
    weight: FloatArray
    eligibility_variance: FloatArray
    """Of the row's eligible share, over its mean squared."""
    eligible_shares: FloatArray


def weigh_rows(rows: Rows, time_bins: IndexArray, fit: Fit, store_count: int) -> WeightedRows:
    paths, structure, offers = fit.paths, fit.structure, rows.offers
    log_rate = paths.log_rate[time_bins, rows.segments, offers]
    cycle_factor = np.exp(fit.cycles.get_log_factors(rows.times_s, offers))
    rows = rows._replace(trust=rows.trust * fit.row_weights)
    scaled_rows = fit.availability.scale_rows(rows)
    eligible_shares, eligibility_variance = eligibility.predict_row_shares(scaled_rows, fit.eligibility)
    eligible_shares *= fit.availability.ratios
    eligibility_variance += fit.availability.relative_variance
    rate = np.exp(log_rate) * cycle_factor * eligible_shares * fit.row_shares
    rate *= fit.mix.compute_factors(rows.offers, rows.keyless_gaps)
    expected, dispersion = rate * rows.decisions + 1e-9, np.maximum(1 - rate, constants.STORE.min_dispersion)
    spread = (structure.spread + structure.zero_probability / (1 - structure.zero_probability))[
        offers
    ] / rows.store_counts
    sampling_variance = dispersion * expected + rows.sum_variance + eligibility_variance * expected**2
    error_variance = (paths.offer_variance + structure.level_variance + paths.level_variance)[offers]
    variance = sampling_variance + (spread + error_variance) * expected**2
    count_misfit = eligibility.compute_count_misfit(scaled_rows, fit.eligibility)
    trust = limit_misfit(rows.stores, rows.trust, (rows.sums - expected) ** 2 / variance + count_misfit)
    predictions = Predictions(
        expected,
        sampling_variance,
        spread + (paths.offer_variance + paths.segment_variance)[rows.segments, offers],
        (2 * (structure.zero_probability + structure.outlier_probability) + structure.tail_share)[offers],
    )
    sums, noise_variance = rows.reduce_noise(expected)
    honest_probability, observed = limit_patterns(
        rows.stores,
        time_bins,
        rows.trust,
        sums,
        predictions,
        structure.level_variance + paths.level_variance,
        store_count,
    )
    trust, limit = trust * honest_probability, constants.RESIDUAL_LIMIT * np.sqrt(variance)
    observed = np.clip(observed, expected - limit, expected + 1.3 * limit)
    sampling_variance = sampling_variance + noise_variance - rows.sum_variance

    weight = trust * expected / (sampling_variance + spread * expected**2)
    stores, is_single = np.maximum(rows.stores, 0), rows.stores != COHORT_STORE_INDEX
    information, score = weight * expected * is_single, weight * (observed - expected) * is_single
    store_information = np.bincount(stores, information)[stores] * is_single
    level_variance = 1 / (1 / structure.level_variance + store_information - information)
    store_level = np.maximum(1 + (np.bincount(stores, score)[stores] * is_single - score) * level_variance, 0.2)
    weight = trust * expected / (sampling_variance + (spread + level_variance / rows.store_counts) * expected**2)
    store_level /= np.average(store_level, weights=weight * expected + 1e-12)  # Or it would absorb the chain's level.
    level_weight = 1 / (1 + structure.level_variance * np.minimum(store_information - information, 10 * information))
    return WeightedRows(
        log_rate,
        cycle_factor,
        expected,
        dispersion,
        store_level,
        level_weight,
        observed,
        trust,
        weight,
        eligibility_variance,
        eligible_shares,
    )


class _Contrasts(NamedTuple):
    has_contrast: BoolArray
    """By offer, whether its rows may show its own slope."""
    age_bins: IndexArray


def _find_contrasts(rows: Rows, offer_count: int, store_count: int) -> _Contrasts | None:
    """Faulty stores must not be the only ones with either kind of customers. Return None if they may be overall."""
    if not (gaps := rows.keyless_gaps).any():
        return None
    is_cohort, has_gap = rows.stores == COHORT_STORE_INDEX, gaps > rows.keyless_shares
    faulty_count = count_faulty_stores(store_count)
    store_counts = (np.count_nonzero(np.bincount(rows.stores[each & ~is_cohort])) for each in (has_gap, ~has_gap))
    if not is_cohort.any() and min(store_counts) <= faulty_count:
        return None
    groups = has_gap * offer_count + rows.offers
    trust, cohort_counts = (
        sum_by_index(groups, each, 2, offer_count) for each in (rows.trust, is_cohort.astype(float))
    )
    keys = np.sort((groups << 32) + np.maximum(rows.stores, 0))
    offer_store_counts = sum_by_index(keys >> 32, (np.diff(keys, prepend=-1) > 0).astype(float), 2, offer_count)
    is_common = (trust > _MIN_CONTRAST_SHARE * trust.sum(axis=0)) & (offer_store_counts > 1)
    has_contrast = (is_common | (offer_store_counts > faulty_count) | (cohort_counts > 0)).all(axis=0)
    return _Contrasts(has_contrast, find_age_bins(rows.times_s, rows.offers, offer_count))


def _fit_mix(
    rows: Rows,
    time_bins: IndexArray,
    weighted: WeightedRows,
    contrasts: _Contrasts | None,
    fit: Fit,
    chain: ChainDescription,
) -> CustomerMix:
    if contrasts is None:
        return create_customer_mix(len(fit.offers.numbers), chain.mix_record)
    # A store's first increment usually has the shortest wait, so an error of its share would look like a slope.
    paths, weight = fit.paths, weighted.weight * weighted.level_weight * np.square(np.square(fit.row_shares))
    mix_rows = MixRows(
        time_bins,
        contrasts.age_bins,
        rows.offers,
        rows.keyless_gaps,
        weight * weighted.observed,
        weight * weighted.expected,
        paths.level[time_bins],
        (paths.offer - fit.offers.prior.log_rate)[time_bins, rows.offers],
    )
    step_days = get_step_days(paths, chain.now_s)
    offer_variance = max(paths.dynamics.offer_variance, constants.OFFER_VARIANCE)
    return fit_customer_mix(fit.mix, mix_rows, step_days, offer_variance, contrasts.has_contrast, chain.mix_record)


def _fit_means(
    rows: Rows, time_bins: IndexArray, weighted: WeightedRows, fit: Fit, now_s: float, is_refit: bool
) -> Paths:
    paths, shape = fit.paths, fit.paths.segment.shape
    observed, expected = weighted.weight * weighted.observed, weighted.weight * weighted.expected
    # Counts rule out high rates and hardly any low one, so the mean of a log rate lies below its mode.
    information = sum_by_index(rows.offers, expected, shape[2])
    expected = expected * np.exp(1 / (1 / paths.dynamics.offer_variance + information))[rows.offers]
    level_counts = Counts(
        *(sum_by_index(time_bins, weighted.level_weight * each, shape[0]) for each in (observed, expected))
    )
    paths = fit_level(
        paths, level_counts._replace(exposure=level_counts.exposure * np.exp(-paths.level)), now_s, is_refit
    )
    cells = (time_bins * shape[1] + rows.segments) * shape[2] + rows.offers
    exposure = sum_by_index(cells, expected * weighted.store_level, *shape) * np.exp(-fit.paths.log_rate)
    counts = Counts(sum_by_index(cells, observed, *shape), exposure)
    paths = fit_paths(paths, counts, fit.offers.prior, fit.return_bins, now_s, is_refit)
    return center_segments(paths, sum_by_index(cells, expected, *shape).sum(axis=0))


def _refit_slow_parts(rows: Rows, weighted: WeightedRows, fit: Fit, chain: ChainDescription) -> Fit:
    count_trust = weighted.trust / fit.row_weights  # Those weights concern only the sums.
    return replace(
        fit,
        eligibility=eligibility.fit_eligibility(rows, count_trust, fit.availability, len(fit.eligibility.shares)),
        cycles=_refit_cycles(rows, weighted, fit, chain.now_s),
        structure=_refit_structure(rows, weighted, fit, chain.store_count),
    )


def _refit_cycles(rows: Rows, weighted: WeightedRows, fit: Fit, now_s: float) -> Cycles:
    total_information = sum_by_index(rows.offers, weighted.weight * weighted.expected, len(fit.offers.numbers))
    offers = find_largest(total_information, cycle_fit.MAX_FITTED_OFFER_COUNT)
    if not len(offers):
        return fit.cycles
    paths, offer_count = fit.paths, len(offers)
    first_day = int(max(rows.times_s.min() // DAY_S, now_s // DAY_S - cycle_fit.DAY_COUNT + 1))
    shape = (int(now_s // DAY_S) - first_day + 1, 24, offer_count)
    hours = (rows.times_s // HOUR_S).astype(np.intp) - 24 * first_day
    cells = np.maximum(hours, 0) * offer_count + np.searchsorted(offers[:-1], rows.offers)
    weight = weighted.weight * (hours >= 0) * np.isin(rows.offers, offers)
    # The fit so far is the point of linearization. Only the segments' effects are taken as known.
    time_bins = fit.find_row_bins(rows)
    walk = (paths.level[:, None] + paths.offer - paths.offer[-1])[time_bins, rows.offers]
    expected = weight * weighted.expected * weighted.store_level
    information = sum_by_index(cells, expected, *shape)
    point = sum_by_index(cells, expected * (walk + np.log(weighted.cycle_factor)), *shape) / (information + 1e-12)
    precision, score = linearize_counts(
        sum_by_index(cells, weight * weighted.observed, *shape), information * np.exp(-point), point
    )

    step_variance = np.full((shape[0] - 1, offer_count), paths.dynamics.drift_per_day + constants.CELL_VARIANCE / 10)
    cycles = cycle_fit.fit_cycles(precision, score, first_day, step_variance)
    loadings = np.repeat(cycles.loadings.mean(axis=1, keepdims=True), len(total_information), axis=1)
    loadings[:, offers] = cycles.loadings
    return cycles._replace(loadings=loadings)


def _refit_structure(rows: Rows, weighted: WeightedRows, fit: Fit, store_count: int) -> Structure:
    log_revenue = fit.paths.log_rate + np.log(fit.offers.values)
    best_ratio = np.exp(log_revenue.max(axis=2, keepdims=True) - log_revenue)[
        fit.find_row_bins(rows), rows.segments, rows.offers
    ]
    # A poor offer's short run shows little of its spread, but it does show an outlier.
    is_used = (
        (rows.stores != COHORT_STORE_INDEX)
        & (weighted.trust > 0.3)
        & (weighted.eligibility_variance < constants.STORE_VARIANCE)
        & ((weighted.expected * best_ratio) ** 2 > constants.MIN_SIGNAL_SHARE * rows.sum_variance)
    )
    if not is_used.any():
        return fit.structure
    stores, offers = np.unique(rows.stores[is_used], return_inverse=True)[1], rows.offers[is_used]
    cells, members = number_groups(stores, offers)
    core_expected = weighted.expected / (1 - fit.structure.zero_probability[rows.offers])
    observed, expected, noise_variance = (
        sum_by_index(cells, each[is_used], len(members)) for each in (rows.sums, core_expected, rows.sum_variance)
    )
    dispersion, trust, best_ratio = (
        each[is_used][members] for each in (weighted.dispersion, weighted.trust, best_ratio)
    )
    data = Cells(stores[members], offers[members], observed, expected, noise_variance, dispersion, trust, best_ratio)
    return fit_structure(fit.structure, data, store_count, float(np.median(fit.paths.segment_variance)))
