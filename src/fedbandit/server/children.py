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

_SINGLE_THREAD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "NUMBA_NUM_THREADS": "1"}


@contextlib.asynccontextmanager
async def run_child(function_name: str, settings: object, channel: Channel) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run `module:function` with the arguments `connection` and `settings`, and kill it when the context exits."""
    parent_end, child_end = socket.socketpair()
    with child_end:
        process = start_process(
            [sys.executable, "-P", "-m", __name__, function_name, msgspec.json.encode(settings).decode()],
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


def run_function(function_name: str, encoded_settings: str) -> None:
    configure_json_logs()
    function = pkgutil.resolve_name(function_name)
    settings = msgspec.json.decode(encoded_settings, type=inspect.get_annotations(function)["settings"])
    uvloop.run(function(socket.socket(fileno=os.dup(sys.stdin.fileno())), settings))


if __name__ == "__main__":
    run_function(*sys.argv[1:])
