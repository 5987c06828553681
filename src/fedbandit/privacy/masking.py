"""Masks for secure aggregation: a fresh seed per increment, expanded by SHAKE-256 and sealed with HPKE (RFC 9180).

Invariant: masked values are pseudorandom without the seed, and the seed opens only with the aggregator's private key
and the terms that the store bound to it. Values are pairs of little-endian 32-bit integers, added modulo 2**32.
"""

import functools
import hashlib
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from fedbandit.privacy.noise import Draws, Sampler
from fedbandit.protocol.aggregation import MaskTerms
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.increment import Increment

SEED_BYTES = 32

_VALUE_DTYPE = np.dtype("<u4")
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)


def create_mask(aggregator_key: str) -> Callable[[Increment], Increment]:
    """Return a function that masks an increment's values, and seals the seed to the hexadecimal public key."""
    public_key = X25519PublicKey.from_public_bytes(bytes.fromhex(aggregator_key))
    try:
        _SUITE.encrypt(b"", public_key)
    except ValueError as error:
        raise ConfigurationError(f"aggregator_key {aggregator_key} is not a usable X25519 key: {error}") from error
    return functools.partial(_mask_increment, public_key)


def _mask_increment(public_key: X25519PublicKey, increment: Increment) -> Increment:
    seed, terms = secrets.token_bytes(SEED_BYTES), MaskTerms.from_increment(increment)
    masked_values = _to_array(increment.noised_values) + _to_array(expand_mask(seed, terms))
    return replace(
        increment, noised_values=masked_values.tobytes(), envelope=_SUITE.encrypt(seed, public_key, _encode_info(terms))
    )


def open_envelope(envelope: bytes, terms: MaskTerms, private_key: X25519PrivateKey) -> bytes | None:
    """Return the seed, or None if the envelope was sealed to another key or with other terms."""
    try:
        return _SUITE.decrypt(envelope, private_key, _encode_info(terms))
    except InvalidTag:
        return None


def expand_mask(seed: bytes, terms: MaskTerms) -> bytes:
    return hashlib.shake_256(b"fedbandit mask 1" + seed).digest(2 * _VALUE_DTYPE.itemsize * len(terms.offer_ids))


def subtract_values(minuend: bytes, subtrahend: bytes) -> bytes:
    return bytes(_to_array(minuend) - _to_array(subtrahend))


class CohortLayout:
    """The rows of a batch's sums: one for each offer of each cohort, by cohort and then by offer ID."""

    def __init__(self, cohorts: Sequence[Sequence[MaskTerms]]) -> None:
        self.offer_ids: list[str] = []
        self.row_ranges: list[range] = []
        self.costs: list[tuple[int, int]] = []
        """Each cohort's lowest count cost and lowest sum cost."""
        self.member_rows: list[int] = []
        """The row of each offer of each member, in the order of `cohorts`."""
        for members in cohorts:
            offer_ids = sorted({offer_id for terms in members for offer_id in terms.offer_ids})
            self.row_ranges.append(range(len(self.offer_ids), len(self.offer_ids) + len(offer_ids)))
            self.offer_ids += offer_ids
            self.costs.append((min(terms.count_cost for terms in members), min(terms.sum_cost for terms in members)))
            row_by_offer = dict(zip(offer_ids, self.row_ranges[-1], strict=True))
            self.member_rows += (row_by_offer[offer_id] for terms in members for offer_id in terms.offer_ids)

    def draw_noise(self, sampler: Sampler) -> Draws:
        """Return the noise of each row's count and sum, for the member that demands the most.

        One outcome changes one count and one sum by at most 1, so no member pays more than its own costs.
        """
        noise = np.zeros((len(self.offer_ids), 2), np.int64)
        for column in range(2):
            rows_by_cost: defaultdict[int, list[int]] = defaultdict(list)  # A call costs as much as eight values.
            for rows, costs in zip(self.row_ranges, self.costs, strict=True):
                rows_by_cost[costs[column]] += rows
            for cost, indexes in rows_by_cost.items():
                noise[indexes, column] = sampler([0] * len(indexes), cost)
        return noise

    def sum_with_noise(self, member_values: Iterable[bytes], noise: Draws) -> list[bytes]:
        """Return each cohort's sums. `noise` has the shape and the costs of `draw_noise`."""
        sums = noise.astype(_VALUE_DTYPE)
        np.add.at(sums, self.member_rows, _to_array(b"".join(member_values)))
        return [sums[rows.start : rows.stop].tobytes() for rows in self.row_ranges]


def _encode_info(terms: MaskTerms) -> bytes:
    return b"fedbandit seed 2" + hashlib.sha256(encode_message(terms)).digest()


def _to_array(values: bytes) -> np.ndarray:
    return np.frombuffer(values, _VALUE_DTYPE).reshape(-1, 2)
