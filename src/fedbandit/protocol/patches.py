"""A patch rebuilds an encoded catalogue from an earlier one, the base. With an empty base, it holds all of it.

Invariant: `apply_patch` returns the exact bytes from which the patch was computed, or raises `ProtocolError`.
"""

import functools
import itertools
import zlib
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_REPLY_BYTES, Count, Tag
from fedbandit.protocol.view import compute_tag

CHUNK_BYTES = 64 * 1024
"""A chunk of new offers has one to two times this size."""
MIN_CHUNK_BYTES = 16 * 1024
_ZLIB_HEADER, _LAST_DEFLATE_BLOCK = b"\x78\x9c", b"\x03\x00"

_Piece = bytes | tuple[Count, Count]
"""New bytes, or the start and the end of a range of the base."""


class _Patch(msgspec.Struct, frozen=True, array_like=True):
    target_tag: Tag
    pieces: list[_Piece]


def compute_patch(base: Sequence[bytes], target: Sequence[bytes], target_tag: bytes) -> list[bytes]:
    """Return the patch in chunks. `base` and `target` are split at their offers.

    New bytes end at fixed indexes of `target`, so that the patches of different segments have most chunks in common.
    """
    lengths = np.fromiter(map(len, target), np.intp, len(target))
    base_starts = dict(zip(base, itertools.accumulate(map(len, base), initial=0), strict=False))
    starts = np.fromiter(map(base_starts.get, target, itertools.repeat(-1)), np.intp, len(target))
    is_new, step = starts < 0, 2 ** (CHUNK_BYTES * len(target) // max(int(lengths.sum()), 1)).bit_length()
    is_continued = np.where(is_new[1:], np.arange(1, len(target)) % step > 0, starts[1:] == (starts + lengths)[:-1])
    bounds = [0, *(np.flatnonzero(~is_continued | (is_new[1:] != is_new[:-1])) + 1).tolist(), len(target)]
    first_bytes, end_bytes = starts.tolist(), (starts + lengths).tolist()
    chunks = [[encode_message((target_tag, [None] * (len(bounds) - 1)))[: 1 - len(bounds)]]]
    for first, end in itertools.pairwise(bounds):
        piece = b"".join(target[first:end]) if first_bytes[first] < 0 else (first_bytes[first], end_bytes[end - 1])
        if len(encoded := encode_message(piece)) < MIN_CHUNK_BYTES:
            chunks[-1].append(encoded)
        else:
            chunks += [encoded], []
    return [b"".join(chunk) for chunk in chunks if chunk]


def deflate_chunk(chunk: bytes) -> bytes:
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS)
    return compressor.compress(chunk) + compressor.flush(zlib.Z_SYNC_FLUSH)


def compress_chunks(chunks: Sequence[bytes], deflate: Callable[[bytes], bytes] = deflate_chunk) -> list[bytes]:
    """Return the pieces of a zlib stream (RFC 1950). `deflate` may cache the results of `deflate_chunk`."""
    if sum(map(len, chunks)) <= CHUNK_BYTES:
        return [zlib.compress(b"".join(chunks))]
    checksum = functools.reduce(lambda value, chunk: zlib.adler32(chunk, value), chunks, 1)
    return [_ZLIB_HEADER, *map(deflate, chunks), _LAST_DEFLATE_BLOCK + checksum.to_bytes(4)]


def apply_patch(base: bytes, encoded_patch: bytes) -> bytes:
    patch, target = decode_message(encoded_patch, _Patch), bytearray()
    for piece in patch.pieces:
        target += piece if isinstance(piece, bytes) else base[piece[0] : piece[1]]
        if len(target) > MAX_REPLY_BYTES:
            raise ProtocolError(f"the patched catalogue exceeds {MAX_REPLY_BYTES} bytes")
    if compute_tag(result := bytes(target)) != patch.target_tag:
        raise ProtocolError(f"the patched catalogue does not have the tag {patch.target_tag.hex()}")
    return result
