"""Masks for secure aggregation: a fresh seed per increment, expanded by SHAKE-256 and sealed with HPKE (RFC 9180).

Invariant: masked values are pseudorandom without the seed, and the seed opens only with the aggregator's private key
and the terms that the store bound to it. Values are pairs of little-endian 32-bit integers, added modulo 2**32.
"""

import functools
import hashlib
import secrets
from collections.abc import Callable, Sequence

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from fedbandit.privacy.noise import Sampler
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


def list_cohort_offers(members: Sequence[MaskTerms]) -> list[str]:
    """Return the offers that the members name, in the order of the cohort's sums."""
    return sorted({offer_id for terms in members for offer_id in terms.offer_ids})


def sum_with_noise(members: Sequence[MaskTerms], values: Sequence[bytes], sampler: Sampler) -> bytes:
    """Sum the members' values by offer, and add the noise of the member that demands the most.

    One outcome changes one count and one sum by at most 1, so no member pays more than its own costs.
    """
    index_by_offer = {offer_id: index for index, offer_id in enumerate(list_cohort_offers(members))}
    zeros = [0] * len(index_by_offer)
    count_noise = sampler(zeros, min(terms.count_cost for terms in members))
    sum_noise = sampler(zeros, min(terms.sum_cost for terms in members))
    sums = np.column_stack([count_noise, sum_noise]).astype(_VALUE_DTYPE)
    indexes = [index_by_offer[offer_id] for terms in members for offer_id in terms.offer_ids]
    np.add.at(sums, indexes, _to_array(b"".join(values)))
    return sums.tobytes()


def _encode_info(terms: MaskTerms) -> bytes:
    return b"fedbandit seed 1" + hashlib.sha256(encode_message(terms)).digest()


def _to_array(values: bytes) -> np.ndarray:
    return np.frombuffer(values, _VALUE_DTYPE).reshape(-1, 2)
