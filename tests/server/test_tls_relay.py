import asyncio
import random
import secrets
import socket
import ssl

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
            await start_relay(listening_socket, listener.create_tls_context(), address),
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
