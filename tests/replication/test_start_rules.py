import random
from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.replication.data_directory import BootstrapMarker
from fedbandit.replication.etcd.wal import RaftState
from fedbandit.replication.supervisor.messages import Report
from fedbandit.replication.supervisor.start_rules import (
    TERM_STRIDE,
    CoordinateColdStart,
    CopyDatabase,
    CopyEntries,
    RejoinVoter,
    RequestAdmission,
    StartMembers,
    Wait,
    can_spare_member,
    find_fence_partner,
    plan_cold_start,
    plan_start,
)
from tests.expected_failures import guard_setup


def create_report(
    name, index, members="abc", voters=None, latest_voters=None, previous_voters="", snapshot_index=None, **fields
):
    """A member's ID is the code point of its name. An `index` of None is an empty disk."""
    state = RaftState(
        member_id=ord(name),
        term=3,
        last_entry=(2, index),
        commit_index=index,
        committed_voter_ids=frozenset(map(ord, voters or members)),
        latest_voter_ids=frozenset(map(ord, latest_voters or voters or members)),
        previous_voter_ids=frozenset(map(ord, previous_voters)),
        is_removed=name not in (latest_voters or members) and name in (voters or members),
        snapshot_entry=None if snapshot_index is None else (2, snapshot_index),
    )
    fields.setdefault("reachable_names", frozenset(members) - {name})
    fields.setdefault("epoch", 1)
    return Report(name=name, member_names=frozenset(members), raft_state=None if index is None else state, **fields)


def plan_first(*reports, has_grace_period_elapsed=True, has_election_timed_out=False):
    return plan_start(
        reports[0],
        reports[1:],
        has_grace_period_elapsed=has_grace_period_elapsed,
        has_election_timed_out=has_election_timed_out,
    )


def choose_members(*reports):
    return plan_cold_start(reports[0], reports, has_grace_period_elapsed=True)


def test_running_quorum_of_the_same_epoch_admits_the_member():
    leader = create_report("b", None, is_running=True, voter_id=1, is_leader=True)
    assert plan_first(create_report("a", 5), leader) == RequestAdmission("b")
    assert isinstance(plan_first(create_report("a", 5, epoch=2), leader), Wait)


def test_running_member_is_not_stopped_for_a_start_that_cannot_succeed():
    plan = plan_first(create_report("a", 5), create_report("b", None, is_running=True), has_election_timed_out=True)
    assert "Start or reconnect c." in plan.reason
    assert "force a start" in plan.reason


def test_running_majority_gets_time_for_an_election():
    reports = [create_report("a", 5), *(create_report(name, None, is_running=True) for name in "bc")]
    assert "elect a leader" in plan_first(*reports).reason
    assert plan_first(*reports, has_election_timed_out=True) == CoordinateColdStart(("a", "b", "c"))


def test_majority_plus_one_needs_the_grace_period_and_four_logs():
    reports = [create_report(name, 5, "abcde") for name in "abcd"]
    assert "grace_period_s" in plan_first(*reports, has_grace_period_elapsed=False).reason
    assert choose_members(*reports) == StartMembers(("a", "b", "c"), (TERM_STRIDE, 2 * TERM_STRIDE))
    assert isinstance(choose_members(*reports[:3], create_report("d", None, "abcde")), Wait)


def test_status_names_the_problem_of_an_excluded_replica():
    reports = [create_report("a", 5), create_report("b", 5, host_problem="disk full"), create_report("c", 5, "abcde")]
    assert "b: disk full. c has the members a, b, c, d, e, not a, b, c." in plan_first(*reports).reason


def test_one_log_of_three_is_not_enough():
    plan = choose_members(create_report("a", 5), create_report("b", None), create_report("c", None))
    assert "only a qualify" in plan.reason


def test_learner_removed_member_and_uncommitted_promotion_are_not_chosen():
    def create_reports(latest_voters, voter_index):
        return [
            create_report(name, index, voters="ab", latest_voters=latest_voters, snapshot_index=0)
            for name, index in [("a", voter_index), ("b", 5), ("c", 9)]
        ]

    assert choose_members(*create_reports("ab", 8)) == StartMembers(("a", "b"))
    assert choose_members(*create_reports("abc", 9)) == StartMembers(("a", "b"))
    # With its promotion in its log, c may have committed entry 9 together with b, whose disk is old.
    assert choose_members(*create_reports("abc", 8)) == CopyEntries("c", ("a",))


def test_two_replicas_start_alone_only_if_both_logs_prove_the_fence():
    fenced = create_report("a", 9, voters="ab", previous_voters="ab")
    plan = choose_members(fenced, create_report("b", 7, voters="ab", previous_voters="ab"))
    assert plan == StartMembers(("a", "b"), (TERM_STRIDE, 2 * TERM_STRIDE))
    for other in (
        create_report("b", None),
        create_report("b", 5, previous_voters="abc"),
        create_report("b", 6, voters="ab", previous_voters="abc"),
        create_report("b", 10, voters="ab", latest_voters="abc", previous_voters="ab"),
        create_report("c", 7, voters="ab", previous_voters="ab"),
    ):
        assert "show the third as fenced" in choose_members(fenced, other).reason


def test_sole_log_of_a_fenced_pair_rebuilds_the_other_voter():
    others = create_report("b", None), create_report("c", 5)
    assert choose_members(create_report("a", 9, voters="ab"), *others) == RejoinVoter("a", ord("b"))


@pytest.mark.parametrize(("voters", "latest_voters"), [("ab", "abc"), ("abc", "ab")], ids=["promotion", "fence"])
def test_empty_disk_during_a_membership_change_is_rebuilt_from_the_best_log(voters, latest_voters):
    def plan_with(third_index):
        first, third = (
            create_report(name, index, voters=voters, latest_voters=latest_voters, snapshot_index=0)
            for name, index in [("a", 9), ("c", third_index)]
        )
        return choose_members(first, create_report("b", None), third), choose_members(first, create_report("b", None))

    assert plan_with(9)[0] == RejoinVoter("a", ord("b"))
    assert plan_with(10)[0] == CopyEntries("c", ("a",))
    assert isinstance(plan_with(9)[1], Wait)


def test_best_log_is_used_although_only_a_shorter_one_knows_that_its_promotion_is_committed():
    promoted = create_report("c", 10, voters="ab", latest_voters="abc", snapshot_index=0)
    others = create_report("a", 9, snapshot_index=0), create_report("b", None)
    assert choose_members(*others, promoted) == CopyEntries("c", ("a",))


def create_growth_reports(indexes, voters, latest_voters=None):
    return [
        create_report(name, index, "abcde", voters, latest_voters, snapshot_index=0) for name, index in indexes.items()
    ]


@given(st.lists(st.integers(1, 6), min_size=4, max_size=4), st.sampled_from("abc"))
def test_learner_completes_the_quorum_after_an_empty_disk_during_its_promotion(log_lengths, empty_name):
    indexes = dict(zip("abcd", log_lengths, strict=True)) | {empty_name: None, "e": None}
    plan, reports = execute_copy(create_growth_reports(indexes, "abc", "abcd"))
    assert set(plan.names) == set("abcd") - {empty_name}
    assert reports[plan.names[0]].raft_state.last_entry[1] == max(filter(None, indexes.values()))


@pytest.mark.parametrize("names", ["abcde", "abde"], ids=["all report", "one is missing"])
def test_no_two_voters_of_an_old_membership_start_without_the_best_log(names):
    """a committed the promotion of d with b, whose disk is old. b and c still are a quorum of their three voters."""
    promoted = create_report("a", 9, "abcde", "abcd", snapshot_index=0)
    plan, reports = execute_copy([promoted, *create_growth_reports(dict.fromkeys(names[1:], 5), "abc")])
    running_names = {*plan.names, *(set("abcde") - set(names))}
    stale_names = {name for name in running_names if name not in reports or reports[name].raft_state.last_entry[1] < 9}
    assert len(stale_names) <= 1


@pytest.mark.parametrize(("voters", "missing_name"), [("abc", "c"), ("ab", "b"), ("ab", "c")])
def test_logs_of_learners_do_not_replace_the_log_of_a_missing_replica(voters, missing_name):
    indexes = {name: 5 for name in "abcde" if name != missing_name}
    assert f"Start or reconnect {missing_name}." in choose_members(*create_growth_reports(indexes, voters)).reason


@given(st.data(), st.sampled_from(["abc", "abcde"]))
def test_damaged_members_stop_one_at_a_time_and_leave_a_quorum(data, members):
    voter_names, damaged_names = (data.draw(st.sets(st.sampled_from(members), min_size=1)) for _ in range(2))
    reports = [
        create_report(name, None, members, voter_id=ord(name), is_damaged=name in damaged_names) for name in voter_names
    ]
    stopping = [
        item for item in reports if item.is_damaged and can_spare_member(item, [x for x in reports if x is not item])
    ]
    assert len(stopping) == (len(voter_names) > len(members) // 2 + 1 and bool(voter_names & damaged_names))


def test_records_that_only_a_removed_member_has_block_the_start():
    removed = create_report("c", 9, latest_voters="ab")
    assert "Force a start from c" in choose_members(create_report("a", 8), create_report("b", 5), removed).reason
    assert choose_members(removed, create_report("a", 9, voters="ab"), create_report("b", 5)).names == ("a", "b")


def test_only_a_stopped_or_wholly_unreachable_third_replica_is_fenced():
    local = create_report("a", None, is_running=True, voter_id=1)
    connected = create_report("b", None, is_running=True, voter_id=2)
    isolated = create_report("b", None, is_running=True, voter_id=2, reachable_names=frozenset("a"))
    assert find_fence_partner(local, [isolated]) is isolated
    assert find_fence_partner(local, [connected, create_report("c", 5)]) is connected
    for peers in ([], [connected], [connected, create_report("c", None, is_running=True)], [create_report("c", 5)]):
        assert find_fence_partner(local, peers) is None


def test_partial_partition_selects_connected_members():
    reports = [
        create_report("a", 9, reachable_names=frozenset("c")),
        create_report("b", 9, reachable_names=frozenset("c")),
        create_report("c", 5),
    ]
    assert "waiting for c" in plan_first(*reports).reason
    assert choose_members(*reports) == StartMembers(("a", "c"))


def test_only_a_forced_genesis_starts_with_a_bare_majority():
    def create_reports(is_forced):
        return create_report("a", 0, marker=BootstrapMarker(is_forced=is_forced)), create_report("b", None)

    assert choose_members(*create_reports(True)) == StartMembers(("a", "b"))
    assert isinstance(choose_members(*create_reports(False)), Wait)
    assert isinstance(choose_members(*create_reports(False), create_report("c", None)), Wait)


@given(st.data(), st.sampled_from(["abc", "abcde"]))
def test_every_quorum_of_running_members_holds_the_committed_entry(data, members):
    majority = len(members) // 2 + 1
    indexes = {name: data.draw(st.integers(1, 6)) for name in members}
    committed_index = sorted(indexes.values())[-majority]
    rolled_back = data.draw(st.sampled_from(members))
    indexes[rolled_back] = data.draw(st.integers(0, indexes[rolled_back]))
    unreachable = data.draw(st.sets(st.sampled_from(members), max_size=majority - 2))
    reports = [
        create_report(name, index, members, reachable_names=data.draw(st.frozensets(st.sampled_from(members))))
        for name, index in indexes.items()
        if name not in unreachable
    ]
    started = choose_members(*reports).names
    assert len(started) == majority
    for quorum in combinations({*started, *unreachable}, majority):
        assert max(indexes[name] for name in quorum) >= committed_index


def test_best_log_of_a_failing_member_is_copied_or_started_but_never_ignored():
    others = [create_report(name, index, snapshot_index=0) for name, index in [("a", 3), ("b", 5)]]
    failing = create_report("c", 9, snapshot_index=4, is_failing=True)
    assert choose_members(*others, failing) == CopyEntries("c", ("b",))
    failing = create_report("c", 9, snapshot_index=7, is_failing=True)
    assert choose_members(*others, failing) == StartMembers(("c", "b"))
    assert "Force a start from c" in choose_members(*others, replace(failing, is_damaged=True)).reason


def test_failing_voter_of_a_fenced_pair_rejoins_only_after_its_entries_are_copied():
    def plan_with(index):
        failing = create_report("a", 9, voters="ab", snapshot_index=0, is_failing=True)
        return choose_members(failing, create_report("b", index, voters="ab", snapshot_index=0), create_report("c", 2))

    assert plan_with(8) == CopyEntries("a", ("b",))
    assert plan_with(9) == RejoinVoter("b", ord("a"))


def test_log_that_was_set_aside_for_a_copy_is_not_taken_for_an_empty_disk():
    reports = create_report("a", 5), create_report("b", 4)
    assert choose_members(*reports, create_report("c", None, replaced_entry=(2, 5))) == StartMembers(("a", "b"))
    assert "Force a start from c" in choose_members(*reports, create_report("c", None, replaced_entry=(2, 6))).reason


def test_forced_genesis_starts_only_with_the_partner_in_its_marker():
    restored = create_report("a", 0, marker=BootstrapMarker(is_forced=True, partner_names=("c",)))
    other, partner = create_report("b", None), create_report("c", None)
    assert "Start or replace c" in choose_members(restored, other).reason
    assert choose_members(restored, other, partner) == choose_members(restored, partner) == StartMembers(("a", "c"))
    assert isinstance(choose_members(restored, replace(partner, replaced_entry=(2, 5))), Wait)


def test_leader_of_the_latest_term_admits_the_member():
    leaders = [
        create_report(name, None, "abcde", is_running=True, voter_id=ord(name), is_leader=True, term=term)
        for name, term in [("b", 3), ("c", 4), ("d", 2)]
    ]
    assert plan_first(create_report("a", 5, "abcde"), *leaders) == RequestAdmission("c")


def execute_copy(reports):
    """Return the plan that follows all copies, and the reports by name at that time."""
    reports = {report.name: report for report in reports}
    for _ in reports:
        if isinstance(plan := choose_members(*reports.values()), CopyEntries):
            for name in plan.target_names:
                state = replace(reports[plan.source_name].raft_state, member_id=ord(name))
                reports[name] = replace(reports[name], raft_state=state)
        elif isinstance(plan, CopyDatabase):
            source, target = reports[plan.source_name], reports[plan.target_name]
            assert not source.is_damaged and source.raft_state.last_entry >= target.raft_state.last_entry
            assert bool(plan.raised_terms) == (reports.keys() != source.member_names)
            state = replace(source.raft_state, member_id=ord(target.name))
            reports[target.name] = replace(target, raft_state=state, is_damaged=False, is_failing=False)
    return choose_members(*reports.values()), reports


@given(st.data(), st.sampled_from(["abc", "abcde"]))
def test_repeated_cold_starts_reach_a_majority_without_the_members_that_hang(data, members):
    hanging_names = data.draw(st.sets(st.sampled_from(members), max_size=len(members) // 2))
    reports = [create_report(name, data.draw(st.integers(1, 3)), members, snapshot_index=0) for name in members]
    generator = random.Random(0)
    for _ in range(3 if len(members) == 3 else 100):
        plan, reports_by_name = execute_copy(reports)
        if hanging_names.isdisjoint(plan.names):
            return
        reports = [
            replace(
                item, cold_start_count=item.cold_start_count + (name in plan.names), start_token=str(generator.random())
            )
            for name, item in reports_by_name.items()
        ]
    raise AssertionError(f"every start included one of {hanging_names}")


@given(st.data(), st.sampled_from(["abc", "abcde"]))
def test_failures_never_hide_the_committed_entry(data, members):
    majority = len(members) // 2 + 1
    indexes = {name: data.draw(st.integers(1, 6)) for name in members}
    committed_index = sorted(indexes.values())[-majority]
    indexes[data.draw(st.sampled_from(members))] = 1
    unreachable = data.draw(st.sets(st.sampled_from(members), max_size=majority - 2))
    plan, reports = execute_copy(
        create_report(
            name,
            index,
            members,
            snapshot_index=data.draw(st.integers(0, index)),
            is_failing=data.draw(st.booleans()),
            cold_start_count=data.draw(st.integers(0, 2)),
        )
        for name, index in indexes.items()
        if name not in unreachable
    )
    indexes |= {name: report.raft_state.last_entry[1] for name, report in reports.items()}
    for quorum in combinations({*plan.names, *unreachable}, majority):
        assert max(indexes[name] for name in quorum) >= committed_index


@given(st.data(), st.sampled_from(["abc", "abcde"]))
def test_one_intact_database_with_the_best_log_starts_a_quorum_of_intact_ones(data, members):
    intact_name, *other_names = data.draw(st.permutations(members))
    names = [intact_name, *other_names[data.draw(st.integers(0, len(members) // 2 - 1)) :]]
    reports = []
    for name in names:
        index = 9 if name == intact_name else data.draw(st.integers(1, 9))
        flags = {key: name != intact_name and data.draw(st.booleans()) for key in ("is_damaged", "is_failing")}
        reports.append(create_report(name, index, members, snapshot_index=data.draw(st.integers(0, index)), **flags))
    plan, reports = execute_copy(reports)
    assert not any(reports[name].is_damaged or reports[name].is_failing for name in plan.names)
    assert reports[plan.names[0]].raft_state.last_entry[1] == 9


def test_copy_of_another_disk_receives_no_database():
    intact, damaged = (create_report(name, 9, snapshot_index=0, is_damaged=name == "b") for name in "ab")
    assert choose_members(intact, damaged, create_report("c", None)) == CopyDatabase("a", "b")
    assert isinstance(choose_members(intact, replace(damaged, has_foreign_log=True), create_report("c", None)), Wait)


def test_cold_start_avoids_a_slow_disk_and_has_one_coordinator():
    reports = create_report("a", 9), create_report("b", 5), create_report("c", 9, has_slow_disk=True)
    assert choose_members(*reports) == StartMembers(("a", "b"))
    assert "waiting for c" in plan_first(*reports[:2], replace(reports[2], is_coordinating=True)).reason


@pytest.mark.parametrize("voters", ["abc", "ab"], ids=["before the fence", "one of the fenced pair is missing"])
def test_two_of_three_replicas_that_are_no_fenced_pair_wait_for_the_third_or_a_forced_start(voters):
    """Two intact disks look like an old one and a lagging one."""
    reports = create_report("b", 9, voters=voters, previous_voters=voters), create_report("c", 5)
    assert "Start or reconnect a. If they are lost for good, force a start" in choose_members(*reports).reason
    third_report = create_report("a", 9, voters=voters, previous_voters=voters)
    assert isinstance(choose_members(*reports, third_report), StartMembers)


def test_three_voters_restart_while_a_growth_to_five_has_promoted_nobody():
    def create_reports(**fields):
        return [create_report(name, 5, "abcde", "abc", **(fields if name == "c" else {})) for name in "abc"]

    assert isinstance(choose_members(*create_reports()), StartMembers)
    assert isinstance(choose_members(*create_reports(), create_report("d", None, "abcde")), StartMembers)
    assert isinstance(choose_members(*create_reports(latest_voters="abcd")), Wait)
    assert isinstance(choose_members(*create_reports()[:2], create_report("d", 5, "abcde", "abc")), Wait)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a founder without a WAL looks like a lost disk")
def test_replicas_start_after_a_founder_crashes_in_the_first_start_of_a_restored_log():
    """Founder a has created its WAL, with only the entries of term 1. Founder b crashed before it had one."""
    with guard_setup():
        founder = create_report("a", 2, epoch=2)
        founder = replace(founder, raft_state=replace(founder.raft_state, term=1, last_entry=(1, 2)))
        plan = choose_members(founder, *(create_report(name, None, epoch=2) for name in "bc"))
    assert not isinstance(plan, Wait)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rule for three sole voters needs three logs")
def test_three_voters_restart_with_one_empty_disk_while_a_growth_to_five_waits():
    def plan_restart(members):
        return choose_members(*map(create_report, "abc", (5, 5, None), [members] * 3, ["abc"] * 3))

    with guard_setup():
        assert plan_restart("abc") == StartMembers(("a", "b"))
        plan = plan_restart("abcde")
    assert not isinstance(plan, Wait)
