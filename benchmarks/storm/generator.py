"""The open-loop load generator: every store starts at its scheduled time, whatever happened to the others.

Timeouts, backoff and replica rotation are the real client's `Failover`.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import uvloop

from benchmarks.storm.connection import Connection
from benchmarks.storm.exchanges import Exchange
from fedbandit.client.failover import Failover
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import PENDING_HOLD_S, UploadReply
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.https import raise_file_limit

DUPLICATE_PROBABILITY = 0.1
DEADLINE_S = 120.0
"""A store gives up this long after its scheduled start."""


@dataclass(frozen=True)
class Load:
    replica_urls: Sequence[str]
    ca_certificate: str
    exchanges: Sequence[Exchange]
    window_s: float
    checks_digest: bool = True
    lost_reply_probability: float = 0.0


@dataclass
class LoadResult:
    """Times are Unix times. A store that gave up has no entry in `scheduled_s` and `finished_s`."""

    scheduled_s: list[float] = field(default_factory=list)
    finished_s: list[float] = field(default_factory=list)
    start_lags_s: list[float] = field(default_factory=list)
    error_counts: Counter[str] = field(default_factory=Counter)
    cpu_s: float = 0.0

    def add_result(self, other: "LoadResult") -> None:
        for name, value in vars(other).items():
            setattr(self, name, getattr(self, name) + value)


class _Generator:
    def __init__(self, load: Load, seed: int) -> None:
        self._load = load
        self._random_source = random.Random(seed)
        self._addresses = {url: (urlsplit(url).hostname, urlsplit(url).port) for url in load.replica_urls}
        self.result = LoadResult()

    async def run_stores(self, exchanges: Sequence[Exchange], start_s: float) -> None:
        schedule = sorted(start_s + self._random_source.uniform(0, self._load.window_s) for _ in exchanges)
        async with asyncio.TaskGroup() as tasks:
            for exchange, scheduled_s in zip(exchanges, schedule, strict=True):
                while (delay_s := scheduled_s - time.time()) > 0:
                    await asyncio.sleep(max(delay_s, 0.001))
                tasks.create_task(self._run_store(exchange, scheduled_s))

    async def _run_store(self, exchange: Exchange, scheduled_s: float) -> None:
        self.result.start_lags_s.append(time.time() - scheduled_s)
        failover = Failover(self._load.replica_urls, self._random_source, clock_scale=1.0)
        is_granted = False
        while (attempt_s := time.time()) < scheduled_s + DEADLINE_S:
            retry_after_s = 0.0
            try:
                with contextlib.closing(Connection(failover.timeout_s)) as connection:
                    await connection.connect(*self._addresses[failover.replica_url], self._load.ca_certificate)
                    if not is_granted:
                        await self._post(connection, exchange.reserve_request)
                        is_granted = True
                    connection.timeout_s += PENDING_HOLD_S if exchange.increment.envelope else 0.0
                    self._check_replies(exchange, await self._post(connection, exchange.upload_request))
                    self.result.scheduled_s.append(scheduled_s)
                    self.result.finished_s.append(time.time())
                    return
            except OSError as error:
                self.result.error_counts[type(error).__name__] += 1
            except RefusedError as error:
                if not error.refusal.code.is_retryable:
                    raise
                self.result.error_counts[error.refusal.code.value] += 1
                retry_after_s = error.refusal.retry_after_s or 0.0
            await asyncio.sleep(failover.record_failure(time.time() - attempt_s, retry_after_s))

    async def _post(self, connection: Connection, request: bytes) -> list[bytes]:
        """Send `request` once, or twice with `DUPLICATE_PROBABILITY`, and return the replies."""
        replies = []
        for _ in range(1 + (self._random_source.random() < DUPLICATE_PROBABILITY)):
            sent_s = time.time()
            status, body = await connection.post(request)
            if self._random_source.random() < self._load.lost_reply_probability:
                await asyncio.sleep(sent_s + connection.timeout_s - time.time())
                raise TimeoutError
            while status == RefusalCode.PENDING.http_status:
                await asyncio.sleep(decode_message(body, Refusal).retry_after_s)
                status, body = await connection.post(request)
            if status != 200:
                raise RefusedError(decode_message(body, Refusal))
            replies.append(body)
        return replies

    def _check_replies(self, exchange: Exchange, bodies: list[bytes]) -> None:
        replies = [decode_message(body, UploadReply) for body in bodies]
        for reply in replies:
            if (
                reply.acknowledgement != replies[0].acknowledgement
                or reply.view.version < reply.acknowledgement.merged_version
                or reply.view.estimates is None
                or (self._load.checks_digest and reply.acknowledgement.digest != exchange.digest)
            ):
                raise AssertionError(f"store {exchange.increment.store_id} got a wrong reply: {reply}")


def _run_process(load: Load, index: int, cpus: Sequence[int], pipe) -> None:
    os.sched_setaffinity(0, cpus)
    gc.disable()
    raise_file_limit()
    generator = _Generator(load, seed=index)
    exchanges = load.exchanges[index :: len(cpus)]
    pipe.send(None)
    start_s = pipe.recv()
    cpu_start_s = time.process_time()
    uvloop.run(generator.run_stores(exchanges, start_s))
    generator.result.cpu_s = time.process_time() - cpu_start_s
    pipe.send(generator.result)


def run_load(
    load: Load,
    cpus: Sequence[int],
    on_start: Callable[[], None] = lambda: None,
    on_finish: Callable[[], None] = lambda: None,
    start_s: float | None = None,
) -> LoadResult:
    """Run one generator process per CPU, and call the callbacks just before the first store and after the last."""
    context = multiprocessing.get_context("fork")
    pipes, processes = [], []
    try:
        for index in range(len(cpus)):
            pipe, child_pipe = context.Pipe()
            processes.append(context.Process(target=_run_process, args=(load, index, cpus, child_pipe), daemon=True))
            processes[-1].start()
            child_pipe.close()
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        start_s = start_s or time.time() + 0.3
        for pipe in pipes:
            pipe.send(start_s)
        time.sleep(max(0.0, start_s - 0.02 - time.time()))
        on_start()
        result = LoadResult()
        for pipe in pipes:
            result.add_result(pipe.recv())
        on_finish()
        return result
    finally:
        for process in processes:
            process.kill()
            process.join()
