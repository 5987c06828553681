"""The sorted pairs of offer and level give the same choice as a scan of all scores."""

import sys

import numpy as np
import pytest

from fedbandit.learning.store import parameters
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.matching import ranking as ranking_module
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, MAX_OFFER_COUNT
from tests.learning.matched_store import score_levels
from tests.learning.test_match_levels import LIFTS, MatchedStore

OFFER_COUNT = 10


@pytest.mark.parametrize("listed_count", [1, 4, 512])
@pytest.mark.parametrize("seed", range(20))
def test_choice_has_the_highest_score_also_for_a_new_level(seed, listed_count, monkeypatch):
    monkeypatch.setattr(ranking_module, "LISTED_PAIR_COUNT", listed_count)
    monkeypatch.setattr(ranking_module, "BATCH_GROWTH", 0.0)
    rng = np.random.default_rng(seed)
    store = MatchedStore(np.outer(LIFTS, rng.uniform(0.005, 0.05, OFFER_COUNT)), seed=seed)
    store.serve_checkouts(15, matched_share=0.0)
    ranking, offer_ids = store.learner.ranking, list(map(str, range(OFFER_COUNT)))
    ranking._factors = rng.lognormal(np.log([1, 3, 9, 30, 1, 1, 90, 0.1])[:, None], 0.5, ranking._factors.shape)
    for step in range(160):
        levels = {each: int(rng.integers(2 + step // 25)) for each in offer_ids if rng.random() < 0.5} | {"x": 1}
        eligible = None if rng.random() < 0.5 else set(rng.choice(offer_ids, rng.integers(1, OFFER_COUNT)).tolist())
        indexes = np.array(ranking._values) * compute_index(*np.array(ranking._counters).T, parameters.STORE)
        scores = dict(zip(offer_ids, (ranking._factors * indexes).T, strict=True))
        expected = max(scores[each][levels.get(each, 0)] for each in eligible or offer_ids)
        selected = ranking.select_matched_offer(levels, eligible)
        assert eligible is None or selected in eligible
        assert scores[selected][levels.get(selected, 0)] == pytest.approx(expected)
        assert score_levels(ranking, [selected])[0] == pytest.approx(scores[selected])
        ranking.add_exposure(ranking.columns[selected], 1.0)
        if rng.random() < 0.2:
            ranking.add_redemption(ranking.columns[selected])


def test_first_decision_at_a_level_does_not_visit_each_offer():
    """It would exceed a terminal's timeout, so the withdrawn checkouts would depend on levels."""
    offers = tuple(Offer(str(number), number, value=1 + number % 7) for number in range(MAX_OFFER_COUNT))
    learner, line_counts = StoreLearner(0.0), []
    learner.set_offers(Catalogue(offers, level_lifts=(1, 2, 4, 8)), None, 0.0)
    learner.advance(0.0)

    def count_line(frame, event, argument):
        line_counts[-1] += event == "line"
        return count_line

    for level in range(MATCH_LEVEL_COUNT):
        line_counts.append(0)
        previous_trace = sys.gettrace()
        sys.settrace(count_line)
        try:
            learner.ranking.select_matched_offer({"6": level}, None)
        finally:
            sys.settrace(previous_trace)
    assert max(line_counts) < MAX_OFFER_COUNT / 2
