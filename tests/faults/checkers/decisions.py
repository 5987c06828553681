"""P4: decisions go on, whatever happens to the network, and report how stale their view is."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from fedbandit.protocol.messages import RESERVE_PATH
from tests.faults import events
from tests.faults.history import History, ProcessRecord

MIN_STALL_S = 2.0
"""The load makes a decision every few milliseconds, so a transport call of this real duration spans many."""
AGE_TOLERANCE_S = 1.0
"""In real seconds. The harness and the client read their clocks at different moments."""


def check_decisions_never_wait(history: History) -> Iterator[str]:
    """No request is sent from the deciding thread, decisions continue during a stalled request, and none stalls."""
    for event in history.get_events(events.CallStalled):
        yield f"a call of {event.caller_name} stalled for {event.stall_s:.1f} s until {event.time_s:.3f}"
    for exchange in history.exchanges:
        sent, returned = exchange.sent, exchange.returned
        if sent.is_decision_thread:
            yield f"{exchange} was sent by the thread that decides"
        if returned and returned.time_s - sent.time_s > MIN_STALL_S and returned.decision_count == sent.decision_count:
            yield f"no decision was made during the {returned.time_s - sent.time_s:.1f} s of {exchange}"


def check_decisions_never_fail(history: History) -> Iterator[str]:
    """Opening a store, selecting an offer and recording an outcome succeed during every fault."""
    for process in history.processes:
        for error in process.errors:
            yield f"{process.header.store_id} raised at {error.time_s:.3f}: {error.error}"


def check_view_age(history: History) -> Iterator[str]:
    """A decision's view version was served, and its age is at least the time since an answer was last current.

    An answer is current when its request is sent or its hold ends, however late it arrives.
    """
    served_versions = {exchange.version for exchange in history.exchanges}
    for processes in history.lineages.values():
        answer_times_s, current_times_s = [], []
        for process in processes:
            store_id = process.header.store_id
            if history.has_clock_jumped(store_id, _get_first_decision_s(process)):
                answer_times_s, current_times_s = [], []  # Across a restart, only the wall clock measures the age.
            for exchange in process.exchanges:
                if (returned := exchange.returned) and returned.is_answered and exchange.sent.path != RESERVE_PATH:
                    held_s = max(exchange.held_s, returned.held_s)
                    answer_times_s.append(returned.time_s)
                    current_times_s.append(min(exchange.sent.time_s + held_s, returned.time_s))
            for decision in process.decisions:
                if decision.view_version is None:
                    continue
                if decision.view_version not in served_versions:
                    yield f"{store_id} decided from {decision.view_version}, which no replica served"
                if answer_count := bisect.bisect(answer_times_s, decision.time_s):
                    silence_s = decision.start_s - current_times_s[answer_count - 1]
                    if decision.view_age_s < (silence_s - AGE_TOLERANCE_S) * history.run.clock_scale:
                        yield (
                            f"{store_id} reported a view age of {decision.view_age_s:.1f} s at {decision.time_s:.3f}, "
                            f"{silence_s * history.run.clock_scale:.1f} s after its last answer was current"
                        )


def _get_first_decision_s(process: ProcessRecord) -> float:
    return process.decisions[0].time_s if process.decisions else process.header.time_s


def check_view_age_is_not_overstated(history: History) -> Iterator[str]:
    """A decision's view age is at most the time since the store first asked for its version, less the hold."""
    request_times_s = defaultdict(dict)  # By lineage, because a clone can get the same version from a later request.
    for process in history.processes:
        previous_s = process.header.time_s  # The client reads its clock between one call and the next.
        for exchange in (exchange for exchange in process.exchanges if exchange.sent.charged_cost is not None):
            times_s = request_times_s[exchange.store_id, exchange.version]
            times_s.setdefault(process.header.lineage, previous_s + exchange.held_s)
            previous_s = exchange.sent.time_s
    for process in history.processes:
        store_id = process.header.store_id
        for decision in process.decisions:
            if history.has_clock_jumped(store_id, decision.time_s):
                break
            if decision.view_version and (times_s := request_times_s.get((store_id, decision.view_version))):
                max_age_s = (decision.time_s - min(times_s.values()) + AGE_TOLERANCE_S) * history.run.clock_scale
                if decision.view_age_s > max_age_s:
                    yield (
                        f"{store_id} reported a view age of {decision.view_age_s:.1f} s at {decision.time_s:.3f}; "
                        f"expected at most {max_age_s:.1f} s"
                    )
