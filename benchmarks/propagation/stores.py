"""Stores that only download, on the real client's `DownloadSchedule`, `Failover` and snapshot grid."""

import asyncio
import functools
import gc
import math
import random
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from benchmarks.storm.chain import Chain
from benchmarks.storm.connection import encode_request
from benchmarks.storm.exchanges import build_known_sections
from benchmarks.storm.generator import Summable, create_failover
from benchmarks.storm.link import Link
from benchmarks.storm.sections import StoreSections
from fedbandit.client.background.engine import PERSIST_INTERVAL_REAL_S
from fedbandit.client.sync.download_schedule import DownloadSchedule
from fedbandit.client.sync.exchanger import HEARTBEAT_GRACE_REAL_S, HOLD_GRACE_REAL_S, KEEP_ALIVE_REAL_S
from fedbandit.privacy.padding import find_next_slot_s
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import VIEW_PATH, HeldViewReply, ViewRequest
from fedbandit.protocol.view import ViewVersion

INTERVAL_JITTER = 0.3
SAMPLE_INTERVAL_S = 0.02
POLL_INTERVAL_S = 0.003


class StoreRecord(NamedTuple):
    """Unix times."""

    catalogue_arrivals_s: list[float]
    model_arrivals_s: list[float]
    outages: list[tuple[float, float]]
    """From a failed request until the next view, or infinity."""
    change_counts: list[int]
    """For each catalogue, how many changes of the operator it includes."""


@dataclass
class WatchResult(Summable):
    stores: list[StoreRecord] = field(default_factory=list)
    event_counts: Counter[str] = field(default_factory=Counter)
    cpu_s: float = 0.0
    loop_samples: list[np.ndarray] = field(default_factory=list)
    """For each process, rows of a Unix time, its event loop's lag then, and its CPU time, in seconds."""


@dataclass(frozen=True)
class WatchLoad:
    chain: Chain
    store_ids: Sequence[str]
    window_s: float
    """In which the stores connect."""
    duration_s: float
    interval_s: float
    """What the learner would suggest."""
    can_hold: bool
    is_model_early: bool = True
    first_url_share: float | None = None

    async def run_share(self, index: int, share_count: int, start_s: float) -> WatchResult:
        result, random_source = WatchResult(), random.Random(f"{self.store_ids[0]} {index}")
        store_tasks, samples = [], []
        gc.disable()  # A collection would stop thousands of stores for half a second.
        async with asyncio.TaskGroup() as tasks:
            store_tasks.append(tasks.create_task(_poll_sockets()))
            for store_id in self.store_ids[index::share_count]:
                result.stores.append(record := StoreRecord([], [], [], []))
                first_s = start_s + random_source.uniform(0, self.window_s)
                store = self._run_store(store_id, first_s, record, result.event_counts, random_source)
                store_tasks.append(tasks.create_task(store))
            while (due_s := time.time() + SAMPLE_INTERVAL_S) < start_s + self.duration_s:
                await asyncio.sleep(SAMPLE_INTERVAL_S)
                samples.append((time.time(), time.time() - due_s, time.process_time()))
                if not self.report_progress(index, result.event_counts):
                    break
            for task in store_tasks:
                task.cancel()
        result.loop_samples.append(np.array(samples))
        return result

    def report_progress(self, index: int, event_counts: Counter[str]) -> bool:
        """The process of share `index` calls it periodically. Return whether that continues."""
        return True

    def create_sections(self, store_id: str) -> StoreSections:
        return StoreSections(build_known_sections(self.chain.catalogue_tag))

    async def _run_store(
        self, store_id: str, first_s: float, record: StoreRecord, counts: Counter[str], random_source: random.Random
    ) -> None:
        config, token = self.chain.admin_config, self.chain.tokens[store_id]
        find_slot_s = functools.partial(find_next_slot_s, first_s, PERSIST_INTERVAL_REAL_S)
        link = Link(config.replica_urls, config.ca_certificate, random_source, counts, find_slot_s=find_slot_s)
        failover = create_failover(config.replica_urls, random_source, self.first_url_share)
        schedule = DownloadSchedule(Clock(), 0.0, can_hold=self.can_hold)
        sections, version, failure_s, next_s = self.create_sections(store_id), ViewVersion(0, 0), None, first_s
        lacked_catalogue = False
        while True:
            if (delay_s := max(next_s, schedule.next_request_s) - time.time()) > KEEP_ALIVE_REAL_S:
                link.close()
            if delay_s > 0:
                await asyncio.sleep(delay_s + 0.001)
            schedule.start_request()
            sent_s = time.time()
            hold = schedule.build_hold(sent_s) if failure_s is None else None
            body = encode_message(ViewRequest(store_id, sections.build_download_sections(), hold=hold))
            timeout_s = failover.timeout_s + (hold.timeout_s + HOLD_GRACE_REAL_S if hold else 0)
            has_heartbeats = hold is not None and hold.heartbeat_s > 0
            silence_s = hold.heartbeat_s + HEARTBEAT_GRACE_REAL_S + failover.timeout_s if has_heartbeats else None
            request = encode_request(VIEW_PATH, token, body, takes_heartbeats=hold is None)
            try:
                status, reply_body = await link.post(failover.replica_url, request, timeout_s, bool(hold), silence_s)
            except OSError as error:
                status = type(error).__name__
            counts[str(status)] += 1
            has_arrived = link.received_s > sent_s and status != "TimeoutError"
            now_s = link.received_s if has_arrived else time.time()
            next_s = find_slot_s(now_s) if hold else now_s
            if status != 200:
                link.close()
                if failure_s is None:
                    record.outages.append((failure_s := now_s, math.inf))
                next_s = max(next_s, now_s + failover.record_failure(0.0 if hold else now_s - sent_s, 0.0))
                continue
            failover.record_success(0.0 if hold else now_s - sent_s)
            reply = decode_message(reply_body, HeldViewReply)
            if hold and sent_s + reply.next_request_s > next_s:  # Like `Engine`, it skips at most one snapshot.
                next_s += PERSIST_INTERVAL_REAL_S
            if reply.view.version < version or reply.held_s > now_s - sent_s:
                raise AssertionError(f"{store_id} got {reply.view.version} after {version}, held {reply.held_s} s")
            view, version = reply.view, reply.view.version
            sections.receive_view(view, is_notice=reply.ledger is None)
            if view.patch_part is not None or view.offer_state is not None:
                counts["recall_bytes"] += len(reply_body)
            if view.patch_part is not None and not view.lacks_catalogue:
                record.catalogue_arrivals_s.append(now_s)
                record.change_counts.append(view.witness.change_count)
                counts["recall_count"] += 1
            if view.estimates is not None:
                counts["viewed_store_count"] += not record.model_arrivals_s
                record.model_arrivals_s.append(now_s)
            if failure_s is not None:
                record.outages[-1], failure_s = (failure_s, now_s), None
            is_continued, lacked_catalogue = view.lacks_catalogue or lacked_catalogue, view.lacks_catalogue
            if hold and not view.has_sections and reply.held_s < hold.timeout_s - 1:
                sections.postpone_estimates()
                schedule.record_unchanged_view(hold, sent_s)
            elif view.lacks_estimates and not is_continued and record.model_arrivals_s:  # A recall fits in one reply.
                sections.postpone_estimates()
                schedule.record_recall(now_s)
            elif view.lacks_catalogue or view.lacks_estimates:
                (schedule.continue_download if hold else schedule.request_download)()
            else:
                schedule.record_view(len(body) + len(reply_body), now_s)
                interval_s = draw_interval_s(self.interval_s, random_source)
                schedule.schedule_download(sent_s + reply.held_s, interval_s, is_model_early=self.is_model_early)
                if view.lacks_quotas:
                    schedule.request_claim(is_held=hold is not None)


async def _poll_sockets() -> None:
    """The event loop then never waits on a socket. On one machine, each write of a server would pay for waking it."""
    while True:
        time.sleep(POLL_INTERVAL_S)
        await asyncio.sleep(0)


def draw_interval_s(interval_s: float, random_source: random.Random) -> float:
    return interval_s * random_source.uniform(1 - INTERVAL_JITTER, 1 + INTERVAL_JITTER)
