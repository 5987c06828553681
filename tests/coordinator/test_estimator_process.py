import pytest

from fedbandit.coordinator.changes import UpdateOffers
from fedbandit.coordinator.commands import PublishEstimates, SegmentEstimates, Tick
from fedbandit.coordinator.estimation_job import JobBuilder
from fedbandit.coordinator.estimator_process import JobRunner
from fedbandit.learning.view.model import decode_model
from fedbandit.protocol.codec import encode_message
from tests.client.harness import OFFER_IDS, START_S, Coordinator, ManualClock


class Leader:
    def __init__(self):
        self.coordinator, self._builder, self._runner = Coordinator(ManualClock()), JobBuilder(False), JobRunner()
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
    assert [demand.weight[0] for demand in decode_model(leader.run_job(4)).demands] == [0, 0]


def test_model_whose_commit_failed_is_published_by_the_next_job():
    leader = Leader()
    assert not leader.run_job(1, is_committed=False)
    assert leader.run_job(2)
