"""Compares logged time and the replicas' clocks with the operator's clock, and corrects logged time."""

import time
from collections.abc import Sequence

from msgspec.structs import replace

from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.admin.health import ReplicaReport, probe_replicas
from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.admin.formatting import format_duration
from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.coordinator.operator_changes.changes import SetTime
from fedbandit.coordinator.state.time_correction import MAX_CLOCK_DIFFERENCE_S
from fedbandit.protocol.errors import InputError


def describe_lead(lead_s: float) -> str:
    return f"{format_duration(abs(lead_s))} {'ahead of' if lead_s > 0 else 'behind'}"


def list_wrong_clocks(reports: Sequence[ReplicaReport]) -> list[str]:
    """Describe each replica's clock that differs from this machine's."""
    return [
        f"the clock of {report.status.name} is {describe_lead(report.clock_lead_s)} this machine's"
        for report in reports
        if report.status is not None and abs(report.clock_lead_s) > MAX_CLOCK_DIFFERENCE_S
    ]


def select_confirming_replicas(reports: Sequence[ReplicaReport]) -> list[ReplicaReport]:
    """Return those whose clocks agree with this machine's, or raise if a correction would be unsafe or not last."""
    running = [report for report in reports if report.status is not None]
    if not running:
        raise UnavailableError("no replica answers; see `fedbandit status`")
    confirming = [report for report in running if abs(report.clock_lead_s) <= MAX_CLOCK_DIFFERENCE_S]
    fast_count = sum(report.clock_lead_s > MAX_CLOCK_DIFFERENCE_S for report in running)
    if not confirming or fast_count > len(reports) // 2:
        cause = "a majority of the clocks would undo it" if confirming else "no replica's clock confirms this machine's"
        raise InputError(
            f"logged time was not corrected, because {cause}: {'; '.join(list_wrong_clocks(reports))}. "
            "Set the wrong clocks first"
        )
    return confirming


def correct_time(session: AdminSession, *, is_dry_run: bool) -> tuple[float, float]:
    """Set logged time to the slowest confirming clock, from which ticks advance it. Return the old and the new time."""
    confirming = select_confirming_replicas(probe_replicas(session.client))
    session.client = AdminClient(replace(session.client.config, replica_urls=tuple(each.url for each in confirming)))
    lead_s, old_s, new_s = min(report.clock_lead_s for report in confirming), 0.0, 0.0

    def plan_change(status: ChainStatus) -> SetTime | None:
        nonlocal old_s, new_s
        old_s, new_s = status.time_s, time.time() + lead_s
        return None if is_dry_run else SetTime(new_s)

    session.run_transaction(plan_change)
    return old_s, new_s
