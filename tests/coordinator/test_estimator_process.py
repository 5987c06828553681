import pytest

from fedbandit.coordinator.commands import EstimationBasis
from fedbandit.coordinator.estimation_job import BudgetSample, EstimationJob, SegmentInput
from fedbandit.coordinator.estimator_process import JobRunner
from fedbandit.learning.model import decode_model
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.view import Estimates, Totals
from tests.learning.evidence_samples import BUDGET, create_catalogue

OFFER_COUNT = 3


@pytest.mark.parametrize("published_model", [b"", b"\xc1", encode_message([4])], ids=["empty", "invalid", "version-4"])
def test_a_job_replaces_a_published_model_that_cannot_be_decoded(published_model):
    segment = SegmentInput("default", 100, encode_message(Estimates(0, Totals(), published_model)), Totals())
    budget = BudgetSample(BUDGET, 1.0, None)
    job = EstimationJob(
        1, 0, EstimationBasis(1000, 0, 0), create_catalogue(OFFER_COUNT), [segment], budget, False, [], b""
    )
    (result,) = JobRunner().run_job(job).command.segments
    assert len(decode_model(decode_message(result.estimates, Estimates).model).offer_numbers) == OFFER_COUNT
