"""The core's side of blocks. Its work in Python grows with the blocks and views of a round, not with its requests.

Invariant: as for a single request, only what is authenticated and would change the state is logged, and every answer
follows the round. A request is answered only if its command has taken effect. Any other is declined, never refused.
"""

import asyncio
import functools
import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.caps.records import ClaimQuotas
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.serving.block_claims import BlockClaims
from fedbandit.coordinator.serving.block_messages import (
    DECLINED,
    DOWNLOAD,
    LEDGER_FIELDS,
    NO_VIEW,
    REPLY_RECORD,
    REQUEST_RECORD,
    RESERVE,
    TAG_FORMAT,
    UPLOAD,
    ReplyBlock,
    RequestBlock,
    SharedView,
)
from fedbandit.coordinator.serving.held_downloads import build_ticket, complete_ticket
from fedbandit.coordinator.serving.round_budget import RoundBudget
from fedbandit.coordinator.serving.store_api import StoreRequest
from fedbandit.coordinator.serving.witnesses import describe_rollback
from fedbandit.coordinator.state import upload_blocks
from fedbandit.coordinator.state.account_table import CONVERTED_ROW_COUNT
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import MergeBlock, ReserveBlock
from fedbandit.coordinator.state.contacts import ContactRecorder
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.coordinator.state.records import RecordFormat, Records, take_records
from fedbandit.coordinator.state.row_buffer import build_offer_columns
from fedbandit.learning.arrays import BoolArray, IndexArray
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.store_profile import EMPTY_PROFILE
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.pacing import wait_for_turn
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import CONTINUE_STATUS, Respond, Response

CONVERSION_INTERVAL_S = 1.0
MAX_IDLE_WRITE_COUNT = 4_000
"""Of rows in one `CONVERSION_INTERVAL_S`. With more, the accounts are converted only when they are read."""
MAX_CACHED_GROUP_COUNT = 4_096
_OTHER_PROFILE_TAG = b"\0"
"""No profile has it."""
_TAG_RECORD = RecordFormat({"tag": TAG_FORMAT})


class BlockRound:
    """The blocks of one round, as one."""

    def __init__(self, state: CoordinatorState, blocks: Sequence[RequestBlock]) -> None:
        self.blocks, self.epoch = blocks, state.version.epoch
        self._requests = REQUEST_RECORD.view_records(b"".join([block.requests for block in blocks]))
        store_indexes = _look_up(state.accounts.indexes, [block.store_ids for block in blocks])
        self._is_enrolled, self._store_indexes = store_indexes >= 0, np.maximum(store_indexes, 0)
        self._claims = BlockClaims(state, blocks, self._store_indexes)

    def build_commands(self, state: CoordinatorState) -> Iterator[ReserveBlock | MergeBlock | ClaimQuotas]:
        kinds, rows = self._requests["kind"], state.accounts.read_rows(self._store_indexes, state.segments)
        is_accepted = self._check_callers(state, rows)
        yield from self._claims.list_commands(state, is_accepted)
        if len(indexes := np.flatnonzero(kinds == RESERVE)):
            records = upload_blocks.RESERVE_RECORD.view_records(bytearray().join([b.reserves for b in self.blocks]))
            records["store_index"] = self._store_indexes[indexes]
            is_valid = is_accepted[indexes] & upload_blocks.charge_reserves(state, records, take_records(rows, indexes))
            if upload_blocks.select_first_records(records, is_valid).any():
                yield ReserveBlock(self.epoch, take_records(records, is_valid).tobytes())
        if len(indexes := np.flatnonzero(kinds == UPLOAD)):
            is_accepted &= self._requests["digest"] == rows["digest"]
            yield from self._build_merges(state, indexes, take_records(rows, indexes), is_accepted[indexes])

    def build_replies(
        self, state: CoordinatorState, witness_key: bytes, contacts: ContactRecorder, budget: RoundBudget | None = None
    ) -> Iterator[tuple[ReplyBlock, int]]:
        """Yield each block's reply, and how many of its requests get a view or a grant."""
        requests, kinds = self._requests, self._requests["kind"]
        rows = state.accounts.read_rows(self._store_indexes, state.segments)
        has_effect = (requests["sequence"] == rows["sequence"]) & (requests["digest"] == rows["digest"])
        has_effect &= np.where(kinds == RESERVE, requests["cost"] == rows["cost"], rows["is_merged"])
        is_answered = self._check_callers(state, rows) & (has_effect | (kinds == DOWNLOAD))
        is_answered[self._claims.list_declined_indexes(state, is_answered)] = False
        lacks_profile = is_answered & requests["takes_profile"] & (requests["profile_tag"] != rows["profile_tag"])
        replies = _build_ledgers(state, rows)
        view_indexes = replies["view_index"]
        view_indexes[:] = np.where(is_answered, NO_VIEW, DECLINED)
        indexes = np.flatnonzero(is_answered & (kinds != RESERVE))
        keys = rows["audience_index"][indexes] << 1 | lacks_profile[indexes]
        views, fits_grant, view_indexes[indexes] = self._build_views(state, indexes, keys, contacts, budget)
        grants = self._claims.select_grants(state, np.array([*fits_grant, False, False])[view_indexes])
        end, settings = 0, state.accounts.settings
        for block, (grant_indexes, grant_inputs) in zip(self.blocks, grants, strict=True):
            start, end = end, end + len(block.store_ids)
            view_counts = Counter(view_indexes[start:end].tolist())
            used_views = {
                index: views[index][views[index][0].part_key in block.part_keys] for index in view_counts if index >= 0
            }
            segments = filter(None, {view.model_segment for view in used_views.values()})
            models = {name: state.segments[name].estimates for name in segments}
            restored_indexes = self._store_indexes[start:end][rows["has_recovery"][start:end]]
            restored = map(settings.__getitem__, restored_indexes.tolist())
            profile_indexes = lacks_profile[start:end].nonzero()[0].tolist()
            reply = ReplyBlock(
                state.version,
                state.change_count,
                witness_key,
                state.compute_sequence_bound(),
                state.max_past_limit,
                replies[start:end].tobytes(),
                {account.store_id: account.recovery.highest_grant for account in restored if account.recovery},
                used_views,
                {name: model for name, model in models.items() if block.model_tags.get(name) != model.tag},
                {
                    index: settings[self._store_indexes[start + index]].profile or EMPTY_PROFILE
                    for index in profile_indexes
                },
                grant_indexes,
                grant_inputs,
            )
            ticket_count = sum(view_counts[index] for index, view in used_views.items() if view.ticket is not None)
            yield reply, end - start - view_counts[DECLINED] - ticket_count

    def _check_callers(self, state: CoordinatorState, rows: Records) -> BoolArray:
        """Return which requests have their stores' only tokens, and no witness that `find_rollback` must check."""
        requests, (epoch, position) = self._requests, state.version
        is_ahead = requests["witness_merged_count"] > rows["merged_count"]
        is_ahead |= (requests["witness_position"] > position) | (requests["witness_change_count"] > state.change_count)
        is_accepted: BoolArray = requests["witness_epoch"] + is_ahead <= epoch
        is_accepted &= self._is_enrolled & rows["has_sole_token"] & (requests["token_hash"] == rows["token_hash"])
        return is_accepted

    def _build_merges(
        self, state: CoordinatorState, indexes: IndexArray, rows: Records, is_valid: BoolArray
    ) -> Iterator[MergeBlock]:
        blocks = self.blocks
        records = upload_blocks.MERGE_RECORD.view_records(bytearray().join([block.merges for block in blocks]))
        records["store_index"], row_counts = self._store_indexes[indexes], records["row_count"]
        is_valid &= upload_blocks.matches_grant(records, rows) & upload_blocks.can_merge(records, rows)
        numbers = _look_up(state.offer_numbers, [block.offer_ids for block in blocks])
        if numbers.min() < 0:
            is_valid[np.repeat(np.arange(len(records)), row_counts)[numbers < 0]] = False
        if upload_blocks.select_first_records(records, is_valid).any():
            decision_counts = np.frombuffer(b"".join([block.decision_counts for block in blocks]), "<u4")
            offers = build_offer_columns(numbers, decision_counts, b"".join([block.noised_values for block in blocks]))
            records, offers = take_records(records, is_valid), take_records(offers, np.repeat(is_valid, row_counts))
            yield MergeBlock(self.epoch, state.offer_archive.freed_count, records.tobytes(), offers.tobytes())

    def _build_views(
        self,
        state: CoordinatorState,
        indexes: IndexArray,
        store_keys: IndexArray,
        contacts: ContactRecorder,
        budget: RoundBudget | None,
    ) -> tuple[list[tuple[SharedView, SharedView]], list[bool], IndexArray]:
        """Return the views for the requests at `indexes`, and each one's view index. Record their contacts.

        Each view comes with and without its part, and with whether it has space for a grant of quotas.
        """
        if not len(indexes):
            return [], [], indexes
        variants, variant_indexes = self._list_variants(state, indexes, store_keys)
        views: list[tuple[SharedView, SharedView]] = []
        update_indexes, built_indexes, fits_grant = [], [], []
        for account, request in variants:
            assert request.known is not None
            if budget is not None and budget.must_defer(state, account, request.known):
                built_indexes.append(DECLINED)
                update_indexes.append(-1)
                continue
            built_indexes.append(len(views))
            shared, has_space = _build_shared_view(state, account, request)
            views.append((shared, _remove_part(shared)))
            fits_grant.append(has_space)
            update = store_api.build_contact_update(state, account, request, is_served=True)
            update_indexes.append(-1 if update is None else contacts.add_update(state, update))
        updates = np.array(update_indexes)[variant_indexes]
        contacts.add_contacts(self._store_indexes[indexes][updates >= 0], updates[updates >= 0])
        return views, fits_grant, np.array(built_indexes)[variant_indexes]

    def _list_variants(
        self, state: CoordinatorState, indexes: IndexArray, store_keys: IndexArray
    ) -> tuple[list[tuple[Account, StoreRequest]], IndexArray]:
        """Return one store and request for each distinct view, and its index for each of `indexes`.

        `store_keys` has each audience's index, and in the lowest bit whether the store lacks its profile.
        """
        numbers: dict[bytes, int] = {}
        group_numbers = [numbers.setdefault(group, len(numbers)) for block in self.blocks for group in block.groups]
        first_groups = itertools.accumulate([len(block.groups) for block in self.blocks[:-1]], initial=0)
        offsets = np.repeat(list(first_groups), [len(block.store_ids) for block in self.blocks])
        keys = np.array(group_numbers)[(self._requests["group_index"] + offsets)[indexes]] << 32 | store_keys
        keys, first_indexes, key_indexes = np.unique(keys, return_index=True, return_inverse=True)
        groups, candidates, model_tags = list(map(_decode_group, numbers)), [], []
        for key, store_index in zip(keys.tolist(), self._store_indexes[indexes[first_indexes]].tolist(), strict=True):
            account, request = state.accounts.settings[store_index], groups[key >> 32]
            assert request.known is not None
            model_tags.append(model_tag := store_api.get_model(state, account, request.known).tag)
            candidates.append((account, request, model_tag, _OTHER_PROFILE_TAG if key & 1 else None))
        tags = _TAG_RECORD.view_records(b"".join(map(_TAG_RECORD.pack, model_tags)))["tag"]
        has_model = self._requests["estimates_tag"][indexes] == tags[key_indexes]
        keys, variant_indexes = np.unique(key_indexes << 1 | has_model, return_inverse=True)
        variants = []
        for key in keys.tolist():
            account, request, model_tag, profile_tag = candidates[key >> 1]
            if key & 1 or profile_tag:
                assert request.known is not None
                known = replace(request.known, estimates_tag=model_tag if key & 1 else b"", profile_tag=profile_tag)
                request = replace(request, known=known)
            variants.append((account, request))
        return variants, variant_indexes


@functools.lru_cache(MAX_CACHED_GROUP_COUNT)
def _decode_group(group: bytes) -> StoreRequest:
    return decode_message(group, StoreRequest)


def _look_up(numbers: dict[str, int], id_lists: list[list[str]]) -> IndexArray:
    """Return -1 for an unknown ID."""
    ids = itertools.chain.from_iterable(id_lists)
    return np.fromiter(map(numbers.get, ids, itertools.repeat(-1)), np.intp, sum(map(len, id_lists)))


def _build_ledgers(state: CoordinatorState, rows: Records) -> Records:
    """See `CoordinatorState.build_ledger`."""
    replies = np.empty(len(rows), REPLY_RECORD.dtype)
    for name in LEDGER_FIELDS:
        replies[name] = rows[name]
    replies["period_index"] = period_indexes = upload_blocks.compute_period_indexes(state, rows)
    is_past = period_indexes != rows["period_index"]
    replies["period_cost"][is_past] = replies["period_increment_count"][is_past] = 0
    return replies


def _build_shared_view(state: CoordinatorState, account: Account, request: StoreRequest) -> tuple[SharedView, bool]:
    """See `build_view_without_grant`."""
    assert request.known is not None
    if request.hold is not None and not request.has_waited:
        ticket = build_ticket(state, account, request.known)
        if complete_ticket(ticket, request):
            return SharedView(None, ticket=ticket), False
    view, fits_grant = store_api.build_view_without_grant(state, account, request, b"")
    part_key = None if view.patch_part is None else view.patch_part.key
    if view.estimates is state.segments[account.segment].estimates.encoded:
        return SharedView(replace(view, estimates=None), account.segment, None, part_key), fits_grant
    return SharedView(view, part_key=part_key), fits_grant


def _remove_part(shared: SharedView) -> SharedView:
    if shared.view is None or shared.part_key is None:
        return shared
    return replace(shared, view=replace(shared.view, patch_part=None))


class BlockServer:
    def __init__(
        self,
        group_commit: GroupCommit[CoordinatorMachine],
        witness_key: bytes,
        contacts: ContactRecorder,
        response_counts: Counter[int],
        build_unavailable_response: Callable[[], Response],
        budget: RoundBudget | None = None,
    ) -> None:
        self._budget = budget
        self._build_unavailable_response = build_unavailable_response
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._witness_key = witness_key
        self._contacts = contacts
        self._response_counts = response_counts
        self._blocks: list[RequestBlock] = []
        self._callbacks: list[Respond] = []

    def add_block(self, block: RequestBlock, respond: Respond) -> None:
        if not self._machine.state.accounts:
            respond(Response(CONTINUE_STATUS))
            return
        if not self._blocks:
            self._group_commit.prepare_round(self._enqueue_blocks)
        self._blocks.append(block)
        self._callbacks.append(respond)

    def refuse_block(self, block: RequestBlock, respond: Respond) -> None:
        response = self._build_unavailable_response()
        self._response_counts[response.status] += len(block.store_ids) - 1  # `respond` counts one.
        respond(response)

    def _enqueue_blocks(self) -> None:
        state, blocks, callbacks = self._machine.state, self._blocks, self._callbacks
        self._blocks, self._callbacks = [], []
        block_round = BlockRound(state, blocks)
        for command in block_round.build_commands(state):
            self._group_commit.enqueue(command, lambda is_confirmed: None)
        self._group_commit.enqueue(None, functools.partial(self._finish_round, block_round, callbacks))

    def _finish_round(self, block_round: BlockRound, callbacks: list[Respond], is_confirmed: bool) -> None:
        state = self._machine.state
        if not is_confirmed or describe_rollback(state) or block_round.epoch != state.version.epoch:
            for block, respond in zip(block_round.blocks, callbacks, strict=True):
                self.refuse_block(block, respond)
            return
        replies = block_round.build_replies(state, self._witness_key, self._contacts, self._budget)
        for respond, (reply, answered_count) in zip(callbacks, replies, strict=True):
            self._response_counts[200] += answered_count
            respond(Response(TICKET_STATUS, encode_message(reply)))


async def convert_accounts(machine: CoordinatorMachine) -> None:
    """Outside a burst, keep both forms of the accounts current, so that neither a block nor a scan converts many."""
    write_count = 0
    while True:
        await asyncio.sleep(CONVERSION_INTERVAL_S)
        previous_count, write_count = write_count, machine.state.accounts.row_write_count
        start = 0
        while (accounts := machine.state.accounts).row_write_count - previous_count <= MAX_IDLE_WRITE_COUNT:
            if (index := accounts.find_unconverted_index(start)) is None:
                break
            accounts.convert_range(index, machine.state.segments)
            start = index + CONVERTED_ROW_COUNT
            await wait_for_turn()
