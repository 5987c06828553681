import asyncio
import gc

import pytest

from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError


def test_failed_connection_leaves_no_timer_to_the_garbage_collector(tmp_path):
    """A collection can run on any thread, and uvloop crashes if two threads change its timers."""
    timers = []

    class RecordingLoop(asyncio.SelectorEventLoop):
        def call_at(self, *arguments, **options):
            timers.append(super().call_at(*arguments, **options))
            return timers[-1]

    async def list_active_timers():
        client = EtcdClient(str(tmp_path / "missing"), timeout_s=3_600)
        with pytest.raises(LogUnavailableError):
            await client.read_local(b"key")
        await client.close()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
        return [timer for timer in timers if not timer.cancelled()]

    gc.disable()
    try:
        with asyncio.Runner(loop_factory=RecordingLoop) as runner:
            assert runner.run(list_active_timers()) == []
    finally:
        gc.enable()
    assert timers
