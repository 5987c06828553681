"""The control loop of one replica: it observes, asks `start_rules` for the next step, and executes that step."""

import asyncio
import logging
import random
import time
from collections.abc import Iterable
from functools import partial
from typing import cast
from urllib.parse import urlsplit

from msgspec.structs import replace

from fedbandit.protocol.errors import FedbanditError
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor import messages, start_rules
from fedbandit.replication.supervisor.cold_start import ColdStart
from fedbandit.replication.supervisor.fence import Fence
from fedbandit.replication.supervisor.leadership import measure_disk, transfer_leadership
from fedbandit.replication.supervisor.learner_timeout import LearnerTimeout
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.membership import admit_member, promote_learner
from fedbandit.replication.supervisor.messages import Done, Reply, Report, Request
from fedbandit.replication.supervisor.peers import Peers, ReplyType
from fedbandit.replication.supervisor.progress import StallTimer, probe_progress
from fedbandit.replication.supervisor.verification import Verifier

logger = logging.getLogger(__name__)

STEP_INTERVAL_S = 0.05
AVAILABLE_STEP_INTERVAL_S = 0.2
RETRY_INTERVAL_S = 0.3
# These double with each consecutive attempt. A slow disk or a large transfer eventually has enough time, and a member
# that keeps failing does not keep moving the leadership.
INITIAL_ADMISSION_INTERVAL_S = 0.2
INITIAL_COLD_START_INTERVAL_S = 0.5
INITIAL_ELECTION_WAIT_TIMEOUTS = 3
INITIAL_STALL_TIMEOUT_S = 20.0
MAX_DOUBLING_COUNT = 5
MAX_FIRST_ADMISSION_DELAY_S = 3.0
MAX_REFUSAL_COUNT = 2
"""A quorum that loses its leader after failing this many admissions gets no time for another election."""
NO_LEADER_REASON = "the local etcd member is starting, or is cut off from a majority of the replicas"


class Supervisor:
    def __init__(self, local: LocalMember, peers: Peers, verifier: Verifier, stall_timer: StallTimer) -> None:
        self._local = local
        self._peers = peers
        self._verifier = verifier
        self._stall_timer = stall_timer
        self._wait_reason = "starting"
        self._membership_lock = asyncio.Lock()
        self._fence = Fence(local, peers, self._membership_lock)
        self._learner_timeout = LearnerTimeout(local, peers)
        self._last_quorum_s = time.monotonic()
        """When this replica or a peer last knew a leader."""
        self._last_cold_start_s = float("-inf")
        self._cold_start_count = 0
        self._stall_count = 0
        self._admission_count = 0
        self._refusal_count = 0
        self._copy_count = 0
        """How often the member has joined with an empty log since it last served."""
        self._source_change_copy_count = 1
        """At this `_copy_count`, it asks for another leader. It doubles, since the fault may be the member's own."""
        self._next_admission_s = 0.0

    def get_wait_reason(self) -> str:
        details = [self._wait_reason or NO_LEADER_REASON, *self._peers.errors.values()]
        if self._local.failure_count:
            details.append(f"Last failure: {self._local.last_failure}")
        return ". ".join(details)

    async def run(self) -> None:
        while True:
            self._peers.poll()
            try:
                await self._local.refresh()
                self._set_wait_reason(await self._execute_step())
            except (FedbanditError, OSError) as error:
                self._set_wait_reason(str(error))
                await asyncio.sleep(RETRY_INTERVAL_S * random.uniform(0.5, 1.5))
            await asyncio.sleep(AVAILABLE_STEP_INTERVAL_S if self._local.is_available else STEP_INTERVAL_S)

    async def handle_request(self, sender_epoch: int, request: Request) -> Reply:
        local = self._local
        if isinstance(request, messages.GetReport):
            return replace(self._get_report(), padding=request.padding)
        if sender_epoch != local.epoch:
            raise LogUnavailableError(f"it is in epoch {local.epoch}, not {sender_epoch}")
        match request:
            case messages.Stop():
                return await self._stop_for_cold_start()
            case messages.RaiseTerm():
                await local.raise_term(request.start_token, request.term)
                self._last_cold_start_s = time.monotonic()
            case messages.ReadEntries():
                return messages.Entries(await local.read_entries(request.start_token, request.after_index))
            case messages.AppendEntries():
                await local.append_entries(request.start_token, request.batch)
            case messages.ReadLogImage():
                return messages.LogImagePart(await local.read_log_image(request.start_token, request.offset))
            case messages.WriteLogImage():
                await local.write_log_image(request.start_token, request.offset, request.content)
            case messages.VerifyStoppedLog():
                await local.verify_stopped_log(request.start_token)
            case messages.Start():
                await local.start(request.start_token)
                local.cold_start_count += 1
                self._last_cold_start_s = time.monotonic()
            case messages.Rejoin():
                await local.start(request.start_token, request.peer_urls)
                self._last_cold_start_s = time.monotonic()
            case messages.GetMembers():
                return messages.Members(await local.wait_for_members())
            case messages.Campaign():
                await local.start_first_campaign(request.term)
            case messages.MeasureDisk():
                return await measure_disk(local)
            case messages.Admit():
                return await self._admit_member(request)
            case messages.VerifySource():
                await self._verifier.verify_source(local.get_follower_client(), request.last_index)
            case messages.Promote():
                async with self._membership_lock:
                    await promote_learner(local.get_leader_client(), request.member_id)
            case messages.GetFingerprint():
                return await self._verifier.compute_fingerprint(local.get_follower_client(), request)
        return Done()

    async def _admit_member(self, request: messages.Admit) -> Reply:
        local = self._local
        self._fence.reset_timer()
        followers = [report for report in self._peers.reports.values() if report.voter_id]
        if followers and all(report.is_damaged for report in followers):
            request = messages.Admit(request.member, None)  # To resume, it needs another leader. A copy does not.
        elif request.needs_other_source:
            await transfer_leadership(local, self._peers, messages.VerifySource(0))
            raise LogUnavailableError("it has transferred the leadership, because a copy of its database has failed")
        async with self._membership_lock:
            client = local.get_leader_client()
            return await admit_member(
                client,
                local.configuration.members,
                request,
                partial(transfer_leadership, local, self._peers, messages.VerifySource(request.last_index)),
                partial(self._verifier.verify_database, client),
                self._learner_timeout.require_expiry,
            )

    def _get_report(self) -> Report:
        names = (name for name, report in self._peers.reports.items() if report.epoch == self._local.epoch)
        return self._local.get_report(frozenset(names))

    def _set_wait_reason(self, reason: str) -> None:
        if reason != self._wait_reason:
            logger.info("%s: %s", self._local.configuration.name, reason or "the log is available")
            self._wait_reason = reason

    async def _execute_step(self) -> str:
        """Return what the replica waits for, or an empty string if it is available."""
        local, now_s = self._local, time.monotonic()
        newest = max(self._peers.reports.values(), key=lambda report: report.epoch, default=None)
        if newest and newest.epoch > local.epoch:
            if local.has_served:
                # Positions restart in a new epoch, which a follower of the old log must not see.
                await local.stop()
                return f"{newest.name} is in the newer epoch {newest.epoch}. Restart this replica to join it"
            await local.adopt_epoch(newest.epoch)
            return f"joining epoch {newest.epoch}"
        peers = [report for report in self._peers.reports.values() if report.epoch == local.epoch]
        client = local.client
        if (client and client.leader_id) or any(peer.voter_id for peer in peers):
            if self._cold_start_count:
                # An admission moves the leadership. The majority needs about twice as long again until it serves.
                delay_s = 2 * (now_s - self._last_cold_start_s)
                self._next_admission_s = now_s + min(delay_s, MAX_FIRST_ADMISSION_DELAY_S)
            self._last_quorum_s, self._cold_start_count = now_s, 0
        leader_name = start_rules.find_leader_name(peers)
        if client is None or not (client.leader_id or leader_name):
            local.last_progress_s = now_s
        if client is None:
            return await self._advance_stopped_member(peers)
        if wait_reason := await self._advance_running_member(client, leader_name):
            self._fence.reset_timer()
        else:
            await self._fence.execute_step(client, peers)
        return wait_reason

    async def _advance_stopped_member(self, peers: list[Report]) -> str:
        now_s, report = time.monotonic(), self._get_report()
        initial_wait_s = INITIAL_ELECTION_WAIT_TIMEOUTS * self._local.configuration.raft_timeout_s
        election_wait_s = _compute_backoff_s(initial_wait_s, self._cold_start_count)
        if self._refusal_count >= MAX_REFUSAL_COUNT:
            election_wait_s = 0.0
        cold_start_interval_s = _compute_backoff_s(INITIAL_COLD_START_INTERVAL_S, self._cold_start_count)
        step = start_rules.plan_start(
            report,
            peers,
            has_grace_period_elapsed=self._has_grace_period_elapsed(),
            has_election_timed_out=now_s > max(self._last_quorum_s, self._last_cold_start_s) + election_wait_s,
        )
        match step:
            case start_rules.Wait():
                return step.reason
            case start_rules.RequestAdmission():
                if now_s < self._next_admission_s:
                    return self._wait_reason
                self._next_admission_s = now_s + _compute_backoff_s(INITIAL_ADMISSION_INTERVAL_S, self._admission_count)
                self._admission_count += 1
                self._refusal_count += 1
                await self._request_admission(report, step.leader_name)
                self._refusal_count = 0
            case start_rules.CoordinateColdStart():
                if now_s < self._last_cold_start_s + cold_start_interval_s:
                    return self._wait_reason
                self._local.is_coordinating = True
                try:
                    await self._coordinate_cold_start(step.names)
                finally:
                    self._local.is_coordinating = False
        return "starting"

    async def _advance_running_member(self, client: EtcdClient, leader_name: str | None) -> str:
        stall_timeout_s = _compute_backoff_s(INITIAL_STALL_TIMEOUT_S, self._stall_count)
        if self._stall_timer.measure_stall_s() > stall_timeout_s:
            await probe_progress(self._local)  # The last periodic probe can be seconds old.
        if self._stall_timer.measure_stall_s() > stall_timeout_s:
            self._stall_count += 1
            cause = f"etcd made no progress under a leader for {stall_timeout_s:.0f} s"
            self._local.record_failure(client, cause, is_damage=False)
            return cause
        if not client.leader_id:
            return NO_LEADER_REASON
        if client.is_learner:
            if leader_name:
                await self._peers.send(leader_name, messages.Promote(client.member_id), Done)
                await client.refresh_status()
            return "catching up as a learner"
        if client.has_space_alarm:
            await client.clear_space_alarms()
        if not self._local.is_verified:
            await self._verifier.verify_start(client)
            self._stall_count = self._admission_count = self._copy_count = 0
            self._source_change_copy_count = 1
        return ""

    def _has_grace_period_elapsed(self) -> bool:
        return time.monotonic() > self._last_quorum_s + self._local.configuration.grace_period_s

    async def _request_admission(self, report: Report, leader_name: str) -> None:
        request = messages.Admit(self._local.configuration.local_member, None)
        if (state := report.raft_state) and not (report.marker or report.is_failing):
            request = messages.Admit(request.member, state.member_id, state.last_entry[1])
        elif self._copy_count >= self._source_change_copy_count:
            self._source_change_copy_count = 2 * self._copy_count
            request = messages.Admit(request.member, None, needs_other_source=True)
        reply = await self._peers.send(leader_name, request, messages.Message)
        if isinstance(reply, messages.Join):
            logger.warning("%s: joining as a new member, with an empty log", report.name)
            self._copy_count += 1
            new_ids = (
                None if await _can_resolve_hosts(reply.peer_urls.values()) else (reply.member_id, reply.cluster_id)
            )
            await self._local.start(report.start_token, reply.peer_urls, new_ids)
        elif isinstance(reply, messages.Resume):
            await self._local.raise_term(report.start_token, reply.term)
            await self._local.start(report.start_token)

    async def _coordinate_cold_start(self, names: tuple[str, ...]) -> None:
        cold_start = ColdStart(self._local.configuration, self._send_request)
        reports = await cold_start.stop_members(names)
        plan_start = partial(start_rules.plan_cold_start, has_grace_period_elapsed=self._has_grace_period_elapsed())
        plan = plan_start(self._get_report(), reports)
        for _ in names:  # Each copy brings at least one member up to date.
            if isinstance(plan, start_rules.CopyEntries):
                plan = plan_start(self._get_report(), await cold_start.copy_entries(plan))
            elif isinstance(plan, start_rules.CopyDatabase):
                plan = plan_start(self._get_report(), await cold_start.copy_database(plan))
        match plan:
            case start_rules.Wait():
                raise LogUnavailableError(plan.reason)
            case start_rules.StartMembers():
                await cold_start.start_members(plan)
            case start_rules.RejoinVoter():
                await cold_start.rejoin_voter(plan)
        self._last_cold_start_s = time.monotonic()

    async def _send_request(self, name: str, request: Request, reply_type: type[ReplyType]) -> ReplyType:
        if name != self._local.configuration.name:
            return await self._peers.send(name, request, reply_type)
        # The others wait for a coordinator, so a hung local disk must end its turn. The operation keeps its lock.
        operation = asyncio.shield(self.handle_request(self._local.epoch, request))
        try:
            async with asyncio.timeout(self._peers.operation_timeout_s):
                return cast(ReplyType, await operation)
        except TimeoutError:
            raise LogUnavailableError(f"the local disk did not complete {type(request).__name__} in time") from None

    async def _stop_for_cold_start(self) -> Report:
        if self._get_report().voter_id:
            raise LogUnavailableError("a quorum is running")
        self._last_cold_start_s = time.monotonic()
        self._cold_start_count += 1
        self._refusal_count = 0
        await self._local.stop()
        await self._local.refresh()
        return self._get_report()


async def _can_resolve_hosts(urls: Iterable[str]) -> bool:
    """A joining etcd member exits unless it can resolve every member's host, even that of a lost replica."""
    try:
        for url in urls:
            await asyncio.get_running_loop().getaddrinfo(urlsplit(url).hostname, None)
    except (OSError, UnicodeError):
        return False
    return True


def _compute_backoff_s(initial_s: float, attempt_count: int) -> float:
    return initial_s * (1 << min(attempt_count, MAX_DOUBLING_COUNT))
