"""When a stopped member may start. Pure functions; the Spin models in models/ check the same rules.

Invariant: even if one disk was rolled back, every quorum of running members includes one that holds every committed
entry. A rolled-back disk looks like a lagging one, so no member starts on the evidence of its own disk.

- A quorum is running: the others commit a barrier in a new term (see `membership`). Start in that term.
- No quorum: stop the members and compare their logs. Start only a bare majority that includes the best logs, and
  admit the others by the first rule.
- One of three stays down: fence it, so that the other two hold every commit. They can then start without it, and
  either can rebuild the other's log.
"""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from itertools import combinations

from fedbandit.replication.etcd.wal import RaftState
from fedbandit.replication.supervisor.messages import Report

# More terms than elections can ever use up.
TERM_STRIDE = 2**32
FORCE_ADVICE = "If they are lost for good, force a start (`fedbandit replicas force-start`) or restore a backup"


@dataclass(frozen=True, slots=True)
class Wait:
    reason: str


@dataclass(frozen=True, slots=True)
class RequestAdmission:
    leader_name: str


@dataclass(frozen=True, slots=True)
class CoordinateColdStart:
    names: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class StartMembers:
    names: tuple[str, ...]
    """The best log is first."""
    raised_terms: tuple[int, ...] = ()
    """Before any member starts, all that reported store each of these terms in turn."""


@dataclass(frozen=True, slots=True)
class RejoinVoter:
    """Start `name`, and then the only other voter with an empty log under its old ID."""

    name: str
    lost_id: int


def get_majority(count: int) -> int:
    return count // 2 + 1


def find_fence_partner(local: Report, peers: Sequence[Report]) -> Report | None:
    """Return the other working voter, if the third of three replicas is stopped or reachable from neither."""
    partners = [peer for peer in peers if peer.voter_id and peer.member_names == local.member_names]
    if len(local.member_names) != 3 or len(partners) != 1:
        return None
    if others := [peer for peer in peers if peer is not partners[0]]:
        return None if others[0].is_running else partners[0]
    return partners[0] if partners[0].reachable_names <= {local.name} else None


def plan_start(
    local: Report, peers: Sequence[Report], *, has_grace_period_elapsed: bool, has_election_timed_out: bool
) -> Wait | RequestAdmission | CoordinateColdStart:
    """Return the next step of the stopped member `local`, given the reports of the reachable `peers`."""
    if local.host_problem:
        return Wait(local.host_problem)
    peers = [peer for peer in peers if peer.epoch == local.epoch]
    if leaders := [peer.name for peer in peers if peer.is_leader]:
        return RequestAdmission(leaders[0])
    if any(peer.voter_id for peer in peers):
        return Wait("a quorum is running; waiting for its leader to become reachable")
    reports = [local, *peers]
    running_names = [report.name for report in reports if report.is_running]
    if len(running_names) >= get_majority(len(local.member_names)) and not has_election_timed_out:
        return Wait(f"waiting for {_format_names(running_names)} to elect a leader")
    # Running members are stopped only for a start that can succeed: they may yet regain a quorum by themselves.
    if running_names:
        wait = _check_report_count(local, reports, has_grace_period_elapsed)
    else:
        plan = plan_cold_start(local, reports, has_grace_period_elapsed=has_grace_period_elapsed)
        wait = plan if isinstance(plan, Wait) else None
    if wait:
        return wait
    participants = _select_participants(local, reports)
    # Concurrent coordinators are safe, but abort each other. Just after a start, they disagree on reachability.
    coordinator = min(
        participants,
        key=lambda report: (report.is_running, -len(report.reachable_names) * has_grace_period_elapsed, report.name),
    )
    if coordinator.name != local.name:
        return Wait(f"waiting for {coordinator.name} to compare the logs and start a majority")
    return CoordinateColdStart(tuple(report.name for report in participants))


def plan_cold_start(
    local: Report, reports: Sequence[Report], *, has_grace_period_elapsed: bool
) -> Wait | StartMembers | RejoinVoter:
    """Choose the members to start, given the `reports` of replicas that were all stopped at the same time."""
    if wait := _check_report_count(local, reports, has_grace_period_elapsed):
        return wait
    reports = _select_participants(local, reports)
    if _is_bootstrap(reports):
        return StartMembers(tuple(report.name for report in sorted(reports, key=lambda report: not report.marker)))
    states = {report.name: report.raft_state for report in reports if report.raft_state}
    voter_names, quorum_size = _find_voters(states)
    if quorum_size > get_majority(len(local.member_names)):
        return Wait("the log has more voters than the configuration has members; list all replicas in members")
    best_name = max(states, key=lambda name: (states[name].last_entry, name in voter_names), default=None)
    if best_name and states[best_name].is_removed:
        # A member that is fenced while it runs can still be one of the two that commit a record.
        return Wait(
            f"no quorum: {best_name} was being fenced, and has records that no voter has. Force a start from "
            f"{best_name} (`fedbandit replicas force-start`)"
        )
    if len(voter_names) == 1 and len(reports) == len(local.member_names):
        # The fenced member must be stopped too, since an empty member would vote for it.
        state = states[voter_names[0]]
        if len(state.committed_voter_ids) == 2 and state.committed_voter_ids == state.latest_voter_ids:
            return RejoinVoter(voter_names[0], *(state.committed_voter_ids - {state.member_id}))
    if len(voter_names) < quorum_size:
        return Wait(
            f"no quorum: {quorum_size} voters with a log are required, but only {_format_names(voter_names)} qualify. "
            f"Reconnect or repair {_format_names(local.member_names - set(voter_names))}. {FORCE_ADVICE}"
        )
    # An unreachable member may be running, which makes one of the started members dispensable for a quorum.
    # Therefore all but one of them must have the best logs.
    best_entries = [states[name].last_entry for name in voter_names[: quorum_size - 1]]
    safe_choices = [
        names
        for names in combinations(voter_names, quorum_size)
        if [states[name].last_entry for name in names[:-1]] == best_entries
    ]
    names = max(safe_choices, key=lambda choice: _count_links(reports, choice))
    if len(reports) == len(local.member_names):
        return StartMembers(names)
    # The unreachable member may be a candidate or leader by a vote that a rolled-back member has forgotten, in a term
    # that nobody reported. It is less than two strides ahead: only a second step exceeds that, and every second step
    # follows a first step that a majority plus one have stored.
    stride_count = max(state.term for state in states.values()) // TERM_STRIDE
    return StartMembers(names, ((stride_count + 1) * TERM_STRIDE, (stride_count + 2) * TERM_STRIDE))


def _select_participants(local: Report, reports: Iterable[Report]) -> list[Report]:
    return [
        report
        for report in reports
        if (report.epoch, report.member_names) == (local.epoch, local.member_names) and not report.host_problem
    ]


def _is_bootstrap(reports: Sequence[Report]) -> bool:
    """True if a genesis exists and no member has ever started."""
    return any(report.marker for report in reports) and not any(
        report.is_running or (report.raft_state and not report.marker) for report in reports
    )


def _is_fenced_pair(reports: Sequence[Report]) -> bool:
    """True if the logs of both replicas prove that they are the only voters. A running one is checked once it stops.

    The disk that is not an old copy has every commit. The other is newer than any log of the fenced member that does
    not know of its removal, so it cannot vote for that member.
    """
    states = [report.raft_state for report in reports if report.raft_state]
    if len(reports) != 2 or not states or len(states) + sum(report.is_running for report in reports) != 2:
        return False
    voter_ids, member_ids = states[0].committed_voter_ids, {state.member_id for state in states}
    return (
        len(voter_ids) == 2
        and len(member_ids & voter_ids) == len(states)
        and all(
            voter_ids == state.previous_voter_ids == state.committed_voter_ids == state.latest_voter_ids
            for state in states
        )
    )


def _check_report_count(local: Report, reports: Sequence[Report], has_grace_period_elapsed: bool) -> Wait | None:
    participants = _select_participants(local, reports)
    majority = get_majority(len(local.member_names))
    missing_names = local.member_names - {report.name for report in participants}
    log_names = [report.name for report in participants if report.is_running or report.raft_state]
    if _is_bootstrap(participants) and any(report.marker and report.marker.is_forced for report in participants):
        has_enough_reports = len(participants) >= majority
    elif not missing_names and (not log_names or (_is_bootstrap(participants) and len(log_names) < majority)):
        return Wait(
            f"the disks of {_format_names(local.member_names - set(log_names))} are empty or damaged, and a cluster "
            f"never restarts from its genesis by itself. {FORCE_ADVICE}"
        )
    else:
        has_enough_reports = len(log_names) > majority
    if not missing_names or _is_fenced_pair(participants) or (has_enough_reports and has_grace_period_elapsed):
        return None
    if has_enough_reports:
        return Wait(f"no quorum: waiting for {_format_names(missing_names)} until grace_period_s has elapsed")
    problems = "".join(_describe_exclusion(local, report) for report in reports if report.name in missing_names)
    alternative = f"{majority + 1} with a log" if majority > 2 else "two whose logs both show the third as fenced"
    return Wait(
        f"no quorum: a safe start needs all {len(local.member_names)} replicas, or {alternative}, because "
        f"one disk may be an old copy that lacks records which only a missing replica has. {problems}"
        f"Start or reconnect {_format_names(missing_names)}. {FORCE_ADVICE}"
    )


def _describe_exclusion(local: Report, report: Report) -> str:
    if report.host_problem:
        return f"{report.name}: {report.host_problem}. "
    return (
        f"{report.name} has the members {_format_names(report.member_names)}, not {_format_names(local.member_names)}. "
    )


def _find_voters(states: dict[str, RaftState]) -> tuple[list[str], int]:
    """Return the replicas that vote whether or not a pending membership change commits, best log first, and the
    size of a quorum. This excludes a learner, and an old disk with the ID of a removed member."""
    names = sorted(states, key=lambda name: (states[name].last_entry, states[name].commit_index), reverse=True)
    quorum_size = 0
    # The best log may be a learner's. The best voter, which must win the election, counts by its own membership.
    for _ in range(2):
        if names:
            best = states[names[0]]
            voter_ids = best.committed_voter_ids & best.latest_voter_ids
            voter_count = max(len(best.committed_voter_ids), len(best.latest_voter_ids))
            quorum_size = max(quorum_size, get_majority(voter_count), 2)
            names = [name for name in names if states[name].member_id in voter_ids]
    return names, quorum_size


def _count_links(reports: Iterable[Report], names: Collection[str]) -> int:
    return sum(len(report.reachable_names.intersection(names)) for report in reports if report.name in names)


def _format_names(names: Iterable[str]) -> str:
    return ", ".join(sorted(names)) or "none"
