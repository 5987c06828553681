"""Reads a store's releases and budget for a privacy audit. It works while the store runs, and changes nothing."""

from pathlib import Path

from fedbandit.client.database import FILE_NAME, read_records
from fedbandit.client.records import Table
from fedbandit.client.uploader import Release


def read_releases(state_directory: Path) -> list[Release]:
    """Return every increment that the store has sealed, in ascending order of sequence number."""
    return list(read_records(state_directory / FILE_NAME, [Table.RELEASES]).decode_rows(Table.RELEASES, Release))
