"""Uploads that run beside the changes, one after the other, each on a new connection like a store's."""

import asyncio
import random
import time
from collections import Counter
from collections.abc import Sequence

import numpy as np
import uvloop

from benchmarks.storm.exchanges import Exchange
from benchmarks.storm.link import Link
from fedbandit.client.sync.failover import Failover

PROBE_INTERVAL_S = 0.1


def run_uploads(
    urls: Sequence[str], ca_certificate: str, exchanges: Sequence[Exchange], end_s: float
) -> list[tuple[float, float]]:
    """Return the Unix times at which each exchange started and was acknowledged."""

    async def upload_all() -> list[tuple[float, float]]:
        random_source, intervals = random.Random(0), []
        link, failover = Link(urls, ca_certificate, random_source, Counter()), Failover(urls, random_source, 1.0)
        for exchange in exchanges:
            if (start_s := time.time()) > end_s:
                break
            for request in (exchange.reserve_request, exchange.upload_request):
                while not await post_request(link, failover, request):
                    link.close()
                    await asyncio.sleep(failover.record_failure(0.0, 0.0))
            intervals.append((start_s, time.time()))
            link.close()
            await asyncio.sleep(start_s + PROBE_INTERVAL_S - time.time())
        return intervals

    async def post_request(link: Link, failover: Failover, request: bytes) -> bool:
        try:
            status, body = await link.post(failover.replica_url, request, failover.timeout_s)
        except OSError:
            return False
        if status not in (200, 503):
            raise AssertionError(f"an upload got status {status}: {body!r}")
        return status == 200

    return uvloop.run(upload_all())


def find_longest_gap_s(intervals: Sequence[tuple[float, float]], start_s: float, end_s: float) -> float | None:
    """Return the longest wait for an acknowledgement among the exchanges that overlap the period."""
    times_s = np.array(intervals).reshape(-1, 2)
    durations_s = np.diff(times_s[(times_s[:, 1] > start_s) & (times_s[:, 0] < end_s)])
    return durations_s.max().item() if durations_s.size else None
