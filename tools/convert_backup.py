"""Writes a backup for release 0.2 with the converted changes and each store's current budget period.

That release would repeat a change of the renewal period at the backup's time, and so shift the period's index.
It would also refuse, permanently, a resend that exceeds a limit that was lowered later, or that the backup has
because changes.sqlite lacks its increase.
Run it with that release's Python, after convert_changes.py.
"""

import argparse
import contextlib
import sqlite3
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.admin.backup_file import decode_backup, encode_backup
from fedbandit.coordinator.operator_changes.changes import Change, SetBudgets
from fedbandit.coordinator.operator_changes.operator_commands import apply_change
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.protocol.errors import FedbanditError, InputError
from fedbandit.protocol.files import write_atomically
from fedbandit.protocol.view import ViewVersion
from fedbandit.replication.checksums import verify_checksum

ACCOUNT_FIELD_INDEXES = {"store_id": 0, "renewal_ms": 5, "period_index": 6, "period_offset": 20, "period_origin_ms": 28}
"""In an `Account` of release 0.3."""
LIMIT_FIELD_INDEXES = {"period_limit": 4, "max_increment_count": 19}
CHARGE_FIELD_INDEXES = {"period_limit": 7, "max_increment_count": 18}
"""Of `period_cost` and `period_increment_count`, by the limit that they count against."""
GRANTS_FIELD_INDEX = 10


def read_rows(path: Path, query: str) -> list[Any]:
    with contextlib.closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as connection:
        return connection.execute(query).fetchall()


def apply_converted_changes(state: CoordinatorState, path: Path) -> dict[tuple[str, str], int]:
    """Afterwards the state's position follows all of them, so a restore repeats none.

    Return, by store ID and field name, the highest value that a limit had before one of them.
    """
    highest_limits: dict[tuple[str, str], int] = {}
    backup_position = last_position = (state.version.epoch, state.change_count)
    for epoch, count, encoded in read_rows(path, "SELECT epoch, change_count, change FROM changes ORDER BY rowid"):
        if (epoch, count) >= backup_position:
            last_position = max(last_position, (epoch, count + 1))
            change = msgspec.json.decode(encoded, type=Change)
            for store_id in state.accounts.keys() & change.store_ids if isinstance(change, SetBudgets) else ():
                for name in LIMIT_FIELD_INDEXES:
                    limit = getattr(state.accounts[store_id], name)
                    highest_limits[store_id, name] = max(limit, highest_limits.get((store_id, name), 0))
            try:
                apply_change(state, change)
            except InputError as error:
                print(f"Omitted {encoded.decode()[:200]}: {error}")
    state.version, state.change_count = ViewVersion(last_position[0], state.version.position), last_position[1]
    return highest_limits


def find_lowered_limits(
    state: CoordinatorState, recorded_limits: dict[tuple[str, str], int], path: Path
) -> dict[str, dict[str, int]]:
    """Return, by store ID and field name, the highest known value of each limit that is lower in `state`.

    The copy of the settings in `path` shows only that a limit once had its value, or that of its charges:
    the API can have lowered it since.
    """
    highest_limits = recorded_limits.copy()
    for fields in read_accounts(path):
        store_id = fields[ACCOUNT_FIELD_INDEXES["store_id"]]
        if (account := state.accounts.get(store_id)) is None:
            continue
        limits = [(name, fields[index]) for name, index in LIMIT_FIELD_INDEXES.items()]
        if costs := [cost for number, _, cost, *_ in fields[GRANTS_FIELD_INDEX] if number > account.granted_sequence]:
            limits += [("period_limit", max(costs)), *((name, fields[i]) for name, i in CHARGE_FIELD_INDEXES.items())]
        for name, limit in limits:
            highest_limits[store_id, name] = max(limit, highest_limits.get((store_id, name), 0))
    lowered_limits: dict[str, dict[str, int]] = {}
    for (store_id, name), limit in highest_limits.items():
        if limit > getattr(state.accounts[store_id], name):
            lowered_limits.setdefault(store_id, {})[name] = limit
    return lowered_limits


def resolve_lowered_limits(state: CoordinatorState, limits: dict[str, dict[str, int]], choice: str | None) -> None:
    """`limits` is the result of `find_lowered_limits`, and `choice` the value of --lowered-budgets."""
    stores = f"{len(limits):,} stores ({', '.join(sorted(limits)[:10])}{', ...' if len(limits) > 10 else ''})"
    if limits and choice is None:
        raise InputError(
            f"the budgets of {stores} were lowered, or raised elsewhere and possibly lowered again, "
            "and release 0.2 permanently refuses a resend above a limit; add "
            "`--lowered-budgets revert` to let them spend their higher budgets until you lower them again, or "
            "`--lowered-budgets keep` to lose such increments"
        )
    if limits and choice == "keep":
        print(f"Warning: kept the lower budgets of {stores}, so their resends above those limits are lost")
    if limits and choice == "revert":
        for store_id, fields in limits.items():
            for name, limit in fields.items():
                label, unit = ("epsilon", 10**9) if name == "period_limit" else (name, 1)
                previous_limit = getattr(state.accounts[store_id], name)
                print(f"Raised the {label} of {store_id!r} from {previous_limit / unit:.12g} to {limit / unit:.12g}")
            state.accounts[store_id] = replace(state.accounts[store_id], **fields)
        print(f"Omitted the lower budgets of {stores}: repeat `stores set-budget` once they have resent")


def read_accounts(path: Path) -> list[list[Any]]:
    """Return the fields of each account in the newest copy of the settings in `path`."""
    if not (rows := read_rows(path, "SELECT content FROM settings ORDER BY epoch DESC LIMIT 1")):
        raise InputError(f"{path} has no copy of the settings")
    _, _, settings = msgspec.msgpack.decode(verify_checksum(rows[0][0], str(path)))
    return list(settings["accounts"])


def copy_period_indexes(state: CoordinatorState, path: Path, time_ms: int) -> None:
    """Give each account the period index that the newest copy of the settings in `path` gives it at `time_ms`."""

    def count_renewals(renewal_ms: int | None, origin_ms: int = 0) -> int:
        return (time_ms - state.created_ms - origin_ms) // renewal_ms if renewal_ms else 0

    for fields in read_accounts(path):
        store_id, renewal_ms, charged_index, offset, origin_ms = (fields[i] for i in ACCOUNT_FIELD_INDEXES.values())
        if (account := state.accounts.get(store_id)) is not None:
            period_index = max(charged_index, offset + count_renewals(renewal_ms, origin_ms))
            state.accounts[store_id] = replace(account, period_offset=period_index - count_renewals(account.renewal_ms))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("backup_path", type=Path)
    parser.add_argument("original_changes_path", type=Path)
    parser.add_argument("converted_changes_path", type=Path)
    parser.add_argument("output_path", type=Path, help="a new file")
    parser.add_argument("--lowered-budgets", choices=("keep", "revert"), help="required if a limit was lowered")
    arguments = parser.parse_args()
    try:
        cluster_id, snapshot_state = decode_backup(arguments.backup_path.read_bytes(), arguments.backup_path)
        state = decode_state(snapshot_state)
        recorded_limits = apply_converted_changes(state, arguments.converted_changes_path)
        lowered_limits = find_lowered_limits(state, recorded_limits, arguments.original_changes_path)
        resolve_lowered_limits(state, lowered_limits, arguments.lowered_budgets)
        copy_period_indexes(state, arguments.original_changes_path, round(time.time() * 1000))
        arguments.output_path.touch(exist_ok=False)
        write_atomically(arguments.output_path, encode_backup(cluster_id, encode_state(state)))
    except (FedbanditError, OSError, sqlite3.Error, msgspec.DecodeError) as error:
        parser.error(f"cannot convert {arguments.backup_path}: {error}")
    print(f"Wrote {arguments.output_path}.")


if __name__ == "__main__":
    main()
