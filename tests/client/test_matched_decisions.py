"""A real client learns the lifts of match levels, and keeps them through a crash."""

import enum
import random

import pytest

from fedbandit.client.decisions.offline_decisions import OfflineDecision, format_decision_id, generate_id_stems
from fedbandit.learning.store.matching import state as layout
from fedbandit.protocol.errors import InputError
from tests.client.harness import OFFER_IDS, Store
from tests.client.test_event_journal import write_journal

RATES = (0.02, 0.02, 0.6)


def serve_matched_customers(store, count, seed=0):
    """Each customer has level 2 for one offer. Return the share of them who got it."""
    random_source, matched_count = random.Random(seed), 0
    for index in range(count):
        offer_id, other_id = random_source.sample(OFFER_IDS, 2)
        levels = {offer_id: 2, other_id: 1}
        decision = store.client.select_offer(match_levels=levels)
        store.client.record_outcome(
            decision.decision_id, random_source.random() < RATES[levels.get(decision.offer_id, 0)]
        )
        matched_count += decision.offer_id == offer_id
        if index % 20 == 0:
            store.run_for(5)
    return matched_count / count


def sum_counts(store):
    cells = store.client._decider._learner._lifts.get_state().cells
    return cells[[layout.DECISION_COUNT, layout.REDEEMED], 0].sum(axis=-1)


def test_client_learns_which_level_redeems_and_ranks_it_first_for_terminals(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state")
    serve_matched_customers(store, 600)
    store.client.close()
    store.start_client()
    assert serve_matched_customers(store, 200, seed=1) > 0.9
    scores = store.client._decider.get_terminal_ranking().level_scores
    assert scores[:, 2].min() > scores[:, :2].max()
    levels = {"bread": 2, "cheese": 1}
    assert store.client.select_offers(2, ["apple", "cheese", "bread"], match_levels=levels)[0].offer_id == "bread"


@pytest.mark.parametrize("saved_after_s", [0, 11, 70], ids=["journal", "blocks", "learner"])
def test_crash_keeps_each_levels_decisions_and_redemptions(coordinator, tmp_path, saved_after_s):
    store = Store(coordinator, tmp_path / "state")
    serve_matched_customers(store, 59)
    counts = sum_counts(store)
    write_journal(store)
    store.run_for(saved_after_s)
    store.restart_after_crash()
    assert counts[1, 2] > 5
    assert sum_counts(store) == pytest.approx(counts, rel=1e-3)


def test_enum_is_a_level_only_if_it_is_an_integer(store):
    plain, integer = enum.Enum("Plain", {"BRAND": 2}), enum.Enum("Integer", {"BRAND": 2}, type=int)
    with pytest.raises(InputError, match=r"match_levels\['apple'\] must be an integer .* not <Plain.BRAND"):
        store.client.select_offer(match_levels={"apple": plain.BRAND})
    assert store.status.decision_count == 0
    decision_id = format_decision_id(next(generate_id_stems()), "apple", integer.BRAND)
    assert OfflineDecision.parse_id(decision_id)[2:] == ("apple", 2)
