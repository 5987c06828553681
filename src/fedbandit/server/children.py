"""Child processes of the core. Each runs one coroutine function, and is connected to the core by a `Channel`."""

import asyncio
import contextlib
import inspect
import os
import pkgutil
import socket
import subprocess
import sys
from collections.abc import AsyncIterator

import msgspec
import uvloop

from fedbandit.replication.processes import start_process
from fedbandit.server.channel import Channel
from fedbandit.server.json_logs import configure_json_logs

_LENGTH_BYTES = 4
_SINGLE_THREAD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "NUMBA_NUM_THREADS": "1"}


@contextlib.asynccontextmanager
async def run_child(function_name: str, settings: object, channel: Channel) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run `module:function` with the arguments `connection` and `settings`, and kill it when the context exits.

    `settings` precede the channel's frames on the socket, because every local user can read a command line.
    """
    encoded_settings = msgspec.json.encode(settings)
    parent_end, child_end = socket.socketpair()
    with child_end:
        parent_end.sendall(len(encoded_settings).to_bytes(_LENGTH_BYTES) + encoded_settings)  # They fit in its buffer.
        process = start_process(
            [sys.executable, "-P", "-m", __name__, function_name],
            stdin=child_end,
            process_group=0,  # Ctrl-C reaches only the core.
            env=os.environ | _SINGLE_THREAD_ENVIRONMENT,
        )
    try:
        await channel.connect(parent_end)
        with contextlib.closing(channel):
            yield process
    finally:
        process.kill()
        await asyncio.to_thread(process.wait)


def run_function(function_name: str) -> None:
    configure_json_logs()
    function = pkgutil.resolve_name(function_name)
    connection = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    encoded_settings = connection.recv(int.from_bytes(connection.recv(_LENGTH_BYTES)), socket.MSG_WAITALL)
    settings = msgspec.json.decode(encoded_settings, type=inspect.get_annotations(function)["settings"])
    uvloop.run(function(connection, settings))


if __name__ == "__main__":
    run_function(*sys.argv[1:])
