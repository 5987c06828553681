"""Copies changes.sqlite into format 2, for a restore with release 0.1 or 0.2. Run it with that release's Python."""

import argparse
import contextlib
import sqlite3
from pathlib import Path

import msgspec

from fedbandit.coordinator.changes import Change


def list_repeatable_rows(path: Path) -> list[tuple[int, int, bytes]]:
    """Return the confirmed changes that the installed release decodes, in the order in which they took effect."""
    with contextlib.closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as connection:
        connection.row_factory = sqlite3.Row
        records = list(map(dict, connection.execute("SELECT * FROM changes ORDER BY epoch, change_count, rowid")))
    rows = []
    for record in records:
        description = record["change"].decode()[:200]
        try:
            msgspec.json.decode(record["change"], type=Change)
        except msgspec.ValidationError as error:
            print(f"Omitted {description}: this release does not support it ({error})")
            continue
        if record.get("is_confirmed", True):
            rows.append((record["epoch"], record["change_count"], record["change"]))
        else:
            print(f"Omitted {description}: its command was interrupted")
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path, help="a new file")
    arguments = parser.parse_args()
    try:
        rows = list_repeatable_rows(arguments.input_path)
        arguments.output_path.touch(mode=0o600, exist_ok=False)
    except (OSError, sqlite3.Error) as error:
        parser.error(f"cannot convert {arguments.input_path}: {error}")
    with contextlib.closing(sqlite3.connect(arguments.output_path)) as connection, connection:
        columns = "epoch INTEGER NOT NULL, change_count INTEGER NOT NULL, change BLOB NOT NULL"
        connection.executescript(f"BEGIN; CREATE TABLE changes ({columns}); PRAGMA user_version = 2;")
        connection.executemany("INSERT INTO changes VALUES (?, ?, ?)", rows)
    print(f"Wrote {len(rows):,} changes to {arguments.output_path}.")


if __name__ == "__main__":
    main()
