"""Checkpoints: the masked totals in a memo, which let the aggregator delete the batches before it.

Invariant: a checkpoint begins only after the last part of the previous one. The aggregator keeps two, so the older is
complete. A part has whole segments, because archiving moves totals between the offers of one segment.
"""

from fedbandit.coordinator.state.commands import Checkpoint, CheckpointPart
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.view import TotalsRow

MAX_PART_BYTES = 2_000_000
"""Unless one segment is larger. With 30,000 offers of the longest IDs, that still fits `MAX_BATCH_BYTES`."""


def build_checkpoint(state: CoordinatorState, interval_row_count: int) -> Checkpoint | None:
    """Return what the next batch carries, or None unless something is due."""
    aggregation = state.aggregation
    if aggregation.totals is None:
        return {}
    if aggregation.next_checkpoint_name is None and aggregation.row_count_since_checkpoint < interval_row_count:
        return None
    first_name, end_name, byte_count = aggregation.next_checkpoint_name or "", None, 0
    totals: dict[str, list[TotalsRow]] = {}
    for name in sorted(name for name in aggregation.totals if name >= first_name):
        rows = [*aggregation.totals[name].values()]
        if (byte_count := byte_count + len(encode_message(rows))) > MAX_PART_BYTES and totals:
            end_name = name
            break
        totals[name] = rows
    if first_name or state.cluster_version >= 6:
        return CheckpointPart(first_name, end_name, totals)
    return totals if byte_count <= MAX_PART_BYTES else None


def convert_to_part(checkpoint: Checkpoint) -> CheckpointPart:
    return checkpoint if isinstance(checkpoint, CheckpointPart) else CheckpointPart("", None, checkpoint)


def is_first_part(checkpoint: Checkpoint | None) -> bool:
    return checkpoint is not None and not convert_to_part(checkpoint).first_name


def remove_rows(checkpoint: Checkpoint) -> Checkpoint:
    return (
        CheckpointPart(checkpoint.first_name, checkpoint.end_name, {}) if isinstance(checkpoint, CheckpointPart) else {}
    )
