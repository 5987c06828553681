"""Memory that the harness shares with the store processes: the faults to inject, and each store's progress."""

import enum
from pathlib import Path

import numpy as np


class LinkFault(enum.IntFlag):
    NONE = 0
    DOWN = enum.auto()
    LOST_REQUESTS = enum.auto()
    LOST_REPLIES = enum.auto()
    DELAYED_REQUESTS = enum.auto()
    DELAYED_REPLIES = enum.auto()
    REORDERED_REQUESTS = enum.auto()
    """The call fails, and the request arrives later, after newer requests."""
    REORDERED_REPLIES = enum.auto()
    """The client receives a copy of the reply to an earlier request."""
    DUPLICATED_REQUESTS = enum.auto()
    TWO_REPLICAS = enum.auto()
    """The same request is sent to two replicas at once."""
    STALLED = enum.auto()


class CrashStep(enum.IntEnum):
    NONE = 0
    DURING_SEAL = enum.auto()
    BEFORE_RESERVE = enum.auto()
    AFTER_RESERVE = enum.auto()
    """The coordinator has granted, and the client has not seen the grant."""
    BEFORE_UPLOAD = enum.auto()
    AFTER_UPLOAD = enum.auto()
    """The coordinator has merged, and the client has not seen the acknowledgement."""
    DURING_ACKNOWLEDGEMENT = enum.auto()


_CONTROL_TYPE = np.dtype(
    [
        # Written by the harness.
        ("link_faults", "i8"),
        ("crash_step", "i8"),
        ("clock_offset_s", "f8"),
        ("hold_until_s", "f8"),
        # Written by the store.
        ("plan_count", "i8"),
        ("view_epoch", "i8"),
        ("view_position", "i8"),
        ("acknowledged_count", "i8"),
        ("has_finished_uploading", "i8"),
        ("is_held", "i8"),
        ("capped_print_count", "i8"),
    ]
)


def create_controls(path: Path, slot_count: int) -> np.ndarray:
    """The plan counts of an existing file continue, so that no plan ID repeats. A release's file has fewer fields."""
    field_index = _CONTROL_TYPE.names.index("plan_count")
    plan_counts = np.fromfile(path, "i8").reshape(slot_count, -1)[:, field_index] if path.exists() else 0
    controls = np.memmap(path, _CONTROL_TYPE, "w+", shape=slot_count)
    controls["plan_count"] = plan_counts
    return controls


def open_control(path: Path, slot_index: int) -> np.void:
    return np.memmap(path, _CONTROL_TYPE, "r+")[slot_index]
