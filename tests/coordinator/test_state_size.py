"""Under weekly rotation, every part of the state reaches its retention. This runs the real estimator."""

import pytest

from fedbandit.coordinator.audit import trail
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.operator_changes import operator_commands
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.results import periods
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.offer_archive import HASH_BYTES
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.messages import UploadReply
from tests.coordinator.harness import InMemoryCoordinator, seal_increment

WEEK_S = 7 * 86_400
OFFER_COUNT = 20


@pytest.mark.slow
def test_state_grows_only_by_a_hash_for_each_retired_offer(monkeypatch):
    """The limits are lowered, so that the first 40 weeks reach all of them."""
    monkeypatch.setattr(evidence, "MAX_EVIDENCE_ROW_COUNT", 400)
    monkeypatch.setattr(trail, "MAX_ENTRY_COUNT", 20)
    monkeypatch.setattr(operator_commands, "RETAINED_OUTCOME_COUNT", 20)
    monkeypatch.setattr(periods, "RATE_DAY_COUNT", 120)
    monkeypatch.setattr(periods, "MAX_PERIOD_COUNT", 200)
    coordinator, sizes = InMemoryCoordinator(upload_interval_s=0, budget=10**6), []
    builder, runner = JobBuilder(has_aggregator=False), JobRunner()
    for week in range(1, 121):
        offer_ids = [f"{week:03}-{index:02}" for index in range(OFFER_COUNT)]
        coordinator.apply_change(UpsertOffers(tuple(map(Offer, offer_ids)), retires_others=True))
        for store_id in "abc":
            reply = coordinator.exchange(seal_increment(store_id, week, dict.fromkeys(offer_ids, (10, 3))))
            assert isinstance(reply, UploadReply)
        coordinator.advance_time(WEEK_S)
        coordinator.apply(runner.run_job(builder.build_job(coordinator.state)).command)
        sizes.append(
            len(coordinator.create_backup()) - len(coordinator.state.evidence) - week * OFFER_COUNT * HASH_BYTES
        )
    assert coordinator.state.count_free_evidence_rows() >= 0
    assert sum(sizes[80:]) <= 1.03 * sum(sizes[40:80])  # The estimator's backlog makes single weeks vary.
