"""The one reader of a store's state for other programs. The store may be running, stopped or crashed.

Invariant: the result is what a restart would load, and it survives a power cut. Otherwise a terminal would deliver
reports again that an export already has.
"""

import errno
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from fedbandit.client.storage import event_journal
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import read_records, resolve_log_paths
from fedbandit.client.storage.overflow_file import OverflowFile
from fedbandit.client.storage.records import Records, Table
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import sync_directory, sync_file


class SavedState(NamedTuple):
    records: Records
    events: list[event_journal.Event]
    """Those that `records` lacks."""


def read_saved_state(directory: Path, tables: Collection[Table] = ()) -> SavedState:
    """Raises `StorageError`. The journal is read first, because a commit has every event that leaves it."""
    batches = [batch for each in event_journal.list_paths(directory) for batch in event_journal.read_batches(each)]
    records = read_records(directory / FILE_NAME, {Table.SECTIONS, *tables})
    records.apply_changes(OverflowFile(directory).read_changes(records.snapshot_number))
    sync_state(directory)
    return SavedState(records, event_journal.select_events(batches, records)[0])


def sync_state(directory: Path) -> None:
    """Make durable what the store has written. Raises `StorageError`.

    Data moves from each of these files to a later one, or to the database, which a checkpoint syncs.
    """
    log_path, _ = resolve_log_paths(directory / FILE_NAME)
    for each in (*event_journal.list_paths(directory), OverflowFile(directory).path, log_path, directory):
        try:
            sync_directory(each) if each is directory else sync_file(each)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EROFS, errno.EINVAL):  # The last two: a read-only medium.
                raise StorageError(f"cannot sync {each}, so a power cut could undo its changes: {error}") from error
