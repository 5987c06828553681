"""Log records as one JSON object per line on standard error."""

import json
import logging
import os
import queue
import threading
from contextlib import suppress
from datetime import UTC, datetime

MAX_QUEUED_LINE_COUNT = 10_000
WRITE_TIMEOUT_S = 0.1
STANDARD_ERROR_DESCRIPTOR = 2


class JsonFormatter(logging.Formatter):
    """Adds the entries of the record's `fields`, which a caller passes as `extra={"fields": {...}}`."""

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "pid": record.process,
            "message": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry, default=str)


class NonBlockingHandler(logging.Handler):
    """Writes from a thread, so that a reader of standard error which hangs cannot block the event loop.

    While the reader keeps up, each line is written before `emit` returns. A full queue drops new lines.
    """

    def __init__(self) -> None:
        super().__init__()
        self._lines: queue.Queue[tuple[bytes, threading.Event]] = queue.Queue(MAX_QUEUED_LINE_COUNT)
        self._is_last_line_written = threading.Event()
        self._is_last_line_written.set()
        threading.Thread(target=self._write_lines, name="log-writer", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        timeout_s = WRITE_TIMEOUT_S if self._is_last_line_written.is_set() else 0
        with suppress(queue.Full):
            self._lines.put_nowait((f"{self.format(record)}\n".encode(), is_written := threading.Event()))
            self._is_last_line_written = is_written
            is_written.wait(timeout_s)

    def _write_lines(self) -> None:
        while True:
            line, is_written = self._lines.get()
            with suppress(OSError):
                while line:  # `sys.stderr` has a lock, which a blocked thread would hold at exit.
                    line = line[os.write(STANDARD_ERROR_DESCRIPTOR, line) :]
            is_written.set()


def configure_json_logs() -> None:
    handler = NonBlockingHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
