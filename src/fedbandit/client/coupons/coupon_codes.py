"""Coupon codes: decision IDs in 20 characters of Crockford's base 32, for a barcode.

    8 characters: the store's tag   8: the block's random tag   3: offline flag and index   1: check digit

Invariant: a code and a decision ID determine each other, except for the offer and the match level in an offline ID.
"""

import functools
import hashlib
import re
import secrets
from contextlib import suppress
from typing import Self

import msgspec

CODE_LENGTH = 20
MAX_BLOCK_ENTRY_COUNT = 2**14
TAG_LENGTH = 10
"""In hex digits."""
_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
_CODE_PATTERN = re.compile(rf"[0-9A-TV-Z]{{{CODE_LENGTH}}}")
_TO_PYTHON_DIGITS = str.maketrans(_ALPHABET + "OIL", "0123456789ABCDEFGHIJKLMNOPQRSTUV011")
_DIGIT_PAIRS = [first + second for first in _ALPHABET for second in _ALPHABET]
_FIELD_POLYNOMIAL = 0b100101
"""x^5 + x^2 + 1, which is primitive over GF(2)."""
_ID_PATTERN = re.compile(rf"(t?)([0-9a-f]{{{2 * TAG_LENGTH}}})-(0|[1-9][0-9]{{0,4}})((\.[0-7])?:.+)?")
DECISION_ID_PATTERN = re.compile(r"t?[0-9a-f]{16,20}-[0-9]+((\.[0-7])?:.+)?")
"""Also matches the IDs that have no code."""


class Coupon(msgspec.Struct, frozen=True, gc=False):
    tags: str
    """The store's tag and the block's, in hex."""
    is_offline: bool
    entry_index: int

    @classmethod
    def parse_reference(cls, reference: str) -> Self | None:
        """Parse a coupon code or a decision ID. Return None for a mistyped code, or an ID that has no code."""
        if match := _ID_PATTERN.fullmatch(reference):
            return cls(match[2], bool(match[1]), index) if (index := int(match[3])) < MAX_BLOCK_ENTRY_COUNT else None
        with suppress(ValueError):
            return cls.parse_code(reference)
        return None

    @classmethod
    def parse_code(cls, code: str) -> Self:
        """Ignore case, hyphens and white space. Read O as 0, and I and L as 1. Raises `ValueError`."""
        characters = "".join(code.replace("-", "").split()).upper()
        if not _CODE_PATTERN.fullmatch(characters) or DECISION_ID_PATTERN.fullmatch(code):
            raise ValueError(f"is not a coupon code, which has {CODE_LENGTH} digits and letters other than U")
        number, check_digit = divmod(int(characters.translate(_TO_PYTHON_DIGITS), 32), 32)
        if _compute_check_digit(number) != check_digit:
            raise ValueError("does not match its check digit, so a character is wrong")
        number, entry_index = divmod(number, MAX_BLOCK_ENTRY_COUNT)
        return cls(f"{number >> 1:0{2 * TAG_LENGTH}x}", bool(number & 1), entry_index)

    @property
    def store_tag(self) -> str:
        return self.tags[:TAG_LENGTH]

    @property
    def decision_id(self) -> str:
        """Without the offer of an offline decision."""
        return f"{'t' * self.is_offline}{self.tags}-{self.entry_index}"

    @property
    def code(self) -> str:
        characters, tags_checksum = _encode_tags(self.tags)
        number = self.is_offline * MAX_BLOCK_ENTRY_COUNT + self.entry_index
        number = number << 5 | tags_checksum ^ _compute_check_digit(number)  # The checksum is linear.
        return f"{characters}{_DIGIT_PAIRS[number >> 10]}{_DIGIT_PAIRS[number & 1023]}"


def compute_store_tag(store_id: str) -> str:
    return hashlib.blake2b(store_id.encode(), digest_size=TAG_LENGTH // 2).hexdigest()


def draw_block_tags(store_tag: str) -> str:
    return store_tag + secrets.token_hex(TAG_LENGTH // 2)


def format_coupon_code(decision_id: str | None) -> str | None:
    coupon = None if decision_id is None else Coupon.parse_reference(decision_id)
    return None if coupon is None else coupon.code


@functools.lru_cache(maxsize=1)
def _encode_tags(tags: str) -> tuple[str, int]:
    """Return the first 16 characters of a block's codes, and their term of the check digit."""
    number = int(tags, 16)
    characters = "".join([_DIGIT_PAIRS[number >> shift & 1023] for shift in range(8 * TAG_LENGTH - 10, -1, -10)])
    return characters, _compute_check_digit(2 * number * MAX_BLOCK_ENTRY_COUNT)


def _compute_check_digit(number: int) -> int:
    """A checksum over GF(32) with distinct weights. It detects any one wrong digit, and any swap of two."""
    checksum = 0
    for mask in _PARITY_MASKS:
        checksum = checksum << 1 | (number & mask).bit_count() & 1
    return checksum


def _build_parity_masks() -> list[int]:
    """Return the bits of a number whose parity is each bit of its checksum, highest first.

    The checksum is linear. Bit b of the digit at index d from the right contributes x^(b + d + 1).
    """
    powers = [1]
    for _ in range(CODE_LENGTH + 3):
        powers.append(powers[-1] << 1 ^ (_FIELD_POLYNOMIAL if powers[-1] & 16 else 0))
    terms = [powers[bit + index + 1] for index in range(CODE_LENGTH - 1) for bit in range(5)]
    return [sum((term >> bit & 1) << shift for shift, term in enumerate(terms)) for bit in reversed(range(5))]


_PARITY_MASKS = _build_parity_masks()
