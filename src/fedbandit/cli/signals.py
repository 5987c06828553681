"""Signal handling for commands that must stop their child processes."""

import signal
import sys
from types import FrameType

_TERMINATION_SIGNALS = (signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGHUP)


def exit_on_termination() -> None:
    """Raise SystemExit at the first termination signal, and ignore later ones so that cleanup completes."""

    def handle_signal(signal_number: int, _frame: FrameType | None) -> None:
        for number in _TERMINATION_SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        sys.exit(128 + signal_number)

    for number in _TERMINATION_SIGNALS:
        if (number, signal.getsignal(number)) != (signal.SIGHUP, signal.SIG_IGN):  # Keep the effect of nohup.
            signal.signal(number, handle_signal)
