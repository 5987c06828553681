"""The sorted pairs of offer and level give the same choice as a scan of all scores."""

import numpy as np
import pytest

from fedbandit.learning.store.matching import ranking as ranking_module
from tests.learning.test_match_levels import LIFTS, MatchedStore

OFFER_COUNT = 10


@pytest.mark.parametrize("seed", range(20))
def test_choice_has_the_highest_score_also_for_a_new_level(seed, monkeypatch):
    monkeypatch.setattr(ranking_module, "BATCH_GROWTH", 0.0)
    rng = np.random.default_rng(seed)
    store = MatchedStore(np.outer(LIFTS, rng.uniform(0.005, 0.05, OFFER_COUNT)), seed=seed)
    store.serve_checkouts(15, matched_share=0.0)
    ranking, offer_ids = store.learner.ranking, list(map(str, range(OFFER_COUNT)))
    ranking._factors = rng.lognormal(np.log([1, 3, 9, 30, 1, 1, 90, 0.1])[:, None], 0.5, ranking._factors.shape)
    for step in range(160):
        levels = {each: int(rng.integers(2 + step // 25)) for each in offer_ids if rng.random() < 0.5} | {"x": 1}
        eligible = None if rng.random() < 0.5 else set(rng.choice(offer_ids, rng.integers(1, OFFER_COUNT)).tolist())
        scores = dict(zip(offer_ids, ranking.score_levels(offer_ids), strict=True))
        expected = max(scores[each][levels.get(each, 0)] for each in eligible or offer_ids)
        selected = ranking.select_matched_offer(levels, eligible)
        assert eligible is None or selected in eligible
        assert scores[selected][levels.get(selected, 0)] == pytest.approx(expected)
        ranking.add_exposure(ranking.columns[selected], 1.0)
        if rng.random() < 0.2:
            ranking.add_redemption(ranking.columns[selected])
