"""The lifts' part of a refresh. It follows that of the posterior, and corrects its result for the new lifts."""

import functools

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray
from fedbandit.learning.store import state as offer_layout
from fedbandit.learning.store.likelihood import TINY, compute_log_marginal, compute_odds, sum_offers
from fedbandit.learning.store.matching import exploration
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.store.matching.fit import Counts, Lifts, Likelihood, sum_levels
from fedbandit.learning.store.matching.means import infer_mean_factors
from fedbandit.learning.store.matching.parameters import MatchParameters
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.posterior import Refresh
from fedbandit.learning.store.priors import StorePriors
from fedbandit.learning.store.state import Table
from fedbandit.protocol.clock import DAY_S

_STORE_LEVEL_VARIANCE = 0.05  # Of a store's shared log lift around the chain's.
_OTHER_LEVEL_SIZE = 0.7  # The shape of their ratio's prior, if the store's levels mean something else.
_OBSERVED_RATE_SIZE = 10.0  # The decisions without a redemption that an observed rate starts with.
_ENDED_COMMON_VARIANCE = 1.0  # Of the common factor of the offers that end together.


@functools.lru_cache(maxsize=4)
def create_initial_lifts(level_lifts: tuple[float, ...], level_count: int, parameters: MatchParameters) -> FloatArray:
    """Return -2 log prior density of each hypothesis and its shared log lifts, as a quadratic form of `fit`.

    A level past the end of the catalogue's `level_lifts` is expected to have their mean log lift. Their common scale is
    uncertain too, so levels that contradict them cast doubt on the others.
    """
    known, initial = np.log(level_lifts or parameters.default_lifts), np.zeros(level_count)
    initial[: len(known)] = (known - known.mean())[:level_count]
    probabilities, shares, variances, _ = np.array(parameters.hypotheses).T[..., None, None]
    covariance = variances * (np.eye(level_count) + parameters.scale_variance * np.outer(initial, initial))
    residuals = np.eye(level_count, level_count + 2) - shares * np.outer(initial, np.eye(level_count + 2)[-1])
    forms: FloatArray = residuals.swapaxes(1, 2) @ np.linalg.solve(covariance, residuals)
    probabilities *= parameters.catalogue_odds ** (shares * bool(level_lifts))
    forms[:, -1, -1] += np.linalg.slogdet(covariance)[1] - 2 * np.log(probabilities[:, 0, 0])
    return forms[:, None]


def refresh_lifts(
    state: MatchState,
    evidence: Table,
    refresh: Refresh,
    priors: StorePriors,
    slots: IntArray,
    initial_lifts: FloatArray,
    parameters: MatchParameters,
) -> Table:
    """Update `state`, the exposures in `evidence` and `refresh.index_table`. Return what multiplies an offer's index.

    That is, by store, level and offer, the lift times a bonus for its uncertainty.
    """
    cells, table = state.cells, refresh.index_table
    _mature_decisions(cells, refresh.reported_shares[:, None])
    decision_count, mature_count, old_lifts = (
        cells[layout.DECISION_COUNT],
        cells[layout.MATURE_COUNT],
        cells[layout.LIFT],
    )
    loadings = priors.loadings[slots, : priors.factor_count[slots].max()]
    view_variance = priors.variance[slots] + (loadings[:, 1:] ** 2).sum(axis=1) + parameters.drift_variance
    common_variance = loadings[:, 0, 0] ** 2 + parameters.drift_variance
    view_rates = cells[layout.VIEW_RATE] = priors.rate[slots, None]
    own_counts = _collect_counts(cells)
    old_means = sum_levels(own_counts.shares * old_lifts)
    counts = own_counts._replace(expected=own_counts.expected * old_means, lifts=old_lifts / old_means)
    cells[layout.VIEW_RATE], cells[layout.VIEW_VARIANCE] = view_rates * old_means, view_variance[:, None]
    # The chain's counts show the lifts, and the store's own posterior gives their common factor.
    chain_counts = priors.level_counts[slots, :, : cells.shape[2]].swapaxes(0, 1)
    trust = _compute_chain_trust(own_counts, chain_counts, view_variance[:, None], common_variance, parameters)
    chain_redeemed, chain_expected = chain_counts * trust
    chain_count = chain_expected / refresh.rates[:, None]
    counts = counts._replace(
        redeemed=counts.redeemed + chain_redeemed, expected=counts.expected + chain_count * priors.rate[slots, None]
    )
    likelihood = Likelihood(counts, view_variance[:, None], parameters)
    posterior = likelihood.infer_lifts(initial_lifts + state.ended_forms, common_variance)
    lifts = np.exp(posterior.log_lifts)
    matched_shares = state.compute_matched_shares()[:, None]
    view = np.log(view_rates), priors.mean_variance[slots, None]
    means = infer_mean_factors(own_counts, chain_counts * trust, posterior, view, state.totals, parameters)
    means **= matched_shares[..., None]  # A call without levels has the lift 1.
    # The posterior's rate is the mean rate over `means`, and must stay below 1 whatever the store observes.
    observed_rates = sum_levels(own_counts.redeemed) / (sum_levels(decision_count) + _OBSERVED_RATE_SIZE)
    means = np.maximum(means, np.minimum(2.0 * observed_rates, 1.0))
    lifts *= means / sum_levels(counts.shares * lifts)

    # Earlier decisions count with the new lifts too.
    exposure, change = evidence[offer_layout.get_cohort_rows(offer_layout.EXPOSURE)], lifts - old_lifts
    total = np.maximum(exposure.sum(axis=0), (decision_count * old_lifts).sum(axis=1)) + TINY
    total_change, mature_change = (decision_count * change).sum(axis=1), (mature_count * change).sum(axis=1)
    exposure *= 1.0 + total_change / total
    trials = table[offer_layout.TRIALS]
    trials += mature_change * np.minimum(trials / (total * refresh.reported_shares + TINY), 1.0)
    np.maximum(trials, table[offer_layout.SUCCESSES] / offer_layout.MAX_RATE, out=trials)
    table[offer_layout.PENDING] = np.maximum(table[offer_layout.PENDING] + total_change - mature_change, 0.0)
    cells[layout.LIFT] = lifts

    factors = lifts * _compute_bonuses(table, posterior, counts.shares, lifts, decision_count + chain_count, parameters)
    # The more the lifts differ, the fewer checkouts can use what is learned about one offer.
    log_lifts = posterior.log_lifts - sum_levels(counts.shares * posterior.log_lifts)
    spread = (counts.shares * log_lifts**2).sum(axis=1).mean(axis=1, keepdims=True)
    horizon_shares = 1.0 - matched_shares + matched_shares / (1.0 + parameters.horizon_discount * spread)
    table[offer_layout.HORIZON] *= horizon_shares
    exploration.prepare_offer_tests(refresh, counts.shares, factors, horizon_shares)
    rates = refresh.rates[:, None], view_rates
    factors = exploration.prepare_level_tests(state, counts.shares, factors, decision_count + chain_count, rates)
    factors = exploration.prepare_leader_tests(state, counts, factors, decision_count + chain_count, refresh)

    retention = np.exp(refresh.elapsed_s / (-parameters.memory_days * DAY_S))
    cells[: layout.LIFT] *= retention.astype(cells.dtype)[:, None, None]
    state.ended_forms[:] *= retention[:, None, None]
    state.totals[:] *= retention
    return factors


def end_offers(state: MatchState, columns: IndexArray, parameters: MatchParameters) -> None:
    """Keep what the offers in `columns` show about the shared lifts, and forget their departures."""
    cells = state.cells.take(columns, axis=-1)
    forms = Likelihood(_collect_counts(cells), cells[layout.VIEW_VARIANCE, :, :1], parameters).forms
    precision = forms[..., -2:-1, -2:-1] + 1.0 / _ENDED_COMMON_VARIANCE
    forms -= forms[..., -2:-1] * forms[..., -2:-1, :] / precision  # Integrates their common factor out.
    forms[..., -1:, -1:] += np.log(precision)
    forms[..., -2, :] = forms[..., -2] = 0.0
    state.ended_forms[:] += forms
    state.cells[: layout.LIFT, ..., columns] = 0.0


def _collect_counts(cells: Table) -> Counts:
    redeemed = cells[layout.REDEEMED]
    expected = np.maximum(cells[layout.MATURE_COUNT], redeemed) * cells[layout.VIEW_RATE]
    return Counts(redeemed, expected, layout.compute_level_shares(cells), cells[layout.LIFT])


def _compute_chain_trust(
    counts: Counts, chain_counts: Table, view_variance: Table, common_variance: Table, parameters: MatchParameters
) -> Table:
    """Return the weight of the chain's counts, from the odds that the store's levels mean something else.

    It falls exponentially, because even a small part of so many counts would keep the store from testing its levels.
    """
    chain_redeemed, chain_expected = chain_counts
    expected = counts.expected * (chain_redeemed + 1.0) / (chain_expected + 1.0)
    weight = chain_redeemed / (chain_redeemed + 2.0 + expected * (1.0 + view_variance * chain_redeemed))
    redeemed, expected = sum_offers(weight * counts.redeemed), sum_offers(weight * expected)
    size = 1.0 / (common_variance[:, None, None] + _STORE_LEVEL_VARIANCE)
    scores = compute_log_marginal(redeemed, expected, _OTHER_LEVEL_SIZE) - compute_log_marginal(
        redeemed, expected, size
    )
    trust: Table = compute_odds(-parameters.other_labels_odds * compute_odds(sum_levels(scores)))
    return trust


def _mature_decisions(cells: Table, reported_shares: Table) -> None:
    """Give each offer its reported share. Every level's open decisions close at the same rate."""
    count, lifts = cells[layout.DECISION_COUNT], cells[layout.LIFT]
    mature_count = np.minimum(cells[layout.MATURE_COUNT], count)
    total, mature = sum_levels(count * lifts), sum_levels(mature_count * lifts)
    missing = total * reported_shares - mature
    closed_shares = np.minimum(np.maximum(missing, 0.0) / (total - mature + TINY), 1.0)
    reopened_shares = np.maximum(-missing, 0.0) / (mature + TINY)
    cells[layout.MATURE_COUNT] = mature_count + closed_shares * (count - mature_count) - reopened_shares * mature_count


def _compute_bonuses(
    table: Table, posterior: Lifts, shares: Table, lifts: Table, decision_count: Table, parameters: MatchParameters
) -> Table:
    """The index has a bonus for the offer's variance. Return a factor for what each level adds to that variance.

    Open decisions count, so that exploration waits for their outcomes.
    """
    trials = table[offer_layout.TRIALS, :, None]
    rate = table[offer_layout.SUCCESSES, :, None] / trials
    offer_variance = 1.0 / (rate * (trials + table[offer_layout.PENDING, :, None]))
    information = decision_count * lifts * rate
    prior_shares = 1.0 / (1.0 + posterior.departure_variance * information)
    own_shares = information * prior_shares + shares * lifts
    own_shares /= sum_levels(own_shares)
    level_information = sum_offers(information * prior_shares * (1.0 - own_shares))
    shared_variance = np.minimum(posterior.shared_variance, 1.0 / (level_information + TINY))
    variance = offer_variance + (posterior.departure_variance + shared_variance) * prior_shares * (1.0 - own_shares)
    horizon = table[offer_layout.HORIZON, :, None] * rate * shares * lifts
    z_score = parameters.optimism * np.sqrt(np.log1p(horizon * variance))
    bonuses: Table = np.exp(z_score * (np.sqrt(variance) - np.sqrt(offer_variance)))
    return bonuses
