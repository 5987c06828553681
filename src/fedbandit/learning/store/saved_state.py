"""A learner's state as bytes, whose number depends only on the offer IDs."""

from typing import NamedTuple

import msgspec
import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import migrations
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.state import Table
from fedbandit.protocol.errors import ProtocolError

FORMAT_VERSION = 6


class SavedState(NamedTuple):
    offer_ids: list[str]
    evidence: Table
    schedule: FloatArray
    clock_offset_s: float | None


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


def encode_state(state: SavedState) -> bytes:
    evidence, schedule = state.evidence.astype("<f4").tobytes(), state.schedule.astype("<f8").tobytes()
    return msgspec.msgpack.encode(
        _WireState(FORMAT_VERSION, state.offer_ids, evidence, schedule, clock_offset_s=state.clock_offset_s)
    )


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
        return SavedState(wire.offer_ids, table, schedule.reshape(layout.SCHEDULE_ROW_COUNT, 1), wire.clock_offset_s)
    except (msgspec.DecodeError, ValueError) as error:
        raise ProtocolError(f"invalid learner state: {error}") from error


def _decode_array(data: bytes, dtype: str) -> FloatArray:
    array = np.frombuffer(data, dtype)
    if not np.isfinite(array).all():
        raise ValueError("a value is not finite")
    return array.astype(float)
