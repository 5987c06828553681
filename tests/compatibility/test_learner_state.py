"""The learner states that the releases saved, migrated to the current format."""

import msgspec
import numpy as np
import pytest

from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import read_records
from fedbandit.client.storage.records import Section, Table
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.saved_state import FORMAT_VERSION, decode_state

COUNT_ROWS = {3: ([1, 11, 12], [0, 10]), **dict.fromkeys([4, 5], ([0, *range(16, 24)], [1, *range(25, 33)]))}
COUNT_ROWS[6] = (list(range(12)), list(range(12, 24)))
"""By format, the rows of decisions and those of redemptions."""


@pytest.mark.parametrize("store_id", ["001", "002"])
def test_migrated_state_has_the_released_counts(released_files, release_version, store_id):
    path = released_files.get_store_path(store_id).with_name("state") / FILE_NAME
    data = read_records(path, [Table.SECTIONS]).decode_section(Section.LEARNER, bytes)
    format_version, offer_ids, table_bytes, *_ = msgspec.msgpack.decode(data)
    assert format_version == {"0.1.0": 3, "0.2.0": 4, "0.3.0": 5, "0.4.0": 6}[release_version]
    table = np.frombuffer(table_bytes, "<f4").reshape(-1, len(offer_ids))
    migrated = StoreLearner.load(data).dump()
    state = decode_state(migrated)
    assert (msgspec.msgpack.decode(migrated)[0], state.offer_ids) == (FORMAT_VERSION, offer_ids)
    for first_row, rows in zip((layout.EXPOSURE, layout.REDEEMED), COUNT_ROWS[format_version], strict=True):
        counts = state.evidence[layout.get_cohort_rows(first_row), 0].sum(axis=0)
        assert counts.sum() > 10
        assert counts == pytest.approx(table[rows].sum(axis=0), rel=0.05)
