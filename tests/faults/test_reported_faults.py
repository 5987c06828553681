"""One test for each kind of fault that was reported against a similar product.

`test_fault_runs.test_simultaneous_uploads_are_all_acknowledged` covers NVFlare PR 3604.
"""

import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit.client.decisions.open_decisions import OutcomeResult
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.coordinator.operator_changes.operator_commands import apply_change
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import UPLOAD_PATH, UploadReply
from fedbandit.protocol.refusals import Refusal, RefusalCode
from tests.faults import chain, events
from tests.faults.checkers import find_violations
from tests.faults.in_process import Delivery, Simulation
from tests.faults.planner import BASE_COST

DAY_S = 86_400
BEST_OFFER_ID = "offer-05"


@pytest.fixture
def simulation(tmp_path):
    with Simulation(tmp_path, chain.create_stores(1)) as simulation:
        yield simulation
        assert find_violations(simulation.build_history()) == []


@pytest.fixture
def trained_store(tmp_path):
    """A store with the product's planner, which has learned that one offer is far better than the others."""
    with Simulation(tmp_path, chain.create_stores(1), is_planner_eager=False) as simulation:
        serve_customers(simulation, 4_000)
        assert serve_customers(simulation, 500)[BEST_OFFER_ID] > 450
        yield simulation


def serve_customers(simulation, customer_count, rates=None):
    """Return how often each offer was served."""
    store, rates = simulation.stores[0], rates or {BEST_OFFER_ID: 0.3}
    random_source, counts = random.Random(next(simulation.ids)), Counter()
    for index in range(customer_count):
        if index % 10 == 0:
            simulation.advance_time(10)
            store.run_step()
        decision = store.client.select_offer()
        store.client.record_outcome(decision.decision_id, random_source.random() < rates.get(decision.offer_id, 0.02))
        counts[decision.offer_id] += 1
    return counts


def run_until_upload(simulation, delivery):
    """Run the store until it has sent an upload, which alone suffers `delivery`, and return the increment."""
    store, increment_count = simulation.stores[0], len(simulation.build_history().increments)
    for _ in range(20):
        store.run_steps([delivery], path=UPLOAD_PATH)
        if len(increments := simulation.build_history().increments) > increment_count:
            return list(increments.values())[-1]
    raise AssertionError("the store sent no upload")


def get_acknowledged_sequence(simulation):
    return simulation.stores[0].run_steps([Delivery.NORMAL] * 12).acknowledged_sequence


def test_retry_of_a_stored_write_gets_the_same_acknowledgement(simulation):
    """Flower PR 7381."""
    upload = run_until_upload(simulation, Delivery.NORMAL).uploads[0]
    status, body = simulation.answer_request(UPLOAD_PATH, upload.sent.body)
    assert status == 200
    assert decode_message(body, UploadReply).acknowledgement == upload.reply.acknowledgement


def test_other_content_with_the_same_id_is_a_conflict(simulation):
    """Flower PR 7568."""
    sealed = run_until_upload(simulation, Delivery.NORMAL)
    forged = replace(sealed.increment, noised_values=bytes(len(sealed.increment.noised_values)))
    request = replace(sealed.uploads[0].request, sealed_bytes=encode_message(forged))
    _, body = simulation.answer_request(UPLOAD_PATH, encode_message(request))
    assert decode_message(body, Refusal).code is RefusalCode.CONFLICT
    assert get_acknowledged_sequence(simulation) > 1


@pytest.mark.parametrize("delivery", [Delivery.LOST_REQUEST, Delivery.LOST_REPLY, Delivery.CRASH_BEFORE_REPLY])
def test_payload_survives_a_failed_upload(simulation, delivery):
    """Flower PR 7618."""
    digest = run_until_upload(simulation, delivery).digest
    get_acknowledged_sequence(simulation)
    uploads = simulation.build_history().increments[digest].uploads
    assert len(uploads) == 2
    assert isinstance(uploads[1].reply, UploadReply)


def test_restarted_store_syncs_again(simulation):
    """Flower issue 4844."""
    sequence = get_acknowledged_sequence(simulation)
    simulation.stores[0].crash_process()
    assert get_acknowledged_sequence(simulation) > sequence > 0


def test_noise_ignores_global_seeds():
    """Flower PR 7225. In every fault run, `check_noise_is_fresh` checks the same of forked processes."""
    draws = set()
    for _ in range(2):
        random.seed(0)
        np.random.seed(0)
        draws.add(tuple(NoisePool().add_noise([0] * 16, BASE_COST)))
    assert len(draws) == 2


@pytest.mark.parametrize("offset_s", [-365 * DAY_S, 365 * DAY_S])
def test_store_with_a_skewed_clock_keeps_its_pace(simulation, offset_s):
    """NVFlare issue 1821."""
    store, sequence = simulation.stores[0], get_acknowledged_sequence(simulation)
    simulation.record_event(events.StoreClockJumped, store.enrolment.store_id)
    store.clock_offset_s = offset_s
    store.crash_process()
    assert get_acknowledged_sequence(simulation) - sequence >= sequence - 1 > 0


def test_reloaded_store_does_not_explore_again(trained_store):
    """Vowpal Wabbit issue 2943."""
    trained_store.stores[0].crash_process()
    assert serve_customers(trained_store, 200)[BEST_OFFER_ID] > 180


def test_new_offer_is_tried_and_wins(trained_store):
    """MABWiser issue 10."""
    apply_change(trained_store.machine.state, UpsertOffers((Offer("new", value=15.0, outcome_window_s=0),)))
    trained_store.stores[0].client.request_sync()
    serve_customers(trained_store, 1_000, {BEST_OFFER_ID: 0.3, "new": 0.1})
    assert serve_customers(trained_store, 200, {BEST_OFFER_ID: 0.3, "new": 0.1})["new"] > 180


def test_retiring_offers_does_not_shift_what_was_learned(trained_store):
    """GrowthBook issue 1933."""
    apply_change(trained_store.machine.state, RetireOffers(("offer-00", "offer-03")))
    trained_store.stores[0].client.request_sync()
    counts = serve_customers(trained_store, 200)
    assert counts[BEST_OFFER_ID] > 180
    assert {"offer-00", "offer-03"}.isdisjoint(offer.offer_id for offer in trained_store.stores[0].client.get_ranking())


def test_late_data_is_accepted_without_an_error(simulation):
    """GrowthBook PR 3845."""
    store = simulation.stores[0]
    sealed = run_until_upload(simulation, Delivery.LOST_REQUEST)
    decision = store.client.select_offer()
    simulation.advance_time(3 * DAY_S)
    assert store.client.record_outcome(decision.decision_id, redeemed=True) is OutcomeResult.RECORDED
    assert get_acknowledged_sequence(simulation) > sealed.increment.sequence
    assert simulation.build_history().increments[sealed.digest].acknowledged_uploads
    assert store.client.get_status().last_error is None
