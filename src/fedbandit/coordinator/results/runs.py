"""The encodings of `Period.runs`, and how the runs of two successive time spans join.

Invariant: in a `_RunTable`, no change of the stores adds a run. A run's `served_shares` are their mean over its time.
Before log format 6, the encoding is a list of runs, in which other shares begin another run.
"""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.results.records import Run
from fedbandit.protocol.catalogue import ServedShares
from fedbandit.protocol.codec import encode_message

TABLE_FORMAT_VERSION = 6
MAX_RUN_COUNT = 20_000
MAX_TABLE_BYTES = 8 * 2**20
"""A period ends early once it has reached either, unless the present catalogue alone takes half of its bytes."""
_CELL_DTYPE = np.dtype([("segment_index", "<u2"), ("share", "<f4")])


class _RunTable(msgspec.Struct, frozen=True):
    runs: list[Run]
    """Without `served_shares`."""
    row_indexes: list[int | None]
    """For each run, an index into `share_rows`, or None if it has no tags and store IDs."""
    segment_names: list[str]
    share_rows: list[bytes]
    """All differ. Each has a `_CELL_DTYPE` for each segment in which some store serves the offer."""


_decode = msgspec.msgpack.Decoder(list[Run] | _RunTable).decode


def encode_runs(runs: Sequence[Run], segment_names: Iterable[str], format_version: int) -> bytes:
    return encode_message(_build_table(runs, list(segment_names)) if format_version >= TABLE_FORMAT_VERSION else runs)


def decode_runs(encoded: bytes) -> list[Run]:
    return _list_runs(_decode(encoded))


def read_format_version(encoded: bytes) -> int:
    """Return a log format in which `encode_runs` uses the same encoding."""
    return TABLE_FORMAT_VERSION - isinstance(_decode(encoded), list)


def join_runs(earlier: bytes, later: bytes) -> bytes | None:
    """Return the encoding of `later`, or None if `earlier` is full. Both have the same segments."""
    first, second = _decode(earlier), _decode(later)
    if isinstance(second, list):
        runs = _list_runs(first)
        if len(runs) >= MAX_RUN_COUNT:
            return None
        for index, run in zip(_find_predecessors(runs, second), second, strict=True):
            if index is None:
                runs.append(run)
            else:
                runs[index] = replace(runs[index], end_ms=run.end_ms)
        return encode_message(runs)
    if len(earlier) >= max(MAX_TABLE_BYTES, 2 * len(later)):
        return None
    first = _build_table(first, second.segment_names) if isinstance(first, list) else first
    return None if len(first.runs) >= MAX_RUN_COUNT else encode_message(_join_tables(first, second))


def _join_tables(first: _RunTable, second: _RunTable) -> _RunTable:
    runs, rows = first.runs.copy(), _list_rows(first)
    means: dict[tuple[bytes, int, bytes, int], bytes] = {}
    for index, run, row in zip(_find_predecessors(runs, second.runs), second.runs, _list_rows(second), strict=True):
        if index is None or (row is None) != (rows[index] is None):
            runs.append(run)
            rows.append(row)
            continue
        if (previous_row := rows[index]) is not None and row is not None and row != previous_row:
            key = previous_row, run.start_ms - runs[index].start_ms, row, run.end_ms - run.start_ms
            rows[index] = means[key] = means.get(key) or _average_rows(*key)
        runs[index] = replace(runs[index], end_ms=run.end_ms)
    return _create_table(runs, rows, second.segment_names)


def _find_predecessors(earlier: Sequence[Run], later: Sequence[Run]) -> list[int | None]:
    """Return for each of `later` the index of the run in `earlier` that ends at its start and has its terms."""
    starts_ms = {run.start_ms for run in later}
    indexes = {replace(run, start_ms=0): index for index, run in enumerate(earlier) if run.end_ms in starts_ms}
    return [indexes.get(replace(run, start_ms=0, end_ms=run.start_ms)) for run in later]


def _average_rows(first: bytes, first_ms: int, second: bytes, second_ms: int) -> bytes:
    """IEEE 754 fixes the result of each operation, so all replicas agree."""
    cells = np.frombuffer(first + second, _CELL_DTYPE)
    weights = np.repeat([first_ms, second_ms], [len(each) // _CELL_DTYPE.itemsize for each in (first, second)])
    sums = np.bincount(cells["segment_index"], cells["share"].astype(float) * weights)
    means = np.empty(len(indexes := np.flatnonzero(sums)), _CELL_DTYPE)
    means["segment_index"], means["share"] = indexes, sums[indexes] / (first_ms + second_ms)
    return means.tobytes()


def _build_table(runs: Sequence[Run], segment_names: list[str]) -> _RunTable:
    """Offers with the same limits share one tuple, so each is converted once."""
    indexes = {name: index for index, name in enumerate(segment_names)}
    rows = {
        key: np.array([(indexes[name], share) for name, share in shares if name in indexes], _CELL_DTYPE).tobytes()
        for key, shares in {id(run.served_shares): run.served_shares for run in runs}.items()
        if shares is not None
    }
    bare_runs = [run if run.served_shares is None else replace(run, served_shares=None) for run in runs]
    return _create_table(bare_runs, [rows.get(id(run.served_shares)) for run in runs], segment_names)


def _create_table(runs: list[Run], rows: Sequence[bytes | None], segment_names: list[str]) -> _RunTable:
    indexes: dict[bytes, int] = {}
    row_indexes = [None if row is None else indexes.setdefault(row, len(indexes)) for row in rows]
    return _RunTable(runs, row_indexes, segment_names, list(indexes))


def _list_rows(table: _RunTable) -> list[bytes | None]:
    return [None if index is None else table.share_rows[index] for index in table.row_indexes]


def _list_runs(decoded: list[Run] | _RunTable) -> list[Run]:
    if isinstance(decoded, list):
        return decoded
    shares = [_decode_row(row, decoded.segment_names) for row in decoded.share_rows]
    return [
        run if index is None else replace(run, served_shares=shares[index])
        for run, index in zip(decoded.runs, decoded.row_indexes, strict=True)
    ]


def _decode_row(row: bytes, segment_names: Sequence[str]) -> ServedShares:
    return tuple((segment_names[index], share) for index, share in np.frombuffer(row, _CELL_DTYPE).tolist())
