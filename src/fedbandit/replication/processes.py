"""Starts child processes that cannot outlive their parent, even if they are stopped and the parent gets SIGKILL.

Run as a script, this file sets Linux's parent-death signal and then executes the child's command. That avoids
`preexec_fn`, which is unsafe in a process with threads.
"""

import ctypes
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from typing import Any

_PR_SET_PDEATHSIG = 1


def start_process(command: Sequence[str], **options: Any) -> subprocess.Popen[bytes]:
    """Like `subprocess.Popen`. The child receives SIGKILL when the calling thread exits."""
    return subprocess.Popen([sys.executable, "-I", "-S", __file__, str(os.getpid()), *command], **options)


def _execute_command(parent_pid: int, command: list[str]) -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == parent_pid:
        os.execvp(command[0], command)


if __name__ == "__main__":
    _execute_command(int(sys.argv[1]), sys.argv[2:])
