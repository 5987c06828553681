"""Reads the snapshots of earlier releases. `results.migrations` converts their estimates.

| Format | Release | Conversion to the next format |
|---|---|---|
| 2 | 0.1.0 | `migrate_header` and `migrate_evidence` |
| 3 | 0.2.0 | None: new fields have defaults |
| 4 | 0.3.0 | None: new fields have defaults |

Log records are not converted. They replay under the rules of their format (`CoordinatorState.log_format_version`).
"""

import itertools

import numpy as np

from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW_DTYPE
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.view import TotalsRow

FIRST_FORMAT_VERSION = 2

_ADDED_COLUMNS = {"keyless_share": 1.0, "wait_s": 0.0, "slot_id": 0, "owner_index": 0}
_FIRST_ROW_DTYPE = np.dtype([column for column in EVIDENCE_ROW_DTYPE.descr if column[0] not in _ADDED_COLUMNS])
_TotalsColumns = tuple[list[int], list[int], list[int], list[int], list[int]]
"""The columns of `TotalsRow`, with offer numbers for IDs."""


def migrate_header(encoded: memoryview) -> tuple[CoordinatorState, list[tuple[str, bytes, list[TotalsRow]]]]:
    """Return the state, and each segment's name, model and totals.

    Format 2 split a segment's totals into those that its estimates covered, and the recent ones.
    """
    _, state, saved = decode_message(encoded, tuple[int, CoordinatorState, list[tuple[str, bytes, _TotalsColumns]]])
    offer_ids, segments = list(state.offer_numbers), []
    for name, estimates, recent in saved:
        _, covered, model = decode_message(estimates, tuple[int, _TotalsColumns, bytes])
        rows = itertools.chain(zip(*covered, strict=True), zip(*recent, strict=True))
        segments.append((name, model, [(offer_ids[row[0]], *row[1:]) for row in rows]))
    return state, segments


def migrate_evidence(encoded: memoryview) -> bytearray:
    saved = np.frombuffer(encoded, _FIRST_ROW_DTYPE)
    rows = np.zeros(len(saved), EVIDENCE_ROW_DTYPE)
    for name in EVIDENCE_ROW_DTYPE.names or ():
        rows[name] = _ADDED_COLUMNS[name] if name in _ADDED_COLUMNS else saved[name]
    rows["owner_index"] = rows["store_index"]
    return bytearray(rows.tobytes())
