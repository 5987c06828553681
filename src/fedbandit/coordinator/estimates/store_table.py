"""What the estimator needs to know about each store, in arrays by store index that follow the state."""

import itertools
import math

import numpy as np

from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.store_changes import StoreChangeCursor

CONNECTED_MS = 7 * 86_400_000
"""A store counts for this long after its last contact, so that no night or outage leaves only faulty stores."""
REFRESH_INTERVAL_MS = 600_000
"""The last contacts of all stores are read only this often."""

_ROW_DTYPE = np.dtype(
    [("segment_index", "<i4"), ("is_excluded", "?"), ("is_sharing", "?"), ("first_ms", "<f8"), ("last_ms", "<f8")]
)


class StoreTable:
    def __init__(self) -> None:
        self.store_ids: list[str] = []
        self.rows = np.empty(0, _ROW_DTYPE)
        """`first_ms` and `last_ms` are the span in which a store counts as connected, or infinite."""
        self._cursor = StoreChangeCursor()
        self._refresh_index = -1

    def update_rows(self, state: CoordinatorState) -> None:
        changed_ids, refresh_index = self._cursor.read_store_ids(state), state.time_ms // REFRESH_INTERVAL_MS
        if changed_ids is None or refresh_index != self._refresh_index:
            self.store_ids, self._refresh_index = list(state.accounts), refresh_index
            self.rows = np.array([_build_row(state, store_id) for store_id in self.store_ids], _ROW_DTYPE)
        elif changed_ids:
            indexes = [state.accounts[store_id].index for store_id in changed_ids]
            if new_ids := list(itertools.compress(changed_ids, (index >= len(self.rows) for index in indexes))):
                self.store_ids += new_ids
                self.rows = np.resize(self.rows, len(self.store_ids))
            self.rows[indexes] = np.array([_build_row(state, store_id) for store_id in changed_ids], _ROW_DTYPE)

    def count_expected_stores(self, state: CoordinatorState) -> list[int]:
        """Return the number of stores that may share, by segment index. At a launch, that is every enrolled one."""
        is_expected, has_span = self.rows["is_sharing"], np.isfinite(self.rows["first_ms"])
        if state.merged_count and has_span.any():
            is_expected = is_expected & has_span & (self.rows["last_ms"] >= state.time_ms)
        counts: list[int] = np.bincount(self.rows["segment_index"][is_expected], minlength=len(state.segments)).tolist()
        return counts

    def encode_spans(self) -> bytes:
        """Return `EstimationJob.connected_spans_s`."""
        spans_s = np.column_stack([self.rows["first_ms"], self.rows["last_ms"]]) / 1000
        return spans_s.tobytes() if np.isfinite(self.rows["first_ms"]).any() else b""


def _build_row(state: CoordinatorState, store_id: str) -> tuple[int, bool, bool, float, float]:
    account, contact = state.accounts[store_id], state.contacts.get(store_id)
    is_ignored, has_token = account.is_excluded or account.is_holdout, account.token_hash is not None
    if contact is None or is_ignored:
        first_ms = last_ms = math.inf
    else:
        first_ms, last_ms = contact.first_time_ms, contact.time_ms + CONNECTED_MS * has_token
    return state.segments[account.segment].index, account.is_excluded, has_token and not is_ignored, first_ms, last_ms
