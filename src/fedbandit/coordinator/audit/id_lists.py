"""A compact text of sorted IDs. Unlike zlib's output, it is the same on every replica."""

import itertools
import operator
from collections.abc import Iterable, Iterator

_ZERO = ord("0")


def pack_ids(ids: Iterable[str]) -> str:
    """Each ID is the length of its common prefix with the previous one, the length of its rest, and that rest."""
    parts, previous = [], ""
    for each in sorted(ids):
        length = sum(itertools.takewhile(bool, map(operator.eq, previous, each)))
        parts.append(f"{chr(_ZERO + length)}{chr(_ZERO + len(each) - length)}{each[length:]}")
        previous = each
    return "".join(parts)


def unpack_ids(text: str) -> Iterator[str]:
    offset, previous = 0, ""
    while offset < len(text):
        end = offset + 2 + ord(text[offset + 1]) - _ZERO
        previous, offset = previous[: ord(text[offset]) - _ZERO] + text[offset + 2 : end], end
        yield previous
