"""The control loop of one replica: it observes, asks `start_rules` for the next step, and executes that step."""

import asyncio
import logging
import random
import time
from functools import partial
from typing import cast

from fedbandit.protocol.errors import FedbanditError
from fedbandit.replication.etcd import store
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError, Snapshot
from fedbandit.replication.supervisor import messages, start_rules
from fedbandit.replication.supervisor.cold_start import ColdStart
from fedbandit.replication.supervisor.fence import Fence
from fedbandit.replication.supervisor.leadership import measure_disk, transfer_leadership
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.membership import admit_member
from fedbandit.replication.supervisor.messages import Done, Reply, Report, Request
from fedbandit.replication.supervisor.peers import Peers, ReplyType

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
NO_LEADER_REASON = "the local etcd member is starting, or is cut off from a majority of the replicas"


class Supervisor:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._wait_reason = "starting"
        self._membership_lock = asyncio.Lock()
        self._fence = Fence(local, peers, self._membership_lock)
        self._last_quorum_s = time.monotonic()
        """When this replica or a peer last knew a leader."""
        self._last_progress_s = time.monotonic()
        """When this member last worked, or had no leader to follow."""
        self._last_cold_start_s = float("-inf")
        self._cold_start_count = 0
        self._stall_count = 0
        self._admission_count = 0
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
            return self._get_report()
        if sender_epoch != local.epoch:
            raise LogUnavailableError(f"it is in epoch {local.epoch}, not {sender_epoch}")
        match request:
            case messages.Stop():
                return await self._stop_for_cold_start()
            case messages.RaiseTerm():
                await local.raise_term(request.start_token, request.term)
                self._last_cold_start_s = time.monotonic()
            case messages.Start():
                await local.start(request.start_token)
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
                self._fence.reset_timer()
                async with self._membership_lock:
                    transfer = partial(transfer_leadership, local, self._peers)
                    return await admit_member(local.get_leader_client(), local.configuration.members, request, transfer)
            case messages.Promote():
                await local.get_leader_client().promote_learner(request.member_id)
            case messages.GetFingerprint():
                if local.client is None or not local.client.leader_id:
                    raise LogUnavailableError("it knows no leader")
                return messages.Fingerprint(await store.read_fingerprint(local.client, request.name))
        return Done()

    def _get_report(self) -> Report:
        return self._local.get_report(frozenset(self._peers.reports))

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
        leader_name = next((peer.name for peer in peers if peer.is_leader), None)
        if client is None or local.is_available or not (client.leader_id or leader_name):
            self._last_progress_s = now_s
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
                await self._request_admission(report, step.leader_name)
            case start_rules.CoordinateColdStart():
                if now_s < self._last_cold_start_s + cold_start_interval_s:
                    return self._wait_reason
                await self._coordinate_cold_start(step.names)
        return "starting"

    async def _advance_running_member(self, client: EtcdClient, leader_name: str | None) -> str:
        stall_timeout_s = _compute_backoff_s(INITIAL_STALL_TIMEOUT_S, self._stall_count)
        if time.monotonic() > self._last_progress_s + stall_timeout_s:
            self._stall_count += 1
            cause = f"etcd did not catch up with a running quorum in {stall_timeout_s:.0f} s"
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
            await self._verify_member(client)
            self._stall_count = self._admission_count = 0
        return ""

    def _has_grace_period_elapsed(self) -> bool:
        return time.monotonic() > self._last_quorum_s + self._local.configuration.grace_period_s

    async def _request_admission(self, report: Report, leader_name: str) -> None:
        member_id = report.raft_state.member_id if report.raft_state and not report.marker else None
        request = messages.Admit(self._local.configuration.local_member, member_id)
        reply = await self._peers.send(leader_name, request, messages.Message)
        if isinstance(reply, messages.Join):
            logger.warning("%s: joining as a new member, with an empty log", report.name)
            await self._local.start(report.start_token, joined_peer_urls=reply.peer_urls)
        elif isinstance(reply, messages.Resume):
            await self._local.raise_term(report.start_token, reply.term)
            await self._local.start(report.start_token)

    async def _coordinate_cold_start(self, names: tuple[str, ...]) -> None:
        cold_start = ColdStart(self._local.configuration, self._send_request)
        reports = await cold_start.stop_members(names)
        plan = start_rules.plan_cold_start(
            self._get_report(), reports, has_grace_period_elapsed=self._has_grace_period_elapsed()
        )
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
        return cast(ReplyType, await self.handle_request(self._local.epoch, request))

    async def _stop_for_cold_start(self) -> Report:
        if self._get_report().voter_id:
            raise LogUnavailableError("a quorum is running")
        self._last_cold_start_s = time.monotonic()
        self._cold_start_count += 1
        await self._local.stop()
        await self._local.refresh()
        return self._get_report()

    async def _verify_member(self, client: EtcdClient) -> None:
        """Before it serves, a member must have a snapshot and a database that agrees with a majority's."""
        directory, name = self._local.directory, self._local.configuration.name
        await asyncio.to_thread(directory.remove_marker)
        genesis_state = await asyncio.to_thread(directory.read_genesis)
        if genesis_state is not None and await store.read_commit_position(client) == 0:
            await store.save_snapshot(client, Snapshot(0, genesis_state))
        await store.write_barrier(client, name)
        self._last_progress_s = time.monotonic()
        # The member has applied its own barrier, so these reads need no round trip.
        expected = messages.Fingerprint(await store.read_local_fingerprint(client, name))
        majority = start_rules.get_majority(sum(not member.isLearner for member in await client.list_members()))
        replies = await self._peers.collect_replies(
            messages.GetFingerprint(name), messages.Fingerprint, lambda items: items.count(expected) + 1 >= majority
        )
        if replies.count(expected) + 1 < majority:
            # A barrier that timed out earlier may have committed since, so the local value is read again.
            is_stable = expected.value == await store.read_fingerprint(client, name)
            if is_stable and any(replies.count(reply) >= majority for reply in replies):
                self._local.record_failure(client, "the database differs from a majority's", is_damage=True)
            raise LogUnavailableError("waiting for a majority to confirm the local database")
        if not await store.has_snapshot(client):
            raise LogUnavailableError("waiting for the replica that has the genesis to store it")
        await asyncio.to_thread(directory.remove_genesis)
        await self._local.mark_verified(client)


def _compute_backoff_s(initial_s: float, attempt_count: int) -> float:
    return initial_s * (1 << min(attempt_count, MAX_DOUBLING_COUNT))
