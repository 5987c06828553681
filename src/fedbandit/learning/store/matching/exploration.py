"""Tests of the offers and the levels that would otherwise never win a checkout.

With many offers, nearly every customer has the best level for one of them. An offer that lacks that level, and every
other level, is then never served, so no evidence can show that its lift is wrong.

Arrays have the axes (store, level, offer) or (store, offer).
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import parameters
from fedbandit.learning.store import state as offer_layout
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.likelihood import TINY, sum_offers
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.store.matching.fit import Counts
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.point_masses import TopLifts
from fedbandit.learning.store.posterior import Refresh
from fedbandit.learning.store.state import Table

_MIN_TOP_SHARE = 0.02  # Of an offer's checkouts. A test at a rarer level would take too long.
_MIN_TOP_OFFER_COUNT = 0.5  # The same share times the offers. Among many offers, a rare level wins most checkouts.
_UNMATCHED_LIFT_GAP = 0.5  # The share of the best level's lift that a wholly unmatched offer lacks, at least.
_TEST_SCORE_RATIO = 1.5  # A test's score over the one that it must exceed.
_LEAD_Z_SCORE = 1.0  # Of the store's own redemptions, by which a leader must exceed the runner-up.
_LEVEL_TEST_REDEMPTION_COUNT = 20.0  # A store's expected redemptions before it tests its levels.


def find_top_lifts(state: MatchState) -> TopLifts:
    """Return the argument of `refresh_posterior`, from the lifts of the previous refresh."""
    shares = layout.compute_level_shares(state.cells)
    lifts = _find_top_values(state.cells[layout.LIFT], shares)
    lifts **= state.compute_matched_shares()[:, None]  # A call without levels has the lift 1.
    return TopLifts(lifts.astype(np.float32), _compute_unmatched_shares(state, shares).astype(np.float32))


def prepare_offer_tests(refresh: Refresh, shares: Table, factors: Table, horizon_shares: FloatArray) -> None:
    """Let the rise of an unmatched offer exceed every other score, the bonuses included.

    `horizon_shares` is the share of the checkouts that another offer's rise would gain. This one's would gain all.
    """
    table, unmatched_shares = refresh.index_table, refresh.unmatched_shares
    table[offer_layout.RISE_ODDS] *= np.maximum(horizon_shares, unmatched_shares)
    top_values = refresh.values * _find_top_values(factors, shares)
    scores = top_values * compute_index(*table, parameters.STORE)  # type: ignore[call-arg]
    winning_rates = scores.max(axis=1, keepdims=True) / top_values
    rise_rates = table[offer_layout.RISE_RATE]
    rise_rates += unmatched_shares * np.maximum(_TEST_SCORE_RATIO * winning_rates - rise_rates, 0.0)


def prepare_level_tests(
    state: MatchState, shares: Table, factors: Table, decision_count: Table, rates: tuple[Table, ...]
) -> Table:
    """Return `factors`, in which a level wins until its decisions could have shown that it is the best.

    That takes the logarithm of the store's redemptions, as in UCB1 (Auer, Cesa-Bianchi and Fischer, 2002).
    `decision_count` includes the open decisions and the chain's. Each of `rates` is a hypothesis about the offers'
    rates: low ones can be the offers' own, or those of a level that is wrongly taken for the best.
    """
    lifts = state.cells[layout.LIFT]
    top_lifts = _find_top_values(lifts, shares)[:, None]
    # The diagonal of a quadratic form has the redemptions that the ended offers' decisions were expected to give.
    ended_count = np.diagonal(state.ended_forms[0], axis1=1, axis2=2)[:, :-2, None]
    ended_count = ended_count * (top_lifts / lifts).mean(axis=2, keepdims=True)
    is_untested = np.zeros(ended_count.shape, bool)
    for rate in rates:
        tested_count = ended_count + sum_offers(decision_count * top_lifts * rate)
        total_count = tested_count.sum(axis=1, keepdims=True)
        is_untested |= tested_count < np.log(total_count / _LEVEL_TEST_REDEMPTION_COUNT + TINY)
    test_factors = _TEST_SCORE_RATIO * _find_top_values(factors, shares)[:, None]
    return np.asarray(np.maximum(factors, is_untested * test_factors))


def prepare_leader_tests(
    state: MatchState, counts: Counts, factors: Table, decision_count: Table, refresh: Refresh
) -> Table:
    """Return `factors`, in which the leading offer has its top lift at each level until evidence refutes that.

    The shared lifts predict a low rate at its other levels, but its lead may come from customers who ignore levels.
    Each level gets a sequential probability ratio test (Wald, 1945) of the top lift against the fitted one.
    `counts` and `decision_count` include the chain's.
    """
    lifts, shares = state.cells[layout.LIFT], counts.shares
    top_lifts, offer_redeemed = _find_top_values(lifts, shares), state.cells[layout.REDEEMED].sum(axis=1) + TINY
    revenues = refresh.values * refresh.rates * top_lifts
    runners_up = np.sort(revenues, axis=1)[:, -2:][:, :1]
    is_leader = revenues * np.exp(-_LEAD_Z_SCORE / np.sqrt(offer_redeemed)) > runners_up
    ratios = np.maximum(top_lifts[:, None] / lifts, 1.0)
    expected = decision_count * lifts * refresh.rates[:, None]
    log_likelihood_ratios = counts.redeemed * np.log(ratios) - expected * (ratios - 1.0)
    limits = np.log(sum_offers(offer_redeemed) / _LEVEL_TEST_REDEMPTION_COUNT)[:, None]
    is_tested = is_leader[:, None] & (log_likelihood_ratios > -limits)
    return np.asarray(np.maximum(factors, is_tested * _find_top_values(factors, shares)[:, None]))


def _find_top_values(values: Table, shares: Table) -> Table:
    min_share = min(_MIN_TOP_SHARE, _MIN_TOP_OFFER_COUNT / shares.shape[2])
    top_values: Table = (values * (shares >= min_share)).max(axis=1)
    return top_values


def _compute_unmatched_shares(state: MatchState, shares: Table) -> Table:
    """Compare the offers by their levels alone, at each level's mean lift."""
    top_lifts = _find_top_values(np.exp(np.log(state.cells[layout.LIFT]).mean(axis=2, keepdims=True)), shares)
    gaps = 1.0 - top_lifts / top_lifts.max(axis=1, keepdims=True)
    unmatched_shares: Table = np.minimum(gaps / _UNMATCHED_LIFT_GAP, 1.0) * state.compute_matched_shares()[:, None]
    return unmatched_shares
