"""A resend that arrives while most clocks are behind regains its evidence time when they are corrected."""

import random

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.estimates.evidence_copy import EvidenceCopy, EvidenceSender
from fedbandit.coordinator.restore import resend_times
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.results.tables import decode_table
from fedbandit.coordinator.serving.store_api import parse_resend_request
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.commands import Merge, ReportSettings, Tick
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_TIME_S
from fedbandit.protocol.messages import ResendRequest, ResentIncrement
from fedbandit.protocol.view import KnownSections
from fedbandit.server.http import hash_token
from tests.coordinator.harness import START_S, InMemoryCoordinator, seal_increment


def list_times_ms(coordinator):
    return evidence.view_rows(coordinator.state.evidence)["time_ms"].tolist()


def resend_with_slow_clocks(source):
    """Return the restored coordinator, the evidence times before the restore, and the clocks' error in seconds."""
    coordinator, increments = InMemoryCoordinator(), []
    coordinator.exchange(seal_increment("a", 1))
    backup = coordinator.create_backup()
    for sequence in range(2, 9):
        coordinator.advance_time(source.randint(600, 900))
        sealed = seal_increment(
            source.choice("abc"),
            sequence,
            {"tea": (10, 3), "coffee": (5, 1)},
            evidence_s=coordinator.time_s,
            mask=lambda each: replace(each, evidence_start_s=each.evidence_end_s - source.randrange(3_000)),
        )
        coordinator.exchange(sealed)
        increments.append(sealed)
    expected_times_ms, error_s = list_times_ms(coordinator), coordinator.time_s - START_S
    settings, coordinator.time_s = capture_settings(coordinator.state), START_S
    coordinator.restore_backup(backup)
    coordinator.apply(ReportSettings("replica", 1, settings))
    for sealed in increments:
        coordinator.resend(sealed)
    assert list_times_ms(coordinator) == [START_S * 1000] * 15
    return coordinator, expected_times_ms, error_s


@pytest.mark.parametrize("seed", range(20))
def test_times_are_corrected_in_steps_through_restarts_and_restores(seed):
    source, sender, estimator_copy = random.Random(seed), EvidenceSender(), EvidenceCopy()
    coordinator, expected_times_ms, error_s = resend_with_slow_clocks(source)
    while coordinator.time_s < START_S + error_s:
        estimator_copy.apply_update(sender.build_update(coordinator.state))
        coordinator.machine = CoordinatorMachine(decode_state(coordinator.create_backup()))
        if source.random() < 0.3:
            coordinator.restore_backup(coordinator.create_backup())
        coordinator.advance_time(source.randint(60, 3_000))
        assert max(list_times_ms(coordinator)) <= coordinator.state.time_ms
    estimator_rows = estimator_copy.apply_update(sender.build_update(coordinator.state))
    assert list_times_ms(coordinator) == estimator_rows["time_ms"].tolist() == expected_times_ms
    assert not coordinator.state.early_resends


def test_times_are_corrected_while_a_single_replica_gradually_follows_its_clock():
    coordinator, expected_times_ms, error_s = resend_with_slow_clocks(random.Random(0))
    for lead_s in range(error_s + 120, -1, -1):
        coordinator.apply(Tick("replica", 1, coordinator.state.time_ms + 11_000, clock_lead_ms=lead_s * 1000))
    assert list_times_ms(coordinator) == expected_times_ms


@pytest.mark.parametrize("evidence_s", [START_S + 3_000, MAX_TIME_S])
def test_resend_with_a_future_time_ages_except_during_outages(evidence_s):
    coordinator = InMemoryCoordinator()
    coordinator.restore_backup(coordinator.create_backup())
    coordinator.resend(seal_increment("a", 1, evidence_s=evidence_s))
    for duration_s in [30] * 200 + [500]:
        coordinator.advance_time(duration_s)
    assert list_times_ms(coordinator) == [(START_S + 500) * 1000]


def test_records_are_bounded_and_are_deleted_with_their_rows(monkeypatch):
    monkeypatch.setattr(resend_times, "MAX_EVIDENCE_ROW_COUNT", 3)
    coordinator, _, _ = resend_with_slow_clocks(random.Random(0))
    assert len(coordinator.state.early_resends) == 3 * 32
    evidence.evict_rows(coordinator.state.evidence, 0)
    coordinator.advance_time(60)
    assert not coordinator.state.early_resends


def test_running_estimator_uses_the_corrected_times():
    coordinator, expected_times_ms, error_s = resend_with_slow_clocks(random.Random(0))
    coordinator.advance_time()
    coordinator.exchange(seal_increment("a", 9))  # The table's first and last rows keep their times.
    builder, runner = JobBuilder(has_aggregator=False), JobRunner()
    runner.run_job(builder.build_job(coordinator.state))
    coordinator.advance_time(error_s)
    latest = decode_table(runner.run_job(builder.build_job(coordinator.state)).command.results.latest)
    assert round(1000 * latest.offers["evidence_time_s"][1]) == max(expected_times_ms)


def test_correction_is_no_eviction():
    """An ended offer's summary ignores the rows that are missing after an eviction."""
    coordinator, _, error_s = resend_with_slow_clocks(random.Random(0))
    coordinator.advance_time(error_s)
    assert coordinator.state.eviction_count == 0


def test_resend_that_was_logged_without_corrects_time_replays_without_a_correction():
    coordinator = InMemoryCoordinator()
    coordinator.restore_backup(coordinator.create_backup())
    resent = ResentIncrement(seal_increment("a", 1, evidence_s=START_S + 300).sealed_bytes, 0, 1)
    request = parse_resend_request(hash_token("a"), encode_message(ResendRequest("a", (resent,), KnownSections())))
    tag, [(reserve, merge)], _ = decode_message(encode_message(request.command), list)
    coordinator.apply([tag, [(reserve, merge[: 1 + Merge.__struct_fields__.index("granted_epoch") + 1])]])
    coordinator.advance_time()
    assert list_times_ms(coordinator) == [START_S * 1000]
