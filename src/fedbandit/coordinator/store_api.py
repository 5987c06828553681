"""The store API without I/O: parses a request into a command, and answers it from the state."""

from typing import Any

import msgspec

from fedbandit.coordinator.accounts import Account, RetainedGrant
from fedbandit.coordinator.commands import Merge, Reserve
from fedbandit.coordinator.logged_time import to_milliseconds
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.coordinator.uploads import UNAUTHENTICATED, authenticate_store, check_merge, check_reserve
from fedbandit.protocol import messages
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.refusals import Refusal
from fedbandit.protocol.view import KnownSections, View
from fedbandit.server.http import RequestParser, Response, encode_refusal


class StoreRequest(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=1):
    store_id: str
    token_hash: bytes
    command: Reserve | Merge | None
    """None for a download."""
    known: KnownSections | None
    """None for a reservation, whose reply has no view."""


def parse_view_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.ViewRequest)
    return StoreRequest(request.store_id, token_hash, None, request.known)


def parse_reserve_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.ReserveRequest)
    command = Reserve(
        request.store_id,
        token_hash,
        request.sequence,
        request.digest,
        request.cost,
        request.period_index,
        request.granted_epoch,
    )
    return StoreRequest(request.store_id, token_hash, command, None)


def parse_upload_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.UploadRequest)
    increment = decode_message(request.sealed_bytes, Increment)
    if increment.store_id != request.store_id:
        raise ProtocolError(f"the increment's store_id {increment.store_id!r} differs from {request.store_id!r}")
    command = Merge(
        request.store_id,
        token_hash,
        increment.sequence,
        compute_digest(request.sealed_bytes),
        increment.count_cost,
        increment.sum_cost,
        to_milliseconds(increment.evidence_start_s),
        to_milliseconds(increment.evidence_end_s),
        increment.checkouts_per_day,
        increment.offer_ids,
        increment.decision_counts,
        increment.noised_values,
        increment.envelope,
    )
    return StoreRequest(request.store_id, token_hash, command, request.known)


PARSERS: dict[str, RequestParser] = {
    messages.VIEW_PATH: parse_view_request,
    messages.RESERVE_PATH: parse_reserve_request,
    messages.UPLOAD_PATH: parse_upload_request,
}


def check_request(state: CoordinatorState, request: StoreRequest) -> Account | RetainedGrant | Refusal | None:
    """Check the request's command, as in `uploads`. For an authenticated download, return None."""
    command = request.command
    if isinstance(command, Reserve):
        return check_reserve(state, command)
    if isinstance(command, Merge):
        return check_merge(state, command)
    return None if authenticate_store(state, request.store_id, request.token_hash) else UNAUTHENTICATED


def answer_request(state: CoordinatorState, request: StoreRequest) -> Response | None:
    """Return the response, or None if the request's command must be applied first."""
    result = check_request(state, request)
    if isinstance(result, Account):
        return None
    if isinstance(result, Refusal):
        return encode_refusal(result)
    account = state.accounts[request.store_id]
    ledger = state.build_ledger(account)
    reply: messages.Message
    if result is None:
        reply = messages.ViewReply(_build_view(state, account, request.known), ledger)
    elif request.known is None:
        reply = messages.Grant(result.sequence, result.digest, state.version, ledger)
    else:
        assert result.merged_version is not None
        acknowledgement = messages.Acknowledgement(result.sequence, result.digest, result.merged_version)
        reply = messages.UploadReply(acknowledgement, _build_view(state, account, request.known), ledger)
    return Response(200, encode_message(reply))


def _build_view(state: CoordinatorState, account: Account, known: KnownSections | None) -> View:
    """The view refers to mutable columns, so it must be encoded before the next command is applied."""
    assert known is not None
    segment, catalogue = state.segments[account.segment], state.catalogue_section
    recent: Any = segment.recent.columns
    return View(
        state.version,
        state.logged_time.time_ms / 1000,
        None if known.catalogue_tag == catalogue.tag else catalogue.encoded,
        None if known.estimates_tag == segment.estimates.tag else segment.estimates.encoded,
        recent,
    )
