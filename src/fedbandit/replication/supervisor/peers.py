"""The other replicas' supervisors, and their latest reports."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from fedbandit.replication.configuration import Member
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.control import ControlTransport
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import GetReport, Message, Propose, Report, Request

BUSY_POLL_INTERVAL_S = 0.15
# An available replica polls only to notice a higher epoch.
IDLE_POLL_INTERVAL_S = 5.0
# An absent one can return as an image from before the growth, which serves alone until it is polled.
ABSENT_POLL_INTERVAL_S = 0.5
# Stopping a member and admitting one each take several steps.
OPERATION_TIMEOUT_FACTOR = 4

ReplyType = TypeVar("ReplyType", bound=Message)


class Peers:
    def __init__(self, local: LocalMember, transport: ControlTransport) -> None:
        self._local = local
        self._transport = transport
        self._polls: dict[str, asyncio.Task[None]] = {}
        self._last_polls_s: dict[str, float] = {}
        self.reports: dict[str, Report] = {}
        self.errors: dict[str, str] = {}

    @property
    def names(self) -> list[str]:
        configuration = self._local.configuration
        return [member.name for member in configuration.members if member.name != configuration.name]

    @property
    def operation_timeout_s(self) -> float:
        return self._local.configuration.request_timeout_s * OPERATION_TIMEOUT_FACTOR

    @property
    def leader_name(self) -> str | None:
        """The replica whose member the local member follows, which can be this one."""
        client = self._local.client
        if client is None or not client.leader_id:
            return None
        if client.is_leader:
            return self._local.configuration.name
        return next((report.name for report in self.reports.values() if report.voter_id == client.leader_id), None)

    async def send(self, name: str, request: Request, reply_type: type[ReplyType]) -> ReplyType:
        configuration = self._local.configuration
        member = self._find_member(name)
        if member is None:
            raise LogUnavailableError(f"{name} is no longer a member")
        timeout_s = configuration.probe_timeout_s if isinstance(request, GetReport) else self.operation_timeout_s
        reply = await self._transport.send(member, self._local.epoch, request, timeout_s)
        if not isinstance(reply, reply_type):
            raise LogUnavailableError(f"{name} replied with {type(reply).__name__}; expected {reply_type.__name__}")
        return reply

    def post(self, name: str, proposal: Propose) -> bool:
        """Return whether `proposal` was sent. It may not arrive."""
        member = self._find_member(name)
        return member is not None and self._transport.post(member, self._local.epoch, proposal)

    async def collect_replies(
        self,
        request: Request,
        reply_type: type[ReplyType],
        is_complete: Callable[[list[ReplyType]], bool],
        extra_wait_s: float = 0.0,
    ) -> list[ReplyType]:
        """Send `request` to all peers. Return their replies once all have finished, or `extra_wait_s` after
        `is_complete` has accepted them."""
        replies: list[ReplyType] = []
        tasks = [asyncio.create_task(self.send(name, request, reply_type)) for name in self.names]
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    for reply in asyncio.as_completed(tasks):
                        with suppress(LogUnavailableError):
                            replies.append(await reply)
                            if timeout.when() is None and is_complete(replies):
                                timeout.reschedule(asyncio.get_running_loop().time() + extra_wait_s)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        return replies

    async def collect_reports(self) -> list[Report]:
        """Unlike `reports`, these are current."""
        return await self.collect_replies(GetReport(), Report, lambda _: False)

    def poll(self) -> None:
        """Request the reports that are due, in the background, so that an unreachable peer delays nothing."""
        now_s = time.monotonic()
        is_settled = self._local.is_available and self.leader_name is not None
        for name in self.names:
            settled_interval_s = ABSENT_POLL_INTERVAL_S if name in self.errors else IDLE_POLL_INTERVAL_S
            interval_s = settled_interval_s if is_settled else BUSY_POLL_INTERVAL_S
            if name not in self._polls and now_s >= self._last_polls_s.get(name, -interval_s) + interval_s:
                self._last_polls_s[name] = now_s
                self._polls[name] = asyncio.create_task(self._refresh_report(name))

    def close(self) -> None:
        for task in self._polls.values():
            task.cancel()
        self._transport.close()

    def _find_member(self, name: str) -> Member | None:
        return next((member for member in self._local.configuration.members if member.name == name), None)

    async def _refresh_report(self, name: str) -> None:
        try:
            self.reports[name] = await self.send(name, GetReport(is_serving=self._local.is_available), Report)
            self.errors.pop(name, None)
        except LogUnavailableError as error:
            self.reports.pop(name, None)
            self.errors[name] = str(error)
        finally:
            del self._polls[name]
