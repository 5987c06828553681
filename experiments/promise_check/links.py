"""TCP relays on loopback, which cut the links between the processes of a run."""

import asyncio
import contextlib
import functools
import random
import threading
from collections.abc import Callable
from dataclasses import dataclass, field

HOST = "127.0.0.2"
"""Of the replicas and gateways. Stores apply HTTPS_PROXY to it, but not to 127.0.0.1."""


@dataclass
class Link:
    mode: str = "up"
    """`silent` holds all bytes, `one_way` holds the replies, `refused` closes connections, and `flaky` some of them."""
    list_cut_ports: Callable[[], set[int]] | None = field(default=None)
    """Returns the source ports whose connections are silent in any mode."""


class Relays:
    def __init__(self, allowed_ports: range) -> None:
        self._allowed_ports, self._servers = allowed_ports, {}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def open_relay(self, link: Link, host: str, port: int, target_port: int | None) -> None:
        """Without `target_port`, it is an HTTP proxy for the run's own servers."""
        handler = functools.partial(self._handle_connection, link, host, target_port)
        if port not in self._servers:
            future = asyncio.run_coroutine_threadsafe(asyncio.start_server(handler, host, port), self._loop)
            self._servers[port] = future.result()

    def close_relay(self, port: int) -> None:
        if server := self._servers.pop(port, None):
            self._loop.call_soon_threadsafe(server.close)

    async def _handle_connection(self, link: Link, host: str, target_port: int | None, reader, writer) -> None:
        source_port, is_proxy = writer.get_extra_info("peername")[1], target_port is None
        is_cut_by_lister: dict[Callable, bool] = {}

        async def is_held(is_reply: bool) -> bool:
            if (lister := link.list_cut_ports) is not None and lister not in is_cut_by_lister:
                is_cut_by_lister[lister] = source_port in await asyncio.to_thread(lister)
            return link.mode == "silent" or (link.mode == "one_way" and is_reply) or is_cut_by_lister.get(lister, False)

        async def forward_bytes(source, target, is_reply: bool) -> None:
            with contextlib.suppress(OSError), contextlib.closing(target):
                while True:
                    data = await source.read(65_536)
                    while await is_held(is_reply):
                        await asyncio.sleep(0.1)
                    if not data or link.mode == "refused" or (link.mode == "flaky" and random.random() < 0.15):
                        return
                    target.write(data)
                    await target.drain()

        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
            if is_proxy:
                authority = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
                target_port = int(authority.removeprefix(f"{HOST}:"))
            assert target_port in self._allowed_ports, f"port {target_port} is not in {self._allowed_ports}"
            target_reader, target_writer = await asyncio.open_connection(host, target_port)
            if is_proxy:
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                forward_bytes(reader, target_writer, False), forward_bytes(target_reader, writer, True)
            )
