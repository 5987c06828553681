"""The coordinator as a replicated service.

Invariant: every answer from the state follows a round of group commit that started after the request arrived. Only a
request that is authenticated and would change the state is written to the log; any other waits for a quorum read.
"""

import asyncio
import functools
import logging
from collections import Counter
from typing import Any

from msgspec.structs import replace

from fedbandit.coordinator.aggregation.driver import CohortDriver
from fedbandit.coordinator.aggregation.holding import HeldUploads
from fedbandit.coordinator.caps.granting import grant_quotas
from fedbandit.coordinator.estimates.publisher import publish_estimates
from fedbandit.coordinator.operator_changes.change_api import build_change_reply, check_new_command
from fedbandit.coordinator.operator_changes.changes import (
    ChangeReply,
    Consequence,
    SetCampaign,
    UpsertOffers,
    UpsertStores,
    is_recall,
)
from fedbandit.coordinator.operator_changes.consequences import Confirmation, check_consequences, list_consequences
from fedbandit.coordinator.reporting.forwarding import ReportForwarder
from fedbandit.coordinator.restore.settings_mirror import SettingsMirror
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.serving.block_link import BlockLink
from fedbandit.coordinator.serving.block_messages import RequestBlock
from fedbandit.coordinator.serving.block_server import BlockServer, convert_accounts
from fedbandit.coordinator.serving.clock_reporter import ClockReporter
from fedbandit.coordinator.serving.gateway_links import GatewayLinkTable
from fedbandit.coordinator.serving.held_downloads import HoldReporter, issue_ticket
from fedbandit.coordinator.serving.round_budget import RoundBudget
from fedbandit.coordinator.serving.store_api import (
    StoreRequest,
    add_generation,
    answer_request,
    check_request,
)
from fedbandit.coordinator.serving.witnesses import (
    describe_rollback,
    find_rollback,
    find_suspected_rollback,
    load_witness_key,
)
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import ApplyChange, ContactUpdate, Merge, ReportRollback
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.coordinator.state.uploads import authenticate_settings
from fedbandit.coordinator.users.sign_ins import SignInTracker
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import PENDING_HOLD_S
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.core_link import GatewayPolicy
from fedbandit.server.gateway.messages import LinkCheck
from fedbandit.server.hold_messages import HoldQuery
from fedbandit.server.http import HELD_RESPONSE, Respond, Response, encode_refusal
from fedbandit.server.replica_status import ReplicaStatus, StatusReporter
from fedbandit.server.routes import Routes

logger = logging.getLogger(__name__)

ROLLBACK_RETRY_AFTER_S = 5.0


class Coordinator:
    parsers_name = f"{store_api.__name__}:PARSERS"
    core_link_name = f"{BlockLink.__module__}:{BlockLink.__name__}"
    request_type: Any = StoreRequest | RequestBlock | HoldQuery | LinkCheck

    def __init__(
        self, config: ReplicaConfig, group_commit: GroupCommit[CoordinatorMachine], clock: Clock, routes: Routes[Any]
    ) -> None:
        self.config = config
        self.group_commit = group_commit
        self.clock = clock
        self.routes = routes
        self._suspected_rollback: str | None = None
        self.response_counts: Counter[int] = Counter()
        self.reports = ReportForwarder(group_commit, config)
        self.sign_ins = SignInTracker()
        self._status_reporter = StatusReporter(config)
        self._settings_mirror = SettingsMirror(group_commit, config)
        self._machine = group_commit.replicated.machine
        self._witness_key, self._has_secret_key = load_witness_key(config)
        self._held_uploads = HeldUploads(group_commit, clock.to_real_s(PENDING_HOLD_S))
        self._gateway_links = GatewayLinkTable(self.response_counts)
        self._hold_reporter = HoldReporter(
            group_commit, self._find_refusal, self._witness_key, self._record_confirmations
        )
        self._clock_reporter = ClockReporter(
            group_commit, clock, config.name, len(config.replication.members), config.max_downtime_days
        )
        self._round_budget = RoundBudget(lambda: group_commit.round_count)
        self._block_server = BlockServer(
            group_commit,
            self._witness_key,
            self._clock_reporter.contacts,
            self.response_counts,
            self._build_unavailable_response,
            self._round_budget,
        )

    @property
    def state(self) -> CoordinatorState:
        """The state changes at every `await`. Its accounts, contacts and catalogue are immutable values."""
        return self._machine.state

    @property
    def round_count(self) -> int:
        return self.group_commit.round_count

    @property
    def is_ready(self) -> bool:
        is_current = self.group_commit.is_available and self._clock_reporter.is_time_current
        return is_current and not describe_rollback(self._machine.state)

    def build_status(self) -> ReplicaStatus:
        status = self._status_reporter.build_status(self, self.state.version.epoch)
        status = replace(status, detail=describe_rollback(self.state) or status.detail)
        status = replace(status, gateways=self._gateway_links.describe_gateways(self.state.gateways))
        is_replaying = self.config.aggregator is not None and self.state.is_replaying_batches
        status = replace(status, lacks_shared_key=not self._has_secret_key, suspected_rollback=self._suspected_rollback)
        return replace(status, settings_error=self._settings_mirror.error, is_replaying_batches=is_replaying)

    def build_gateway_policy(self) -> GatewayPolicy:
        token_hashes = frozenset([gateway.token_hash for gateway in self.state.gateways.values()])
        return GatewayPolicy(token_hashes, requires_tokens=self.state.cluster_version >= 6)

    def is_authorized(self, token_hash: bytes) -> bool:
        return token_hash == self.state.admin_token_hash

    async def run(self) -> None:
        await self._settings_mirror.report_settings()
        self.state.get_store_index()  # It reads every account, which would later stall the stores.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._settings_mirror.run())
            tasks.create_task(self._clock_reporter.run())
            tasks.create_task(self.reports.run())
            tasks.create_task(self._held_uploads.run())
            tasks.create_task(self._hold_reporter.run())
            tasks.create_task(grant_quotas(self.group_commit))
            tasks.create_task(convert_accounts(self._machine))
            tasks.create_task(
                publish_estimates(self.group_commit, self.config.aggregator is not None, self.clock.scale)
            )
            if self.config.aggregator is not None:
                tasks.create_task(CohortDriver(self.group_commit, self.config.aggregator).run())

    async def submit_change(self, command: ApplyChange, confirmation: Confirmation = False) -> ChangeReply:
        """Apply the change once for its ID. Raises `InputError`, `RefusedError` or `LogUnavailableError`."""
        consequences: list[Consequence] = []
        while command.command_id not in self.state.change_outcomes:
            check_new_command(self.state, command)
            consequences = list_consequences(self.state, command.change)
            check_consequences(consequences, confirmation)
            if isinstance(command.change, UpsertOffers | UpsertStores | SetCampaign):
                command = replace(command, checked_position=self.state.change_position)
            # A committed command that does not decode would stop every replica.
            command = decode_message(encode_message(command), ApplyChange)
            if not is_recall(command.change):  # Answer the stores that waited while a large change was checked.
                await self.group_commit.confirm_state()
            await self.group_commit.commit(command)
            if command.checked_position in (None, self.state.change_position):
                break
        reply = replace(build_change_reply(self.state, command), consequences=consequences)
        return replace(reply, is_mirrored=await self._settings_mirror.wait_for_majority())

    def handle_request(self, request: StoreRequest | RequestBlock | HoldQuery | LinkCheck, respond: Respond) -> None:
        if type(request) is LinkCheck:
            respond(self._gateway_links.answer_check(request, self.state.gateways if self.is_ready else None))
            return
        if type(request) is RequestBlock:
            (self._block_server.add_block if self.is_ready else self._block_server.refuse_block)(request, respond)
            return
        if not self.is_ready:
            respond(self._build_unavailable_response())
            return
        if type(request) is HoldQuery:
            self._hold_reporter.add_query(request, respond)
            return
        assert type(request) is StoreRequest
        request = add_generation(self._machine.state, request)
        # A command could hide the rollback that the witness shows, so it waits for a quorum read.
        is_write = type(check_request(self._machine.state, request)) is Account and not self._find_rollback(request)
        callback = functools.partial(self._finish_request, request, respond)
        self.group_commit.enqueue(request.command if is_write else None, callback)

    def _finish_request(self, request: StoreRequest, respond: Respond, is_confirmed: bool) -> None:
        command = request.command
        if is_confirmed and request.known is not None and self._suspected_rollback is None:
            self._suspected_rollback = find_suspected_rollback(
                self.state, request.store_id, request.token_hash, request.known.witness
            )
            if self._suspected_rollback:
                logger.warning("the log may have been rolled back: %s", self._suspected_rollback)
        if not is_confirmed or describe_rollback(self._machine.state):
            respond(self._build_unavailable_response())
        elif evidence := self._find_rollback(request):
            logger.error("the log was rolled back: %s", evidence)
            report = ReportRollback(self._machine.state.version.epoch, evidence)
            self.group_commit.enqueue(report, lambda _: respond(self._build_unavailable_response()))
        elif type(command) is Merge and command.envelope and self._held_uploads.can_hold(command.digest):
            respond(HELD_RESPONSE)
            self._held_uploads.hold_upload(command.digest, functools.partial(self._answer_request, request, respond))
        elif (
            request.hold is not None
            and not self._must_defer(request)
            and (ticket := issue_ticket(self._machine.state, request))
        ):
            self._record_store_report(request, is_served=True)
            respond(ticket)
        else:
            self._answer_request(request, respond)

    def _find_rollback(self, request: StoreRequest) -> str | None:
        if request.known is None:
            return None
        if not (
            self._has_secret_key or authenticate_settings(self._machine.state, request.store_id, request.token_hash)
        ):
            return None
        for store_id, witness in ((request.store_id, request.known.witness), ("", request.known.notice_witness)):
            if witness and (evidence := find_rollback(self._machine.state, store_id, witness, self._witness_key)):
                return evidence
        return None

    def _must_defer(self, request: StoreRequest) -> bool:
        state = self._machine.state
        if request.known is None or not (account := authenticate_settings(state, request.store_id, request.token_hash)):
            return False
        return self._round_budget.must_defer(state, account, request.known)

    def _find_refusal(self) -> Response | None:
        return None if self.is_ready else self._build_unavailable_response()

    def _build_unavailable_response(self) -> Response:
        if self.group_commit.has_state and (message := describe_rollback(self._machine.state)):
            return encode_refusal(Refusal(RefusalCode.UNAVAILABLE, message, ROLLBACK_RETRY_AFTER_S))
        return store_api.UNAVAILABLE_RESPONSE

    def _record_confirmations(self, catalogue_tags: dict[str, bytes]) -> None:
        state, updates = self._machine.state, {tag: ContactUpdate(True, tag) for tag in set(catalogue_tags.values())}
        for store_id, tag in catalogue_tags.items():
            self._clock_reporter.contacts.add_contact(state, state.accounts.indexes[store_id], updates[tag])

    def _record_store_report(self, request: StoreRequest, *, is_served: bool) -> None:
        state, reporter = self._machine.state, self._clock_reporter
        if (account := authenticate_settings(state, request.store_id, request.token_hash)) is None:
            return
        if (update := store_api.build_contact_update(state, account, request, is_served=is_served)) is None:
            return
        reporter.contacts.add_contact(state, account.index, update)
        if is_served and account.previous_token_hash is not None and request.token_hash == account.token_hash:
            reporter.first_used_tokens[account.store_id] = request.token_hash

    def _answer_request(self, request: StoreRequest, respond: Respond) -> None:
        if self._must_defer(request):
            self.group_commit.enqueue(None, functools.partial(self._finish_request, request, respond))
            return
        response = answer_request(self._machine.state, request, self._witness_key)
        if response is None:  # The state had been stale when the request arrived.
            self.group_commit.enqueue(request.command, functools.partial(self._finish_request, request, respond))
            return
        self._record_store_report(request, is_served=response.status == 200)
        respond(response)
