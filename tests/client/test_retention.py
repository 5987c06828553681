"""How long a decision takes an outcome."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.decisions.offline_decisions import OfflineDecision, format_decision_id, generate_id_stems
from fedbandit.client.decisions.window_history import WindowHistory
from fedbandit.client.storage.records import Records
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from tests.client.harness import STORE_ID


@pytest.mark.parametrize(
    "change", [RetireOffers(("bread",)), UpsertOffers((Offer("bread"),))], ids=["retired", "shortened"]
)
def test_lengthened_window_still_applies_after_its_removal_from_the_catalogue(store, change):
    decision_ids = [store.client.select_offer(["bread"], is_private=True).decision_id for _ in range(2)]
    for each in (UpsertOffers((Offer("bread", outcome_window_s=90 * DAY_S),)), change):
        store.coordinator.apply_change(each)
        store.skip_time(61)
    store.restart_after_crash()
    store.skip_time(124 * DAY_S)
    assert store.client.record_outcome(decision_ids[0], True) == "recorded"
    store.skip_time(2 * DAY_S)
    assert store.client.record_outcome(decision_ids[1], True) == "unknown"


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(50, 55), st.booleans()), min_size=1, max_size=20))
def test_history_has_the_longest_window_since_each_time(changes):
    history = WindowHistory(saved := Records(), retention_s=0.0)
    for time_s, (window_s, has_restart) in enumerate(changes):
        history.record_window(window_s, time_s, saved)
        if has_restart:
            history = WindowHistory(saved, retention_s=0.0)
    for time_s in range(len(changes)):
        assert history.get_max_window_s(time_s + 0.5) == max(changes[time_s:])[0]


def test_offline_coupon_is_a_duplicate_for_as_long_as_another_store_exports_it(store):
    decision_id = format_decision_id(next(generate_id_stems(compute_store_tag(STORE_ID))), "apple")
    store.client.import_decision(OfflineDecision.parse_id(decision_id))
    store.skip_time(34 * DAY_S)
    assert store.client.record_outcome(code := Coupon.parse_reference(decision_id).code, True) == "recorded"
    store.skip_time(180 * DAY_S)
    assert store.client.record_outcome(code, True) == "duplicate"
