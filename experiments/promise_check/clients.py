"""One recorded process: a store with the library, `fedbandit agent`, or a terminal. Its argument is a JSON object."""

import hashlib
import json
import logging
import os
import random
import signal
import struct
import sys
import threading
import time
from pathlib import Path

import msgspec
import numpy as np

from experiments.promise_check.history import (
    PLAIN_OFFER_IDS,
    PROBED_OFFER_IDS,
    HistoryWriter,
    Record,
    compute_plan_id,
)
from fedbandit import StoreClient, TerminalClient
from fedbandit.cli.commands import agent
from fedbandit.client import store_client
from fedbandit.client.http.transport import HEARTBEAT_REPLY, HttpsTransport, TransportError
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.learning.store.planner import Discard, Seal, StorePlanner
from fedbandit.privacy.noise import NoisePool

PLAN_OFFER_COUNT = 7
CHECKOUT_INTERVAL_S = 0.1
REPLY_LOSS_PROBABILITY = 0.04

options: Record
writer: HistoryWriter
current_checkout = threading.local()
crash_request = threading.Event()


class FrequentPlanner(StorePlanner):
    """Seals every few seconds. It ignores the budget, so that only the client and the coordinator enforce it."""

    def __init__(self) -> None:
        super().__init__(np.random.default_rng())
        self.cost, self.plan_id = options.cost, 0
        self._unserved_ids: list[str] = []
        self._seal_s = time.time() + 1

    def set_model(self, *_) -> None:
        pass

    def select_shared_offer(self) -> str | None:
        if not self._unserved_ids:
            return None
        offer_id = self._unserved_ids.pop()
        writer.write_record("shared", plan_id=self.plan_id, offer_id=offer_id, key=current_checkout.customer_key)
        return offer_id

    def advance(self, status) -> Seal | Discard | None:
        if self._unserved_ids or Path(options.drain_path).exists():
            return None
        if not status.shared_counts:
            capped_ids = [offer_id for offer_id, count in status.shared_limits.items() if count > 0][-1:]
            self._unserved_ids = random.sample(PLAIN_OFFER_IDS, PLAN_OFFER_COUNT - len(capped_ids)) + capped_ids
            self.plan_id, self._seal_s = compute_plan_id(self._unserved_ids), time.time() + random.uniform(1, 3)
            return None
        if len(status.shared_counts) != PLAN_OFFER_COUNT:
            return Discard()
        if status.now_s < status.earliest_seal_s or time.time() < self._seal_s:
            return None
        self.plan_id = compute_plan_id(status.shared_counts)
        return Seal(tuple(status.shared_counts), self.cost // 2, self.cost // 2, self.plan_id)

    def cancel_plan(self) -> None:
        self._unserved_ids = []

    def draw_download_delay_s(self, now_s: float) -> float:
        return random.uniform(300, 600)


def describe_increment(sealed_bytes: bytes) -> dict:
    fields = msgspec.msgpack.decode(sealed_bytes)
    columns = zip(fields[9], fields[10], struct.iter_unpack("<ii", fields[11]), strict=True)
    return {
        "digest": hashlib.sha256(sealed_bytes).hexdigest()[:16],
        "sequence": fields[2],
        "cost": fields[4] + fields[5],
        "rows": [[offer_id, 1, decision_count, *values] for offer_id, decision_count, values in columns],
        "is_masked": bool(fields[12]),
        "plan_id": fields[15],
    }


def describe_reply(operation: str, status: int, body: bytes) -> dict:
    """Decode by position, without the product's types."""
    fields = msgspec.msgpack.decode(body)
    reply = {"status": status, "code": None, "checksum": None, "acknowledgements": [], "granted_digest": None}
    view, acknowledgements = None, []
    if status != 200:
        reply["code"], reply["message"], version = fields[0], fields[1], fields[3]
    elif operation == "reserve":
        reply["granted_digest"], version = fields[1].hex()[:16], fields[2]
    elif operation == "view":
        view, ledger = fields[:2]
    elif operation == "upload":
        acknowledgements, view, ledger = [fields[0]], fields[1], fields[2]
    else:
        acknowledgements, view, ledger = fields[0], fields[2], fields[3]
    if view is not None:
        version, reply["checksum"] = view[0], None if ledger is None else view[4]
    reply["acknowledgements"] = [[sequence, digest.hex()[:16], merged] for sequence, digest, merged in acknowledgements]
    return reply | {"version": version, "logged_s": None if view is None else view[1]}


class RecordingTransport(HttpsTransport):
    """It also loses replies, and after SIGUSR1 kills the process while it handles a grant or an acknowledgement."""

    def post(self, replica_url, path, body, timeout_s, on_wait):
        self._record_request(path, body)
        return self._record_reply(super().post(replica_url, path, body, timeout_s, on_wait))

    def send_request(self, replica_url, path, body, timeout_s, on_wait):
        self._record_request(path, body)
        super().send_request(replica_url, path, body, timeout_s, on_wait)

    def poll_reply(self, timeout_s, on_wait):
        reply = super().poll_reply(timeout_s, on_wait)
        return reply if reply in (None, HEARTBEAT_REPLY) else self._record_reply(reply)

    def _record_request(self, path: str, body: bytes) -> None:
        self._operation, self._send_s = path.rpartition("/")[2], time.time()
        fields, payloads = msgspec.msgpack.decode(body), []
        if self._operation in ("upload", "resend"):
            payloads = [fields[1]] if self._operation == "upload" else [each[0] for each in fields[1]]
        writer.write_record(
            "request",
            operation=self._operation,
            increments=list(map(describe_increment, payloads)),
            is_decision_thread=hasattr(current_checkout, "customer_key"),
        )

    def _record_reply(self, reply: tuple[int, bytes]) -> tuple[int, bytes]:
        is_lost = random.random() < REPLY_LOSS_PROBABILITY and not Path(options.drain_path).exists()
        fields = describe_reply(self._operation, *reply)
        fields |= {"operation": self._operation, "send_s": self._send_s, "url": self.get_reply_url()}
        writer.write_record("reply", is_lost=is_lost, **fields)
        if crash_request.is_set() and self._operation != "view":
            writer.write_record("kill", target=options.name, start_s=time.time())
            threading.Timer(random.uniform(0, 0.01), os.kill, (os.getpid(), signal.SIGKILL)).start()
        if is_lost:
            self.close()
            raise TransportError("the recorder discarded the reply")
        return reply


class TrustingCopyDetector(CopyDetector):
    """A planted bug: it takes a copy of the state for the original."""

    def verify_marker(self, saved) -> bool | None:
        return None if super().verify_marker(saved) is None else True


class RecordingClient(StoreClient):
    def __init__(self, config, state_directory, **client_options) -> None:
        planner, noise_pool = FrequentPlanner(), NoisePool()

        def draw_noise(values, cost):
            noised_values = noise_pool.add_noise(values, cost)
            writer.write_record("noise", plan_id=planner.plan_id, values=list(map(int, noised_values)))
            return noised_values

        if options.planted_bug == "trusts_copies":
            self.copy_detector_class = TrustingCopyDetector
        super().__init__(config, state_directory, planner=planner, sampler=draw_noise, **client_options)
        threading.Thread(target=self._record_statuses, daemon=True).start()

    def decide_checkout(self, checkout):
        current_checkout.customer_key = checkout.customer_key
        return super().decide_checkout(checkout)

    def decide_receipt(self, count, checkout):
        current_checkout.customer_key = checkout.customer_key
        return super().decide_receipt(count, checkout)

    def _record_statuses(self) -> None:
        while True:
            writer.write_record("status", **msgspec.structs.asdict(self.get_status()))
            time.sleep(0.5)


def draw_customer_key() -> str | None:
    if options.customer_count and random.random() < 0.1:
        return None
    return f"customer-{random.randrange(options.customer_count or 10**12)}"


def record_checkout(client, count: int, eligible_offer_ids: list[str] | None) -> None:
    """Every recorded offer counts as printed."""
    key = current_checkout.customer_key = draw_customer_key()
    start_s, arguments = time.time(), (eligible_offer_ids, key)
    levels = {random.choice(PLAIN_OFFER_IDS): 2} if random.random() < 0.3 else None
    keywords = {"is_private": eligible_offer_ids is not None, "match_levels": levels}
    if count == 1:
        decisions = [client.select_offer(*arguments, **keywords)]
    else:
        decisions = client.select_offers(count, *arguments, **keywords)
    printed = [each for each in decisions if each.offer_id is not None]
    writer.write_record(
        "checkout",
        start_s=start_s,
        offer_ids=[each.offer_id for each in printed],
        codes=[each.coupon_code for each in printed],
        version=decisions[0].view_version if decisions else None,
        age_s=decisions[0].view_age_s if decisions else None,
        has_decision=bool(decisions),
        is_probe=eligible_offer_ids is not None,
    )
    for decision in printed:
        if random.random() < 0.3:
            result = client.record_outcome(decision.decision_id, redeemed=True)
            writer.write_record("outcome", code=decision.coupon_code, decision_s=start_s, result=result)


def serve_checkouts(client) -> None:
    stop_request = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_request.set())
    with client:
        writer.write_record("ready")
        while not stop_request.is_set():
            record_checkout(client, random.choice((1, 1, 1, 2)), None)
            if random.random() < 0.3:
                record_checkout(client, len(PROBED_OFFER_IDS), PROBED_OFFER_IDS)
            time.sleep(CHECKOUT_INTERVAL_S * (2 if options.role == "terminal" else 1))


def main() -> None:
    global options, writer
    options = Record(**json.loads(sys.argv[1]))
    common_fields = {"store_id": options.store_id, "name": options.name, "lineage": options.lineage}
    writer = HistoryWriter(Path(options.history_directory), **common_fields)
    signal.signal(signal.SIGUSR1, lambda *_: crash_request.set())
    store_client.HttpsTransport, agent.StoreClient = RecordingTransport, RecordingClient
    if options.role == "agent":
        writer.write_record("ready")
        agent.command([options.config_path, "--port", str(options.port)])
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    if options.role == "terminal":
        serve_checkouts(TerminalClient(f"http://127.0.0.1:{options.port}", state_path=options.state_path))
    else:
        serve_checkouts(RecordingClient.open(options.config_path))


if __name__ == "__main__":
    main()
