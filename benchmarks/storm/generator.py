"""The open-loop load generator: every store starts at its scheduled time, whatever happened to the others.

Timeouts, hedging, backoff and replica rotation are the real client's `Failover` and `HedgedRequest`.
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
from typing import NamedTuple

import uvloop

from benchmarks.storm.exchanges import Exchange, encode_upload
from benchmarks.storm.link import Link
from benchmarks.storm.sections import StoreSections
from fedbandit.client.sync.failover import Failover
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import PENDING_HOLD_S, UploadReply
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.protocol.view import View
from fedbandit.server.https import raise_file_limit

DUPLICATE_PROBABILITY = 0.1


@dataclass(frozen=True)
class Load:
    replica_urls: Sequence[str]
    ca_certificate: str
    exchanges: Sequence[Exchange]
    window_s: float
    checks_digest: bool = True
    lost_reply_probability: float = 0.0
    is_hedging: bool = True
    first_url_share: float | None = None
    deadline_s: float = 120.0
    """A store gives up this long after its scheduled start."""

    async def run_share(self, index: int, share_count: int, start_s: float) -> "LoadResult":
        exchanges = self.exchanges[index::share_count]
        generator = _Generator(self, seed=exchanges[0].digest if exchanges else b"")
        await generator.run_stores(exchanges, start_s)
        return generator.result


class Summable:
    def add_result(self, other: "Summable") -> None:
        for name, value in vars(other).items():
            setattr(self, name, getattr(self, name) + value)


class ExchangeRecord(NamedTuple):
    """The Unix times at which the exchange was due and at which each of `PHASES` ended."""

    scheduled_s: float
    started_s: float
    connected_s: float
    secured_s: float
    granted_s: float
    finished_s: float
    hedge_count: int
    failure_count: int
    first_url: str
    reply_url: str


PHASES = ("generator_lag", "tcp_handshake", "tls_handshake", "reservation", "upload")


@dataclass
class LoadResult(Summable):
    """A store that gave up has no record."""

    records: list[ExchangeRecord] = field(default_factory=list)
    error_counts: Counter[str] = field(default_factory=Counter)
    cpu_s: float = 0.0


def create_failover(urls: Sequence[str], random_source: random.Random, first_url_share: float | None) -> Failover:
    """`first_url_share` of the stores start at `urls[0]`. With None, each URL gets the same share."""
    failover = Failover(urls, random_source, clock_scale=1.0)
    if first_url_share is not None and len(urls) > 1:
        is_first = random_source.random() < first_url_share
        failover.set_learned_urls([urls[0] if is_first else random_source.choice(urls[1:])])
    return failover


class _Generator:
    def __init__(self, load: Load, seed: bytes) -> None:
        self._load = load
        self._random_source = random.Random(seed)
        self.result = LoadResult()

    async def run_stores(self, exchanges: Sequence[Exchange], start_s: float) -> None:
        schedule = sorted(start_s + self._random_source.uniform(0, self._load.window_s) for _ in exchanges)
        async with asyncio.TaskGroup() as tasks:
            for exchange, scheduled_s in zip(exchanges, schedule, strict=True):
                while (delay_s := scheduled_s - time.time()) > 0:
                    await asyncio.sleep(max(delay_s, 0.001))
                tasks.create_task(self._run_store(exchange, scheduled_s))

    async def _run_store(self, exchange: Exchange, scheduled_s: float) -> None:
        started_s = time.time()
        failover = create_failover(self._load.replica_urls, self._random_source, self._load.first_url_share)
        load, counts = self._load, self.result.error_counts
        link = Link(
            load.replica_urls,
            load.ca_certificate,
            self._random_source,
            counts,
            load.lost_reply_probability,
            load.is_hedging,
        )
        granted_s, hold_s = 0.0, PENDING_HOLD_S if exchange.increment.envelope else 0.0
        first_url, failure_count = failover.replica_url, 0
        upload, sections = exchange.upload_request, StoreSections(exchange.known)
        while (attempt_s := time.time()) < scheduled_s + load.deadline_s:
            retry_after_s = 0.0
            try:
                with contextlib.closing(link):
                    if not granted_s:
                        await self._post(link, failover, exchange.reserve_request)
                        granted_s = attempt_s = time.time()
                    view = self._check_replies(exchange, sections, await self._post(link, failover, upload, hold_s))
                    while view.lacks_catalogue or view.lacks_estimates:  # The same request fetches the rest.
                        sections.receive_view(view)
                        counts["incomplete_view"] += 1
                        upload, attempt_s = (
                            encode_upload(exchange.increment, exchange.token, sections.known),
                            time.time(),
                        )
                        view = self._check_replies(exchange, sections, await self._post(link, failover, upload, hold_s))
                    times_s = scheduled_s, started_s, link.connected_s, link.secured_s, granted_s, time.time()
                    record = ExchangeRecord(*times_s, link.hedge_count, failure_count, first_url, link.reply_url)
                    self.result.records.append(record)
                    return
            except OSError as error:
                self.result.error_counts[type(error).__name__] += 1
            except RefusedError as error:
                if not error.refusal.code.is_retryable:
                    raise
                self.result.error_counts[error.refusal.code.value] += 1
                retry_after_s = error.refusal.retry_after_s or 0.0
            failure_count += 1
            await asyncio.sleep(failover.record_failure(time.time() - attempt_s, retry_after_s))

    async def _post(self, link: Link, failover: Failover, request: bytes, hold_s: float = 0.0) -> list[bytes]:
        """Send `request` once, or twice with `DUPLICATE_PROBABILITY`, and return the replies."""
        replies = []
        for _ in range(1 + (self._random_source.random() < DUPLICATE_PROBABILITY)):
            sent_s, arguments = time.time(), (failover.replica_url, request, failover.timeout_s + hold_s, hold_s > 0)
            status, body = await link.post(*arguments)
            while status == RefusalCode.PENDING.http_status:
                await asyncio.sleep(decode_message(body, Refusal).retry_after_s)
                status, body = await link.post(*arguments)
            if status != 200:
                raise RefusedError(decode_message(body, Refusal))
            failover.record_success(time.time() - sent_s - hold_s)
            replies.append(body)
        return replies

    def _check_replies(self, exchange: Exchange, sections: StoreSections, bodies: list[bytes]) -> View:
        """Return the last view."""
        replies = [decode_message(body, UploadReply) for body in bodies]
        for reply in replies:
            if (
                reply.acknowledgement != replies[0].acknowledgement
                or reply.view.version < reply.acknowledgement.merged_version
                or not (reply.view.estimates is not None or reply.view.lacks_estimates or sections.known.estimates_tag)
                or (self._load.checks_digest and reply.acknowledgement.digest != exchange.digest)
            ):
                raise AssertionError(f"store {exchange.increment.store_id} got a wrong reply: {reply}")
        return replies[-1].view


def _run_process(load, index: int, cpus: Sequence[int], pipe) -> None:
    os.sched_setaffinity(0, cpus)
    gc.disable()  # A collection would stop thousands of stores for half a second.
    raise_file_limit()
    pipe.send(None)
    start_s = pipe.recv()
    cpu_start_s = time.process_time()
    result = uvloop.run(load.run_share(index, len(cpus), start_s))
    result.cpu_s = time.process_time() - cpu_start_s
    pipe.send(result)


def run_load(
    load,
    cpus: Sequence[int],
    on_start: Callable[[], None] = lambda: None,
    start_s: float | None = None,
):
    """Sum `load.run_share` over one process per CPU. `on_start` runs just before the first store."""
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
        result = pipes[0].recv()
        for pipe in pipes[1:]:
            result.add_result(pipe.recv())
        return result
    finally:
        for process in processes:
            process.kill()
            process.join()
