"""When a stopped member may start. Pure functions; the Spin models in models/ check the same rules.

Invariant: even if one disk was rolled back, every quorum of running members includes one that holds every committed
entry. A rolled-back disk looks like a lagging one, so no member starts on the evidence of its own disk.

- A quorum is running: the others commit a barrier in a new term (see `membership`). Start in that term.
- No quorum: stop the members and compare their logs. Start only a bare majority that includes the best logs, and
  admit the others by the first rule. A log counts even if its member cannot start or vote: its last entries are first
  copied to the members that start. If too many fail or lag too far for that, they receive a verified database.
- One of three stays down: fence it, so that the other two hold every commit. They can then start without it, and
  either can rebuild the other's log.
"""

import zlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import combinations

from fedbandit.replication.etcd.wal import RaftState
from fedbandit.replication.supervisor.messages import Report

# More terms than elections can ever use up.
TERM_STRIDE = 2**32
SLOW_DISK_PENALTY = 2
"""In the choice of members, a slow disk counts as this many failed starts."""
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
class CopyEntries:
    """Extend the stopped targets' logs to the best log, and then plan again."""

    source_name: str
    target_names: tuple[str, ...]
    raised_terms: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class CopyDatabase:
    """Verify the source, which has the best log, give the target its database and log, and then plan again."""

    source_name: str
    target_name: str
    raised_terms: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class RejoinVoter:
    """Verify and start `name`, and then the only other voter with an empty log under its old ID."""

    name: str
    lost_id: int


def get_majority(count: int) -> int:
    return count // 2 + 1


def find_leader_name(peers: Iterable[Report]) -> str | None:
    """A deposed leader whose disk hangs still claims to lead, in an earlier term."""
    leader = max((peer for peer in peers if peer.is_leader), key=lambda peer: peer.term, default=None)
    return leader.name if leader else None


def find_fence_partner(local: Report, peers: Sequence[Report]) -> Report | None:
    """Return the other working voter, if the third of three replicas is stopped or reachable from neither."""
    partners = [peer for peer in peers if peer.voter_id and peer.member_names == local.member_names]
    if len(local.member_names) != 3 or len(partners) != 1:
        return None
    if others := [peer for peer in peers if peer is not partners[0]]:
        return None if others[0].is_running else partners[0]
    return partners[0] if partners[0].reachable_names <= {local.name} else None


def can_spare_member(local: Report, peers: Sequence[Report]) -> bool:
    """True if the other voters form a quorum. Of several damaged members, only the first by name may stop."""
    voters = [peer for peer in peers if peer.voter_id and peer.epoch == local.epoch]
    is_first = not any(peer.is_damaged and peer.name < local.name for peer in voters)
    return is_first and len(voters) >= get_majority(len(local.member_names))


def list_database_sources(started_reports: Sequence[Report]) -> list[str]:
    """Return the members that would send their database to another one if they were elected."""
    states = {report.name: report.raft_state for report in started_reports if report.raft_state}
    oldest_entry = min((state.last_entry for state in states.values()), default=(0, 0))
    return [name for name, state in states.items() if state.snapshot_entry and state.snapshot_entry > oldest_entry]


def plan_start(
    local: Report, peers: Sequence[Report], *, has_grace_period_elapsed: bool, has_election_timed_out: bool
) -> Wait | RequestAdmission | CoordinateColdStart:
    """Return the next step of the stopped member `local`, given the reports of the reachable `peers`."""
    if local.host_problem:
        return Wait(local.host_problem)
    peers = [peer for peer in peers if peer.epoch == local.epoch]
    if leader_name := find_leader_name(peers):
        return RequestAdmission(leader_name)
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
    if names := [peer.name for peer in peers if peer.is_coordinating]:
        return Wait(f"waiting for {names[0]} to compare the logs and start a majority")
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
) -> Wait | StartMembers | CopyEntries | CopyDatabase | RejoinVoter:
    """Choose the members to start, given the `reports` of replicas that were all stopped at the same time."""
    if wait := _check_report_count(local, reports, has_grace_period_elapsed):
        return wait
    reports = _select_participants(local, reports)
    if _is_bootstrap(reports):
        all_names = tuple(report.name for report in sorted(reports, key=lambda report: not report.marker))
        return StartMembers(_list_forced_founders(reports) or all_names)
    states = {report.name: report.raft_state for report in reports if report.raft_state}
    voter_names, quorum_size = _find_voters(states)
    if quorum_size > get_majority(len(local.member_names)):
        return Wait("the log has more voters than the configuration has members; list all replicas in members")
    holder_names = _find_record_holders(states, voter_names)
    for report in reports:
        if report.replaced_entry and all(states[name].last_entry < report.replaced_entry for name in holder_names):
            return Wait(
                f"no quorum: {report.name} was being replaced, and its previous log has records that no voter has. "
                f"Force a start from {report.name} (`fedbandit replicas force-start`)"
            )
    is_complete = len(reports) == len(local.member_names)
    if not is_complete and not _has_enough_voter_logs(reports, states, voter_names):
        missing_names = local.member_names - {report.name for report in reports}
        return Wait(
            f"no quorum: the log has fewer than four voters, so a safe start needs each of their logs. "
            f"Start or reconnect {_format_names(missing_names)}. {FORCE_ADVICE}"
        )
    failing_names = {report.name for report in reports if report.is_failing or report.is_damaged}
    working_names = [name for name in voter_names if name not in failing_names]
    intact_states = {item.name: item.raft_state for item in reports if item.raft_state and not item.is_damaged}
    usable_names = [name for name in voter_names if name in intact_states]
    # The fenced member must be stopped too, since an empty member would vote for it.
    if is_complete and len(sole_names := working_names or usable_names) == 1:
        state = states[sole_names[0]]
        if len(pair_ids := state.committed_voter_ids & state.latest_voter_ids) == 2:
            if state.last_entry == states[holder_names[0]].last_entry:
                return RejoinVoter(sole_names[0], *(pair_ids - {state.member_id}))
            if _can_copy_entries(states[holder_names[0]], state):
                return CopyEntries(holder_names[0], (sole_names[0],))
    if is_complete and len(usable_names) < quorum_size:
        usable_names += _find_promoted_learners(intact_states, usable_names)
    choices = _list_safe_choices(states, holder_names, combinations(usable_names, quorum_size), is_complete=is_complete)
    raised_terms = () if is_complete else _list_skipped_terms(states.values())
    voters = [report for report in reports if report.name in voter_names and not report.has_foreign_log]
    needs_repair = not any(map(failing_names.isdisjoint, choices)) and len(voters) >= quorum_size
    if needs_repair and (copy := _plan_copy(voters, states, holder_names, raised_terms)):
        return copy
    if len(usable_names) < quorum_size:
        if is_complete and _is_interrupted_first_start(local, states):
            return Wait(
                f"no quorum: only {_format_names(states)} began the log of epoch {local.epoch}, and no log has a "
                "record. Stop every replica, and repeat `fedbandit backup restore` or `fedbandit replicas force-start` "
                "on the host where it last ran"
            )
        return Wait(
            f"no quorum: {quorum_size} voters with a log are required, but only {_format_names(usable_names)} qualify. "
            f"Reconnect or repair {_format_names(local.member_names - set(usable_names))}. {FORCE_ADVICE}"
        )
    if not choices:
        return Wait(
            f"no quorum: {holder_names[0]} was being fenced or is damaged, and has records that no voter has. Force a "
            f"start from {holder_names[0]} (`fedbandit replicas force-start`) or restore a backup"
        )
    names = min(choices, key=lambda choice: _rank_choice(reports, choice, needs_copy=bool(choices[choice])))
    if choices[names]:
        return CopyEntries(holder_names[0], choices[names], raised_terms)
    return StartMembers(names, raised_terms)


def _is_interrupted_first_start(local: Report, states: Mapping[str, RaftState]) -> bool:
    """A founder's WAL begins with entries of term 1, and a leader's term is higher."""
    return local.epoch > 1 and bool(states) and all(state.last_entry[0] <= 1 for state in states.values())


def _plan_copy(
    voters: Sequence[Report], states: Mapping[str, RaftState], holder_names: Sequence[str], terms: tuple[int, ...]
) -> CopyEntries | CopyDatabase | None:
    """Give an intact voter the best log, and then copy its database to one that cannot start otherwise."""
    best = states[holder_names[0]]
    best_names = [name for name in holder_names if states[name].last_entry == best.last_entry]
    voters = [item for item in voters if states[item.name].snapshot_entry]
    targets = [
        item for item in voters if item.is_damaged or item.is_failing or not _can_copy_entries(best, states[item.name])
    ]
    sources = [item for item in voters if targets and not (item.is_damaged or item.is_failing)]
    for source in sorted(sources, key=lambda item: (item.cold_start_count, item.name not in best_names)):
        if source.name in best_names:
            target = max(targets, key=lambda item: (item.is_damaged, not item.is_failing, -item.cold_start_count))
            return CopyDatabase(source.name, target.name, terms)
        if names := [name for name in best_names if _can_copy_entries(states[name], states[source.name])]:
            return CopyEntries(names[0], (source.name,), terms)
    return None


def _has_enough_voter_logs(
    reports: Sequence[Report], states: Mapping[str, RaftState], voter_names: Sequence[str]
) -> bool:
    """While a cluster grows, the logs of learners and removed members cannot replace that of a missing voter."""
    if not voter_names:
        return False
    best = states[voter_names[0]]
    voter_count = len(best.committed_voter_ids & best.latest_voter_ids)
    if voter_count < 3:
        return _is_fenced_pair([report for report in reports if report.name in voter_names])
    return voter_count > 3 or len(voter_names) == 3


def _find_promoted_learners(states: Mapping[str, RaftState], voter_names: Sequence[str]) -> list[str]:
    """Return the learner whose promotion the best voter knows to be committed, or `voter_names` can commit."""
    if not voter_names:
        return []
    best = states[voter_names[0]]
    voter_ids = best.committed_voter_ids
    if len(voter_names) >= get_majority(len(voter_ids)):
        voter_ids = best.latest_voter_ids
    return [
        name
        for name, state in states.items()
        if name not in voter_names and state.member_id in voter_ids & best.latest_voter_ids and not state.is_removed
    ]


def _find_record_holders(states: Mapping[str, RaftState], voter_names: Sequence[str]) -> list[str]:
    """Return the replicas that may have been part of the last commit's quorum, best log first.

    Besides the voters, that is a member which is fenced while it runs, or a learner whose promotion is in its log.
    """
    best_entry = states[voter_names[0]].last_entry if voter_names else (0, 0)
    pending_ids = states[voter_names[0]].latest_voter_ids if voter_names else frozenset()
    other_names = [
        name
        for name, state in states.items()
        if name not in voter_names
        and (state.is_removed or state.member_id in state.latest_voter_ids)
        and (state.last_entry > best_entry or state.member_id in pending_ids)
    ]
    return sorted([*voter_names, *other_names], key=lambda name: states[name].last_entry, reverse=True)


def _list_safe_choices(
    states: Mapping[str, RaftState],
    holder_names: Sequence[str],
    quorums: Iterable[tuple[str, ...]],
    *,
    is_complete: bool,
) -> dict[tuple[str, ...], tuple[str, ...]]:
    """Map each quorum that may start to those of its members that first need the best log's entries.

    An unreachable member may be running, which makes one of the started members dispensable for a quorum. Therefore
    all but one of them must have the best logs. A member whose log has fewer than five voters may be in a quorum of
    two, with another started member or the unreachable one. It needs the best log, unless it is of a fenced pair.
    """
    choices: dict[tuple[str, ...], tuple[str, ...]] = {}
    best = states[holder_names[0]]
    for names in quorums:
        is_last_exempt = is_complete or all(len(states[name].latest_voter_ids) == 2 for name in names)
        holders = dict(zip(names[:-1], holder_names, strict=False)) | {
            name: holder_names[0]
            for name in (names[:-1] if is_last_exempt else names)
            if len(states[name].latest_voter_ids) < 5
        }
        lagging_names = tuple(name for name in holders if states[name].last_entry < best.last_entry)
        if all(states[name].last_entry >= states[holder].last_entry for name, holder in holders.items()):
            choices[names] = ()
        elif all(_can_copy_entries(best, states[name]) for name in lagging_names):
            choices[names] = lagging_names
    return choices


def _can_copy_entries(source: RaftState, target: RaftState) -> bool:
    first_entry = source.first_entry or source.snapshot_entry
    return bool(first_entry and target.snapshot_entry and first_entry <= target.last_entry)


def _rank_choice(reports: Sequence[Report], names: Collection[str], *, needs_copy: bool) -> tuple[int, ...]:
    """Lower is better. Failed attempts rotate the members, and the random tokens then break ties differently."""
    chosen = [report for report in reports if report.name in names]
    has_failed = any(report.cold_start_count for report in reports)
    return (
        -_count_links(reports, names),
        sum(report.is_failing for report in chosen),
        sum(report.cold_start_count + SLOW_DISK_PENALTY * report.has_slow_disk for report in chosen),
        needs_copy,
        zlib.crc32("".join(report.start_token for report in chosen).encode()) * has_failed,
    )


def _list_skipped_terms(states: Iterable[RaftState]) -> tuple[int, ...]:
    """The unreachable member may be a candidate or leader by a vote that a rolled-back member has forgotten, in a term
    that nobody reported. It is less than two strides ahead: only a second step exceeds that, and every second step
    follows a first step that a majority plus one have stored."""
    stride_count = max(state.term for state in states) // TERM_STRIDE
    return (stride_count + 1) * TERM_STRIDE, (stride_count + 2) * TERM_STRIDE


def _list_forced_founders(reports: Iterable[Report]) -> tuple[str, ...]:
    """Return the one majority that may start a forced genesis, or nothing without such a genesis.

    Its first commit is on all of their disks, so an old copy of one disk cannot start the same epoch again.
    """
    for report in reports:
        if report.marker and report.marker.is_forced:
            default_names = sorted(report.member_names - {report.name})[: len(report.member_names) // 2]
            return report.name, *(report.marker.partner_names or default_names)
    return ()


def _select_participants(local: Report, reports: Iterable[Report]) -> list[Report]:
    return [
        report
        for report in reports
        if (report.epoch, report.member_names) == (local.epoch, local.member_names) and not report.host_problem
    ]


def _is_bootstrap(reports: Sequence[Report]) -> bool:
    """True if a genesis exists and no member has ever started."""
    return any(report.marker for report in reports) and not any(
        report.is_running or report.replaced_entry or (report.raft_state and not report.marker) for report in reports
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


def _are_three_sole_voters(reports: Sequence[Report]) -> bool:
    """True if three logs show that a growth has promoted nobody. A running member is checked once it stops.

    Two of the three would have had to store that promotion, and at most one disk is an old copy.
    """
    states = [report.raft_state for report in reports if report.raft_state]
    if not states or len(states) + sum(report.is_running for report in reports) != 3:
        return False
    voter_ids, member_ids = states[0].committed_voter_ids, {state.member_id for state in states}
    return (
        len(voter_ids) == 3
        and len(member_ids & voter_ids) == len(states)
        and all(voter_ids == state.committed_voter_ids == state.latest_voter_ids for state in states)
    )


def _check_report_count(local: Report, reports: Sequence[Report], has_grace_period_elapsed: bool) -> Wait | None:
    participants = _select_participants(local, reports)
    majority = get_majority(len(local.member_names))
    missing_names = local.member_names - {report.name for report in participants}
    log_names = [report.name for report in participants if report.is_running or report.raft_state]
    if _is_bootstrap(participants) and (founder_names := _list_forced_founders(participants)):
        if absent_names := missing_names.intersection(founder_names):
            return Wait(
                f"no quorum: epoch {local.epoch} can begin only on {_format_names(founder_names)}, so that an old disk "
                f"cannot begin it twice. Start or replace {_format_names(absent_names)}, or list the available "
                f"replicas first in members of {founder_names[0]} and repeat the restore or forced start"
            )
        has_enough_reports = True
    elif not missing_names and (not log_names or (_is_bootstrap(participants) and len(log_names) < majority)):
        return Wait(
            f"the disks of {_format_names(local.member_names - set(log_names))} are empty or damaged, and a cluster "
            f"never restarts from its genesis by itself. {FORCE_ADVICE}"
        )
    else:
        has_enough_reports = len(log_names) > majority or _are_three_sole_voters(participants)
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
