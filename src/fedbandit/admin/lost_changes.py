"""Compares the cluster with the operator's records, which show a rollback or a restore that has lost changes."""

import time
from collections.abc import Sequence

import msgspec

from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.coordinator.audit.trail import AuditEntry
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.replication.checksums import DamagedDataError

MAX_AGE_S = 30 * DAY_S
"""The operator may have repeated the changes by hand, so the warning ends."""
MAX_LISTED_CHANGE_COUNT = 5


def describe_lost_changes(session: AdminSession) -> str | None:
    """Call it after `record_settings`. The records are read first, so a concurrent command causes no warning."""
    if not session.is_recording:
        return None
    try:
        last_position = session.changes.find_last_position()
        position = session.client.get_position()
        entries = session.changes.list_lost_changes(position.epoch)
        deferred = session.changes.list_deferred_changes()
        later_entries = session.changes.list_later_changes(position) if last_position > position else []
    except (ConfigurationError, DamagedDataError, OSError) as error:
        return f"cannot compare the cluster with {session.changes.path}: {error}"
    advice = f"stop all replicas, and run `fedbandit replicas force-start` with {session.changes.path}"
    if last_position > position:
        return (
            f"the log was rolled back: it ends at change {position.number} of epoch {position.epoch}, and the cluster "
            f"has confirmed change {last_position.number} of epoch {last_position.epoch}. It lacks "
            f"{_format_entries(later_entries) or 'those changes'}, and the uploads since; {advice}"
        )
    if deferred:
        names = ", ".join(msgspec.json.encode(each).decode()[:200] for each in deferred[-MAX_LISTED_CHANGE_COUNT:])
        return (
            f"the cluster started without {len(deferred):,} recalls that were recorded during a rollback, such as "
            f"{names}; repeat their commands, or the next restore applies them"
        )
    if not (entries := [entry for entry in entries if entry.time_ms / 1000 > time.time() - MAX_AGE_S]):
        return None
    return f"the cluster lacks {_format_entries(entries)}; to apply them, {advice}"


def _format_entries(entries: Sequence[AuditEntry]) -> str:
    listed = entries[-MAX_LISTED_CHANGE_COUNT:]
    names = ", ".join(f"{each.action} by {each.user} at {format_minute(each.time_ms / 1000)}" for each in listed)
    return names and f"{len(entries):,} confirmed changes, such as {names}"
