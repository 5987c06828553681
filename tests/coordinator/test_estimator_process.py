import pytest

from fedbandit.coordinator.commands import EstimationBasis
from fedbandit.coordinator.estimation_job import BudgetSample, EstimationJob, SegmentInput
from fedbandit.coordinator.estimator_process import JobRunner
from fedbandit.coordinator.evidence_copy import EvidenceUpdate
from fedbandit.learning.view.model import decode_model
from fedbandit.protocol.codec import encode_message

OFFER_COUNT = 3


@pytest.mark.parametrize("published_model", [b"", b"\xc1", encode_message([4])], ids=["empty", "invalid", "version-4"])
def test_a_job_replaces_a_published_model_that_cannot_be_decoded(published_model):
    segment = SegmentInput("default", 100, published_model)
    budget = BudgetSample(BUDGET, 1.0, None)
    job = EstimationJob(
        0, EstimationBasis(1000, 0, 0), create_catalogue(OFFER_COUNT), [segment], budget, False, EvidenceUpdate()
    )
    (result,) = JobRunner().run_job(job).command.segments
    assert len(decode_model(result.estimates).offer_numbers) == OFFER_COUNT
