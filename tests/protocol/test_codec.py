import contextlib

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message, load_toml
from fedbandit.protocol.errors import ConfigurationError, ProtocolError
from fedbandit.protocol.increment import Increment, pack_values
from fedbandit.protocol.messages import (
    ResendReply,
    ResendRequest,
    ReserveRequest,
    UploadReply,
    UploadRequest,
    ViewReply,
    ViewRequest,
)
from fedbandit.protocol.refusals import Refusal
from fedbandit.protocol.store_config import StoreConfig

MESSAGE_TYPES = [
    Increment,
    Catalogue,
    ViewRequest,
    ViewReply,
    ReserveRequest,
    UploadRequest,
    UploadReply,
    ResendRequest,
    ResendReply,
    Refusal,
]
INT32 = st.integers(-(2**31), 2**31 - 1)
STORE_TOML = """
format_version = 2
store_id = "s1"
token = "0123456789abcdef"
replica_urls = ["https://127.0.0.1:8443"]
ca_certificate = ""
[privacy]
epsilon = 1
[[catalogue.offers]]
offer_id = "a"
"""


def encode_increment(pairs):
    return encode_message(Increment(2, "s1", 1, bytes(16), 1, 9, 0, 5, 600, ("a", "b"), (7, 8), pack_values(pairs)))


@given(st.lists(st.tuples(INT32, INT32), min_size=2, max_size=2))
def test_increment_size_is_independent_of_its_values(pairs):
    sealed_bytes = encode_increment(pairs)
    assert list(decode_message(sealed_bytes, Increment).unpack_values()) == pairs
    assert len(sealed_bytes) == len(encode_increment([(0, 0), (0, 0)]))


@pytest.mark.parametrize(
    ("field_index", "value"), [(0, 1), (1, "a\n"), (2, 0), (4, 0), (6, float("nan")), (9, ["a", "a"]), (11, b"x")]
)
def test_invalid_increment_field_is_refused(field_index, value):
    fields = msgspec.msgpack.decode(encode_increment([(0, 0), (0, 0)]))
    fields[field_index] = value
    with pytest.raises(ProtocolError, match="invalid Increment"):
        decode_message(encode_message(fields), Increment)


@given(st.sampled_from(MESSAGE_TYPES), st.integers(0, 80), st.binary(max_size=80))
def test_arbitrary_bytes_decode_or_raise_protocol_error(message_type, prefix_length, suffix):
    with contextlib.suppress(ProtocolError):
        message = decode_message(encode_increment([(1, 2), (3, 4)])[:prefix_length] + suffix, message_type)
        assert decode_message(encode_message(message), message_type) == message


def test_deep_nesting_is_refused():
    with pytest.raises(ProtocolError):
        decode_message(b"\x93\xa1s\x90" + b"\x91" * 100_000, ViewRequest)


def test_catalogue_refuses_a_repeated_offer_id():
    with pytest.raises(ValueError, match="'a' appears 2 times"):
        Catalogue((Offer("a"), Offer("a")))


def test_configuration_saved_on_windows_loads(tmp_path):
    (tmp_path / "store.toml").write_text(STORE_TOML, encoding="utf-8-sig", newline="\r\n")
    assert load_toml(tmp_path / "store.toml", StoreConfig).catalogue.offers == (Offer("a"),)


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ("epsilon = 1", "epsilon = 0", "privacy.epsilon"),
        ("epsilon", "epsilom", "unknown field `epsilom`"),
        ("https:", "http:", "replica_urls"),
        ("format_version = 2", "format_version = 1", "format_version"),
        ('"s1"', '"s1', "line 3"),
    ],
)
def test_invalid_configuration_names_the_cause(old_text, new_text, expected_message, tmp_path):
    (tmp_path / "store.toml").write_text(STORE_TOML.replace(old_text, new_text))
    with pytest.raises(ConfigurationError, match=expected_message):
        load_toml(tmp_path / "store.toml", StoreConfig)


def test_increment_of_format_2_is_keyless_and_format_3_declares_its_count():
    fields = ["s1", 1, bytes(16), 1, 9, 0, 5, 600, ["a", "b"], [7, 8], bytes(16), b""]
    old, new = (decode_message(encode_message(each), Increment) for each in ([2, *fields], [3, *fields, 4, 20.0, 9]))
    assert [(each.keyless_count, each.wait_s, each.slot_id) for each in (old, new)] == [(15, 0, 0), (4, 20, 9)]
    for appended in ([16, 0.0, 0], [0, float("nan"), 0], [0, -1.0, 0], [0, 0.0, 2**53 + 1]):
        with pytest.raises(ProtocolError):
            decode_message(encode_message([3, *fields, *appended]), Increment)
