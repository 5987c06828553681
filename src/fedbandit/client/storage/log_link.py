"""A hard link to the write-ahead log, from which a start recovers a log that another program has deleted.

Invariant: the link is used only if the database file is unchanged since the store last wrote to it with that log. A
stamp file holds the file's change time, which no program can set. So a failure here only prevents the recovery.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

from fedbandit.client.storage.database_reader import FileStamp, ReadMode, resolve_log_paths, select_owner_mode


class LogLink:
    """For the holder of the directory's lock."""

    def __init__(self, database_path: Path) -> None:
        self._database_path = Path(os.path.realpath(database_path))
        self._log_path, _ = resolve_log_paths(database_path)
        self._link_path = Path(f"{self._database_path}.link")
        self._stamp_path = Path(f"{self._link_path}-stamp")

    def create_link(self) -> None:
        self.delete_link()
        with suppress(OSError):
            os.link(self._log_path, self._link_path)

    def write_stamp(self, expected_stamp: FileStamp | None, log_descriptor: int) -> None:
        """Call it after each write to the database file, which has left the file with `expected_stamp`."""
        with suppress(OSError):
            status = self._database_path.stat()
            if FileStamp(status.st_ino, status.st_size, status.st_mtime_ns) == expected_stamp:
                with open(os.open(self._stamp_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
                    file.write(_encode_stamp(status, os.stat(log_descriptor)))

    def recover_log(self) -> None:
        """Raise `OSError` if that fails, because a store that started without the log would replace the link."""
        if select_owner_mode(self._database_path) is not ReadMode.WITHOUT_LOG:
            return
        try:
            if self._stamp_path.read_bytes() == _encode_stamp(self._database_path.stat(), self._link_path.stat()):
                self._link_path.replace(self._log_path)
        except FileNotFoundError:
            return
        except OSError as error:
            raise OSError(f"cannot recover its deleted log: {error}; repair the disk and restart the store") from error

    def delete_link(self) -> None:
        for path in (self._stamp_path, self._link_path):
            with suppress(OSError):
                path.unlink()


def _encode_stamp(file_status: os.stat_result, log_status: os.stat_result) -> bytes:
    return struct.pack("<QQqQ", file_status.st_ino, file_status.st_size, file_status.st_ctime_ns, log_status.st_ino)
