"""Stores are witnesses: each view carries a signed summary of its state, which the store's next request returns.

Invariant: a rollback is reported only if this cluster has served a state that its log now lacks. Only replicas can
sign a witness, so one is enough, and neither a faulty store nor the holder of a backup can stop the cluster.

Half of a signature is made with the current key and half with the previous one, and a replica checks both halves with
its current key. So an image from before a change of the key still accepts a witness, and a replaced key forges none.
"""

import hashlib
import hmac
import struct

from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.uploads import authenticate_settings
from fedbandit.protocol.view import SIGNATURE_BYTES, ViewVersion, Witness
from fedbandit.server.config import ReplicaConfig, read_shared_keys

ROLLBACK_TEXT = "data_directory is an old copy"
"""The command line looks for it in a replica's status and readiness probe."""

_pack_counts = struct.Struct("<4Q").pack
_KEY_BYTES = 32
_HALF_BYTES = SIGNATURE_BYTES // 2


def derive_witness_key(secret: str) -> bytes:
    return hashlib.blake2s(secret.encode(), person=b"witness").digest()


def load_witness_key(config: ReplicaConfig) -> tuple[bytes, bool]:
    """Return the current key followed by the previous one, and whether only replicas have the current one.

    Until its certificates are renewed, a deployment from 0.4.0 has only `cluster_id`, which every backup holds.
    """
    secrets = [*(each.hex() for each in read_shared_keys(config)), config.replication.cluster_id]
    return b"".join(map(derive_witness_key, secrets[:2])), len(secrets) > 1


def build_witness(state: CoordinatorState, account: Account | None, key: bytes) -> Witness:
    """Without `account`, the witness is for a notice, and its store ID is empty."""
    store_id, merged_count = ("", 0) if account is None else (account.store_id, account.merged_count)
    return sign_witness(key, store_id, state.version, state.change_count, merged_count)


def sign_witness(key: bytes, store_id: str, version: ViewVersion, change_count: int, merged_count: int) -> Witness:
    signature = _compute_signature(key[:_KEY_BYTES], store_id, version, change_count, merged_count)
    if previous_key := key[_KEY_BYTES:]:
        previous = _compute_signature(previous_key, store_id, version, change_count, merged_count)
        signature = signature[:_HALF_BYTES] + previous[_HALF_BYTES:]
    return Witness(version, change_count, merged_count, signature)


def find_rollback(state: CoordinatorState, store_id: str, witness: Witness, key: bytes) -> str | None:
    """Return what `state` lacks. That proves a rollback only after a quorum read that began after the request."""
    if (evidence := _compare_witness(state, store_id, witness)) is None:
        return None
    counts = witness.version, witness.change_count, witness.merged_count
    signature = _compute_signature(key[:_KEY_BYTES], store_id, *counts)
    halves = slice(_HALF_BYTES), slice(_HALF_BYTES, None)
    is_signed = any(hmac.compare_digest(signature[half], witness.signature[half]) for half in halves)
    return evidence if is_signed else None


def find_suspected_rollback(
    state: CoordinatorState, store_id: str, token_hash: bytes, witness: Witness | None
) -> str | None:
    """Like `find_rollback`, for an enrolled store's witness under any key. It proves nothing, so it is only reported.

    An image from two changes of the key ago cannot tell a true witness from a forged one.
    """
    evidence = None if witness is None else _compare_witness(state, store_id, witness)
    return evidence if evidence and authenticate_settings(state, store_id, token_hash) else None


def _compare_witness(state: CoordinatorState, store_id: str, witness: Witness) -> str | None:
    """Positions soon catch up through ticks, so the numbers of changes and of increments are compared too."""
    version, account = state.version, state.accounts.get(store_id)
    if witness.version.epoch < version.epoch:
        return None
    if witness.version.epoch > version.epoch:
        epoch = witness.version.epoch
        evidence = f"epoch {epoch}, and the log is of epoch {version.epoch} (pass --min-epoch {epoch + 1})"
    elif account is not None and witness.merged_count > account.merged_count:
        evidence = f"{witness.merged_count} of its increments, and the log has {account.merged_count}"
    elif witness.change_count > state.change_count:
        evidence = f"change {witness.change_count}, and the log ends at change {state.change_count}"
    elif witness.version > version:
        evidence = f"position {witness.version.position}, and the log ends at position {version.position}"
    else:
        return None
    return f"store {store_id!r} has seen {evidence}" if store_id else f"a store has seen {evidence}"


def describe_rollback(state: CoordinatorState) -> str | None:
    """Return why the cluster serves no store, until a new epoch begins."""
    if state.rollback is None or state.rollback.epoch != state.version.epoch:
        return None
    return (
        f"{ROLLBACK_TEXT}: {state.rollback.evidence}; force a start (`fedbandit replicas force-start`) "
        "or restore a backup, so that the stores resend their increments"
    )


def _compute_signature(key: bytes, store_id: str, version: ViewVersion, change_count: int, merged_count: int) -> bytes:
    content = _pack_counts(*version, change_count, merged_count) + store_id.encode()
    return hashlib.blake2s(content, digest_size=SIGNATURE_BYTES, key=key).digest()
