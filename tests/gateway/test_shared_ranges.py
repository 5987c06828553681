import asyncio
import random
import socket

from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.view import PatchPart, Section, compute_tag
from fedbandit.server.channel import Channel
from fedbandit.server.http import Response
from fedbandit.server.shared_ranges import SharedRanges, mark_larger_section, mark_shared_range

MODELS = [bytes([index]) * (2_200 + 200 * index) for index in range(5)]


def build_response(prefix, model):
    return mark_shared_range(Response(200, prefix + model + b"ledger"), model, compute_tag(model))


@given(st.lists(st.tuples(st.binary(max_size=80), st.sampled_from(MODELS))), st.integers(0, 12_000))
def test_receiver_restores_every_body_although_both_caches_evict(parts, max_bytes):
    sender, receiver = SharedRanges(max_bytes), SharedRanges(max_bytes)
    for response in (build_response(*each) for each in parts):
        sent = decode_message(encode_message(sender.remove_range(response)), Response)
        assert receiver.restore_range(sent) == response


def test_model_is_sent_once():
    sender, response = SharedRanges(), build_response(b"view", MODELS[4])
    assert [len(sender.remove_range(response).body) for _ in range(3)] == [3_010, 10, 10]


def test_each_part_of_a_patch_is_sent_once_if_it_is_larger_than_the_model():
    sender, receiver, sent_lengths = SharedRanges(), SharedRanges(), []
    patch, model = random.Random(0).randbytes(9_000), Section.from_bytes(MODELS[4])
    for offset, length in [(0, 4_000), (4_000, 4_000), (0, 5_000), (0, 2_900)] * 2:
        part = PatchPart(compute_tag(patch), len(patch), offset, patch[offset : offset + length])
        response = mark_larger_section(Response(200, model.encoded + part.data), model, part)
        sent_lengths.append(len((sent := sender.remove_range(response)).body))
        assert receiver.restore_range(sent).body == response.body
    assert sent_lengths == [7_000, 7_000, 8_000, 5_900, 3_000, 3_000, 3_000, 2_900]


def test_channel_splits_a_batch_at_the_frame_limit():
    async def send_batch():
        received = asyncio.Queue()
        sender, receiver = (
            Channel(bytes, print, max_sent_bytes=100),
            Channel(bytes, received.put_nowait, max_received_bytes=100),
        )
        for channel, connection in zip((sender, receiver), socket.socketpair(), strict=True):
            await channel.connect(connection)
        for message in messages:
            sender.send(message)
        result = [await received.get() for _ in messages]
        sender.close()
        await receiver.closed.wait()
        return result

    messages = [bytes(length) for length in range(90)]
    assert asyncio.run(asyncio.wait_for(send_batch(), 60)) == messages
