"""Copies changes.sqlite into format 2, for a restore with release 0.1 or 0.2. Run it with that release's Python."""

import argparse
import contextlib
import sqlite3
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, get_args

import msgspec

from fedbandit.coordinator.operator_changes.changes import Change, SetAdminToken
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.http import hash_token

_CHANGE_NAMES = {each.__name__ for each in get_args(Change)}
_HAS_ROTATIONS = "RotateStoreTokens" in _CHANGE_NAMES
_UNSUPPORTED_LIMITS = {"segments", "max_view_age_s"}.difference(Offer.__struct_fields__)
_SPLIT_FIELD_NAMES = {
    "update_offers": "offer_ids",
    "retire_offers": "offer_ids",
    "set_budgets": "store_ids",
    "upsert_stores": "stores",
}


def check_support(change: dict[str, Any]) -> bool:
    """Return whether the installed release decodes `change`, and print the reason otherwise."""
    encoded = msgspec.json.encode(change)
    try:
        msgspec.json.decode(encoded, type=Change)
    except msgspec.ValidationError as error:
        print(f"Omitted {encoded.decode()[:200]}: this release does not support it ({error})")
        return False
    return True


def convert_offer(offer: dict[str, Any]) -> dict[str, Any]:
    """Omit the fields that the installed release lacks. If one of them limits the offer, it is paused instead."""
    converted = {name: value for name, value in offer.items() if name in Offer.__struct_fields__}
    for name in sorted(offer.keys() - converted.keys()):
        is_limit = name in _UNSUPPORTED_LIMITS
        converted |= {"is_paused": True} if is_limit else {}
        print(f"Omitted {name} of offer {offer['offer_id']!r}{', and paused the offer' if is_limit else ''}")
    return converted


def omit_resumes(changes: Iterable[dict[str, Any]]) -> None:
    """Remove the offers that `convert_offer` pauses from the later resumes in `changes`."""
    is_limited: dict[str, bool] = {}
    for change in changes:
        for offer in change.get("offers", ()):
            is_limited[offer["offer_id"]] = bool(offer.keys() & _UNSUPPORTED_LIMITS)
        if change.get("is_paused") is False:
            change["offer_ids"] = [offer_id for offer_id in change["offer_ids"] if not is_limited.get(offer_id)]


def split_change(change: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """Yield the supported parts of `change`. An old release skips a whole change if one of its IDs is unknown."""
    if change["type"] == "upsert_offers":
        offers = list(map(convert_offer, change["offers"]))
        yield {name: value for name, value in change.items() if name != "copied_fields"} | {"offers": offers}
    elif not check_support(change):
        return
    elif change["type"] == "rotate_store_tokens":
        yield from (change | {"token_hashes": {key: value}} for key, value in change["token_hashes"].items())
    elif name := _SPLIT_FIELD_NAMES.get(change["type"]):
        yield from (change | {name: [item]} for item in change[name])
    else:
        yield change


def convert_rotation(change: dict[str, Any], is_finished: bool) -> list[dict[str, Any]]:
    """Release 0.1 has no overlap of two tokens, so only a rotation that was finished later has an equivalent."""
    if not _HAS_ROTATIONS and change["type"] == "rotate_store_tokens" and is_finished:
        hashes = change["token_hashes"].items()
        return [{"type": "set_store_token", "store_id": key, "token_hash": value} for key, value in hashes]
    return [change] if _HAS_ROTATIONS or change["type"] != "revoke_previous_tokens" else []


def list_revoked_store_ids(changes: Iterable[dict[str, Any]]) -> list[str]:
    """Return the stores that `changes` leave without a token."""
    token_hashes: dict[str, str | None] = {}
    for change in changes:
        if change["type"] == "set_store_token":
            token_hashes[change["store_id"]] = change["token_hash"]
        elif change["type"] == "upsert_stores":
            token_hashes |= {store_id: token_hash for store_id, _, token_hash, *_ in change["stores"] if token_hash}
    return sorted(store_id for store_id, token_hash in token_hashes.items() if token_hash is None)


def read_records(path: Path, query: str) -> list[dict[str, Any]]:
    with contextlib.closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as connection:
        connection.row_factory = sqlite3.Row
        return list(map(dict, connection.execute(query)))


def list_repeatable_rows(path: Path) -> list[tuple[int, int, bytes]]:
    """Return the confirmed changes that the installed release decodes, in the order in which they took effect."""
    records = read_records(path, "SELECT * FROM changes ORDER BY epoch, change_count, rowid")
    changes = {
        index: msgspec.json.decode(record["change"])
        for index, record in enumerate(records)
        if record.get("is_confirmed", True)
    }
    omit_resumes(changes.values())
    finish_index = max((index for index in changes if changes[index]["type"] == "revoke_previous_tokens"), default=-1)
    rows = []
    for index, record in enumerate(records):
        if index in changes:
            parts = [
                part for each in convert_rotation(changes[index], index < finish_index) for part in split_change(each)
            ]
            rows += [(record["epoch"], record["change_count"], msgspec.json.encode(part)) for part in parts]
        else:
            print(f"Omitted {record['change'].decode()[:200]}: its command was interrupted")
    new_changes = [change for index, change in changes.items() if records[index].get("command_id")]
    if "SetBudgets" in _CHANGE_NAMES and any(change["type"] == "set_budgets" for change in new_changes):
        print("Warning: a budget has changed since the upgrade; run convert_backup.py too, or increments can be lost")
    if store_ids := list_revoked_store_ids(changes.values()):
        print(
            f"Warning: {len(store_ids):,} revoked stores cannot resend the increments that they uploaded after the "
            f"backup, until `stores rotate-token` gives them a new token: {', '.join(store_ids)}"
        )
    return rows


def list_admin_token_rows(path: Path) -> list[tuple[int, int, bytes]]:
    """Return a change to the token of admin.toml, after every known position. `--new-admin-token` records none."""
    config_path = path.with_name("admin.toml")
    try:
        token = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))["token"]
        if not read_records(path, "SELECT 1 FROM settings"):  # The backup's position could then be the higher one.
            raise ValueError(f"{path} has no copy of the settings")
    except (OSError, ValueError, KeyError, sqlite3.OperationalError) as error:
        print(f"Warning: cannot keep the token of {config_path} ({error}); add --new-admin-token to the restore")
        return []
    query = "SELECT epoch, change_number AS count FROM settings UNION SELECT epoch, change_count + 1 FROM changes"
    (last,) = read_records(path, f"{query} ORDER BY epoch DESC, count DESC LIMIT 1")
    return [(last["epoch"], last["count"], msgspec.json.encode(SetAdminToken(hash_token(token))))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path, help="a new file")
    arguments = parser.parse_args()
    try:
        rows = list_repeatable_rows(arguments.input_path) + list_admin_token_rows(arguments.input_path)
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
