import random

import pytest

from fedbandit.learning.store.learner import StoreLearner
from fedbandit.protocol.catalogue import Catalogue, Offer


@pytest.mark.parametrize(("offer_count", "eligible_count"), [(10, 40), (60, 40), (200, 40), (200, 150)])
def test_best_of_many_eligible_offers_has_the_highest_index(offer_count, eligible_count):
    """Any offer can get redemptions, also one far down the ranking. Some eligible IDs are unknown or paused."""
    rng, learner = random.Random(0), StoreLearner(0.0)
    offers = [Offer(str(each), each, value=rng.uniform(1, 2), is_paused=each % 9 == 0) for each in range(offer_count)]
    learner.set_offers(Catalogue(tuple(offers)), None, 0.0)
    learner.advance(0.0)
    ranking, offer_ids = learner.ranking, [str(each) for each in range(offer_count + 40)]
    for _ in range(3_000):
        eligible_ids = dict.fromkeys(rng.sample(offer_ids, eligible_count))
        selected_id = ranking.select_best_offer(eligible_ids)
        assert selected_id == next((each for each in ranking.sort_offers() if each in eligible_ids), None)
        ranking.add_decision(selected_id)
        if rng.random() < 0.1:
            ranking.add_decision(str(column := rng.randrange(offer_count)))
            ranking.add_redemption(column)
