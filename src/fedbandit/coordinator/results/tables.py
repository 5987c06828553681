"""Results as arrays, and their encoding. Decoding and encoding a table again changes no value."""

import functools
import itertools
import zlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.results.records import Estimates
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.protocol.codec import encode_message

CHAIN = ""
"""The name of the scope of all stores. No segment can have it."""

OFFER_DTYPE = np.dtype(
    [
        (name, "<f8")
        for name in (
            "value",  # The mean while it was served.
            "served_s",
            "paused_s",  # While another offer was served.
            "first_served_s",
            "last_served_s",
            "evidence_time_s",  # Of its newest trusted row, or -inf if its rates are only the prior.
            "outcome_window_s",
            "delay_log_sd",
            "ignores_exclusions",  # Set only in reports: 1 if an exclusion or its end came too late to count.
        )
    ]
)
CELL_FIELDS = ("rate", "lower", "upper", "log_sd", "served_share", "has_evidence", "increment_count", "decision_count")
"""Of one offer in one scope. The first four are those of `RateSummary`, or NaN.

`served_share` is that of the checkouts whose store serves the offer and whose customer is eligible.
"""
RATE, LOWER, UPPER, LOG_SD, SERVED_SHARE, HAS_EVIDENCE, INCREMENT_COUNT, DECISION_COUNT = range(len(CELL_FIELDS))
GAIN_FIELDS = ("duration_s", "leading_value", "uniform_value", "leading_error", "uniform_error")
"""Of one scope: the time for which a gain is known, and the integrals of values per checkout and their errors."""

_SCALES = np.array([512, 512, 512, 512, 2**20, 1, 1, 1])[:, None, None]
"""Steps per unit. The first three fields are stored as logarithms, which keeps a rate to 0.1%."""
_MISSING_CODE = -(2**30)
_MIN_LOG_RATE = -100.0
"""Encodes a rate of 0."""


@dataclass(frozen=True)
class Table:
    """A scope is `CHAIN`, which comes first, or a segment."""

    offer_ids: list[str]
    offer_names: list[str]
    offers: NDArray[np.void]
    """`OFFER_DTYPE`."""
    store_counts: dict[str, int]
    """By scope."""
    cells: FloatArray
    """By `CELL_FIELDS`, scope and offer."""
    gains: FloatArray
    """By scope and `GAIN_FIELDS`."""
    mean_values: FloatArray | None = None
    """By scope and offer, the mean value of a redemption over several periods. It is not encoded."""

    def get_values(self) -> FloatArray:
        """Return the value of a redemption by scope and offer."""
        if self.mean_values is None:
            return np.broadcast_to(self.offers["value"], self.cells.shape[1:])
        return self.mean_values

    @property
    def has_evidence(self) -> BoolArray:
        return np.asarray(np.isfinite(self.offers["evidence_time_s"]))


def create_cells(scope_count: int, offer_count: int) -> FloatArray:
    cells = np.zeros((len(CELL_FIELDS), scope_count, offer_count))
    cells[: LOG_SD + 1] = np.nan
    return cells


def match_keys(keys: Iterable[str], indexes: Mapping[str, int]) -> tuple[IndexArray, IndexArray]:
    """Return the positions of the `keys` that `indexes` has, and their values there."""
    values = np.fromiter(map(indexes.get, keys, itertools.repeat(-1)), np.intp)
    positions = np.flatnonzero(values >= 0)
    return positions, values[positions]


def join_tables(parts: Iterable[tuple[Table, BoolArray]], store_counts: dict[str, int]) -> Table:
    """Return the selected offers of the tables, in the scopes of `store_counts`. The first selection of each counts.

    The gains are those of the first table.
    """
    scope_indexes = {name: index for index, name in enumerate(store_counts)}
    names: dict[str, str] = {}
    offers: list[NDArray[np.void]] = []
    cells, values, gains = [], [], np.zeros((len(store_counts), len(GAIN_FIELDS)))
    for table, is_selected in parts:
        indexes = [index for index in np.flatnonzero(is_selected).tolist() if table.offer_ids[index] not in names]
        names |= {table.offer_ids[index]: table.offer_names[index] for index in indexes}
        source_scopes, scopes = match_keys(table.store_counts, scope_indexes)
        if not offers:
            gains[scopes] = table.gains[source_scopes]
        offers.append(table.offers[indexes])
        cells.append(create_cells(len(store_counts), len(indexes)))
        cells[-1][:, scopes] = table.cells[:, source_scopes][:, :, indexes]
        values.append(np.tile(offers[-1]["value"], (len(store_counts), 1)))
        values[-1][scopes] = table.get_values()[source_scopes][:, indexes]
    arrays = np.concatenate(cells, 2), gains, np.concatenate(values, 1)
    return Table(list(names), list(names.values()), np.concatenate(offers), store_counts, *arrays)


def encode_table(table: Table) -> Estimates:
    offers = table.offer_ids, table.offer_names, table.offers.tobytes(), _encode_cells(table.cells[:, :1])
    return Estimates(
        gains=zlib.compress(encode_message((table.store_counts, table.gains.astype("<f8").tobytes()))),
        offers=zlib.compress(encode_message(offers)),
        segment_rates=zlib.compress(_encode_cells(table.cells[:, 1:])),
    )


def decode_gains(estimates: Estimates) -> tuple[dict[str, int], FloatArray]:
    """Return `Table.store_counts` and `Table.gains`."""
    store_counts, gains = msgspec.msgpack.decode(zlib.decompress(estimates.gains), type=tuple[dict[str, int], bytes])
    return store_counts, np.frombuffer(gains, "<f8").reshape(-1, len(GAIN_FIELDS))


@functools.lru_cache(1)
def decode_offers(estimates: Estimates) -> tuple[list[str], list[str], NDArray[np.void], bytes]:
    """Return the shared `Table.offer_ids`, `offer_names` and `offers`, and the chain's encoded cells."""
    offer_ids, names, offers, chain_cells = msgspec.msgpack.decode(
        zlib.decompress(estimates.offers), type=tuple[list[str], list[str], bytes, bytes]
    )
    return offer_ids, names, np.frombuffer(offers, OFFER_DTYPE), chain_cells


def decode_table(estimates: Estimates, segment: str | None = None) -> Table:
    """Return the scopes `CHAIN` and `segment`, or all for None, unless their rates have expired.

    `estimates.offers` has not expired.
    """
    store_counts, gains = decode_gains(estimates)
    offer_ids, names, offers, chain_cells = decode_offers(estimates)
    cells, scope_names = _decode_cells(chain_cells, 1, len(offer_ids), [0]), list(store_counts)
    indexes = [
        index for index, name in enumerate(scope_names[1:]) if estimates.segment_rates and segment in (None, name)
    ]
    if indexes:
        segment_cells = _decode_cells(zlib.decompress(estimates.segment_rates), len(gains) - 1, len(offer_ids), indexes)
        cells = np.concatenate([cells, segment_cells], axis=1)
    scopes = [0, *(index + 1 for index in indexes)]
    store_counts = {scope_names[scope]: store_counts[scope_names[scope]] for scope in scopes}
    return Table(offer_ids, names, offers, store_counts, cells, gains[scopes])


def _encode_cells(cells: FloatArray) -> bytes:
    """Store the differences from the rate and from the first scope, by byte plane, so that they compress."""
    with np.errstate(divide="ignore"):
        values = np.concatenate([np.maximum(np.log(cells[:LOG_SD]), _MIN_LOG_RATE), cells[LOG_SD:]])
    codes = np.nan_to_num(np.clip(np.rint(values * _SCALES), _MISSING_CODE, -_MISSING_CODE), nan=_MISSING_CODE)
    codes = codes.astype("<i4")
    codes[LOWER : UPPER + 1] -= codes[RATE]
    codes[:, 1:] -= codes[:, :1]
    zigzag = (codes << 1) ^ (codes >> 31)
    return np.ascontiguousarray(zigzag).view(np.uint8).reshape(-1, 4).T.tobytes()


def _decode_cells(encoded: bytes, scope_count: int, offer_count: int, scopes: list[int]) -> FloatArray:
    planes = np.frombuffer(encoded, np.uint8).reshape(4, len(CELL_FIELDS), scope_count, offer_count)[:, :, [0, *scopes]]
    zigzag = planes[0].astype(np.uint32)
    for index in range(1, 4):
        zigzag |= planes[index].astype(np.uint32) << 8 * index
    differences = ((zigzag >> 1) ^ -(zigzag & 1)).view(np.int32)
    codes = differences[:, 1:] + differences[:, :1] * (np.array(scopes) > 0)[:, None]
    codes[LOWER : UPPER + 1] += codes[RATE]
    cells = np.where(codes == _MISSING_CODE, np.nan, codes / _SCALES)
    cells[:LOG_SD] = np.exp(cells[:LOG_SD]) * (cells[:LOG_SD] > _MIN_LOG_RATE)
    return cells
