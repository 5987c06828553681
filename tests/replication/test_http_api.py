import asyncio

import pytest

from fedbandit.replication.etcd.http_api import PeerPort
from fedbandit.replication.log import LogUnavailableError


class PlainPeerPort(PeerPort):
    def connect(self):
        return asyncio.open_connection(self.address, self.port)


def test_member_that_has_applied_no_membership_is_unavailable():
    async def answer_null(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nnull\n")
        writer.close()

    async def read_members():
        async with await asyncio.start_server(answer_null, "127.0.0.1") as server:
            await PlainPeerPort(*server.sockets[0].getsockname(), "", None).read_members()

    with pytest.raises(LogUnavailableError, match="has not applied any membership"):
        asyncio.run(read_members())
