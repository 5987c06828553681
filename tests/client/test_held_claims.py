"""A round of grants ends the holds of all stores at once, so their claims must be requests that an ingress queues."""

import pytest

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import Hold, ViewRequest
from tests.client.test_held_downloads import create_store


def grant_round(store, print_cap):
    store.coordinator.apply_change(UpsertOffers((Offer("apple", print_cap=print_cap),)))
    store.coordinator.grant_quotas()


def list_downloads(store, start):
    return [decode_message(each.body, ViewRequest) for each in store.link.exchanges[start:]]


def create_capped_store(directory, **config_fields):
    store = create_store(directory, **config_fields)
    grant_round(store, 100)
    for _ in range(3):
        store.client.request_sync()
        store.run_for(3)
    store.run_for(config_fields.get("min_download_interval_s", 0))
    return store


def has_all_rounds(store):
    cursor = list_downloads(store, -1)[0].known.quota_cursor
    return cursor.round_count == store.coordinator.machine.state.quotas.released_count


@pytest.mark.parametrize("changes_catalogue", [False, True])
def test_claim_after_a_held_reply_is_a_hold_of_zero_seconds_and_does_not_wait(tmp_path, changes_catalogue):
    store = create_capped_store(tmp_path)
    if not changes_catalogue:
        store.coordinator.grant_quotas, grant_quotas = lambda: None, store.coordinator.grant_quotas
        grant_round(store, 200)
        store.run_for(2)
        store.coordinator.grant_quotas = grant_quotas
    start, round_count = len(store.link.exchanges), store.coordinator.machine.state.quotas.released_count
    grant_round(store, 200)
    store.run_for(4)
    assert store.coordinator.machine.state.quotas.released_count > round_count
    claim, next_download = list_downloads(store, start)
    assert claim.hold == Hold(0, 0) and claim.known.quota_holder is not None
    assert next_download.hold.timeout_s and has_all_rounds(store) and store.status.last_error is None


def test_min_download_interval_does_not_delay_a_claim(tmp_path):
    store = create_capped_store(tmp_path, min_download_interval_s=60.0)
    start = len(store.link.exchanges)
    grant_round(store, 200)
    store.run_for(4)
    (claim,) = list_downloads(store, start)
    assert claim.known.quota_holder is not None
