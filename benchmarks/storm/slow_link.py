"""One exchange of the store's own transport on a slow link, after a storm: `python -m benchmarks.storm.slow_link`."""

import asyncio
import contextlib
import functools
import os
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import click

from benchmarks.storm.chain import Chain, create_chain
from benchmarks.storm.exchanges import Exchange
from benchmarks.storm.generator import Load, run_load
from fedbandit.admin.enrolment import build_store_config
from fedbandit.client.http.transport import HttpsTransport
from fedbandit.client.sync.failover import MIN_TIMEOUT_S
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
from fedbandit.server.local_cluster import LocalCluster

BYTES_PER_S = 8_000
ROUND_TRIP_S = 0.6
SEGMENT_BYTES, HEADER_BYTES = 1_448, 52
STORM_STORE_COUNT = 4_000
SETTLE_S = 5.0
TIMEOUT_S = MIN_TIMEOUT_S + 2 * ROUND_TRIP_S
"""What the transport allows after a real link's TCP handshake, which the relay can only add later."""


async def forward_slowly(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while segment := await reader.read(SEGMENT_BYTES):
            await asyncio.sleep((len(segment) + HEADER_BYTES) / BYTES_PER_S)
            asyncio.get_running_loop().call_later(ROUND_TRIP_S / 2, writer.write, segment)
        await asyncio.sleep(ROUND_TRIP_S)


async def relay_connection(replica_url: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    await asyncio.sleep(ROUND_TRIP_S)  # The TCP handshake.
    url = urlsplit(replica_url)
    replica_reader, replica_writer = await asyncio.open_connection(url.hostname, url.port)
    await asyncio.gather(forward_slowly(reader, replica_writer), forward_slowly(replica_reader, writer))


def time_exchange(chain: Chain, exchange: Exchange, url: str) -> tuple[float, int]:
    """Return the duration and the size of the last reply."""
    store_id = exchange.increment.store_id
    config = build_store_config(chain.admin_config, store_id, chain.tokens[store_id], chain.catalogue)
    start_s = time.monotonic()
    with contextlib.closing(HttpsTransport(config)) as transport:
        for path, request in ((RESERVE_PATH, exchange.reserve_request), (UPLOAD_PATH, exchange.upload_request)):
            status, reply = transport.post(url, path, request.partition(b"\r\n\r\n")[2], TIMEOUT_S, lambda: None)
            if status != 200:
                raise AssertionError(f"{path} answered {status}: {reply!r}")
    return time.monotonic() - start_s, len(reply)


async def time_exchanges(chain: Chain) -> None:
    relay = functools.partial(relay_connection, chain.admin_config.replica_urls[0])
    async with await asyncio.start_server(relay, "127.0.0.1") as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        for exchange in chain.exchanges[STORM_STORE_COUNT:]:
            duration_s, reply_bytes = await asyncio.to_thread(time_exchange, chain, exchange, url)
            click.echo(f"{duration_s:.2f} s, with a reply of {reply_bytes} bytes")
        await asyncio.sleep(4 * ROUND_TRIP_S)  # The relay closes its last connection.


@click.command(context_settings={"show_default": True})
@click.option("--offers", "offer_count", type=click.IntRange(min=8), default=60)
@click.option("--repeats", "repeat_count", type=click.IntRange(min=1), default=3)
def main(offer_count: int, repeat_count: int) -> None:
    """Time reserve, upload and a view with new estimates, through a relay with 64 kbit/s and a 600 ms round trip."""
    with tempfile.TemporaryDirectory() as directory:
        chain = create_chain(Path(directory) / "chain", STORM_STORE_COUNT + repeat_count, offer_count, replica_count=3)
        config = chain.admin_config
        with LocalCluster(chain.replica_config_paths):
            storm = Load(config.replica_urls, config.ca_certificate, chain.exchanges[:STORM_STORE_COUNT], window_s=2.0)
            run_load(storm, sorted(os.sched_getaffinity(0))[:4])
            time.sleep(SETTLE_S)
            asyncio.run(time_exchanges(chain))


if __name__ == "__main__":
    main()
