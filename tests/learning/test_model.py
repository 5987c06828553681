from contextlib import suppress
from dataclasses import fields

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.model import FORMAT_VERSION, decode_model, encode_model
from fedbandit.learning.view.prior import DEFAULT_DELAY
from fedbandit.learning.view.published import decode_published_model
from fedbandit.protocol.errors import ProtocolError
from tests.learning.samples import START_S, describe_chain, draw_evidence

OFFER_COUNT = 20


@pytest.fixture(scope="module")
def model():
    rng, chain = np.random.default_rng(0), describe_chain(200, OFFER_COUNT, START_S + 100)
    rates = rng.lognormal(-3, 0.4, OFFER_COUNT) * rng.lognormal(0, 0.3, (200, OFFER_COUNT))
    return estimate_models(draw_evidence(chain, rates, START_S, rng), chain, None).models[0]


def check_decoding(data):
    """Either `data` is refused, or every value is finite."""
    with suppress(ProtocolError):
        decoded = decode_model(data)
        for part in (decoded.prior, *decoded.demands):
            values = (getattr(part, field.name) for field in fields(part))
            assert all(value is None or np.isfinite(value).all() for value in values)
        assert (np.diff(decoded.offer_numbers) > 0).all()


def test_round_trip_is_close_and_then_exact(model):
    decoded = decode_model(data := encode_model(model))
    assert decoded.prior.log_path == pytest.approx(model.prior.log_path, abs=0.01)
    assert decoded.prior.store_variance == pytest.approx(model.prior.store_variance, rel=0.1)
    for demand, expected in zip(decoded.demands, model.demands, strict=True):
        assert demand.run_length == pytest.approx(expected.run_length, rel=0.1)
        assert demand.panel_probability == expected.panel_probability
    assert encode_model(decoded) == data


@settings(max_examples=300)
@given(data=st.data())
def test_damaged_bytes_are_refused_or_decode_to_finite_values(model, data):
    encoded = bytearray(encode_model(model))
    for index, value in data.draw(st.lists(st.tuples(st.integers(0, 200), st.integers(0, 255)), max_size=3)):
        encoded[index] = value
    check_decoding(bytes(encoded[: data.draw(st.just(len(encoded)) | st.integers(0, len(encoded)))]))


@settings(max_examples=300)
@given(data=st.data())
def test_arbitrary_field_is_refused_or_decodes_to_finite_values(model, data):
    wire = msgspec.msgpack.decode(encode_model(model))
    scalars = st.floats() | st.integers(-(2**63), 2**64 - 1) | st.binary(max_size=20) | st.none()
    wire[data.draw(st.integers(0, len(wire) - 1))] = data.draw(scalars | st.lists(scalars, max_size=3))
    check_decoding(msgspec.msgpack.encode(wire))


def test_earlier_version_is_no_model_and_a_later_one_is_an_error():
    assert decode_published_model(msgspec.msgpack.encode([FORMAT_VERSION - 1, "other fields"])) is None
    with pytest.raises(ProtocolError):
        decode_published_model(msgspec.msgpack.encode([FORMAT_VERSION + 1, "other fields"]))


def test_model_without_delay_columns_has_the_default_delays(model):
    decoded = decode_model(msgspec.msgpack.encode(msgspec.msgpack.decode(encode_model(model))[:14]))
    assert decoded.prior.log_path == pytest.approx(model.prior.log_path, abs=0.01)
    assert all((getattr(decoded.prior, name) == value).all() for name, value in DEFAULT_DELAY.items())


def test_offer_that_the_model_lacks_is_not_demanded(model):
    assert [demand.weight[1] for demand in model.get_demands(np.array([0, 99]))] == [0] * len(model.demands)


def test_lottery_is_uniform_and_independent_between_slots():
    keys = describe_chain(20_000, 1, START_S).store_keys
    slot_ids = [lottery.get_slot_ids(keys, START_S + offset_s, 6) for offset_s in (0, 64)]
    first, second = (lottery.draw_panel_numbers(keys, each) for each in slot_ids)
    assert np.sort(first) == pytest.approx(np.linspace(0, 1, len(keys)), abs=0.015)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.03
    start_s, end_s = lottery.get_slot_spans_s(slot_ids[0])
    assert ((start_s <= START_S) & (end_s >= START_S)).all()
