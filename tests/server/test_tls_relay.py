import asyncio
import random
import secrets
import select
import socket
import ssl
import time

import pytest
import uvloop

from fedbandit.replication.certificates import create_authority, issue_server_certificate
from fedbandit.server.https import Listener
from fedbandit.server.tls_relay import start_relay


@pytest.mark.parametrize("method_name", ["close", "abort"])
@pytest.mark.parametrize("is_client_sending", [False, True])
def test_relay_passes_every_byte_and_the_end_of_the_connection(tmp_path, is_client_sending, method_name):
    authority, paths = create_authority("test"), (tmp_path / "server.pem", tmp_path / "server.key")
    issue_server_certificate(authority, "server", ["127.0.0.1"]).save(*paths)

    async def transfer_content():
        accepted = asyncio.Queue()
        address, listening_socket = f"\0test-{secrets.token_hex()}", socket.create_server(("127.0.0.1", 0))
        listener = Listener(*listening_socket.getsockname(), *map(str, paths))
        async with (
            await asyncio.start_unix_server(lambda *streams: accepted.put_nowait(streams), address),
            await start_relay(listening_socket, listener.create_tls_context(), address, 60),
        ):
            context = ssl.create_default_context(cadata=authority.certificate_pem.decode())
            ends = [await asyncio.open_connection(listener.address, listener.port, ssl=context), await accepted.get()]
            (_, writer), (reader, other_writer) = ends if is_client_sending else reversed(ends)
            writer.write(content := random.Random(0).randbytes(3_000_000))
            assert await reader.readexactly(len(content)) == content
            getattr(writer.transport, method_name)()
            assert await reader.read() == b""
            other_writer.close()

    uvloop.run(asyncio.wait_for(transfer_content(), 120))


def test_slow_client_gets_the_whole_reply_after_the_http_server_has_closed(tmp_path):
    authority, paths = create_authority("test"), (tmp_path / "server.pem", tmp_path / "server.key")
    issue_server_certificate(authority, "server", ["127.0.0.1"]).save(*paths)
    context, content = ssl.create_default_context(cadata=authority.certificate_pem.decode()), bytes(60_000)

    async def receive_reply():
        accepted, loop = asyncio.Queue(), asyncio.get_running_loop()
        address, listening_socket = f"\0test-{secrets.token_hex()}", socket.create_server(("127.0.0.1", 0))
        listening_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4_096)
        listener = Listener(*listening_socket.getsockname(), *map(str, paths))
        async with (
            await asyncio.start_unix_server(lambda *streams: accepted.put_nowait(streams), address),
            await start_relay(listening_socket, listener.create_tls_context(), address, 60),
        ):
            with context.wrap_socket(socket.socket(), server_hostname=listener.address) as client:
                client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4_096)
                await asyncio.to_thread(client.connect, (listener.address, listener.port))
                _, writer = await accepted.get()
                writer.write(content)
                writer.close()
                for loop.time in (time.monotonic, lambda: time.monotonic() + 600):
                    for _ in range(100):
                        await asyncio.sleep(0)
                return await asyncio.to_thread(b"".join, iter(client.recv, b""))

    assert len(asyncio.run(receive_reply())) == len(content)


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_silent_client_is_disconnected_after_the_http_server_has_closed(tmp_path, monkeypatch, run_loop):
    monkeypatch.setattr("fedbandit.server.tls_relay.CLOSE_CHECK_INTERVAL_S", 0.01)
    authority, paths = create_authority("test"), (tmp_path / "server.pem", tmp_path / "server.key")
    issue_server_certificate(authority, "server", ["127.0.0.1"]).save(*paths)
    context = ssl.create_default_context(cadata=authority.certificate_pem.decode())

    async def wait_for_disconnect():
        address, listening_socket = f"\0test-{secrets.token_hex()}", socket.create_server(("127.0.0.1", 0))
        listener = Listener(*listening_socket.getsockname(), *map(str, paths))
        async with (
            await asyncio.start_unix_server(lambda _, writer: writer.close(), address),
            await start_relay(listening_socket, listener.create_tls_context(), address, 60),
        ):
            with context.wrap_socket(socket.socket(), server_hostname=listener.address) as client:
                await asyncio.to_thread(client.connect, (listener.address, listener.port))
                poller = select.poll()
                poller.register(client, select.POLLRDHUP)
                return await asyncio.to_thread(poller.poll, 120_000)

    assert run_loop(wait_for_disconnect())
