"""The stores' accounts, as immutable objects and as the rows of a NumPy array, for `upload_blocks`.

Invariant: for each store, the object or the row is current, and a read of the other one converts it first. Replicas
convert at different times, which changes no result. Only the ledger of a regular account is written through its row.
"""

import functools
import itertools
import struct
import weakref
from collections.abc import ItemsView, Iterable, Iterator, Mapping, MutableMapping, ValuesView
from typing import Protocol, TypeVar

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.state.accounts import RETAINED_MERGED_COUNT, Account, RetainedGrant
from fedbandit.coordinator.state.records import RecordFormat, Records, take_records
from fedbandit.coordinator.state.row_copy import RowCopy
from fedbandit.learning.arrays import IndexArray
from fedbandit.protocol.limits import DIGEST_BYTES
from fedbandit.protocol.store_profile import compute_profile_tag
from fedbandit.protocol.view import ViewVersion

CONVERTED_ROW_COUNT = 500
"""A scan converts this many rows at a time, in about 2 ms."""
PROFILE_TAG_FORMAT = "17p"

_GRANT_FIELDS = {
    "digest": "32s",
    "cost": "q",
    "merged_epoch": "q",
    "merged_position": "q",
    "sequence": "I",
    "has_keyless": "?",
    "is_merged": "?",
}
_GRANT = RecordFormat(_GRANT_FIELDS)
"""Its `sequence` is 0 if there is no grant."""
_OLDER_GRANT_BYTES = RETAINED_MERGED_COUNT * _GRANT.size
_LEDGER_FIELDS = {
    "grants": f"{_OLDER_GRANT_BYTES + _GRANT.size}s",
    "period_index": "q",
    "period_cost": "q",
    "lifetime_cost": "q",
    "keyed_cost": "q",
    "next_grant_ms": "q",
    "merged_sequence": "q",
    "merged_count": "q",
    "period_increment_count": "q",
    "has_customer_keys": "?",
}
_SETTING_FIELDS = {
    "is_regular": "?",
    "has_sole_token": "?",
    "has_recovery": "?",
    "max_increment_count": "i",
    "token_hash": "32s",
    "period_limit": "q",
    "renewal_ms": "q",
    "period_offset": "q",
    "period_origin_ms": "q",
    "first_new_epoch": "q",
    "first_new_sequence": "I",
    "audience_index": "i",
    "segment_index": "H",
    "profile_tag": PROFILE_TAG_FORMAT,
}
_ROW = RecordFormat(_LEDGER_FIELDS | _SETTING_FIELDS)
_LEDGER = struct.Struct("<" + "".join(_LEDGER_FIELDS.values()))
_LEDGER = struct.Struct(f"{_LEDGER.format}{_ROW.size - _LEDGER.size}x")

ROW_DTYPE = _ROW.add_aliases(
    {name: (_GRANT.dtype[name], _OLDER_GRANT_BYTES + _GRANT.get_offset(name)) for name in _GRANT_FIELDS}
    | {
        "older_grants": (f"V{_OLDER_GRANT_BYTES}", 0),
        "newer_grants": (f"V{_OLDER_GRANT_BYTES}", _GRANT.size),
        "token_prefix": ("<u8", _ROW.get_offset("token_hash")),
    }
)
"""The names of `_GRANT_FIELDS` refer to the highest grant. `renewal_ms` is 0 for None.

An account `is_regular` if the row has all of its grants, and all but the highest are merged. Stores with the same
`audience_index` have the same segment, past segments and `is_holdout`.
"""

T = TypeVar("T")

_IN_OBJECT, _IN_BOTH, _IN_ROW = range(3)

_get_version = functools.lru_cache(4_096)(ViewVersion)


class _Segment(Protocol):
    index: int


class AccountTable(MutableMapping[str, Account]):
    """By store ID, in the order of `Account.index`. No account is ever deleted."""

    def __init__(self, accounts: Iterable[Account] = ()) -> None:
        self.settings = list(accounts)
        """By index. Read only the fields that no upload changes, because the others may be outdated."""
        self.store_ids = [account.store_id for account in self.settings]
        self.indexes = {store_id: index for index, store_id in enumerate(self.store_ids)}
        self.row_write_count = 0
        self._locations = bytearray(len(self.settings))
        self._rows = np.empty(0, _ROW.raw_dtype)
        self._row_copies: weakref.WeakSet[RowCopy] = weakref.WeakSet()
        self._audience_indexes: dict[tuple[str, bool, tuple[str, ...]], int] = {}

    def __len__(self) -> int:
        return len(self.indexes)

    def __iter__(self) -> Iterator[str]:
        return iter(self.indexes)

    def __contains__(self, store_id: object) -> bool:
        return store_id in self.indexes

    def __getitem__(self, store_id: str) -> Account:
        index = self.indexes[store_id]
        if self._locations[index] == _IN_ROW:
            self._update_objects([index], self._read_row(index))
        return self.settings[index]

    def __setitem__(self, store_id: str, account: Account) -> None:
        if (index := self.indexes.get(store_id)) is None:
            self.indexes[store_id] = len(self.settings)
            self.store_ids.append(store_id)
            self.settings.append(account)
            self._locations.append(_IN_OBJECT)
        else:
            self.settings[index], self._locations[index] = account, _IN_OBJECT

    def __delitem__(self, store_id: str) -> None:
        raise TypeError(f"the account of store_id {store_id!r} cannot be deleted, because later indexes would change")

    def get(self, store_id: str, default: T = None) -> Account | T:  # type: ignore[assignment]
        if (index := self.indexes.get(store_id)) is None:
            return default
        return self[store_id] if self._locations[index] == _IN_ROW else self.settings[index]

    def get_settings(self, store_id: str) -> Account | None:
        """See `settings`."""
        return None if (index := self.indexes.get(store_id)) is None else self.settings[index]

    def values(self) -> ValuesView[Account]:
        return _Values(self)

    def items(self) -> ItemsView[str, Account]:
        return _Items(self)

    def iterate_accounts(self) -> Iterator[Account]:
        def iterate_parts() -> Iterator[Iterator[Account]]:
            accounts = iter(self.settings)
            for start in range(0, len(self), CONVERTED_ROW_COUNT):
                self._update_object_range(start)
                yield itertools.islice(accounts, CONVERTED_ROW_COUNT)

        return itertools.chain.from_iterable(iterate_parts())

    def copy(self) -> "AccountTable":
        """Return one that only serves to read the present accounts."""
        rows = RowCopy(self._rows[: len(self)])
        self._row_copies.add(rows)
        return _AccountTableCopy(self, rows)

    def read_rows(self, indexes: IndexArray, segments: Mapping[str, _Segment]) -> Records:
        """Return a copy of the rows in the format `ROW_DTYPE`."""
        outdated = indexes[np.frombuffer(self._locations, np.uint8)[indexes] == _IN_OBJECT]
        if len(outdated):
            self._update_rows(outdated, segments)
        return self._take_rows(indexes).view(ROW_DTYPE)

    def write_rows(self, indexes: IndexArray, rows: Records) -> None:
        """`rows` are from `read_rows`, are regular, and differ from those only in their ledgers."""
        self._store_rows(indexes, rows.view(_ROW.raw_dtype))
        np.frombuffer(self._locations, np.uint8)[indexes] = _IN_ROW
        self.row_write_count += len(indexes)

    def convert_range(self, start: int, segments: Mapping[str, _Segment]) -> None:
        """Make both forms current for `CONVERTED_ROW_COUNT` stores from index `start` on."""
        self._update_object_range(start)
        if len(indexes := self._find_indexes(start, _IN_OBJECT)):
            self._update_rows(indexes, segments)

    def find_unconverted_index(self, start: int) -> int | None:
        indexes = (self._locations.find(location, start) for location in (_IN_OBJECT, _IN_ROW))
        return min((index for index in indexes if index >= 0), default=None)

    def _read_row(self, index: int) -> bytes:
        row: bytes = self._rows[index].tobytes()
        return row

    def _take_rows(self, indexes: IndexArray) -> Records:
        return take_records(self._rows, indexes)

    def _store_rows(self, indexes: IndexArray, rows: Records) -> None:
        for each in self._row_copies:
            each.preserve_rows(indexes)
        self._rows[indexes] = rows

    def _find_indexes(self, start: int, location: int) -> IndexArray:
        locations = np.frombuffer(self._locations[start : start + CONVERTED_ROW_COUNT], np.uint8)
        return start + np.flatnonzero(locations == location)

    def _update_object_range(self, start: int) -> None:
        if self._locations.find(_IN_ROW, start, start + CONVERTED_ROW_COUNT) >= 0:
            indexes = self._find_indexes(start, _IN_ROW)
            self._update_objects(indexes.tolist(), self._take_rows(indexes).tobytes())

    def _update_objects(self, indexes: list[int], rows: bytes) -> None:
        accounts, locations = self.settings, self._locations
        for index, values in zip(indexes, _LEDGER.iter_unpack(rows), strict=True):
            grants = [
                RetainedGrant(sequence, digest, cost, _get_version(epoch, position) if is_merged else None, False, flag)
                for digest, cost, epoch, position, sequence, flag, is_merged in _GRANT.iter_unpack(values[0])
                if sequence
            ]
            accounts[index] = replace(
                accounts[index],
                grants=tuple(grants),
                period_index=values[1],
                period_cost=values[2],
                lifetime_cost=values[3],
                keyed_cost=values[4],
                next_grant_ms=values[5],
                merged_sequence=values[6],
                merged_count=values[7],
                period_increment_count=values[8],
                has_customer_keys=values[9],
            )
            locations[index] = _IN_BOTH

    def _update_rows(self, indexes: IndexArray, segments: Mapping[str, _Segment]) -> None:
        if len(self._rows) < len(self):  # Unused rows take no memory, and save the next enrolment a copy of all.
            rows, self._rows = self._rows, np.zeros(2 * len(self), _ROW.raw_dtype)
            self._rows[: len(rows)] = rows
        accounts = map(self.settings.__getitem__, indexes.tolist())
        packed = b"".join([self._pack_row(account, segments[account.segment].index) for account in accounts])
        self._store_rows(indexes, np.frombuffer(packed, _ROW.raw_dtype))
        np.frombuffer(self._locations, np.uint8)[indexes] = _IN_BOTH

    def _pack_row(self, account: Account, segment_index: int) -> bytes:
        grants, is_regular = b"", len(account.grants) <= RETAINED_MERGED_COUNT + 1
        is_previous_merged = True
        for grant in account.grants[-RETAINED_MERGED_COUNT - 1 :]:
            version = grant.merged_version
            is_regular &= is_previous_merged and not grant.is_rejected and len(grant.digest) == DIGEST_BYTES
            is_previous_merged = version is not None
            grants += _GRANT.pack(
                grant.digest, grant.cost, *(version or (0, 0)), grant.sequence, grant.has_keyless, is_previous_merged
            )
        audience = account.segment, account.is_holdout, account.past_segments
        return _ROW.pack(
            grants.rjust(_OLDER_GRANT_BYTES + _GRANT.size, b"\0"),
            account.period_index,
            account.period_cost,
            account.lifetime_cost,
            account.keyed_cost,
            account.next_grant_ms,
            account.merged_sequence,
            account.merged_count,
            account.period_increment_count,
            account.has_customer_keys,
            is_regular,
            account.token_hash is not None and account.previous_token_hash is None,
            account.recovery is not None,
            account.max_increment_count,
            account.token_hash or b"",
            account.period_limit,
            account.renewal_ms or 0,
            account.period_offset,
            account.period_origin_ms,
            *account.first_new_grant,
            self._audience_indexes.setdefault(audience, len(self._audience_indexes)),
            segment_index,
            compute_profile_tag(account.profile),
        )


class _AccountTableCopy(AccountTable):
    def __init__(self, source: AccountTable, rows: RowCopy) -> None:
        super().__init__()
        self.settings, self.store_ids = source.settings.copy(), source.store_ids.copy()
        self.indexes, self._locations = source.indexes.copy(), source._locations.copy()
        self._row_copy = rows

    def copy(self) -> AccountTable:
        return _AccountTableCopy(self, self._row_copy)

    def _read_row(self, index: int) -> bytes:
        return self._take_rows(np.array([index])).tobytes()

    def _take_rows(self, indexes: IndexArray) -> Records:
        return self._row_copy.take_rows(indexes)

    def _store_rows(self, indexes: IndexArray, rows: Records) -> None:
        raise TypeError(f"cannot write {len(indexes)} rows to a copy of the accounts")


class _Values(ValuesView[Account]):
    _mapping: AccountTable

    def __iter__(self) -> Iterator[Account]:
        return self._mapping.iterate_accounts()


class _Items(ItemsView[str, Account]):
    _mapping: AccountTable

    def __iter__(self) -> Iterator[tuple[str, Account]]:
        return zip(self._mapping, self._mapping.iterate_accounts(), strict=True)
