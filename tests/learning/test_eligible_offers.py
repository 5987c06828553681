import random

import numpy as np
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
        indexes = dict(zip(ranking.columns, ranking._list_indexes(), strict=True))
        assert indexes[selected_id] == max(indexes.get(each, 0.0) for each in eligible_ids)
        ranking.add_decision(selected_id)
        if rng.random() < 0.1:
            ranking.add_decision(str(column := rng.randrange(offer_count)))
            ranking.add_redemption(column)


@pytest.mark.parametrize("offer_count", [1, 2, 15, 16, 17, 150])
def test_leader_has_the_highest_index_in_every_block(offer_count):
    rng, learner = np.random.default_rng(offer_count), StoreLearner(0.0)
    offers = tuple(Offer(str(number), number, value=rng.uniform(1, 1.1)) for number in range(offer_count))
    learner.set_offers(Catalogue(offers), None, 0.0)
    learner.advance(0.0)
    ranking = learner.ranking
    for _ in range(1_500):
        column = int(rng.integers(offer_count))
        match rng.integers(10):
            case 0:
                ranking.add_redemption(column)
            case 1:
                ranking.set_value(column, float(rng.choice([0.0, 1.0, 1.2])))
            case _:
                ranking.add_decision(ranking.leader_id or "")
        scores = [ranking._compute_index(each) for each in range(offer_count)]
        assert (0.0 if ranking.leader_id is None else scores[int(ranking.leader_id)]) == pytest.approx(max(scores))


@pytest.mark.parametrize("interval_s", [0.001, 0.01, 1.0])
def test_offers_are_sorted_by_their_rates_also_while_a_poor_one_is_due_for_a_test(interval_s):
    rng, learner, rates, now_s = random.Random(0), StoreLearner(0.0), {"a": 0.01, "b": 0.15, "c": 0.3}, 0.0
    learner.set_offers(Catalogue(tuple(Offer(each, number) for number, each in enumerate(rates))), None, now_s)
    for offer_id, rate in rates.items():
        for _ in range(2_000):
            learner.advance(now_s := now_s + interval_s)
            learner.add_checkout(offer_id)
            if rng.random() < rate:
                learner.add_redemption(offer_id, now_s, 0)
    learner.advance(now_s + 700)
    assert learner.ranking.leader_id == "a" and learner.ranking.sort_offers() == ["c", "b", "a"]
    assert learner.compute_level_values(list(rates)).argmax(axis=0).tolist() == [2] * 8
