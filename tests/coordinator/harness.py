"""A coordinator without I/O, and stores that speak the wire protocol."""

import os
from dataclasses import dataclass

from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.serving.store_api import PARSERS, answer_request
from fedbandit.coordinator.state.commands import ApplyChange, Tick
from fedbandit.coordinator.state.genesis import create_state, decode_state, encode_state, start_epoch
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.learning.demand.cohorts import CohortRule
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import Increment, compute_digest, pack_values
from fedbandit.protocol.refusals import Refusal
from fedbandit.protocol.view import KnownSections
from fedbandit.server.http import hash_token

START_S = 1_000_000
INTERVAL_S = 600
BUDGET = 1_000
ADMIN_HASH = hash_token("admin")
CATALOGUE = Catalogue((Offer("tea"), Offer("coffee"), Offer("cocoa")))
REPLY_TYPES = {
    messages.VIEW_PATH: messages.ViewReply,
    messages.RESERVE_PATH: messages.Grant,
    messages.UPLOAD_PATH: messages.UploadReply,
    messages.RESEND_PATH: messages.ResendReply,
}


@dataclass(frozen=True)
class Sealed:
    store_id: str
    sequence: int
    cost: int
    sealed_bytes: bytes


def seal_increment(
    store_id, sequence, values=None, cost=100, evidence_s=START_S, mask=lambda increment: increment, is_keyed=False
):
    values = values or {"tea": (10, 3)}
    increment = Increment(
        3,
        store_id,
        sequence,
        os.urandom(16),
        cost // 2,
        cost - cost // 2,
        evidence_s,
        evidence_s,
        1_000,
        tuple(values),
        (12,) * len(values),
        pack_values(values.values()),
        keyless_count=0 if is_keyed else 12 * len(values),
    )
    return Sealed(store_id, sequence, cost, encode_message(mask(increment)))


class StoreApi:
    """Subclasses provide `post(path, store_id, body)`, which returns the status and the body."""

    def call(self, path, request):
        status, body = self.post(path, request.store_id, encode_message(request))
        return decode_message(body, REPLY_TYPES[path] if status == 200 else Refusal)

    def download(self, store_id, known=None):
        return self.call(messages.VIEW_PATH, messages.ViewRequest(store_id, known or KnownSections()))

    def reserve(self, sealed, **fields):
        digest = compute_digest(sealed.sealed_bytes)
        request = messages.ReserveRequest(sealed.store_id, sealed.sequence, digest, sealed.cost, **fields)
        return self.call(messages.RESERVE_PATH, request)

    def upload(self, sealed):
        request = messages.UploadRequest(sealed.store_id, sealed.sealed_bytes, KnownSections())
        return self.call(messages.UPLOAD_PATH, request)

    def resend(self, *sealed, granted_epoch=1):
        increments = tuple(messages.ResentIncrement(item.sealed_bytes, 0, granted_epoch) for item in sealed)
        return self.call(messages.RESEND_PATH, messages.ResendRequest(sealed[0].store_id, increments, KnownSections()))

    def exchange(self, sealed, **fields):
        reply = self.reserve(sealed, **fields)
        return reply if isinstance(reply, Refusal) else self.upload(sealed)


POOLING_RULE = CohortRule(size=32, deadline_s=5.0)
"""As release 0.1.0 could publish it. A rule for single stores would leave the sums untested."""


class InMemoryCoordinator(StoreApi):
    """Stores `a` and `b` are in the segment `city`, and `c` in `rural`. A store's token is its ID."""

    def __init__(self, renewal_ms=None, upload_interval_s=INTERVAL_S, budget=BUDGET):
        segments = {"a": "city", "b": "city", "c": "rural"}
        self.machine = CoordinatorMachine(
            create_state(
                time_s=START_S,
                admin_token_hash=ADMIN_HASH,
                upload_interval_s=upload_interval_s,
                catalogue=CATALOGUE,
                enrolments=[Enrolment(name, segments[name], hash_token(name), budget, renewal_ms) for name in segments],
            )
        )
        self.state.aggregation.cohort_rules = dict.fromkeys(segments.values(), POOLING_RULE)
        self.time_s = START_S

    @property
    def state(self):
        return self.machine.state

    def apply(self, *commands):
        self.machine.apply_batch(self.state.version.position + 1, encode_message(commands))

    def post(self, path, store_id, body):
        request = PARSERS[path](hash_token(store_id), body)
        if answer_request(self.state, request) is None:
            self.apply(request.command)
        response = answer_request(self.state, request)
        return response.status, response.body

    def advance_time(self, duration_s=INTERVAL_S):
        self.time_s += duration_s
        self.apply(self.create_tick("replica", 1, self.time_s))

    def create_tick(self, replica_name, replica_count, time_s):
        number = self.state.logged_time.correction_number
        return Tick(replica_name, replica_count, round(time_s * 1000), time_correction_number=number)

    def apply_change(self, change, command_id=None):
        command_id = command_id or os.urandom(8).hex()
        self.apply(ApplyChange(command_id, ADMIN_HASH, change, keeps_period_start=True))
        return self.state.change_outcomes.get(command_id)

    def create_backup(self):
        return encode_state(self.state)

    def restore_backup(self, backup):
        state = decode_state(backup)
        start_epoch(state, unix_time_s=self.time_s)
        self.machine = CoordinatorMachine(decode_state(encode_state(state)))
        self.advance_time(0)
