"""Executes a start without a running quorum, as its coordinator."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any

from fedbandit.replication.configuration import ReplicationConfiguration
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor import messages
from fedbandit.replication.supervisor.membership import name_peer_urls
from fedbandit.replication.supervisor.messages import Done, Members, Message, Report, Request
from fedbandit.replication.supervisor.start_rules import (
    FORCE_ADVICE,
    CopyDatabase,
    CopyEntries,
    RejoinVoter,
    StartMembers,
    list_database_sources,
)

logger = logging.getLogger(__name__)


class ColdStart:
    def __init__(
        self,
        configuration: ReplicationConfiguration,
        send_request: Callable[[str, Request, type[Message]], Awaitable[Any]],
    ) -> None:
        self._configuration = configuration
        self._send_request = send_request
        self._reports: dict[str, Report] = {}

    async def stop_members(self, names: Sequence[str]) -> list[Report]:
        reports: list[Report] = await self._send_to_all(names, lambda _: messages.Stop(), Report)
        self._reports = {report.name: report for report in reports}
        return await self._confirm_reports()

    async def start_members(self, plan: StartMembers) -> None:
        await self._verify_logs(list_database_sources([self._reports[name] for name in plan.names]))
        logger.info("%s: no quorum is running; starting %s", self._configuration.name, ", ".join(plan.names))
        for term in plan.raised_terms:
            await self._raise_term(term)
        await self._send_to_all(plan.names, lambda name: messages.Start(self._get_token(name)), Done)
        await self._start_election(plan.names, plan.raised_terms)

    async def copy_entries(self, plan: CopyEntries) -> list[Report]:
        """Return all reports after the copy."""
        source = plan.source_name
        logger.info("%s: copying the last entries of %s to %s", self._configuration.name, source, plan.target_names)
        for term in plan.raised_terms:
            await self._raise_term(term)
        for name in plan.target_names:
            state = self._reports[name].raft_state
            index = state.commit_index if state else 0
            while True:
                request = messages.ReadEntries(self._get_token(source), index)
                batch = (await self._send_request(source, request, messages.Entries)).batch
                if not batch.entries:
                    break
                await self._send_request(name, messages.AppendEntries(self._get_token(name), batch), Done)
                index = batch.previous_entry[1] + len(batch.entries)
        return await self._confirm_reports()

    async def copy_database(self, plan: CopyDatabase) -> list[Report]:
        """Return all reports after the copy."""
        source, target, offset = plan.source_name, plan.target_name, 0
        await self._verify_logs([source])
        logger.warning("%s: copying the database of %s to %s", self._configuration.name, source, target)
        for term in plan.raised_terms:
            await self._raise_term(term)
        while True:
            request = messages.ReadLogImage(self._get_token(source), offset)
            content = (await self._send_request(source, request, messages.LogImagePart)).content
            await self._send_request(target, messages.WriteLogImage(self._get_token(target), offset, content), Done)
            if not content:
                return await self._confirm_reports()
            offset += len(content)

    async def rejoin_voter(self, plan: RejoinVoter) -> None:
        await self._verify_logs([plan.name])
        await self._send_request(plan.name, messages.Start(self._get_token(plan.name)), Done)
        members = (await self._send_request(plan.name, messages.GetMembers(), Members)).members
        lost_url = next(member.peer_urls[0] for member in members if member.id == plan.lost_id)
        names = [member.name for member in self._configuration.members if member.peer_url == lost_url]
        if not names or names[0] not in self._reports:
            raise LogUnavailableError(
                f"no quorum: {plan.name} has every record, but the only other voter was at {lost_url}, which is no "
                f"longer among the members. {FORCE_ADVICE}"
            )
        logger.warning("%s: %s rejoins %s with an empty log", self._configuration.name, names[0], plan.name)
        peer_urls = name_peer_urls(self._configuration.members, {item.id: item.peer_urls[0] for item in members})
        await self._send_request(names[0], messages.Rejoin(self._get_token(names[0]), peer_urls), Done)
        await self._start_election((plan.name, names[0]), ())

    async def _confirm_reports(self) -> list[Report]:
        """Unchanged tokens prove that all were stopped at the same time, and that no other coordinator's `Start` can
        still succeed on any of them."""
        reports: list[Report] = await self._send_to_all(self._reports, lambda _: messages.GetReport(), Report)
        if any(item.start_token != self._get_token(item.name) or item.is_running for item in reports):
            raise LogUnavailableError("another replica began a start at the same time")
        self._reports = {report.name: report for report in reports}
        return reports

    async def _verify_logs(self, names: Iterable[str]) -> None:
        await self._send_to_all(names, lambda name: messages.VerifyStoppedLog(self._get_token(name)), Done)

    async def _raise_term(self, term: int) -> None:
        await self._send_to_all(self._reports, lambda name: messages.RaiseTerm(self._get_token(name), term), Done)

    async def _start_election(self, names: Sequence[str], raised_terms: Sequence[int]) -> None:
        """Let the first of `names` campaign once all listen. If that fails, etcd's own timer starts the election."""
        terms = [report.raft_state.term for report in self._reports.values() if report.raft_state]
        with suppress(LogUnavailableError):
            await self._send_to_all(names, lambda _: messages.GetMembers(), Members)
            await self._send_request(names[0], messages.Campaign(max(1, *terms, *raised_terms)), Done)

    async def _send_to_all(
        self, names: Iterable[str], create_request: Callable[[str], Request], reply_type: type[Message]
    ) -> list[Any]:
        return await asyncio.gather(*(self._send_request(name, create_request(name), reply_type) for name in names))

    def _get_token(self, name: str) -> str:
        return self._reports[name].start_token
