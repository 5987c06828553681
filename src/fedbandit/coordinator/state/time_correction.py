"""Steps logged time to the time that the operator has confirmed.

Invariants:
- Afterwards no recorded time is later than logged time. One that was is moved back by the step, and keeps its age.
- The chain's age does not decrease, so no budget period, sequence bound or hour of spending moves back.
"""

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.caps.transitions import move_grant_times
from fedbandit.coordinator.restore.resend_times import correct_resend_times
from fedbandit.coordinator.results.periods import rewind_results
from fedbandit.coordinator.state.archiving import limit_archive_times
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.logged_time import LoggedTime, to_milliseconds
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError

MAX_CLOCK_DIFFERENCE_S = 60.0
"""Two times agree if they differ by at most this."""


def check_clock_agrees(time_s: float, clock_s: float) -> None:
    """A correction needs a second clock. That also refuses a request that was delayed."""
    if abs(time_s - clock_s) > MAX_CLOCK_DIFFERENCE_S:
        raise InputError(
            f"time_s {time_s:.0f} differs from this replica's clock, {clock_s:.0f}, by more than "
            f"{MAX_CLOCK_DIFFERENCE_S:.0f} s; correct the wrong one, or ask another replica"
        )


def plan_campaign_start(state: CoordinatorState, time_ms: int) -> Catalogue:
    """Return the catalogue for a step to `time_ms`. Of its dates, only the default start was read from a clock."""
    catalogue = state.catalogue
    if time_ms < state.created_ms == to_milliseconds(catalogue.campaign_start_s):
        return replace(catalogue, campaign_start_s=max(0, time_ms - (state.time_ms - state.created_ms)) / 1000)
    return catalogue


def write_time(state: CoordinatorState, logged_time: LoggedTime) -> None:
    previous, state.logged_time = state.logged_time, logged_time
    if logged_time.time_ms < previous.time_ms:
        _move_times_back(state, previous.time_ms - logged_time.time_ms)
    else:
        record_elapsed_time(state, previous)


def record_elapsed_time(state: CoordinatorState, previous: LoggedTime) -> None:
    """Call it after logged time has advanced from `previous`."""
    correct_resend_times(state, previous)
    if state.recovery is not None:  # Logged time skips the intervals that a restore lost, once the clocks are right.
        state.resend_allowance += (state.time_ms - previous.time_ms) // max(1, state.upload_interval_ms)


def _move_times_back(state: CoordinatorState, step_ms: int) -> None:
    now_ms = state.time_ms

    def move_time(time_ms: int) -> int:
        return time_ms if time_ms <= now_ms else max(0, time_ms - step_ms)

    state.created_ms -= step_ms
    for store_id, account in state.accounts.items():
        grant_ms = account.next_grant_ms - state.upload_interval_ms
        if max(grant_ms, account.enrolment_ms) > now_ms:
            next_grant_ms = move_time(grant_ms) + state.upload_interval_ms
            enrolment_ms = move_time(account.enrolment_ms)
            state.accounts[store_id] = replace(account, next_grant_ms=next_grant_ms, enrolment_ms=enrolment_ms)
    for store_id, contact in state.contacts.items():
        if contact.time_ms > now_ms:
            time_ms = move_time(contact.time_ms)
            first_time_ms = min(move_time(contact.first_time_ms), time_ms)
            state.contacts[store_id] = replace(contact, time_ms=time_ms, first_time_ms=first_time_ms)
    pending = state.aggregation.pending
    for digest, each in pending.items():
        pending[digest] = replace(
            each, received_ms=move_time(each.received_ms), evidence_ms=move_time(each.evidence_ms)
        )
    for number, limits in state.past_segment_limits.items():
        state.past_segment_limits[number] = tuple(each._replace(end_ms=min(each.end_ms, now_ms)) for each in limits)
    times_ms = view_rows(state.evidence)["time_ms"]
    np.copyto(times_ms, np.maximum(0, times_ms - step_ms), where=times_ms > now_ms)
    move_grant_times(state, move_time)
    limit_archive_times(state)
    state.time_correction_count += 1
    state.results = rewind_results(state.results, now_ms, step_ms)
    state.estimation_basis = replace(state.estimation_basis, time_ms=move_time(state.estimation_basis.time_ms))
    state.publication_bucket_full_s = 0.0
    state.estimates_revision += bool(state.estimates_revision)  # Estimates that are being computed do not apply.
