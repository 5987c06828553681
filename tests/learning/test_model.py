import contextlib
import zlib

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.model import MAX_RECENT_SHIFT_SD, decode_model, encode_model
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import Totals
from tests.learning.evidence_samples import SampleChain, describe_chain

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

OFFER_COUNT = 8
ESTIMATE = estimate_models(SampleChain.create(OFFER_COUNT).draw_rows(30), describe_chain(OFFER_COUNT, 3600.0))
ENCODED = ESTIMATE.models[0]
MODEL = decode_model(ENCODED)


def replace_columns(columns):
    return msgspec.msgpack.encode([*msgspec.msgpack.decode(ENCODED)[:-1], columns])


def test_encoding_keeps_rates_and_variances():
    np.testing.assert_allclose(
        np.log(MODEL.prior.mean_rate[:-1]), ESTIMATE.fit.compute_log_rates()[:, 0, -1], atol=2e-4
    )
    np.testing.assert_allclose(MODEL.prior.mean_variance[:-1], ESTIMATE.fit.cell_variance[:, 0], rtol=0.03)
    np.testing.assert_array_equal(decode_model(encode_model(MODEL)).demand.run_length, MODEL.demand.run_length)


def test_sparse_offer_numbers_survive_encoding():
    numbers = [0, 7, 70_000, 2**40]
    catalogue = Catalogue(tuple(Offer(str(number), number) for number in reversed(numbers)))
    estimate = estimate_models(SampleChain.create(4).draw_rows(0), describe_chain(0, 0.0, catalogue=catalogue))
    assert decode_model(estimate.models[0]).offer_numbers.tolist() == numbers


def test_an_unlisted_offer_gets_a_wide_prior_and_no_demand():
    prior = MODEL.get_prior([3, 999])
    assert prior.mean_rate[0] == MODEL.prior.mean_rate[3]
    assert prior.mean_variance[1] > MODEL.prior.mean_variance[:-1].max()
    assert MODEL.get_demand([999]).run_length.tolist() == [0]


def test_intervals_contain_the_mean():
    lower, upper = MODEL.get_rate_intervals()
    assert (lower < MODEL.prior.mean_rate[:-1]).all() and (MODEL.prior.mean_rate[:-1] < upper).all()


def test_recent_totals_move_only_their_offer():
    total = round(1.5 * 2000 * MODEL.prior.mean_rate[2])
    prior = MODEL.add_recent_totals(Totals((2, 999), (4, 4), (2000, 2000), (2000, 2000), (total, total))).prior
    assert (prior.mean_rate > MODEL.prior.mean_rate).nonzero()[0].tolist() == [2]
    assert (prior.mean_variance != MODEL.prior.mean_variance).nonzero()[0].tolist() == [2]


@given(st.integers(0, 2**53), st.integers(0, 2**53), st.integers(-(2**63), 2**63 - 1), st.integers(-(2**63), 2**63 - 1))
def test_recent_totals_have_bounded_influence(increment_count, decision_count, count, total):
    prior = MODEL.add_recent_totals(Totals((0,), (increment_count,), (decision_count,), (count,), (total,))).prior
    shift = np.log(prior.mean_rate[0] / MODEL.prior.mean_rate[0])
    assert abs(shift) <= MAX_RECENT_SHIFT_SD * MODEL.prior.mean_variance[0] ** 0.5 + 1e-9
    assert prior.mean_variance[0] >= MODEL.prior.mean_variance[0] / 2


@pytest.mark.parametrize(
    "data",
    [b"", ENCODED[:-1], ENCODED[:1] + b"\x01" + ENCODED[2:], replace_columns(zlib.compress(bytes(10**7)))],
    ids=["empty", "truncated", "later-version", "decompression-bomb"],
)
def test_a_malformed_model_is_refused(data):
    with pytest.raises(ProtocolError, match="invalid"):
        decode_model(data)


@given(st.integers(0, len(ENCODED) - 1), st.binary(max_size=4))
def test_a_corrupted_model_is_refused_or_usable(index, patch):
    with contextlib.suppress(ProtocolError):
        model = decode_model(ENCODED[:index] + patch + ENCODED[index + len(patch) :])
        assert np.isfinite(model.get_prior(range(OFFER_COUNT)).mean_rate).all()


@given(st.data())
def test_any_columns_decode_to_values_in_range(data):
    size = len(zlib.decompress(msgspec.msgpack.decode(ENCODED)[-1]))
    model = decode_model(replace_columns(zlib.compress(data.draw(st.binary(min_size=size, max_size=size)))))
    assert (np.diff(model.offer_numbers) > 0).all()
    assert ((model.prior.mean_rate > 0) & (model.prior.mean_rate <= 1 + 1e-9)).all()
    assert (model.prior.pending_variance < model.prior.mean_variance).all()
    assert (model.demand.weight <= 100 + 1e-9).all()
