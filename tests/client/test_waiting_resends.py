"""A store whose resends wait, as masked ones do after a restore while the aggregator is down."""

import pytest

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.messages import RESEND_PATH
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.http import encode_refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a view counts only with all acknowledged increments")
def test_store_serves_a_new_offer_while_its_resends_wait(store, coordinator):
    def answer_request(path, body, held_s=0.0):
        if path != RESEND_PATH:
            return type(coordinator).answer_request(coordinator, path, body, held_s)
        state = coordinator.machine.state
        refusal = Refusal(RefusalCode.PENDING, "waiting", 10.0, state.version, state.build_ledger(coordinator.account))
        response = encode_refusal(refusal)
        return response.status, response.body

    backup = coordinator.create_backup()
    store.upload_increment()
    coordinator.restore_backup(backup)
    coordinator.answer_request = answer_request
    coordinator.apply_change(UpsertOffers((Offer("dates"),), retires_others=True))
    store.run_for(600)
    assert store.client.select_offer().offer_id == "dates"
