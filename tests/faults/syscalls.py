"""Disk faults by system call injection, which also reaches statically linked programs such as etcd."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

SYNC_CALLS = "fsync,fdatasync"
DATABASE_WRITE_CALLS = "pwrite64,fallocate,fsync,fdatasync"
"""SQLite and etcd write their databases with these. The history is written with `write`."""


@contextlib.contextmanager
def inject_into_syscalls(pids: Iterable[int], syscalls: str, effect: str, paths: Iterable[Path] = ()) -> Iterator[None]:
    """Apply a strace `effect`, such as error=ENOSPC, to the processes and to the children that they start."""
    command = ["strace", "--follow-forks", "--output=/dev/null", f"--trace={syscalls}", f"--inject={syscalls}:{effect}"]
    command += [f"--trace-path={path}" for path in paths]
    tracer = subprocess.Popen([*command, *(f"--attach={pid}" for pid in pids)], stderr=subprocess.DEVNULL)
    try:
        yield
    finally:
        tracer.terminate()
        try:
            tracer.wait(timeout=2)
        except subprocess.TimeoutExpired:  # strace cannot detach from a process that exits during an injected delay.
            tracer.kill()
            tracer.wait()


def can_inject_into_syscalls() -> bool:
    """Return whether strace is installed and may attach to a process that is not its child."""
    if not shutil.which("strace"):
        return False
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process,
        subprocess.Popen(["strace", f"--attach={process.pid}"], stderr=subprocess.PIPE) as tracer,
    ):
        tracer.stderr.readline()  # strace has attached, or has failed to.
        process.stdin.close()
        tracer.communicate()
    return tracer.returncode == 0
