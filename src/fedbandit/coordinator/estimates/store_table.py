"""What the estimator needs to know about each store, in arrays by store index that follow the state."""

import math
from collections.abc import Iterator

import numpy as np

from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.store_changes import StoreChangeCursor

CONNECTED_MS = 7 * 86_400_000
"""A store counts for this long after its last contact, so that no night or outage leaves only faulty stores."""
REFRESH_INTERVAL_MS = 600_000
"""The last contacts of all stores are read only this often."""
STORES_PER_STEP = 1_000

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
        for _ in self.iterate_updates(state):
            pass

    def iterate_updates(self, state: CoordinatorState) -> Iterator[None]:
        """Yield after every `STORES_PER_STEP` stores. What changes in between is left to the next call."""
        changed_ids, accounts = self._cursor.read_store_ids(state), state.accounts
        is_refresh = changed_ids is None or state.time_ms // REFRESH_INTERVAL_MS != self._refresh_index
        indexes = range(len(accounts)) if is_refresh else [accounts.indexes[each] for each in changed_ids or ()]
        if is_refresh or len(self.rows) != len(accounts):
            self.store_ids, self.rows = accounts.store_ids.copy(), np.resize(self.rows, len(accounts))
        for start in range(0, len(indexes), STORES_PER_STEP):
            if start:
                yield None
            part = list(indexes[start : start + STORES_PER_STEP])
            self.rows[part] = np.array([_build_row(state, accounts.settings[index]) for index in part], _ROW_DTYPE)
        if is_refresh:
            self._refresh_index = state.time_ms // REFRESH_INTERVAL_MS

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


def _build_row(state: CoordinatorState, account: Account) -> tuple[int, bool, bool, float, float]:
    contact = state.contacts.get(account.store_id)
    is_ignored, has_token = account.is_excluded or account.is_holdout, account.token_hash is not None
    if contact is None or is_ignored:
        first_ms = last_ms = math.inf
    else:
        first_ms, last_ms = contact.first_time_ms, contact.time_ms + CONNECTED_MS * has_token
    return state.segments[account.segment].index, account.is_excluded, has_token and not is_ignored, first_ms, last_ms
