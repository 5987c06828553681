"""Builds a request to the aggregator, and turns its reply into a command.

Invariant: the coordinator's noise is added before the aggregator is asked, and travels in the encrypted memo that the
aggregator stores with the batch. Whichever leader or epoch merges a batch therefore merges the same noise, and every
decision about a cohort reads only noised sums. The noise is a function of `memo_key` and the cohort's increments, so a
dishonest aggregator that has them merged again after a restore sees no second draw.
"""

import io
import itertools
import secrets
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from fedbandit.coordinator.aggregation.checkpoints import build_checkpoint, is_first_part
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import Checkpoint, Cohort, CohortRow, DropIncrements, MergeCohorts
from fedbandit.coordinator.state.coordinator_state import CoordinatorState, PendingIncrement
from fedbandit.coordinator.state.evidence import MAX_EVIDENCE_ROW_COUNT
from fedbandit.learning.demand.cohorts import pool_cohort_rows
from fedbandit.learning.estimation.evidence import create_evidence_table
from fedbandit.privacy.budget import compute_noise_bound
from fedbandit.privacy.keyed_noise import derive_noise
from fedbandit.privacy.masking import CohortLayout, subtract_values
from fedbandit.privacy.noise import Draws, Sampler
from fedbandit.protocol.aggregation import BatchReply, BatchRequest, CohortMember, MaskTerms, RangeReply
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError

NONCE_BYTES = 12
MAX_COHORT_DECISION_COUNT = 2**30
CHECKPOINT_INTERVAL_ROW_COUNT = MAX_EVIDENCE_ROW_COUNT
"""The aggregator retains one to two intervals, so a replay that starts at a checkpoint can fill the evidence table."""


class _Memo(msgspec.Struct, frozen=True, array_like=True):
    """Its ID is the nonce with which it is encrypted."""

    previous_id: bytes
    cohorts: list[Cohort]
    checkpoint: Checkpoint | None = None


@dataclass(frozen=True)
class ClosedBatch:
    """An immutable copy of the closed cohorts, which another thread can read."""

    number: int
    cohorts: Sequence[Sequence[tuple[Account, PendingIncrement]]] = ()
    previous_memo_id: bytes = b""
    checkpoint: Checkpoint | None = None

    @classmethod
    def from_state(cls, state: CoordinatorState) -> "ClosedBatch":
        aggregation = state.aggregation
        cohorts = [[aggregation.pending[digest] for digest in digests] for digests in aggregation.closed_cohorts]
        return cls(
            aggregation.batch_count + 1,
            [[(state.accounts[pending.merge.store_id], pending) for pending in cohort] for cohort in cohorts],
            aggregation.last_memo_id,
            build_checkpoint(state, CHECKPOINT_INTERVAL_ROW_COUNT),
        )


def build_request(batch: ClosedBatch, memo_key: str, sampler: Sampler | None = None) -> BatchRequest:
    """`sampler` replaces the keyed noise, for audits and tests."""
    members = [tuple(_build_member(pending) for _, pending in cohort) for cohort in batch.cohorts]
    layout = CohortLayout([[member.terms for member in cohort] for cohort in members])
    noise = _derive_batch_noise(batch, layout, memo_key) if sampler is None else layout.draw_noise(sampler)
    memo = _Memo(batch.previous_memo_id, _sum_cohorts(batch, layout, noise), batch.checkpoint)
    nonce = secrets.token_bytes(NONCE_BYTES)
    ciphertext = AESGCM(bytes.fromhex(memo_key)).encrypt(nonce, encode_message(memo), _build_memo_label(batch.number))
    return BatchRequest(batch.number, tuple(members), nonce + ciphertext, is_first_part(batch.checkpoint))


def interpret_reply(batch: ClosedBatch, reply: BatchReply, memo_key: str) -> MergeCohorts | DropIncrements:
    """Raises `ProtocolError` if the reply is not one that the aggregator could give."""
    try:
        if not reply.mask_sums:
            digests = [pending.merge.digest for cohort in batch.cohorts for _, pending in cohort]
            return DropIncrements(
                batch.number,
                tuple(digests[index] for index in reply.used_indexes),
                tuple(digests[index] for index in reply.invalid_indexes),
            )
        nonce, ciphertext = reply.memo[:NONCE_BYTES], reply.memo[NONCE_BYTES:]
        plaintext = AESGCM(bytes.fromhex(memo_key)).decrypt(nonce, ciphertext, _build_memo_label(batch.number))
        memo = decode_message(plaintext, _Memo)
        cohorts = _unmask_cohorts(memo.cohorts, reply.mask_sums)
        return MergeCohorts(batch.number, cohorts, nonce, memo.previous_id, memo.checkpoint, rejects_out_of_range=True)
    except InvalidTag:
        raise ProtocolError(f"the memo of batch {batch.number} was not encrypted with this memo_key") from None
    except (IndexError, ValueError) as error:
        raise ProtocolError(f"the aggregator's reply does not fit batch {batch.number}: {error}") from error


def interpret_range(reply: RangeReply, memo_key: str) -> list[MergeCohorts]:
    commands = []
    for number, encoded in enumerate(reply.replies, reply.first_number):
        command = interpret_reply(ClosedBatch(number), decode_message(encoded, BatchReply), memo_key)
        if not isinstance(command, MergeCohorts):
            raise ProtocolError(f"the aggregator's stored batch {number} has no sums")
        commands.append(command)
    return commands


def _build_memo_label(batch_number: int) -> bytes:
    return b"fedbandit memo 2" + batch_number.to_bytes(8)


def _build_member(pending: PendingIncrement) -> CohortMember:
    merge = pending.merge
    terms = MaskTerms(merge.store_id, merge.sequence, merge.count_cost, merge.sum_cost, merge.offer_ids)
    return CohortMember(terms, merge.envelope)


def _derive_batch_noise(batch: ClosedBatch, layout: CohortLayout, memo_key: str) -> Draws:
    """A digest covers the values, offers and costs of its increment, so a seed never noises two different sums."""
    noise = np.empty((len(layout.offer_ids), 2), np.int64)
    for cohort, costs, rows in zip(batch.cohorts, layout.costs, layout.row_ranges, strict=True):
        seed = bytes.fromhex(memo_key) + b"".join(sorted(pending.merge.digest for _, pending in cohort))
        noise[rows.start : rows.stop] = derive_noise(seed, len(rows), costs)
    return noise


def _sum_cohorts(batch: ClosedBatch, layout: CohortLayout, noise: Draws) -> list[Cohort]:
    if not batch.cohorts:
        return []
    members = [member for cohort in batch.cohorts for member in cohort]
    rows = _describe_rows(members, layout)
    sums = layout.sum_with_noise((pending.merge.noised_values for _, pending in members), noise)
    cohorts = []
    for cohort, costs, row_range, values in zip(batch.cohorts, layout.costs, layout.row_ranges, sums, strict=True):
        account, digests = cohort[0][0], tuple(pending.merge.digest for _, pending in cohort)
        # The rows of a single store name it, so the estimator applies its exclusion, which can be undone.
        is_excluded = account.is_excluded and len(cohort) > 1
        cohort_rows = rows[row_range.start : row_range.stop]
        cohorts.append(Cohort(account.segment, is_excluded, digests, *costs, cohort_rows, values))
    return cohorts


def _describe_rows(members: Sequence[tuple[Account, PendingIncrement]], layout: CohortLayout) -> tuple[CohortRow, ...]:
    merges = [pending.merge for _, pending in members]
    member_columns: dict[str, list[float]] = {
        "store_index": [account.index for account, _ in members],
        "slot_id": [merge.slot_id for merge in merges],
        "time_s": [pending.evidence_ms / 1000 for _, pending in members],
        "wait_s": [merge.mean_wait_ms / 1000 for merge in merges],
        "checkouts_per_day": [merge.checkouts_per_day for merge in merges],
        "keyless_share": [merge.keyless_share for merge in merges],
    }
    row_counts = [len(merge.decision_counts) for merge in merges]
    # With the layout's row as the offer number, one call pools every cohort of the batch.
    pooled = pool_cohort_rows(
        create_evidence_table(
            offer_number=layout.member_rows,
            decision_count=[count for merge in merges for count in merge.decision_counts],
            **{name: np.repeat(column, row_counts) for name, column in member_columns.items()},
        )
    )

    def round_column(name: str, scale: int = 1) -> list[int]:
        return list(map(round, (scale * pooled[name]).tolist()))

    return tuple(
        map(
            CohortRow,
            layout.offer_ids,
            np.bincount(layout.member_rows).tolist(),
            round_column("decision_count"),
            pooled["store_index"].tolist(),
            itertools.repeat(0),
            round_column("time_s", 1000),
            round_column("checkouts_per_day"),
            pooled["effective_store_count"].tolist(),
            pooled["noise_variance_factor"].tolist(),
            pooled["slot_id"].tolist(),
            round_column("wait_s", 1000),
            pooled["keyless_share"].tolist(),
        )
    )


def _unmask_cohorts(cohorts: Sequence[Cohort], mask_sums: Sequence[bytes]) -> tuple[Cohort, ...]:
    """Most cohorts of a storm have one member, so the arithmetic runs once for the whole batch."""
    for cohort, mask_sum in zip(cohorts, mask_sums, strict=True):
        if len(mask_sum) != len(cohort.values):
            raise ValueError(f"a sum of masks has {len(mask_sum)} bytes; expected {len(cohort.values)}")
    values = subtract_values(b"".join(cohort.values for cohort in cohorts), b"".join(mask_sums))
    out_of_range_indexes, reader = _find_out_of_range_cohorts(cohorts, values), io.BytesIO(values)
    return tuple(
        replace(cohort, values=reader.read(len(cohort.values)), is_out_of_range=index in out_of_range_indexes)
        for index, cohort in enumerate(cohorts)
    )


def _find_out_of_range_cohorts(cohorts: Sequence[Cohort], values: bytes) -> set[int]:
    """Return the index of each cohort with a value that honest increments and noise cannot explain."""
    rows = [row for cohort in cohorts for row in cohort.rows]
    cohort_indexes = np.repeat(np.arange(len(cohorts)), [len(cohort.rows) for cohort in cohorts])
    costs = np.array([(cohort.count_cost, cohort.sum_cost) for cohort in cohorts], np.float64)[cohort_indexes]
    margins = compute_noise_bound(costs, np.array([row.noise_variance_factor for row in rows])[:, None])
    maxima = np.array([row.decision_count for row in rows], np.float64)[:, None] + margins
    pairs = np.frombuffer(values, "<i4").reshape(-1, 2)
    is_plausible = (-margins <= pairs) & (pairs <= maxima) & (maxima < MAX_COHORT_DECISION_COUNT)
    return set(cohort_indexes[~is_plausible.all(axis=1)].tolist())
