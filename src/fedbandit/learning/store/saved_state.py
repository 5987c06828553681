"""A learner's state as bytes, whose number depends only on the offer IDs and on whether levels are used."""

from typing import NamedTuple

import msgspec
import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import migrations
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.matching.fit import has_diverged
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.state import Table
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT

FORMAT_VERSION = 6


class SavedState(NamedTuple):
    offer_ids: list[str]
    evidence: Table
    schedule: FloatArray
    clock_offset_s: float | None
    lifts: MatchState | None = None


class _WireState(msgspec.Struct, array_like=True):
    format_version: int
    offer_ids: list[str]
    evidence: bytes
    schedule: bytes
    delay_histograms: bytes = b""
    """Only format 4 has them."""
    clock_offset_s: float | None = None
    downtime: tuple[float, float] = (0.0, 0.0)
    """Only format 5 uses it."""
    lifts: tuple[bytes, bytes, bytes] | None = None
    """The arrays of `MatchState`, once the store has passed match levels."""


def encode_state(state: SavedState) -> bytes:
    evidence, schedule = state.evidence.astype("<f4").tobytes(), state.schedule.astype("<f8").tobytes()
    wire = _WireState(FORMAT_VERSION, state.offer_ids, evidence, schedule, clock_offset_s=state.clock_offset_s)
    if state.lifts is not None:
        cells, forms, totals = state.lifts
        wire.lifts = cells.astype("<f4").tobytes(), forms.astype("<f8").tobytes(), totals.astype("<f8").tobytes()
    return msgspec.msgpack.encode(wire)


def decode_state(data: bytes) -> SavedState:
    """Read any format since 3. Raise `ProtocolError` if `data` is malformed."""
    try:
        wire = msgspec.msgpack.decode(data, type=_WireState)
        offer_count = len(wire.offer_ids)
        if len(set(wire.offer_ids)) != offer_count:
            raise ValueError("an offer ID is repeated")
        evidence, histograms = _decode_array(wire.evidence, "<f4"), _decode_array(wire.delay_histograms, "<f4")
        schedule = _decode_array(wire.schedule, "<f8")
        if wire.format_version != FORMAT_VERSION:
            evidence, schedule = migrations.migrate_state(
                wire.format_version, offer_count, evidence, schedule, histograms
            )
            migrations.date_decisions(schedule, wire.clock_offset_s or 0.0, *wire.downtime)
        table = evidence.reshape(layout.EVIDENCE_ROW_COUNT, 1, offer_count).astype(np.float32)
        lifts = None if wire.lifts is None else _decode_lifts(wire.lifts, offer_count)
        return SavedState(
            wire.offer_ids, table, schedule.reshape(layout.SCHEDULE_ROW_COUNT, 1), wire.clock_offset_s, lifts
        )
    except (msgspec.DecodeError, ValueError) as error:
        raise ProtocolError(f"invalid learner state: {error}") from error


def _decode_lifts(arrays: tuple[bytes, bytes, bytes], offer_count: int) -> MatchState:
    empty = MatchState.create(1, MATCH_LEVEL_COUNT).select_columns(np.full(offer_count, -1))
    fields = zip(arrays, ("<f4", "<f8", "<f8"), empty, strict=True)
    state = MatchState._make(_decode_array(data, dtype).reshape(each.shape) for data, dtype, each in fields)
    return state._replace(ended_forms=empty.ended_forms) if has_diverged(state.ended_forms) else state


def _decode_array(data: bytes, dtype: str) -> FloatArray:
    array = np.frombuffer(data, dtype)
    if not np.isfinite(array).all():
        raise ValueError("a value is not finite")
    return array.astype(float)
