"""Builds logs-0.2.0.msgpack.xz: random logs with many refused commands, and the states to which 0.2.0 replayed them.

Run it in a checkout of commit fb9d3b9 after `make install`:

    PYTHONPATH=. .venv/bin/python THIS_FILE OUTPUT.msgpack.xz
"""

import lzma
import random
import sys
from pathlib import Path

from fedbandit.coordinator.commands import Tick
from fedbandit.coordinator.evidence import view_rows
from fedbandit.coordinator.store_api import PARSERS, answer_request

from fedbandit.coordinator import changes
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.server.http import hash_token
from tests.aggregator.harness import MASK, InMemoryAggregator, InMemoryDriver
from tests.compatibility.state_description import describe_state
from tests.coordinator.harness import InMemoryCoordinator, seal_increment

HISTORY_COUNT = 12
EPOCH_COUNT = 3
STEP_COUNT = 120
OFFER_IDS = ("tea", "coffee", "cocoa", "milk")


class RecordingCoordinator(InMemoryCoordinator):
    """Also logs the requests that it refuses, as a replica does when another command overtakes them."""

    def __init__(self, **options):
        super().__init__(**options)
        self.batches = []

    def apply(self, *commands):
        self.batches.append((self.state.version.position + 1, encode_message(commands)))
        super().apply(*commands)

    def post(self, path, store_id, body):
        request = PARSERS[path](hash_token(store_id), body)
        self.apply(request.command)
        response = answer_request(self.state, request)
        return response.status, response.body


def draw_change(choose, time_s):
    store_id, offer_id = choose("abcd"), choose(OFFER_IDS)
    limit, renewal_ms = choose((None, 150, 1_000, 5_000)), choose((None, 3_600_000, 7_200_000))
    enrolment = changes.Enrolment(store_id, choose(("city", "port")), hash_token(store_id), limit, renewal_ms)
    offer = Offer(offer_id, value=choose((1e-300, 1.0)), is_paused=choose((False, True)))
    return choose(
        (
            changes.UpsertStores((enrolment,) * choose((1, 1, 2))),
            changes.SetStoreToken(store_id, choose((None, hash_token(store_id), hash_token(store_id)))),
            changes.RotateStoreTokens({choose("cd"): hash_token("rotated")}),
            changes.RevokePreviousTokens(),
            changes.SetExcluded(store_id, choose((False, True))),
            changes.SetBudgets((store_id,), choose((1, limit, limit, limit)), renewal_ms, choose((None, 2, 100))),
            changes.UpsertOffers((offer,) * choose((1, 1, 2)), choose((False, True))),
            changes.UpdateOffers((offer_id,), choose((None, False, True)), choose((None, 2.0))),
            changes.RetireOffers((offer_id,)),
            changes.SetCampaign(time_s, time_s + choose((-1, 86_400)), choose((False, True))),
            changes.SetHoldout((store_id,), choose(((), (offer_id,)))),
        )
    )


def send_increment(choose, coordinator, sealed_by_store, is_masked):
    store_id = choose("abc")
    sealed = sealed_by_store.setdefault(store_id, [])
    options = {"mask": MASK} if is_masked else {}
    values = {choose(OFFER_IDS): choose(((10, 3), (12, 0), (7, -2), (2**30, 1)))}
    sequence, evidence_s = max(1, len(sealed) + choose((1, 1, 1, 0, 3))), coordinator.time_s + choose((0, -500, 500))
    cost, is_keyed = choose((100, 100, 400)), choose((False, True))
    sealed.append(seal_increment(store_id, sequence, values, cost, evidence_s, is_keyed=is_keyed, **options))
    period_index = coordinator.state.get_period_index(coordinator.state.accounts[store_id]) + choose((0, 0, 0, 1, -1))
    coordinator.reserve(sealed[-1], period_index=max(0, period_index), has_keyless=not is_keyed)
    coordinator.upload(choose((sealed[-1], sealed[-1], choose(sealed))))
    if choose((False, False, True)):
        coordinator.resend(choose(sealed))


def record_epochs(seed):
    choose, sealed_by_store = random.Random(seed).choice, {}
    coordinator, aggregator = RecordingCoordinator(renewal_ms=choose((None, 3_600_000))), InMemoryAggregator()
    for _ in range(EPOCH_COUNT):
        genesis, coordinator.batches = coordinator.create_backup(), []
        for index in range(STEP_COUNT):
            if index == STEP_COUNT // 2:
                backup = coordinator.create_backup()
            match choose(("upload", "upload", "upload", "change", "change", "time", "tick", "cohorts")):
                case "upload":
                    send_increment(choose, coordinator, sealed_by_store, seed % 2 and choose((False, True, True)))
                case "change":
                    coordinator.apply_change(draw_change(choose, coordinator.time_s), str(choose(range(500))))
                case "time":
                    coordinator.advance_time(choose((1, 600, 4_000)))
                case "tick":
                    time_ms = 1000 * (coordinator.time_s + choose((0, 5, -9_000, 9_000)))
                    coordinator.apply(Tick(choose("xyz"), 3, time_ms, ("a",), coordinator.state.catalogue_revision))
                case "cohorts":
                    InMemoryDriver(coordinator, aggregator).run_steps()
        state = describe_state(coordinator.state, view_rows)
        yield {"genesis": genesis, "batches": [*coordinator.batches], "state": state}
        coordinator.restore_backup(backup)


if __name__ == "__main__":
    epochs = [epoch for seed in range(HISTORY_COUNT) for epoch in record_epochs(seed)]
    Path(sys.argv[1]).write_bytes(lzma.compress(encode_message(epochs)))
