"""A masked upload is held for its cohort, and a held request is no load."""

import asyncio
import os
import socket
from types import SimpleNamespace
from unittest.mock import Mock

from fedbandit.coordinator.aggregation.holding import MAX_HELD_COUNT, HeldUploads
from fedbandit.protocol.increment import compute_digest
from fedbandit.server.channel import Channel
from fedbandit.server.core_link import LocalCoreLink
from fedbandit.server.http import HELD_RESPONSE, Response
from fedbandit.server.ingress import MAX_FORWARDED_COUNT, Ingress
from tests.aggregator.harness import MASK, InMemoryAggregator, merge_pending
from tests.coordinator.harness import InMemoryCoordinator, seal_increment

TIMEOUT_S = 60


def create_held_uploads(hold_s):
    """Return a coordinator with one pending increment, its digest, and `HeldUploads` on that coordinator's state."""
    coordinator, sealed = InMemoryCoordinator(), seal_increment("a", 1, mask=MASK)
    coordinator.exchange(sealed)
    group_commit = SimpleNamespace(
        replicated=SimpleNamespace(machine=coordinator), wait_for_next_entry=lambda: asyncio.sleep(0.001)
    )
    return coordinator, compute_digest(sealed.sealed_bytes), HeldUploads(group_commit, hold_s)


def test_upload_is_answered_when_its_cohort_is_merged_and_not_before():
    async def hold_and_merge():
        coordinator, digest, held_uploads = create_held_uploads(hold_s=10 * TIMEOUT_S)
        task = asyncio.create_task(held_uploads.run())
        pending_answered, other_answered = asyncio.Event(), asyncio.Event()
        held_uploads.hold_upload(digest, pending_answered.set)
        held_uploads.hold_upload(b"not pending", other_answered.set)
        await asyncio.wait_for(other_answered.wait(), TIMEOUT_S)
        assert not pending_answered.is_set()
        await asyncio.to_thread(merge_pending, coordinator, InMemoryAggregator())
        await asyncio.wait_for(pending_answered.wait(), TIMEOUT_S)
        assert not held_uploads.can_hold(digest)
        task.cancel()

    asyncio.run(hold_and_merge())


def test_holds_are_bounded_in_number_and_in_time():
    async def fill_and_expire():
        _, digest, held_uploads = create_held_uploads(hold_s=0.01)
        answers = asyncio.Queue()
        while held_uploads.can_hold(digest):
            held_uploads.hold_upload(digest, lambda: answers.put_nowait(True))
        task = asyncio.create_task(held_uploads.run())
        async with asyncio.timeout(TIMEOUT_S):
            for _ in range(MAX_HELD_COUNT):
                await answers.get()
        assert answers.empty() and held_uploads.can_hold(digest)
        task.cancel()

    asyncio.run(fill_and_expire())


def test_worker_does_not_count_held_requests_as_queued():
    async def forward_and_hold():
        statuses, request_ids = asyncio.Queue(), asyncio.Queue()
        link = LocalCoreLink(os.getpid())
        ingress = Ingress({"/": lambda token_hash, body: body}, link, worker_count=1)
        core = Channel(tuple[int, bytes], lambda message: request_ids.put_nowait(message[0]))
        for channel, connection in zip((link.channel, core), socket.socketpair(), strict=True):
            await channel.connect(connection)
        protocol = Mock(["write_bytes"], write_bytes=lambda status, headers, body: statuses.put_nowait(status))

        def send_request(index):
            scope = SimpleNamespace(path="/", method="POST", headers={"authorization": f"Bearer {index}"})
            ingress.handle_request(protocol, scope, b"")

        for index in range(MAX_FORWARDED_COUNT + 1):
            send_request(index)
        assert ingress.get_queue_share() > 1 and statuses.get_nowait() == 503
        held_ids = [await request_ids.get() for _ in range(MAX_FORWARDED_COUNT)]
        for request_id in held_ids:
            core.send((request_id, HELD_RESPONSE))
        core.send((held_ids[0], Response(200)))
        assert await statuses.get() == 200
        assert ingress.get_held_count() == MAX_FORWARDED_COUNT - 1
        send_request("a")
        send_request("b")
        assert statuses.empty() and ingress.get_queue_share() < 0.01
        core.close()
        await link.channel.closed.wait()

    asyncio.run(asyncio.wait_for(forward_and_hold(), TIMEOUT_S))
