"""A patch rebuilds an encoded catalogue from an earlier one, the base. With an empty base, it holds all of it.

Invariant: `apply_patch` returns the exact bytes from which the patch was computed, or raises `ProtocolError`.
"""

from collections.abc import Iterator

import msgspec

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_REPLY_BYTES, Count, Tag
from fedbandit.protocol.view import compute_tag

_Piece = bytes | tuple[Count, Count]
"""New bytes, or the start and the end of a range of the base."""


class _Patch(msgspec.Struct, frozen=True, array_like=True):
    target_tag: Tag
    pieces: list[_Piece]


class _EncodedOffers(msgspec.Struct, frozen=True):
    offers: tuple[msgspec.Raw, ...] = ()


def compute_patch(base: bytes, target: bytes) -> bytes:
    starts = {item: start for start, item in _split_catalogue(base)}
    pieces: list[bytearray | tuple[int, int]] = []
    for _, item in _split_catalogue(target):
        start, last = starts.get(item), pieces[-1] if pieces else None
        if start is None and isinstance(last, bytearray):
            last += item
        elif start is None:
            pieces.append(bytearray(item))
        elif isinstance(last, tuple) and last[1] == start:
            pieces[-1] = (last[0], start + len(item))
        else:
            pieces.append((start, start + len(item)))
    return encode_message((compute_tag(target), pieces))


def apply_patch(base: bytes, encoded_patch: bytes) -> bytes:
    patch, target = decode_message(encoded_patch, _Patch), bytearray()
    for piece in patch.pieces:
        target += piece if isinstance(piece, bytes) else base[piece[0] : piece[1]]
        if len(target) > MAX_REPLY_BYTES:
            raise ProtocolError(f"the patched catalogue exceeds {MAX_REPLY_BYTES} bytes")
    if compute_tag(result := bytes(target)) != patch.target_tag:
        raise ProtocolError(f"the patched catalogue does not have the tag {patch.target_tag.hex()}")
    return result


def decode_changed_offers(base: bytes, target: bytes) -> tuple[Catalogue, Catalogue]:
    """Return the offers that only `base` has, and those that only `target` has, each in no particular order."""
    old, new = set(_list_offers(base)), set(_list_offers(target))
    return _decode_offers(old - new), _decode_offers(new - old)


def _decode_offers(encoded_offers: set[bytes]) -> Catalogue:
    return Catalogue(tuple(decode_message(each, Offer) for each in encoded_offers))


def _list_offers(encoded: bytes) -> list[bytes]:
    return list(map(bytes, decode_message(encoded, _EncodedOffers).offers)) if encoded else []


def _split_catalogue(encoded: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the bytes before the offers, each offer, and the bytes after them, each with its start."""
    offers = _list_offers(encoded)
    head, _, tail = encoded.partition(b"".join(offers)) if offers else (encoded, b"", b"")
    start = 0
    for item in filter(None, (head, *offers, tail)):
        yield start, item
        start += len(item)
