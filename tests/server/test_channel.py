"""Attachments, between two channels on a socket pair."""

import asyncio
import os
import socket

import pytest

from fedbandit.protocol.errors import ProtocolError
from fedbandit.server.channel import PART_BYTES, Channel

TIMEOUT_S = 30


def run_with_channels(scenario):
    async def run_scenario():
        received, ends = asyncio.Queue(), socket.socketpair()
        sender = Channel(str, print)
        receiver = Channel(str, lambda message: received.put_nowait((message, b"".join(receiver.attachment))))
        await asyncio.gather(sender.connect(ends[0]), receiver.connect(ends[1]))
        async with asyncio.timeout(TIMEOUT_S):
            await scenario(sender, receiver, received)
        sender.close()
        receiver.close()

    asyncio.run(run_scenario())


@pytest.mark.parametrize("byte_count", [0, 1, PART_BYTES, 3 * PART_BYTES + 1])
def test_each_message_gets_only_its_own_attachment(byte_count):
    async def scenario(sender, receiver, received):
        attachments = {name: os.urandom(byte_count) for name in "ab"}
        sender.send("before")
        await asyncio.gather(*(sender.send_with_attachment(*item) for item in attachments.items()))
        sender.send("after")
        assert [await received.get() for _ in range(4)] == [("before", b""), *attachments.items(), ("after", b"")]

    run_with_channels(scenario)


def test_messages_pass_an_attachment_and_a_cancelled_one_leaves_no_parts():
    async def scenario(sender, receiver, received):
        transfer = asyncio.create_task(sender.send_with_attachment("cancelled", bytes(200 * PART_BYTES)))
        await asyncio.sleep(0)
        sender.send("small")
        assert await received.get() == ("small", b"")
        assert transfer.cancel()
        await sender.send_with_attachment("next", b"")
        assert await received.get() == ("next", b"")

    run_with_channels(scenario)


def test_sender_waits_for_a_receiver_that_does_not_read_until_that_closes():
    async def scenario(sender, receiver, received):
        receiver._transport.pause_reading()
        transfer = asyncio.create_task(sender.send_with_attachment("large", bytes(200 * PART_BYTES)))
        for _ in range(1_000):
            await asyncio.sleep(0)
        assert not transfer.done() and sender._transport.get_write_buffer_size() <= 2 * PART_BYTES
        receiver.close()
        await transfer

    run_with_channels(scenario)


def test_channel_with_a_limit_refuses_an_attachment():
    async def receive_part():
        Channel(str, print, max_received_bytes=1_000).data_received((1 << 30 | 1).to_bytes(4) + b"x")

    with pytest.raises(ProtocolError, match="the limit is 1000"):
        asyncio.run(receive_part())
