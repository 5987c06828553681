"""The upload protocol without I/O: seal, reserve, upload, acknowledge, and send again in a new epoch.

Invariants:
- Sealed bytes never change, and are never deleted. Only those that are about to be sent are in memory.
- They enter a request only after this process has received a grant for their digest, or an epoch has acknowledged them.
- Every grant that the ledger shows and this store did not request is charged to all customers. One that may be the
  pending increment's is charged when that is refused, or when the epoch ends. Nothing is sealed until then.
- An acknowledged increment is sent again to every later epoch that may lack it, also after one of them has refused it.
- At most one increment is pending, and it stays pending until it is acknowledged or finally refused.

The store has charged every cost that it has seen in any ledger:

    accountant.lifetime_cost = explained_cost + lost_cost + unshown cost

The unshown cost is that of own increments whose grant no ledger has shown: refused ones, and at first the pending one.

| Event | Change |
|---|---|
| A seal | The lifetime cost and the unshown cost rise |
| A ledger shows the pending increment's grant | Its cost moves from unshown to explained |
| A ledger shows a later grant, and may hide that one | The same, and `deferred_cost` remembers it |
| A deferred increment is refused, or its epoch ends | It was foreign: the lifetime and unshown costs rise |
| A ledger shows a foreign grant | The lifetime cost and the explained cost rise |
| A restored ledger lacks grants | Their cost moves from explained to lost, and back with the next epoch |
"""

import itertools
import math
from collections.abc import Collection

import msgspec

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.budget.sealed_increments import IncrementState, IncrementTable, SealedIncrement
from fedbandit.client.storage.records import Records, Section
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.limits import MAX_INCREMENTS_PER_RESEND
from fedbandit.protocol.messages import (
    Acknowledgement,
    Ledger,
    ResendRequest,
    ResentIncrement,
    ReserveRequest,
    UploadRequest,
)
from fedbandit.protocol.refusals import RefusalCode
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections, ViewVersion

MAX_RESEND_BYTES = 16_000
"""Unless one increment is larger. A slow link must carry a request within its timeout."""
_NO_VERSION = ViewVersion(0, 0)


class _Progress(msgspec.Struct, array_like=True):
    version: ViewVersion = _NO_VERSION
    """The highest that a reply has shown."""
    last_sequence: int = 0
    adopted_digest: bytes = b""
    """The latest grant that the ledger showed for another copy of this store."""
    next_seal_s: float = -math.inf
    explained_cost: int = 0
    """The part of the ledger's `lifetime_cost` that the store has charged."""
    explained_sequence: int = 0
    """The highest grant in `explained_cost`."""
    is_copy: bool = False
    """True from the start of a copied state directory until the first reply."""
    settled_sequence: int = 0
    """The current epoch began with every increment up to this one."""
    skips_sequences: bool = False
    """Until the next seal, if a restore may have lost grants to another copy, which that copy will send again."""
    lost_cost: int = 0
    """What the store has charged and the current epoch's ledger lacks. The restore of a newer backup can return it."""
    deferred_cost: int = 0
    """The part of `explained_cost` that is the pending increment's if this epoch repeats its grant, or else foreign."""


class Uploader:
    def __init__(
        self, config: StoreConfig, accountant: Accountant, increments: IncrementTable, saved: Records, unsaved: Records
    ) -> None:
        self._config = config
        self._accountant = accountant
        self._increments = increments
        self._unsaved = unsaved
        self._progress = saved.decode_section(Section.UPLOADER, _Progress) or _Progress()
        self.pending: SealedIncrement | None = None
        self.acknowledgement_count = 0
        """Of the increments that any epoch acknowledged."""
        self._highest_acknowledgement: Acknowledgement | None = None
        for sealed in increments.iterate_increments(0):
            self.acknowledgement_count += sealed.acknowledgement is not None
            if sealed.acknowledgement is not None:
                self._highest_acknowledgement = sealed.acknowledgement
            elif sealed.state in (IncrementState.SEALED, IncrementState.GRANTED):
                self.pending = sealed
        self.resends = self._read_resends(self._progress.settled_sequence, self.epoch)
        """The first of the acknowledged increments that the current epoch may lack. Empty only if there is none."""
        self._granted: SealedIncrement | None = None
        self._uploaded_sequence = 0
        """Of the last increment whose bytes this process has sent. A grant alone does not show that they have left."""
        self._own_digest = b""
        """The latest grant that the ledger showed for this copy of the store."""

    @property
    def epoch(self) -> int:
        return self._progress.version.epoch

    @property
    def version(self) -> ViewVersion:
        return self._progress.version

    @property
    def grant_state(self) -> tuple[int, int] | None:
        """Changes with each grant and epoch that the accounts include.

        None before the first grant, and while the accounts include a pending increment whose grant no reply has shown.
        """
        pending, progress = self.pending, self._progress
        if pending is not None and (pending.sequence > progress.explained_sequence or progress.deferred_cost):
            return None
        return (self.epoch, progress.explained_cost) if progress.explained_cost else None

    @property
    def acknowledged_sequence(self) -> int:
        acknowledgement = self._highest_acknowledgement
        return 0 if acknowledgement is None else acknowledgement.sequence

    @property
    def confirmed_sequence(self) -> int:
        """The highest sequence number if the current epoch acknowledged it, otherwise 0."""
        acknowledgement = self._highest_acknowledgement
        is_current = acknowledgement is not None and acknowledgement.merged_version.epoch == self.epoch
        return self.acknowledged_sequence if is_current else 0

    @property
    def next_sequence(self) -> int:
        sequence_bound = self._accountant.sequence_bound if self._progress.skips_sequences else 0
        return max(self._progress.last_sequence, sequence_bound) + 1

    @property
    def next_seal_s(self) -> float:
        """The elapsed time from which another increment may be sealed."""
        return self._progress.next_seal_s if self.current is None else math.inf

    @property
    def current(self) -> SealedIncrement | None:
        """The increment that the next request is about."""
        return self.resends[0] if self.resends else self.pending

    @property
    def unanswered(self) -> SealedIncrement | None:
        """The pending increment, or a resend that has never had an answer. Any thread may read it."""
        return self.pending or next((each for each in self.resends[-1:] if each.lacks_reply), None)

    def check_costs(self) -> None:
        """Assert the module's equation. The store calls it only before a seal, where a failure stops no recall."""
        progress, pending = self._progress, self.pending
        unshown_cost = self._accountant.lifetime_cost - progress.explained_cost - progress.lost_cost
        is_pending_unshown = pending is not None and pending.sequence > progress.explained_sequence
        assert unshown_cost >= (pending.cost if pending and is_pending_unshown else 0), (unshown_cost, progress)
        assert progress.deferred_cost in (0, pending.cost if pending else 0), progress

    def seal_increment(self, increment: Increment, key_hashes: Collection[int | None], campaign_s: float) -> None:
        """Charge and record `increment`. The caller commits durably before it calls `build_request`."""
        self.check_costs()
        self._accountant.charge_increment(increment.cost, key_hashes)
        self.pending = SealedIncrement(
            increment.sequence,
            encode_message(increment),
            increment.cost,
            self._accountant.ledger_period_index,
            campaign_s,
            has_keyless=increment.keyless_count > 0,
        )
        self._progress.last_sequence, self._progress.skips_sequences = increment.sequence, False
        self._save_increment(self.pending)

    def build_request(
        self, sealed: SealedIncrement, known: KnownSections
    ) -> ReserveRequest | UploadRequest | ResendRequest:
        store_id = self._config.store_id
        if sealed is not self.pending:
            return ResendRequest(store_id, self._list_next_resends(), known)
        if sealed is self._granted:
            self._uploaded_sequence = sealed.sequence
            return UploadRequest(store_id, sealed.sealed_bytes, known)
        return ReserveRequest(
            store_id,
            sealed.sequence,
            sealed.digest,
            sealed.cost,
            sealed.period_index,
            sealed.granted_epoch,  # The coordinator may be in an epoch that this store has not seen yet.
            sealed.has_keyless,
        )

    def mark_as_copy(self) -> None:
        """Record that another copy of this state may have received grants that only the ledger can show."""
        self._progress.is_copy = True
        self._save_progress()

    def mark_as_rebuilt(self) -> None:
        """Record that the accounts come from a backup, and that their times are those of a lost timeline."""
        self._accountant.restart_period()
        self._progress.next_seal_s = -math.inf
        self.mark_as_copy()

    def observe_ledger(self, version: ViewVersion, ledger: Ledger) -> bool:
        """Adopt `version` and `ledger`. Return True if another copy may have sealed the shared decisions.

        Call it before any increment is finished. If it raises `StorageError`, nothing is adopted.
        """
        progress = self._progress
        is_new_epoch, is_restored = version.epoch > self.epoch, version.epoch > max(self.epoch, 1)
        sealed = self._find_newly_granted_increment(ledger)
        if is_new_epoch:
            settled_sequence = self._find_settled_sequence(ledger)
            self.resends = self._read_resends(settled_sequence, version.epoch)
            progress.settled_sequence, self._granted = settled_sequence, None
            progress.explained_cost, progress.lost_cost = progress.explained_cost + progress.lost_cost, 0
        elif self.resends:
            self.resends = self._read_resends(self.resends[0].sequence - 1, version.epoch)
        may_lack_grants = progress.explained_cost > (0 if is_restored else self._accountant.ledger_cost)
        self._accountant.adopt_ledger(ledger)
        if is_new_epoch:
            self._charge_deferred_cost()
        # The ledger may have lost the other copy's grants. `adopt_ledger` covers a state that has never had a reply.
        if progress.is_copy and is_restored and self.epoch > 0:
            self._accountant.charge_foreign_grants(None)
        may_have_copy = progress.is_copy or self.epoch == 0 or progress.adopted_digest != b""
        progress.version, progress.is_copy = version, False
        has_foreign_grant = self._charge_foreign_grants(ledger, sealed, may_lack_grants)
        has_lost_grant = self._charge_lost_grant(ledger)
        progress.skips_sequences |= has_lost_grant or (is_restored and may_have_copy)
        self._save_progress()
        return has_foreign_grant or has_lost_grant or is_restored

    def clear_deferred_cost(self) -> None:
        """Call it after `observe_ledger` for a grant, which proves that the ledger includes the pending increment."""
        self._progress.deferred_cost = 0
        self._save_progress()

    def accept_grant(self, sealed: SealedIncrement, elapsed_s: float) -> None:
        self._granted = sealed
        if sealed.state is IncrementState.SEALED:
            sealed.state, sealed.granted_epoch = IncrementState.GRANTED, self.epoch
            self._progress.next_seal_s = elapsed_s + self._config.upload_interval_s
            self._save_increment(sealed)

    def revoke_grant(self) -> None:
        self._granted = None

    def accept_acknowledgement(self, sealed: SealedIncrement, acknowledgement: Acknowledgement) -> None:
        if sealed is self.pending and self.resends:
            return  # The reply's view lacks earlier increments. The upload is repeated after them.
        self.acknowledgement_count += sealed.acknowledgement is None
        sealed.acknowledgement = acknowledgement
        if sealed.sequence >= self.acknowledged_sequence:
            self._highest_acknowledgement = acknowledgement
        self.settle_increment(sealed)

    def refuse_increment(self, sealed: SealedIncrement, reason: str, elapsed_s: float) -> None:
        sealed.state, sealed.refusal, sealed.settled_epoch = IncrementState.REFUSED, reason, self.epoch
        self._progress.next_seal_s = elapsed_s + self._config.upload_interval_s
        is_uploaded = sealed is self.pending and sealed.sequence == self._uploaded_sequence
        # A resend can share its sequence number with a copy's increment, unless it is masked.
        is_reused = reason.startswith(RefusalCode.CONFLICT.value) and self._config.privacy.aggregator_key is None
        if is_uploaded and is_reused and sealed.granted_epoch < self.epoch:
            sealed.lacks_reply, sealed.settled_epoch = True, sealed.granted_epoch
            self._finish_increment(sealed)
            self.resends.append(sealed)
        else:
            self._finish_increment(sealed)

    def settle_increment(self, sealed: SealedIncrement) -> None:
        """Record that the current epoch includes `sealed`."""
        sealed.state, sealed.refusal, sealed.settled_epoch = IncrementState.ACKNOWLEDGED, None, self.epoch
        self._finish_increment(sealed)

    def _find_settled_sequence(self, ledger: Ledger) -> int:
        """Return the sequence number up to which a new epoch has this store's increments, and not those of a copy."""

        def is_own_grant(sequence: int, digest: bytes) -> bool:
            sealed = self._increments.find_increment(sequence)
            return sealed is not None and sealed.digest == digest

        if ledger.merged_count != ledger.merged_sequence:
            return 0
        if is_own_grant(ledger.merged_sequence, ledger.granted_digest):
            return ledger.merged_sequence
        if ledger.grant_before_restore is not None and is_own_grant(*ledger.grant_before_restore):
            # A copy that sees that grant skips ahead, but only after the increment that it has already sealed.
            return max(0, min(ledger.grant_before_restore[0], ledger.merged_sequence - 1))
        return 0

    def _find_newly_granted_increment(self, ledger: Ledger) -> SealedIncrement | None:
        """Return this copy's increment with the highest grant's sequence, unless a ledger has shown that grant."""
        if ledger.granted_digest in (b"", self._own_digest, self._progress.adopted_digest):
            return None
        sealed = self.pending
        if sealed is None or sealed.sequence != ledger.granted_sequence:
            sealed = self._increments.find_increment(ledger.granted_sequence)
        return sealed

    def _charge_foreign_grants(self, ledger: Ledger, sealed: SealedIncrement | None, may_lack_grants: bool) -> bool:
        """Return True if `ledger` shows a grant to another copy of this store that no earlier one showed."""
        progress = self._progress
        own = sealed if sealed is not None and sealed.digest == ledger.granted_digest else None
        is_reused = sealed is not None and own is None and sealed.granted_epoch > 0  # Only after a restore.
        if own is not None:
            self._own_digest = own.digest
        is_new = ledger.granted_sequence > progress.explained_sequence
        is_foreign = ledger.granted_digest not in (b"", self._own_digest, progress.adopted_digest)
        if own is not None and is_new:
            progress.explained_cost += own.cost
        foreign_cost, pending = ledger.lifetime_cost - progress.explained_cost, self.pending
        if (
            pending is not None
            and progress.explained_sequence < pending.sequence < ledger.granted_sequence
            and pending.cost < foreign_cost
        ):  # The ledger has the digest of only its highest grant.
            progress.deferred_cost = pending.cost
            foreign_cost -= pending.cost
        if foreign_cost > 0:
            self._accountant.charge_foreign_grants(foreign_cost)
        # With lost grants, the change in the ledger's cost understates that of the foreign grant.
        if is_reused or (is_foreign and is_new and (may_lack_grants or foreign_cost <= 0)):
            self._accountant.charge_foreign_grants(None)
        if foreign_cost > 0 or self.current is None:  # Otherwise a restored ledger may still regain own grants.
            progress.explained_cost = ledger.lifetime_cost
            progress.lost_cost += max(0, -foreign_cost)
        progress.explained_sequence = max(progress.explained_sequence, ledger.granted_sequence)
        if is_foreign:
            progress.last_sequence = max(progress.last_sequence, ledger.granted_sequence)
            progress.adopted_digest = ledger.granted_digest
        return is_foreign or foreign_cost > 0

    def _charge_deferred_cost(self) -> None:
        if self._progress.deferred_cost:
            self._accountant.charge_foreign_grants(self._progress.deferred_cost)
            self._progress.deferred_cost = 0

    def _charge_lost_grant(self, ledger: Ledger) -> bool:
        """Return True if a restore has lost a grant to another copy of this store, whose cost is therefore unknown."""
        sequence, digest = ledger.grant_before_restore or (0, b"")
        pending, progress = self.pending, self._progress
        is_contested = pending is not None and pending.sequence == sequence and pending.digest != digest
        if sequence <= progress.last_sequence and not is_contested:
            return False
        progress.last_sequence = max(progress.last_sequence, sequence)
        self._accountant.charge_foreign_grants(None)
        return True

    def _finish_increment(self, sealed: SealedIncrement) -> None:
        if sealed is self.pending:
            self.pending = None
            self._charge_deferred_cost()
        self.resends = [each for each in self.resends if each.sequence != sealed.sequence]
        self._granted = None
        self._save_increment(sealed)

    def _read_resends(self, after_sequence: int, epoch: int) -> list[SealedIncrement]:
        """Read those that the current reply can settle, and those of the next request."""
        resends = (
            sealed
            for sealed in self._increments.iterate_increments(after_sequence)
            if sealed.may_be_merged and sealed.settled_epoch < epoch
        )
        return list(itertools.islice(resends, 2 * MAX_INCREMENTS_PER_RESEND))

    def _list_next_resends(self) -> tuple[ResentIncrement, ...]:
        increments = self.resends[:MAX_INCREMENTS_PER_RESEND]
        byte_counts = itertools.accumulate(len(sealed.sealed_bytes) for sealed in increments)
        count = max(1, sum(byte_count <= MAX_RESEND_BYTES for byte_count in byte_counts))
        return tuple(
            ResentIncrement(each.sealed_bytes, each.period_index, each.granted_epoch) for each in increments[:count]
        )

    def _save_increment(self, sealed: SealedIncrement) -> None:
        self._increments.save_increment(sealed)
        self._save_progress()

    def _save_progress(self) -> None:
        self._unsaved.put_section(Section.UPLOADER, self._progress)
