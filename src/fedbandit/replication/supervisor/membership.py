"""The leader's part in admitting a stopped member.

Invariant: a voter is removed only from an odd number of voters, so the size of a quorum never shrinks.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any

from fedbandit.replication.configuration import Member
from fedbandit.replication.etcd import store
from fedbandit.replication.etcd.client import BUSY_POLL_INTERVAL_S, EtcdClient
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.messages import Admit, Join, Resume

# Not a valid member name.
ADMISSION_BARRIER_NAME = "@admission"


async def admit_member(
    client: EtcdClient, members: Sequence[Member], request: Admit, transfer_leadership: Callable[[], Awaitable[None]]
) -> Resume | Join:
    """Let the member resume if its ID is still valid, and otherwise replace it with a learner."""
    if request.member not in members:
        raise LogUnavailableError(f"{request.member} is not among its members; update its configuration")
    # Whoever is elected after this barrier began its campaign after the member stopped, without its forgotten votes.
    previous_term = await store.write_barrier(client, ADMISSION_BARRIER_NAME)
    etcd_members = await client.list_members()
    if not any(request.member_id == item.ID and request.member.peer_url in item.peerURLs for item in etcd_members):
        return await _replace_member(client, members, request.member)
    # A leader remembers how much of the log each follower had. A new one asks again.
    await transfer_leadership()
    return Resume(await _commit_barrier_after(client, previous_term))


async def _commit_barrier_after(client: EtcdClient, previous_term: int) -> int:
    """Return the barrier's term. The election cancels the first attempts, and a refusal would repeat the transfer."""
    deadline_s = time.monotonic() + client.timeout_s
    while time.monotonic() < deadline_s:
        with suppress(LogUnavailableError):
            if (term := await store.write_barrier(client, ADMISSION_BARRIER_NAME)) > previous_term:
                return term
        await asyncio.sleep(BUSY_POLL_INTERVAL_S)
    raise LogUnavailableError(f"no barrier committed in a term after {previous_term}")


async def _replace_member(client: EtcdClient, members: Sequence[Member], member: Member) -> Join:
    # A removal is recorded first and completed before the next, so that two supervisors cannot both remove a voter.
    removal = await client.read(store.REMOVAL_KEY)
    etcd_members = await client.list_members()
    if pending := [item for item in etcd_members if removal and removal.value == b"%d" % item.ID]:
        await client.remove_member(pending[0].ID)
        etcd_members.remove(pending[0])
    if previous := _find_previous_member(etcd_members, members, member):
        if client.member_id == previous.ID:
            raise LogUnavailableError("its own address is not among its members; restart it")
        voter_count = sum(not item.isLearner for item in etcd_members)
        if not previous.isLearner and voter_count % 2 == 0:
            raise LogUnavailableError("another replica is being replaced or added, and must finish first")
        if not await client.compare_and_put(store.REMOVAL_KEY, removal, b"%d" % previous.ID):
            raise LogUnavailableError("another replacement began at the same time")
        await client.remove_member(previous.ID)
    names = {item.peer_url: item.name for item in members}
    etcd_members = await client.add_learner(member.peer_url)
    return Join({names.get(item.peerURLs[0], f"@{item.ID:x}"): item.peerURLs[0] for item in etcd_members})


def _find_previous_member(etcd_members: list[Any], members: Sequence[Member], member: Member) -> Any | None:
    """Return the etcd member at this address, or else one at an address that is no longer configured."""
    configured_urls = {item.peer_url for item in members}
    same_address = [item for item in etcd_members if member.peer_url in item.peerURLs]
    obsolete = [item for item in etcd_members if configured_urls.isdisjoint(item.peerURLs)]
    obsolete.sort(key=lambda item: (not item.isLearner, item.name != member.name))
    return next(iter(same_address + obsolete), None)
