"""The leader's part in admitting a stopped member, and in fencing an absent one.

Invariant: a voter is removed only from an odd number of voters, so the size of a quorum never shrinks.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any

from fedbandit.replication.configuration import Member, format_address
from fedbandit.replication.etcd import store
from fedbandit.replication.etcd.client import BUSY_POLL_INTERVAL_S, EtcdClient
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.messages import Admit, Join, Resume

# Not valid member names.
FENCE_BARRIER_NAME = "@fence"
ADMISSION_BARRIER_NAME = "@admission"
UNREACHABLE_PORT = 0


async def admit_member(
    client: EtcdClient,
    members: Sequence[Member],
    request: Admit,
    transfer_leadership: Callable[[], Awaitable[None]],
    verify_database: Callable[[], Awaitable[None]],
    require_learner_timeout: Callable[[str], Awaitable[None]],
) -> Resume | Join:
    """Let the member resume if its ID is still valid, and otherwise replace it with a learner.

    `require_learner_timeout` raises LogUnavailableError while the learner at a peer URL may keep the member waiting.
    """
    if request.member not in members:
        raise LogUnavailableError(f"{request.member} is not among its members; update its configuration")
    # Whoever is elected after this barrier began its campaign after the member stopped, without its forgotten votes.
    previous_term = await store.write_barrier(client, ADMISSION_BARRIER_NAME)
    etcd_members = await client.list_members()
    if not any(request.member_id == item.ID and request.member.peer_url in item.peerURLs for item in etcd_members):
        await _remove_other_learner(client, members, request.member, require_learner_timeout)
        await verify_database()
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


async def promote_learner(client: EtcdClient, member_id: int) -> None:
    """A learner whose removal is recorded must not become a voter, whom that removal would then remove."""
    pending = (await _read_removal(client))[2]
    if pending and member_id == pending.ID and pending.isLearner:
        await client.remove_member(member_id)
        raise LogUnavailableError("the learner was removed, so that another replica can copy the log")
    await client.promote_learner(member_id)


async def fence_member(client: EtcdClient, follower_id: int) -> None:
    """Reduce three voters to the leader and `follower_id`, so that both hold every later commit."""
    removal, etcd_members = await finish_removal(client)
    voters = {item.ID: item for item in etcd_members if not item.isLearner}
    absent_ids = voters.keys() - {client.member_id, follower_id}
    if len(voters) != len(absent_ids) + 2 or len(absent_ids) > 1:
        raise LogUnavailableError("the membership changed before the fence")
    for member_id in absent_ids:
        await _remove_member(client, removal, member_id)
    # This marker changes nothing. Every log that is as new as a committed marker knows that the removal is committed.
    await client.update_member(client.member_id, voters[client.member_id].peerURLs)
    await store.write_barrier(client, FENCE_BARRIER_NAME)  # etcd stores a commit index only with a later entry.


def name_peer_urls(members: Sequence[Member], peer_urls: Mapping[int, str]) -> dict[str, str]:
    """Replace each member ID by the configured name of its address, or by a placeholder."""
    names = {member.peer_url: member.name for member in members}
    return {names.get(url, f"@{member_id:x}"): url for member_id, url in peer_urls.items()}


async def _remove_other_learner(
    client: EtcdClient,
    members: Sequence[Member],
    member: Member,
    require_learner_timeout: Callable[[str], Awaitable[None]],
) -> None:
    """etcd permits one learner, so this must precede the removal of the member's previous voter."""
    removal, etcd_members = await finish_removal(client)
    if learner := next((item for item in etcd_members if item.isLearner), None):
        if learner.peerURLs[0] in {item.peer_url for item in members if item != member}:
            await require_learner_timeout(learner.peerURLs[0])
        await _remove_member(client, removal, learner.ID)


async def _replace_member(client: EtcdClient, members: Sequence[Member], member: Member) -> Join:
    removal, etcd_members = await finish_removal(client)
    if any(item.isLearner for item in etcd_members):
        raise LogUnavailableError("another replacement began at the same time")
    if previous := _find_previous_member(etcd_members, members, member):
        if client.member_id == previous.ID:
            raise LogUnavailableError("its own address is not among its members; restart it")
        # With an even count, the member fills the vacancy of an interrupted replacement, and the next one removes
        # `previous`. etcd requires unique addresses.
        if len(etcd_members) % 2:
            await _remove_member(client, removal, previous.ID)
        elif member.peer_url in previous.peerURLs:
            await client.update_member(previous.ID, [f"https://{format_address(member.host, UNREACHABLE_PORT)}"])
    etcd_members = await client.add_learner(member.peer_url)
    peer_urls = name_peer_urls(members, {item.ID: item.peerURLs[0] for item in etcd_members})
    return Join(
        peer_urls, next(item.ID for item in etcd_members if member.peer_url in item.peerURLs), client.cluster_id
    )


async def finish_removal(client: EtcdClient) -> tuple[Any, list[Any]]:
    """Return the record of the last removal, and the members after it.

    A removal is recorded first and completed before the next, so that two supervisors cannot both remove a voter.
    """
    removal, etcd_members, pending = await _read_removal(client)
    if pending:
        await client.remove_member(pending.ID)
        etcd_members.remove(pending)
    return removal, etcd_members


async def has_pending_removal(client: EtcdClient) -> bool:
    return (await _read_removal(client))[2] is not None


async def _read_removal(client: EtcdClient) -> tuple[Any, list[Any], Any | None]:
    """Return the record of the last removal, the members, and the one among them that it names."""
    removal = await client.read(store.REMOVAL_KEY)
    etcd_members = await client.list_members()
    pending = next((item for item in etcd_members if removal and removal.value == b"%d" % item.ID), None)
    return removal, etcd_members, pending


async def _remove_member(client: EtcdClient, previous_removal: Any, member_id: int) -> None:
    if not await client.compare_and_put(store.REMOVAL_KEY, previous_removal, b"%d" % member_id):
        raise LogUnavailableError("another replacement began at the same time")
    await client.remove_member(member_id)


def _find_previous_member(etcd_members: list[Any], members: Sequence[Member], member: Member) -> Any | None:
    """Return the etcd member at this address, or else one at an address that is no longer configured."""
    configured_urls = {item.peer_url for item in members}
    same_address = [item for item in etcd_members if member.peer_url in item.peerURLs]
    obsolete = [item for item in etcd_members if configured_urls.isdisjoint(item.peerURLs)]
    obsolete.sort(key=lambda item: item.name != member.name)
    return next(iter(same_address + obsolete), None)
