"""Patches, offer states and catalogue formats."""

import random
import zlib
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from fedbandit.client.offers.withholding import restrict_catalogue
from fedbandit.protocol import patches
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import (
    WHOLE_CATALOGUE_FORMAT,
    convert_catalogue,
    decode_catalogue,
    encode_catalogue,
    split_offers,
)
from fedbandit.protocol.codec import decompress_bytes, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_OFFER_COUNT, MAX_REPLY_BYTES
from fedbandit.protocol.offer_state import apply_offer_state, encode_offer_state
from fedbandit.protocol.patches import apply_patch
from fedbandit.protocol.view import compute_tag


def split_catalogue(encoded):
    offers = split_offers(encoded) if encoded else []
    head, _, tail = encoded.partition(b"".join(offers)) if offers else (encoded, b"", b"")
    return [head, *offers, tail]


def compute_patch(base, target):
    return b"".join(patches.compute_patch(split_catalogue(base), split_catalogue(target), compute_tag(target)))


def draw_offer(source, number):
    return Offer(
        f"offer-{number}",
        number,
        name=source.choice(["", "thé", "x" * 40]),
        start_s=source.choice([0.0, 100.0]),
        end_s=source.choice([None, 200.0, 300.0]),
        is_paused=source.random() < 0.2,
        max_view_age_s=source.choice([None, 60.0, 90.0]),
    )


def draw_catalogues(seed):
    source = random.Random(seed)
    old = [draw_offer(source, number) for number in range(source.choice([0, 1, 15, 16, 40]))]
    new = [draw_offer(source, each.number) if source.random() < 0.3 else each for each in old if source.random() < 0.8]
    new += [draw_offer(source, 100 + index) for index in range(source.randrange(3))]
    return Catalogue(tuple(old)), Catalogue(tuple(new), campaign_end_s=source.choice([None, 500.0]))


@pytest.mark.parametrize("seed", range(50))
def test_patch_rebuilds_the_exact_bytes(seed):
    old, new = map(encode_message, draw_catalogues(seed))
    assert apply_patch(old, compute_patch(old, new)) == apply_patch(old, compute_patch(b"", new)) == new


@pytest.mark.parametrize("seed", range(8))
def test_chunks_of_a_large_patch_form_one_zlib_stream(seed):
    source = random.Random(seed)
    offers = [Offer(str(index), payload=source.randbytes(source.randrange(1_000)).hex()) for index in range(600)]
    kept_share = source.choice([0.0, 0.02, 0.5])
    old, new = (
        encode_catalogue(Catalogue(tuple(each for each in offers if source.random() < share)))
        for share in (kept_share, 0.9)
    )
    pieces = patches.compress_chunks(
        patches.compute_patch(split_catalogue(old), split_catalogue(new), compute_tag(new))
    )
    assert len(pieces) > 2 and apply_patch(old, decompress_bytes(b"".join(pieces), MAX_REPLY_BYTES)) == new


def test_recall_in_the_largest_catalogue_is_small():
    offers = [Offer(f"offer-{number}", number, name="x" * 80) for number in range(MAX_OFFER_COUNT)]
    old = Catalogue(tuple(offers))
    offers[5_000] = replace(offers[5_000], is_paused=True)
    new = Catalogue(tuple(offers))
    assert len(zlib.compress(compute_patch(encode_message(old), encode_message(new)))) < 150
    assert len(zlib.compress(encode_offer_state(new, is_by_number=True))) < 150


def test_patch_of_another_base_is_refused():
    first, second, third = (encode_message(Catalogue((Offer(name), Offer("tea")))) for name in ("a", "bb", "ccc"))
    with pytest.raises(ProtocolError, match="does not have the tag"):
        apply_patch(third, compute_patch(first, second))


@pytest.mark.parametrize("pieces", [[(0, 2**20)] * 100_000, [bytes(MAX_REPLY_BYTES + 1)]], ids=["ranges", "new bytes"])
def test_patch_cannot_expand_beyond_the_reply_limit(pieces):
    with pytest.raises(ProtocolError, match=f"exceeds {MAX_REPLY_BYTES} bytes"):
        apply_patch(bytes(2**20), encode_message((compute_tag(b""), pieces)))


@pytest.mark.parametrize("is_by_number", [False, True])
@pytest.mark.parametrize("seed", range(25))
def test_offer_state_withholds_exactly_what_the_catalogue_would(seed, is_by_number):
    old, new = draw_catalogues(seed)
    assert apply_offer_state(old, encode_offer_state(new, is_by_number=is_by_number)) == restrict_catalogue(old, new)


@pytest.mark.parametrize(
    "data",
    [b"", b"plain", zlib.compress(b"reply")[:-1], zlib.compress(bytes(101))],
    ids=["empty", "uncompressed", "truncated", "too large"],
)
def test_broken_compressed_section_is_refused(data):
    with pytest.raises(ProtocolError, match="compressed data"):
        decompress_bytes(data, 100)


def test_damaged_sections_raise_only_protocol_errors():
    source, (old, new) = random.Random(0), draw_catalogues(0)
    base, target = encode_message(old), encode_message(new)
    readers = [
        (compute_patch(base, target), lambda data: apply_patch(base, data)),
        (zlib.compress(target), lambda data: decompress_bytes(data, len(target))),
        (encode_offer_state(new, is_by_number=True), lambda data: apply_offer_state(old, data)),
        (target, decode_catalogue),
    ]
    for encoded, read_section in readers:
        refused_count = 500
        for _ in range(500):
            damaged = bytearray(encoded)
            damaged[source.randrange(len(damaged))] = source.randrange(256)
            with suppress(ProtocolError):
                read_section(bytes(damaged))
                refused_count -= 1
        assert refused_count > 50


def test_fields_of_a_later_version_are_ignored_by_this_one_and_removed_for_the_previous_one():
    catalogue = Catalogue((Offer("tea", 1, "thé", 2.0, 1.0, 9.0, 5.0, True, 60.0, ("city",), 0.1),), 1.0, 2.0)
    fields = msgspec.to_builtins(catalogue) | {"theme": {1: b"x"}}
    fields["offers"][0]["barcode"] = [1, 2]
    assert decode_catalogue(encode_message(fields)) == catalogue
    assert convert_catalogue(encode_message(fields), WHOLE_CATALOGUE_FORMAT) == encode_catalogue(catalogue)
