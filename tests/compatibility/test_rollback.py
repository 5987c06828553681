"""What release 0.3.0 finds in a state directory that this release has used."""

import sqlite3
import zlib
from contextlib import closing

import msgspec
import pytest

from fedbandit.client.storage import recall_file
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import read_records
from fedbandit.client.storage.records import Table
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import FORMAT_1_OFFER_FIELDS
from tests.client.harness import STORE_ID, Coordinator, ManualClock, Store

KEPT_TABLES = (Table.DECISION_BLOCKS, Table.INCREMENTS, Table.KEPT_OUTCOMES, Table.KEY_CHARGES)


def read_version(path):
    with closing(sqlite3.connect(path)) as connection:
        return connection.execute("PRAGMA user_version").fetchone()[0]


@pytest.mark.parametrize("released_files", ["etcd"], indirect=True)
def test_first_commit_makes_earlier_releases_refuse_the_state_as_too_new(released_files):
    """They would call it damaged, and the recovery from that discards it."""
    paths = sorted(released_files.directory.glob(f"stores/*/state/{FILE_NAME}"))
    assert paths
    for path in paths:
        before = read_records(path, list(Table)).tables
        released_files.open_store(path.parent.parent.name, start_thread=False).close()
        after = read_records(path, list(Table)).tables
        assert read_version(path) > 4
        assert before[Table.DECISION_BLOCKS] and all(before[each].keys() <= after[each].keys() for each in KEPT_TABLES)


def test_recall_file_has_only_the_fields_that_release_0_3_accepts(tmp_path):
    """That release ignores a file with another field, and then serves the recalled offers of store.toml."""
    offer = Offer("apple", payload="text", store_ids=(STORE_ID,), local_start_s=1.0)
    coordinator = Coordinator(ManualClock(), catalogue=Catalogue((offer, Offer("bread", 1)), level_lifts=(1.0, 2.0)))
    store = Store(coordinator, tmp_path)
    coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    store.skip_time(61)
    store.client.close()
    _, (_, catalogue) = msgspec.msgpack.decode(zlib.decompress((tmp_path / recall_file.FILE_NAME).read_bytes()))
    assert "level_lifts" not in catalogue
    assert all(each.keys() <= FORMAT_1_OFFER_FIELDS for each in catalogue["offers"])
    assert [each.get("is_paused", False) for each in catalogue["offers"]] == [False, True]
