"""One misbehaving store that floods every replica and holds stalled connections open."""

import asyncio
import contextlib
import multiprocessing
from collections.abc import Iterator
from urllib.parse import urlsplit

import uvloop

from benchmarks.storm.chain import Chain
from benchmarks.storm.connection import Connection, encode_request
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.view import KnownSections

FLOODING_CONNECTION_COUNT = 100
STALLED_CONNECTION_COUNT = 1_000
MAX_DURATION_S = 300.0


async def _run_abuse(chain: Chain, is_started) -> None:
    store_id, token = next(iter(chain.tokens.items()))
    request = encode_request(VIEW_PATH, token, encode_message(ViewRequest(store_id, KnownSections())))

    async def open_connection(replica_url: str) -> Connection:
        connection, url = Connection(MAX_DURATION_S), urlsplit(replica_url)
        await connection.connect(url.hostname, url.port, chain.admin_config.ca_certificate)
        return connection

    async def flood_replica(replica_url: str) -> None:
        while True:
            with contextlib.suppress(OSError), contextlib.closing(await open_connection(replica_url)) as connection:
                while True:
                    await connection.post(request)

    replica_urls = chain.admin_config.replica_urls
    async with asyncio.timeout(MAX_DURATION_S), asyncio.TaskGroup() as tasks:
        stalled = [await open_connection(url) for url in replica_urls * STALLED_CONNECTION_COUNT]
        for index, connection in enumerate(stalled):
            connection.send(request[: 30 if index % 2 else -1])  # Stops in the headers, or in the body.
        for url in replica_urls * FLOODING_CONNECTION_COUNT:
            tasks.create_task(flood_replica(url))
        await asyncio.sleep(1)
        is_started.set()


@contextlib.contextmanager
def abuse_replicas(chain: Chain) -> Iterator[None]:
    """The connection counts are per replica. The store is the chain's first, whose own exchange is in the warm-up."""
    context = multiprocessing.get_context("fork")
    is_started = context.Event()
    process = context.Process(target=lambda: uvloop.run(_run_abuse(chain, is_started)))
    process.start()
    try:
        if not is_started.wait(60):
            raise TimeoutError("the misbehaving store did not open its connections within 60 s")
        yield
    finally:
        process.kill()
        process.join()
