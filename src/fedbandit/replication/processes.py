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
_PR_SET_TIMERSLACK = 29


def start_process(command: Sequence[str], timer_slack_ns: int = 0, **options: Any) -> subprocess.Popen[bytes]:
    """Like `subprocess.Popen`. The child receives SIGKILL when the calling thread exits.

    Its timers may fire `timer_slack_ns` late. With 0, it inherits the slack.
    """
    launcher = [sys.executable, "-I", "-S", __file__, str(os.getpid()), str(timer_slack_ns)]
    return subprocess.Popen([*launcher, *command], **options)


def _execute_command(parent_pid: int, timer_slack_ns: int, command: list[str]) -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        ctypes.CDLL(None).prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(timer_slack_ns))
    if os.getppid() == parent_pid:
        os.execvp(command[0], command)


if __name__ == "__main__":
    _execute_command(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
