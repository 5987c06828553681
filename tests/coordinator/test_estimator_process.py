import pytest

from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.operator_changes.changes import Enrolment, UpdateOffers, UpsertStores
from fedbandit.coordinator.state.commands import PublishEstimates, SegmentEstimates, Tick
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW
from fedbandit.learning.view.model import decode_model
from fedbandit.protocol.codec import encode_message
from tests.client.harness import BUDGET, OFFER_IDS, START_S, Coordinator, ManualClock


class Leader:
    def __init__(self, segments=None):
        self.coordinator = Coordinator(ManualClock(), segments=segments)
        self._builder, self._runner = JobBuilder(False), JobRunner()
        self.state = self.coordinator.machine.state

    def run_job(self, elapsed_s, is_committed=True):
        """Return the published model."""
        self.coordinator.apply_command(Tick("replica", 1, round(1000 * (START_S + elapsed_s))))
        command = self._runner.run_job(self._builder.build_job(self.state)).command
        if is_committed:
            self.coordinator.apply_command(command)
        return self.state.segments["all"].estimates.encoded


@pytest.mark.parametrize("published_model", [b"", b"\xc1", encode_message([5])], ids=["empty", "invalid", "version-5"])
def test_first_job_replaces_a_published_model_that_cannot_be_decoded(published_model):
    leader = Leader()
    update = SegmentEstimates("all", published_model)
    leader.coordinator.apply_command(PublishEstimates(0, leader.state.estimation_basis, (update,)))
    assert len(decode_model(leader.run_job(1)).offer_numbers) == len(OFFER_IDS)


def test_unchanged_model_is_kept_until_the_operator_changes_an_offer():
    leader = Leader()
    first_model = leader.run_job(1)
    assert leader.run_job(3) == first_model
    assert leader.state.estimation_basis.time_ms == leader.state.time_ms
    leader.coordinator.apply_change(UpdateOffers(("apple",), is_paused=True))
    leader.state.change_count += 1
    assert [demand.weight[0] for demand in decode_model(leader.run_job(4)).demands] == [0] * 5


def test_model_whose_commit_failed_is_published_by_the_next_job():
    leader = Leader()
    assert not leader.run_job(1, is_committed=False)
    assert leader.run_job(2)


def test_rows_of_an_earlier_job_follow_their_stores_to_a_new_segment():
    """The last store stays in its segment, so the table's length and last row do not change."""
    leader = Leader({f"store-{index}": ("all", "north")[index % 2] for index in range(40)})
    state, cost, time_ms = leader.state, 10**10, round(1000 * START_S)
    accounts = list(state.accounts.values())
    for account in accounts:
        index, segment_index = account.index, state.segments[account.segment].index
        shared_columns = (index, 1, segment_index, cost, cost, time_ms, 3000, 1.0, 1.0, 0.0, 0.0, 0, index)
        for number in range(len(OFFER_IDS)):
            redemption_count = 200 if number == 0 and index >= 20 else 100
            state.evidence.extend(EVIDENCE_ROW.pack(*shared_columns, number, 2000, 2000, redemption_count))

    def estimate_log_ratio(elapsed_s):
        leader.run_job(elapsed_s)
        north, other = (decode_model(state.segments[name].estimates.encoded).prior for name in ("north", "all"))
        return north.log_path[-1, 0] - other.log_path[-1, 0]

    assert abs(estimate_log_ratio(1)) < 0.05
    enrolments = (
        Enrolment(each.store_id, "north" if each.index >= 20 else "all", each.token_hash, BUDGET, None)
        for each in accounts
    )
    leader.coordinator.apply_change(UpsertStores(tuple(enrolments)))
    assert estimate_log_ratio(2) > 0.15
