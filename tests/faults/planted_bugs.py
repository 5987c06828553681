"""Deliberate bugs, which show that the checkers can fail. They subclass or substitute parts of the product.

Server modules are imported inside the functions, so that the store processes do not load them.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fedbandit.client.background import engine
from fedbandit.client.background.engine import Engine
from fedbandit.client.budget.key_charges import KeyCharges
from fedbandit.client.decisions.open_decisions import OpenDecisions
from fedbandit.client.storage.event_journal import EventJournal
from fedbandit.client.store_client import StoreClient
from fedbandit.client.sync.uploader import Uploader
from fedbandit.privacy.masking import CohortLayout
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol.aggregation import BatchReply
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import Increment, pack_values
from fedbandit.protocol.messages import UploadRequest
from tests.faults import cap_bugs, gateway_bugs, offer_bugs, terminal_bugs
from tests.faults.chain import RECALLED_OFFER_PREFIX


class RedrawingUploader(Uploader):
    """Draws noise again when it retries an upload."""

    _last_sent_sequence = 0

    def build_request(self, sealed, known):
        request = super().build_request(sealed, known)
        if not isinstance(request, UploadRequest):
            return request
        if sealed.sequence != self._last_sent_sequence:
            self._last_sent_sequence = sealed.sequence
            return request
        increment = decode_message(sealed.sealed_bytes, Increment)
        counts, sums = (
            NoisePool().add_noise(increment.decision_counts, increment.count_cost),
            [s for _, s in increment.unpack_values()],
        )
        increment = replace(increment, noised_values=pack_values(zip(counts, sums, strict=True)))
        return replace(request, sealed_bytes=encode_message(increment))


def _skip_deduplication() -> None:
    """A merge that is in the log twice is applied twice."""
    from fedbandit.coordinator.state import machine

    apply_merge = machine.apply_merge

    def apply_merge_again(state, command) -> None:
        account = state.accounts[command.store_id]
        grants = [replace(g, merged_version=None) if g.sequence == command.sequence else g for g in account.grants]
        state.accounts[command.store_id] = replace(account, grants=tuple(grants))
        apply_merge(state, command)

    machine.apply_merge = apply_merge_again


def _merge_blocks_again() -> None:
    """A block merges an increment whose grant is already merged."""
    from fedbandit.coordinator.state import upload_blocks

    upload_blocks.can_merge = lambda records, rows: records["sequence"] == rows["sequence"]


def _write_rows_twice() -> None:
    """The totals and the checksum stay right."""
    from fedbandit.coordinator.state.coordinator_state import CoordinatorState

    flush_rows = CoordinatorState.flush_rows

    def flush_rows_twice(state) -> None:
        start = len(state.flushed_evidence)
        flush_rows(state)
        if rows := state.flushed_evidence[start:]:
            state.flushed_evidence += rows

    CoordinatorState.flush_rows = flush_rows_twice


def _acknowledge_before_commit() -> None:
    """A replica answers an upload from a speculative copy of its state, and proposes the merge afterwards."""
    from fedbandit.coordinator.service import Coordinator
    from fedbandit.coordinator.serving import store_api
    from fedbandit.coordinator.state import genesis
    from fedbandit.coordinator.state.commands import Merge
    from fedbandit.coordinator.state.machine import CoordinatorMachine

    handle_request = Coordinator.handle_request

    def answer_speculatively(self, request, respond) -> None:
        if not (isinstance(request.command, Merge) and self.is_ready):
            handle_request(self, request, respond)
            return
        speculative = CoordinatorMachine(genesis.decode_state(genesis.encode_state(self.state)))
        speculative.apply_commands(self.state.version.position + 1, [request.command])
        respond(store_api.answer_request(speculative.state, request))
        asyncio.get_running_loop().call_later(0.02, self.group_commit.enqueue, request.command, lambda _: None)

    Coordinator.handle_request = answer_speculatively


def _serve_stale_views() -> None:
    """A replica answers downloads from its own state, without a quorum read."""
    from fedbandit.coordinator.service import Coordinator
    from fedbandit.coordinator.serving import store_api

    handle_request = Coordinator.handle_request

    def answer_locally(self, request, respond) -> None:
        if request.command is None and self.group_commit.replicated.position > 0:
            respond(store_api.answer_request(self.state, request))
        else:
            handle_request(self, request, respond)

    Coordinator.handle_request = answer_locally


def _charge_budget_late() -> None:
    """The coordinator charges an increment when it is merged, not when it is granted."""
    from fedbandit.coordinator.state import machine

    def move_charge(apply_command: Callable, get_cost_change: Callable) -> Callable:
        def apply_with_moved_charge(state, command) -> None:
            before = state.accounts[command.store_id]
            apply_command(state, command)
            if (after := state.accounts[command.store_id]) != before:
                change = get_cost_change(command)
                costs = {"period_cost": after.period_cost + change, "lifetime_cost": after.lifetime_cost + change}
                state.accounts[command.store_id] = replace(after, **costs)

        return apply_with_moved_charge

    machine.apply_reserve = move_charge(machine.apply_reserve, lambda command: -command.cost)
    machine.apply_merge = move_charge(machine.apply_merge, lambda command: command.count_cost + command.sum_cost)


def _start_without_gate() -> None:
    """A member that has a log starts at once, as plain etcd does."""
    from fedbandit.replication.supervisor.supervisor import Supervisor

    advance_stopped_member = Supervisor._advance_stopped_member

    async def start_at_once(self, peers) -> str:
        report = self._get_report()
        if report.raft_state is None or report.marker:
            return await advance_stopped_member(self, peers)
        await self._local.start(report.start_token)
        return "starting"

    Supervisor._advance_stopped_member = start_at_once


def _answer_batches_again() -> None:
    """The aggregator draws new noise for a stored batch number, if the request has members."""
    from fedbandit.aggregator.service import Aggregator

    answer_request = Aggregator.answer_request

    async def answer_with_new_noise(self, request) -> bytes:
        if request.cohorts and request.number <= self._machine.batch_count:
            return self._sum_masks(request, self._open_envelopes(request))
        return await answer_request(self, request)

    Aggregator.answer_request = answer_with_new_noise


def _unmask_overlapping_cohorts() -> None:
    """The aggregator answers, without storing it, a request whose members are in an earlier batch."""
    from fedbandit.aggregator.service import Aggregator

    answer_request = Aggregator.answer_request

    async def answer_despite_used_members(self, request) -> bytes:
        reply = await answer_request(self, request)
        is_refused = decode_message(reply, BatchReply).used_indexes
        return self._sum_masks(request, self._open_envelopes(request)) if is_refused else reply

    Aggregator.answer_request = answer_despite_used_members


def _expand_a_wrong_mask() -> None:
    """The aggregator expands the first seed of a batch wrongly."""
    from fedbandit.aggregator.service import Aggregator

    sum_masks = Aggregator._sum_masks
    Aggregator._sum_masks = lambda self, request, seeds: sum_masks(self, request, [seeds[0][::-1], *seeds[1:]])


def _merge_cohorts_twice() -> None:
    from fedbandit.coordinator.aggregation import transitions

    add_cohort = transitions._add_cohort
    transitions._add_cohort = lambda state, cohort: [add_cohort(state, cohort) for _ in range(2)]


def _omit_noise_signs() -> None:
    """The coordinator adds only the magnitude of its noise. The same bias at the aggregator would cancel it."""
    from fedbandit.coordinator.aggregation import batches

    derive_noise = batches.derive_noise
    batches.derive_noise = lambda *arguments: abs(derive_noise(*arguments))


def _share_noise_draws() -> None:
    """Each server adds one draw to both a count and its sum."""
    sum_with_noise = CohortLayout.sum_with_noise

    def sum_with_shared_noise(self, member_values, noise) -> list[bytes]:
        for rows, costs in zip(self.row_ranges, self.costs, strict=True):
            noise[rows] = noise[rows.start, np.argmin(costs)]
        return sum_with_noise(self, member_values, noise)

    CohortLayout.sum_with_noise = sum_with_shared_noise


def _skip_periodic_writes() -> None:
    """A store writes its outcomes only with a seal or a reply."""
    Engine._persist_if_due = lambda self, now_s: None
    engine.MAX_SLOT_DELAY_REAL_S = math.inf
    EventJournal.write_events = lambda self: None


def _number_blocks_sequentially() -> None:
    """A store derives decision IDs from a counter that it does not save."""
    create_block, block_numbers = OpenDecisions._create_block, itertools.count()

    def create_numbered_block(self, prefix, now_s):
        store_prefix = next(iter(self._blocks), prefix)[:8]
        return create_block(self, f"{store_prefix}{next(block_numbers):08x}", now_s)

    OpenDecisions._create_block = create_numbered_block


def _forget_keys_at_start() -> None:
    """A store does not read the charges of its keys from its state directory."""
    load_charges = KeyCharges.__init__

    def load_no_charges(self, saved, unsaved) -> None:
        load_charges(self, saved, unsaved)
        self.delete_rows(self.row_count)

    KeyCharges.__init__ = load_no_charges


def _block_decisions_between_requests() -> None:
    """A store holds the decider's lock through slow work between two requests, as a slow fsync would."""
    run_step, blocked_counts = Engine.run_step, set()

    def run_step_and_block(self, *arguments):
        count = self.get_status().acknowledged_sequence
        if count % 10 == 5 and count not in blocked_counts:
            blocked_counts.add(count)
            with self.store.decider._lock:
                time.sleep(3)
        return run_step(self, *arguments)

    Engine.run_step = run_step_and_block


@dataclass(frozen=True)
class PlantedBug:
    fault_name: str
    """A fault that exposes the bug."""
    checker_name: str
    """The checker that must report it."""
    substitute_in_replica: Callable[[], None] = lambda: None
    substitute_in_store: Callable[[], None] = lambda: None
    uploader_class: type[Uploader] = Uploader
    substitute_in_agent: Callable[[], None] = lambda: None
    substitute_in_terminal: Callable[[], None] = lambda: None
    replica_count: int = 1
    """The fewest that expose the bug."""
    privacy_mode: str = "local"
    gateway_count: int = 0
    min_block_size: int = 2**30
    """Most bugs are in the code for single requests."""
    exhausts_cap: bool = False


@dataclass(frozen=True)
class CohortBug(PlantedBug):
    privacy_mode: str = "distributed"


PLANTED_BUGS = {
    "no-deduplication": PlantedBug("link_two_replicas", "check_totals", _skip_deduplication),
    "no-deduplication-in-blocks": PlantedBug(
        "link_lost_replies", "check_totals", _merge_blocks_again, min_block_size=1
    ),
    "rows-written-twice": PlantedBug("link_lost_replies", "check_evidence_rows", _write_rows_twice),
    "acknowledgement-before-commit": PlantedBug("kill_replica", "check_totals", _acknowledge_before_commit),
    "stale-view": PlantedBug("pause_etcd", "check_replies_are_current", _serve_stale_views, replica_count=3),
    "noise-drawn-again": PlantedBug(
        "link_lost_replies", "check_increment_is_noised_once", uploader_class=RedrawingUploader
    ),
    "budget-charged-late": PlantedBug(
        "link_lost_requests", "check_budget_is_charged_before_upload", _charge_budget_late
    ),
    "ungated-start": PlantedBug(
        "start_majority_without_newest_log", "check_totals", _start_without_gate, replica_count=3
    ),
    "outcomes-written-late": PlantedBug(
        "kill_offline_store", "check_outcomes_are_durable", substitute_in_store=_skip_periodic_writes
    ),
    "decision-id-reused": PlantedBug(
        "kill_offline_store", "check_decision_ids_are_unique", substitute_in_store=_number_blocks_sequentially
    ),
    "keys-forgotten": PlantedBug(
        "kill_store", "check_budget_is_never_exceeded", substitute_in_store=_forget_keys_at_start
    ),
    "decisions-blocked": PlantedBug(
        "link_lost_replies", "check_decisions_never_wait", substitute_in_store=_block_decisions_between_requests
    ),
    "ranking-not-saved": PlantedBug(
        "restart_terminals_alone_after_recall",
        "check_terminal_versions_never_decrease",
        substitute_in_terminal=terminal_bugs.save_only_first_ranking,
    ),
    "reports-deleted-early": PlantedBug(
        "kill_agent", "check_terminal_outcomes_are_saved", substitute_in_terminal=terminal_bugs.delete_sent_reports
    ),
    "ranking-lags-decisions": PlantedBug(
        "kill_agent_after_recall",
        "check_recalls_stay_obeyed",
        substitute_in_terminal=terminal_bugs.skip_refresh_after_decision,
    ),
    "hold-lost-for-ever": PlantedBug(
        "recall_offer",
        "check_recall_delay",
        substitute_in_agent=lambda: terminal_bugs.stop_downloads_after_offer(RECALLED_OFFER_PREFIX),
    ),
    "hold-lost-at-start": PlantedBug(
        "recall_offer",
        "check_added_offers_are_served",
        substitute_in_agent=lambda: terminal_bugs.stop_downloads_after_offer(""),
    ),
    "offer-state-outdated": PlantedBug(
        "recall_within_large_change",
        "check_recalls_are_in_every_reply",
        gateway_bugs.send_previous_offer_state,
        gateway_count=1,
    ),
    "added-offer-withheld": PlantedBug(
        "change_catalogue", "check_stores_serve_their_offers", substitute_in_store=offer_bugs.withhold_added_offers
    ),
    "revocation-ignored": PlantedBug(
        "revoke_gateway", "check_revoked_gateways_serve_nothing", gateway_bugs.ignore_revocations, gateway_count=1
    ),
    "lease-repeated": PlantedBug(
        "kill_store", "check_store_quotas", substitute_in_store=cap_bugs.repeat_lease_after_crash, exhausts_cap=True
    ),
    "quota-unused-after-crash": PlantedBug(
        "kill_store",
        "check_cap_is_delivered",
        substitute_in_store=cap_bugs.withhold_prints_after_crash,
        exhausts_cap=True,
    ),
    "quota-served-again": PlantedBug(
        "wipe_store", "check_print_cap", cap_bugs.serve_rounds_to_every_holder, exhausts_cap=True
    ),
    "capped-offer-ranked": PlantedBug(
        "kill_agent", "check_offline_terminals_print_no_capped_offer", substitute_in_agent=cap_bugs.rank_capped_offers
    ),
    "batch-noised-again": CohortBug("replay_batch_request", "check_batch_has_one_reply", _answer_batches_again),
    "overlap-unmasked": CohortBug(
        "request_overlapping_cohort", "check_overlapping_cohorts_are_refused", _unmask_overlapping_cohorts
    ),
    "wrong-mask": CohortBug("link_lost_replies", "check_cohorts_are_noised_sums", _expand_a_wrong_mask),
    "unsigned-noise": CohortBug("link_lost_replies", "check_cohort_noise_is_unbiased", _omit_noise_signs),
    "noise-shared": CohortBug("link_lost_replies", "check_cohort_noise_is_unbiased", _share_noise_draws),
    "cohort-merged-twice": CohortBug("link_lost_replies", "check_cohort_totals", _merge_cohorts_twice),
}


def plant_replica_bug(name: str) -> None:
    if name:
        PLANTED_BUGS[name].substitute_in_replica()


def plant_store_bug(name: str | None) -> None:
    if name:
        PLANTED_BUGS[name].substitute_in_store()


def create_client_class(name: str | None) -> type[StoreClient]:
    class Client(StoreClient):
        uploader_class = PLANTED_BUGS[name].uploader_class if name else Uploader

    return Client
