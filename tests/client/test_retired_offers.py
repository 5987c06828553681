"""A store keeps its evidence about an offer that leaves the catalogue."""

import pytest

from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.learning.store import learner as store_learner
from fedbandit.protocol.catalogue import Catalogue, Offer
from tests.client.harness import OFFER_IDS, FixedPlanner, Store


@pytest.mark.parametrize("is_reported_while_retired", [False, True])
def test_retired_offer_returns_with_its_evidence_after_a_restart(coordinator, tmp_path, is_reported_while_retired):
    store, unreported_ids = Store(coordinator, tmp_path, create_planner=lambda: FixedPlanner(0)), []
    coordinator.apply_change(UpsertOffers((Offer("bread", value=0.2),)))
    store.skip_time(61)
    for index, offer_id in enumerate(OFFER_IDS * 1000):
        decision_id = store.client.select_offer([offer_id]).decision_id
        if offer_id == "bread" and is_reported_while_retired:
            unreported_ids.append(decision_id)
        elif offer_id == "bread" or index % 20 == 0:
            store.client.record_outcome(decision_id, True)
        store.run_for(0.02)
    coordinator.apply_change(RetireOffers(("bread",)))
    store.skip_time(61)
    store.skip_time(61)
    store.reboot_machine(1)
    assert store.client.select_offer(["bread"]).offer_id is None
    for decision_id in unreported_ids:
        store.client.record_outcome(decision_id, True)
    coordinator.apply_change(UpsertOffers((Offer("bread", value=0.2),)))
    store.skip_time(3600)
    assert store.client._decider._learner.rates["bread"] > 0.8
    assert store.client.get_ranking()[0].offer_id == "bread"


def test_retired_offers_are_limited_to_the_most_recent_ones():
    learner, limit = store_learner.StoreLearner(0.0), store_learner.RETIRED_OFFER_COUNT

    def list_ids(*revisions):
        return [f"{revision}-{index}" for revision in revisions for index in range(limit // 2)]

    for revision in range(5):
        learner.set_offers(Catalogue(tuple(map(Offer, list_ids(revision)))), None, 0.0)
    assert learner.offer_ids == list_ids(4, 3, 2)
    learner.set_offers(Catalogue(), None, 0.0)
    learner.advance(0.0)
    assert (learner.offer_ids, learner.ranking.leader_id) == (list_ids(4, 3, 2), None)
