import asyncio

from fedbandit.server.hold_batches import BATCH_SIZE, HoldBatches
from fedbandit.server.thread_activity import ThreadActivity


def create_batches(write_count, call_count, hold_count):
    """Return them with that much work, and the list to which each piece of it appends its kind."""

    def forward_holds():
        while events.count("forward") < hold_count and batches.take_slot():
            events.append("forward")

    events, batches = [], HoldBatches(lambda download, response: events.append("write"), forward_holds)
    for _ in range(call_count):
        batches.defer_call(lambda: events.append("call"))
    for index in range(write_count):
        batches.add_write(index, None)
    return batches, events


def test_writes_go_first_and_holds_get_the_rest_of_a_batch():
    batches, events = create_batches(BATCH_SIZE + 10, BATCH_SIZE, BATCH_SIZE)
    batches.process_batch()
    assert events == ["write"] * BATCH_SIZE
    batches.process_batch()
    assert events[BATCH_SIZE:] == ["write"] * 10 + ["forward"] * (BATCH_SIZE - 10) + ["call"] * (BATCH_SIZE - 10)


def test_all_work_ends_although_the_https_thread_is_never_idle(monkeypatch):
    async def run_batches():
        task = asyncio.create_task(batches.run())
        async with asyncio.timeout(120):
            while len(events) < sum(counts):
                await asyncio.sleep(0.01)
        task.cancel()

    monkeypatch.setattr(ThreadActivity, "is_idle", lambda self: False)
    batches, events = create_batches(*(counts := (2 * BATCH_SIZE, BATCH_SIZE + 1, 4 * BATCH_SIZE + 1)))
    asyncio.run(run_batches())
    assert tuple(map(events.count, ("write", "call", "forward"))) == counts
