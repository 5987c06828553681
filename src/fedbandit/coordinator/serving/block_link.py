"""An ingress worker's side of blocks: it packs the common requests into columns, and encodes their replies.

Invariant: a store gets the same bytes as from `store_api.answer_request` and `issue_ticket` on the block's state.
"""

import asyncio
import functools
import math
import struct
import time
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from fedbandit.coordinator.caps.records import ClaimQuotas
from fedbandit.coordinator.serving.block_messages import (
    DECLINED,
    DOWNLOAD,
    REPLY_RECORD,
    REQUEST_RECORD,
    RESERVE,
    UPLOAD,
    ReplyBlock,
    RequestBlock,
    SharedView,
)
from fedbandit.coordinator.serving.held_downloads import complete_ticket
from fedbandit.coordinator.serving.part_cache import PartCache, Parts
from fedbandit.coordinator.serving.store_api import StoreRequest, add_quota_grant, build_claim_with_generation
from fedbandit.coordinator.serving.witnesses import sign_witness
from fedbandit.coordinator.state.commands import Merge, Reserve
from fedbandit.coordinator.state.upload_blocks import pack_merge, pack_reserve
from fedbandit.protocol import messages
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.view import KnownSections, Section, View, ViewVersion
from fedbandit.replication.group_commit import ROUND_INTERVAL_S, get_next_interval_start_s
from fedbandit.server.core_link import LocalCoreLink
from fedbandit.server.hold_messages import TICKET_STATUS, HoldTicket
from fedbandit.server.http import CONTINUE_STATUS, Respond, Response
from fedbandit.server.shared_ranges import mark_larger_section

MIN_BLOCK_INTERVAL_S = 0.005
"""The frames of many gateways' links then share a block, and its cost in the core."""
ROUND_LEAD_S = 0.002
"""Relayed requests that are too few for a block wait for others until this long before the next round."""

_NO_WITNESS = (0, 0, 0, 0)

Models = dict[str, Section]
"""By segment. It is replaced, never mutated, so an open block keeps the models that it has named."""


def fits_block(request: StoreRequest) -> bool:
    command = request.command
    if type(command) is Reserve:
        return not command.granted_epoch
    if type(command) is ClaimQuotas:
        return True
    is_common = command is None or (type(command) is Merge and not command.envelope)
    return is_common and request.known is not None and request.known.quota_holder is None


def build_block(requests: Sequence[StoreRequest], models: Models, part_keys: Iterable[bytes] = ()) -> RequestBlock:
    records, reserves, merges, noised_values, claims = [], [], [], [], []
    offer_ids: list[str] = []
    decision_counts: list[int] = []
    group_indexes: dict[bytes, int] = {}
    for request in requests:
        command, known = request.command, request.known
        if type(command) is Reserve:
            reserves.append(pack_reserve(command))
            grant = command.digest, command.cost, command.sequence
            records.append(REQUEST_RECORD.pack(request.token_hash, *grant, *_NO_WITNESS, 0, RESERVE, False, b"", b""))
            continue
        assert known is not None
        kind, grant = DOWNLOAD, (b"", 0, 0)
        if type(command) is Merge:
            merges.append(pack_merge(command))
            offer_ids += command.offer_ids
            decision_counts += command.decision_counts
            noised_values.append(command.noised_values)
            kind, grant = UPLOAD, (command.digest, 0, command.sequence)
        elif command is not None:
            claims.append((len(records), build_claim_with_generation(request), request.has_waited))
        group_index = group_indexes.setdefault(_encode_group(request, known), len(group_indexes))
        tags = known.profile_tag is not None, known.profile_tag or b"", known.estimates_tag
        records.append(
            REQUEST_RECORD.pack(request.token_hash, *grant, *_combine_witnesses(known), group_index, kind, *tags)
        )
    return RequestBlock(
        [request.store_id for request in requests],
        b"".join(records),
        list(group_indexes),
        b"".join(reserves),
        b"".join(merges),
        offer_ids,
        struct.pack(f"<{len(decision_counts)}I", *decision_counts),
        b"".join(noised_values),
        {name: model.tag for name, model in models.items()},
        set(part_keys),
        claims,
    )


def encode_replies(
    requests: Sequence[StoreRequest], block: ReplyBlock, models: Models, parts: Parts | None = None
) -> Iterator[Response | None]:
    """Yield None for a declined request. `models` includes the block's new ones, and `parts` has those it named."""
    views = {index: _insert_sections(shared, models, parts or {}) for index, shared in block.views.items()}
    grants = dict(
        zip(block.grant_indexes, block.grant_inputs.compute_grants() if block.grant_inputs else (), strict=True)
    )
    for index, (request, values) in enumerate(zip(requests, REPLY_RECORD.iter_unpack(block.replies), strict=True)):
        sequence, digest, *counts, grant_ms, increment_count, max_count, renewal_ms, epoch, position, view_index = (
            values
        )
        if view_index == DECLINED:
            yield None
            continue
        earlier_grant = block.grants_before_restore.get(request.store_id)
        ledger = messages.Ledger(
            sequence,
            digest if sequence else b"",
            *counts,
            grant_ms / 1000,  # type: ignore[call-arg]
            increment_count,
            max_count,
            earlier_grant,
            0 if earlier_grant is None else block.sequence_bound,
            renewal_ms or None,
            block.max_past_limit,
        )
        if request.known is None:
            yield Response(200, encode_message(messages.Grant(sequence, digest, block.version, ledger)))
            continue
        shared, model = views[view_index]
        if isinstance(shared, HoldTicket):
            yield complete_ticket(shared, request)
            continue
        witness = sign_witness(
            block.witness_key, request.store_id, block.version, block.change_count, ledger.merged_count
        )
        view = replace(shared, witness=witness, profile=block.profiles.get(index))
        if index in grants:
            view = add_quota_grant(view, grants[index])
        if type(request.command) is not Merge:
            body = encode_message(messages.ViewReply(view, ledger, request.held_s))
        else:
            acknowledgement = messages.Acknowledgement(sequence, digest, ViewVersion(epoch, position))
            body = encode_message(messages.UploadReply(acknowledgement, view, ledger))
        yield mark_larger_section(Response(200, body), model, view.patch_part)


def _encode_group(request: StoreRequest, known: KnownSections) -> bytes:
    """The core compares the witnesses and two tags in columns. Of the times, only their order matters."""
    if (hold := request.hold) is not None:
        hold = messages.Hold(int(request.held_s < hold.timeout_s), int(request.held_s < hold.estimates_delay_s))
    return encode_message(
        replace(
            request,
            store_id="",
            token_hash=b"",
            command=None,
            known=replace(
                known, witness=None, notice_witness=None, profile_tag=None, estimates_tag=b"", quota_holder=None
            ),
            hold=hold,
            held_s=0.0,
            estimates_delay_s=math.inf if request.held_s < request.estimates_delay_s else 0.0,
        )
    )


def _combine_witnesses(known: KnownSections) -> tuple[int, ...]:
    witnesses = [
        (*witness.version, witness.change_count, witness.merged_count)
        for witness in (known.witness, known.notice_witness)
        if witness is not None
    ]
    if len(witnesses) == 2 and witnesses[0][0] == witnesses[1][0]:
        return tuple(map(max, *witnesses))
    return max(witnesses, default=_NO_WITNESS)


def _insert_sections(shared: SharedView, models: Models, parts: Parts) -> tuple[View | HoldTicket, Section | None]:
    if (view := shared.view) is None:
        assert shared.ticket is not None
        return shared.ticket, None
    if shared.part_key is not None and view.patch_part is None:
        view = replace(view, patch_part=parts[shared.part_key])
    if shared.model_segment is None:
        return view, None
    model = models[shared.model_segment]
    return replace(view, estimates=model.encoded), model


def retain_parts(requests: Sequence[StoreRequest], block: ReplyBlock, cache: PartCache) -> None:
    """Add the parts that the core has sent."""
    parts = {index: x.view.patch_part for index, x in block.views.items() if x.view and x.view.patch_part}
    view_indexes = REPLY_RECORD.view_records(block.replies)["view_index"].tolist() if parts else []
    for request, view_index in zip(requests, view_indexes, strict=False):
        if (part := parts.pop(view_index, None)) is not None and request.known is not None:
            cache.add_part(request.known, part)


class BlockLink(LocalCoreLink):
    def __init__(self, core_pid: int, worker_count: int = 1, min_block_size: int = 1) -> None:
        super().__init__(core_pid, worker_count, min_block_size)
        self._requests: list[StoreRequest] = []
        self._callbacks_by_index: list[Respond] = []
        self._blocked_count = 0
        """The requests that wait here or in a block, without one for each block, which the base class counts."""
        self._models: Models = {}
        self._part_cache = PartCache()
        self._next_block_s, self._send_s = 0.0, math.inf
        self._timer: asyncio.Handle | None = None

    def forward(self, request: object, respond: Respond, *, is_relayed: bool = False) -> None:
        if type(request) is not StoreRequest or not fits_block(request):  # The core holds only masked uploads.
            super().forward(request, respond, is_relayed=is_relayed)
            return
        self._requests.append(request)
        self._callbacks_by_index.append(respond)
        self._blocked_count += 1
        if (count := len(self._requests)) == self.min_block_size or (count == 1 and not is_relayed):
            self._schedule_send(self._next_block_s)
        elif count == 1:
            self._schedule_send(get_next_interval_start_s(ROUND_INTERVAL_S, ROUND_LEAD_S))

    def get_queue_length(self) -> int:
        return super().get_queue_length() + self._blocked_count

    def _schedule_send(self, send_s: float) -> None:
        if send_s < self._send_s:
            if self._timer is not None:
                self._timer.cancel()
            self._send_s = send_s
            self._timer = asyncio.get_running_loop().call_later(send_s - time.monotonic(), self._send_requests)

    def _send_requests(self) -> None:
        requests, callbacks = self._requests, self._callbacks_by_index
        self._requests, self._callbacks_by_index = [], []
        self._next_block_s, self._send_s, self._timer = time.monotonic() + MIN_BLOCK_INTERVAL_S, math.inf, None
        if len(requests) < self.min_block_size:
            self._blocked_count -= len(requests)
            for request, respond in zip(requests, callbacks, strict=True):
                super().forward(request, respond)
        else:
            self._blocked_count -= 1
            parts = self._part_cache.select_parts([each.known for each in requests if each.known is not None])
            receive_response = functools.partial(self._receive_response, requests, callbacks, self._models, parts)
            super().forward(build_block(requests, self._models, parts), receive_response)

    def _receive_response(
        self, requests: list[StoreRequest], callbacks: list[Respond], models: Models, parts: Parts, response: Response
    ) -> None:
        self._blocked_count -= len(requests) - 1
        replies: Iterable[Response | None] = [None if response.status == CONTINUE_STATUS else response] * len(requests)
        if response.status == TICKET_STATUS:
            block = decode_message(response.body, ReplyBlock)
            if block.new_models:
                models, self._models = models | block.new_models, self._models | block.new_models
            retain_parts(requests, block, self._part_cache)
            replies = encode_replies(requests, block, models, parts)
        for request, respond, reply in zip(requests, callbacks, replies, strict=True):
            if reply is None:
                super().forward(request, respond)
            else:
                respond(reply)
