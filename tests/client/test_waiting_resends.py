"""A store whose resends wait, as masked ones do after a restore while the aggregator is down."""

import pytest

from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.messages import RESEND_PATH
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.http import encode_refusal
from tests.expected_failures import guard_setup


def defer_resends(coordinator):
    def answer_request(path, body, held_s=0.0):
        if path != RESEND_PATH:
            return type(coordinator).answer_request(coordinator, path, body, held_s)
        state = coordinator.machine.state
        refusal = Refusal(RefusalCode.PENDING, "waiting", 10.0, state.version, state.build_ledger(coordinator.account))
        response = encode_refusal(refusal)
        return response.status, response.body

    coordinator.answer_request = answer_request


def test_store_serves_a_new_offer_while_its_resends_wait(store, coordinator):
    backup = coordinator.create_backup()
    store.upload_increment()
    version = store.status.view_version
    coordinator.restore_backup(backup)
    defer_resends(coordinator)
    coordinator.apply_change(UpsertOffers((Offer("dates"),), retires_others=True))
    store.run_for(600)
    for _ in range(2):
        decision = store.client.select_offer()
        assert (decision.offer_id, decision.view_version) == ("dates", version) and decision.view_age_s >= 600
        store.restart_after_crash()
    coordinator.apply_change(UpdateOffers(("dates",), is_paused=True))
    store.run_for(600)
    assert store.client.select_offer().offer_id is None
    del coordinator.answer_request
    store.run_for(600)
    assert store.status.view_version.epoch > version.epoch and coordinator.account.merged_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the view's age grows until the resends are merged")
def test_connected_store_serves_an_offer_with_max_view_age_s_while_its_resends_wait(store, coordinator):
    with guard_setup():
        coordinator.apply_change(UpsertOffers((Offer("apple", max_view_age_s=900.0),)))
        backup = coordinator.create_backup()
        store.upload_increment()
        coordinator.restore_backup(backup)
        defer_resends(coordinator)
        store.skip_time(600)
        assert store.client.select_offer(["apple"]).offer_id == "apple"
        store.skip_time(600)
    assert store.client.select_offer(["apple"]).offer_id == "apple"
