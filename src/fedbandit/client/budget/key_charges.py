"""What each customer key was charged in the current budget period.

Invariant: `get_cost` is at least the sum of the key's charges. Keys with equal hashes share one account, which can only
exclude a customer.

Memory is 12 bytes per charged key. It and the disk hold 4 bytes per charge.
"""

import bisect
import hashlib
import secrets
from collections.abc import Collection, Sequence

import msgspec
import numpy as np

from fedbandit.client.storage.records import Records, Section, Table

MAX_CHARGE_COUNT = 4_000_000
_HASH_DTYPE = np.dtype("<u4")
_SECRET_BYTES = 32

_Columns = tuple[memoryview, memoryview]
"""The hashes in ascending order and their costs, as memory views, which index faster than arrays."""


class _Charge(msgspec.Struct, frozen=True, array_like=True):
    """The keys of one increment. Row IDs count from 0."""

    cost: int
    key_hashes: bytes


class KeyCharges:
    """One thread may change it while others call `hash_key` and `get_cost`."""

    def __init__(self, saved: Records, unsaved: Records) -> None:
        self._unsaved = unsaved
        secret = saved.decode_section(Section.KEY_SECRET, bytes) or secrets.token_bytes(_SECRET_BYTES)
        unsaved.put_section(Section.KEY_SECRET, secret)
        self._hasher = hashlib.blake2s(key=secret, digest_size=_HASH_DTYPE.itemsize)
        self._rows: list[_Charge]
        self._columns: _Columns
        self._charge_count: int
        self._set_rows(list(saved.decode_rows(Table.KEY_CHARGES, _Charge)))

    @property
    def row_count(self) -> int:
        return len(self._rows)

    @property
    def key_count(self) -> int:
        return len(self._columns[0])

    @property
    def is_full(self) -> bool:
        return self._charge_count >= MAX_CHARGE_COUNT

    def hash_key(self, customer_key: str) -> int:
        hasher = self._hasher.copy()
        hasher.update(customer_key.encode(errors="surrogatepass"))
        return int.from_bytes(hasher.digest())

    def get_cost(self, key_hash: int) -> int:
        key_hashes, costs = self._columns
        index = bisect.bisect_left(key_hashes, key_hash)
        return costs[index] if index < len(key_hashes) and key_hashes[index] == key_hash else 0

    def charge_keys(self, key_hashes: Collection[int], cost: int) -> None:
        if key_hashes:
            charge = _Charge(cost, np.array(sorted(key_hashes), _HASH_DTYPE).tobytes())
            self._unsaved.put_row(Table.KEY_CHARGES, len(self._rows), charge)
            self._columns = _merge_charges(self._columns, [charge])
            self._rows.append(charge)
            self._charge_count += len(key_hashes)

    def delete_rows(self, row_count: int) -> None:
        """Forget the charges of the oldest `row_count` increments."""
        if not row_count:
            return
        kept_rows = self._rows[row_count:]
        for row_id, charge in enumerate(kept_rows):
            self._unsaved.put_row(Table.KEY_CHARGES, row_id, charge)
        for row_id in range(len(kept_rows), len(self._rows)):
            self._unsaved.delete_row(Table.KEY_CHARGES, row_id)
        self._set_rows(kept_rows)

    def _set_rows(self, rows: list[_Charge]) -> None:
        self._columns = _merge_charges((np.empty(0, np.uint32).data, np.empty(0, np.int64).data), rows)
        self._rows = rows
        self._charge_count = sum(len(charge.key_hashes) for charge in rows) // _HASH_DTYPE.itemsize


def _merge_charges(columns: _Columns, charges: Sequence[_Charge]) -> _Columns:
    if not charges:
        return columns
    added = [np.frombuffer(charge.key_hashes, _HASH_DTYPE) for charge in charges]
    counts = [len(key_hashes) for key_hashes in added]
    added_hashes, positions = np.unique(np.concatenate(added), return_inverse=True)
    added_costs = np.zeros(len(added_hashes), np.int64)
    np.add.at(added_costs, positions, np.repeat([charge.cost for charge in charges], counts))
    key_hashes, costs = map(np.asarray, columns)
    indexes = np.searchsorted(key_hashes, added_hashes)
    is_new = indexes == np.searchsorted(key_hashes, added_hashes, side="right")
    key_hashes = np.insert(key_hashes, indexes[is_new], added_hashes[is_new])
    costs = np.insert(costs, indexes[is_new], 0)
    costs[np.searchsorted(key_hashes, added_hashes)] += added_costs
    return key_hashes.data, costs.data
