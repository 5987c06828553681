"""A copy-on-write copy of an array of rows. Copying those of 120,000 stores at once takes 20 to 150 ms."""

import numpy as np

from fedbandit.coordinator.state.records import Records, take_records
from fedbandit.learning.arrays import IndexArray


class RowCopy:
    """The owner of `rows` calls `preserve_rows` before each write."""

    def __init__(self, rows: Records) -> None:
        self._shared, self._preserved = rows, np.empty_like(rows)
        self._preserved_count = 0
        self._preserved_indexes = np.full(len(rows), -1, np.int32)

    def preserve_rows(self, indexes: IndexArray) -> None:
        """They are appended, so that memory is touched only as they need it."""
        indexes = indexes[indexes < len(self._shared)]
        indexes = np.unique(indexes[self._preserved_indexes[indexes] < 0])
        start, self._preserved_count = self._preserved_count, self._preserved_count + len(indexes)
        self._preserved[start : self._preserved_count] = take_records(self._shared, indexes)
        self._preserved_indexes[indexes] = np.arange(start, self._preserved_count)

    def take_rows(self, indexes: IndexArray) -> Records:
        rows, preserved_indexes = take_records(self._shared, indexes), self._preserved_indexes[indexes]
        rows[preserved_indexes >= 0] = self._preserved[preserved_indexes[preserved_indexes >= 0]]
        return rows
