"""The upload protocol without I/O: seal, reserve, upload, acknowledge, and send again in a new epoch.

Invariants:
- Sealed bytes never change, and are never deleted.
- They enter a request only after this process has received a grant for their digest.
- Every grant that the ledger shows and this store did not request is charged to all customers.
- At most one increment is pending, and it stays pending until it is acknowledged or finally refused.
"""

import enum
import math
from collections.abc import Collection

import msgspec

from fedbandit.client.accountant import Accountant
from fedbandit.client.records import Records, Section, Table
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.messages import Acknowledgement, Grant, Ledger, ReserveRequest, UploadRequest
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections, ViewVersion

_NO_VERSION = ViewVersion(0, 0)


class ReleaseState(enum.StrEnum):
    SEALED = "sealed"
    GRANTED = "granted"
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"


class Release(msgspec.Struct, array_like=True):
    """A sealed increment and its progress."""

    sequence: int
    sealed_bytes: bytes
    cost: int
    period_index: int
    sealed_at_s: float
    """In campaign time."""
    state: ReleaseState = ReleaseState.SEALED
    granted_epoch: int = 0
    """The epoch of the first grant, or 0 if the bytes have not left the store."""
    settled_epoch: int = 0
    """The latest epoch that is known to include the increment."""
    acknowledgement: Acknowledgement | None = None
    refusal: str | None = None
    has_keyless: bool = True

    @property
    def digest(self) -> bytes:
        return compute_digest(self.sealed_bytes)

    def check_answer(self, answer: Grant | Acknowledgement) -> None:
        if (answer.sequence, answer.digest) != (self.sequence, self.digest):
            raise ProtocolError(f"the reply is about other bytes than those of sequence {self.sequence}")


class _Progress(msgspec.Struct, array_like=True):
    version: ViewVersion = _NO_VERSION
    """The highest that a reply has shown."""
    last_sequence: int = 0
    adopted_digest: bytes = b""
    """The latest grant that the ledger showed for another copy of this store."""
    next_seal_s: float = -math.inf
    explained_cost: int = -1
    """The part of the ledger's `lifetime_cost` that the store has charged. State format 3 lacks it."""
    explained_sequence: int = 0
    """The highest grant in `explained_cost`."""
    is_copy: bool = False
    """True from the start of a copied state directory until the first reply."""


class Uploader:
    def __init__(self, config: StoreConfig, accountant: Accountant, saved: Records, unsaved: Records) -> None:
        self._config = config
        self._accountant = accountant
        self._unsaved = unsaved
        self._progress = saved.decode_section(Section.UPLOADER, _Progress) or _Progress()
        if self._progress.explained_cost < 0:
            self._progress.explained_cost = accountant.lifetime_cost
            self._progress.explained_sequence = self._progress.last_sequence
        self.releases = {release.sequence: release for release in saved.decode_rows(Table.RELEASES, Release)}
        self.pending: Release | None = None
        self.acknowledged_sequence = 0
        for release in self.releases.values():
            if release.state is ReleaseState.ACKNOWLEDGED:
                self.acknowledged_sequence = release.sequence
            elif release.state is not ReleaseState.REFUSED:
                self.pending = release
        self.resends = self._find_resends()
        self._granted: Release | None = None

    @property
    def epoch(self) -> int:
        return self._progress.version.epoch

    @property
    def version(self) -> ViewVersion:
        return self._progress.version

    @property
    def confirmed_sequence(self) -> int:
        """The highest sequence number if the current epoch acknowledged it, otherwise 0."""
        release = self.releases.get(self.acknowledged_sequence)
        acknowledgement = None if release is None else release.acknowledgement
        is_current = acknowledgement is not None and acknowledgement.merged_version.epoch == self.epoch
        return self.acknowledged_sequence if is_current else 0

    @property
    def next_sequence(self) -> int:
        return self._progress.last_sequence + 1

    @property
    def next_seal_s(self) -> float:
        """The elapsed time from which another increment may be sealed."""
        return self._progress.next_seal_s if self.current is None else math.inf

    @property
    def current(self) -> Release | None:
        """The release that the next request is about."""
        return self.resends[0] if self.resends else self.pending

    def count_acknowledgements(self) -> int:
        """Count the releases that any epoch acknowledged."""
        return sum(release.acknowledgement is not None for release in self.releases.values())

    def seal_increment(self, increment: Increment, key_hashes: Collection[int | None], campaign_s: float) -> None:
        """Charge and record `increment`. The caller commits durably before it calls `build_request`."""
        self._accountant.charge_increment(increment.cost, key_hashes)
        self.pending = self.releases[increment.sequence] = Release(
            increment.sequence,
            encode_message(increment),
            increment.cost,
            self._accountant.ledger_period_index,
            campaign_s,
            has_keyless=increment.keyless_count > 0,
        )
        self._progress.last_sequence = increment.sequence
        self._save_release(self.pending)

    def build_request(self, release: Release, known: KnownSections) -> ReserveRequest | UploadRequest:
        store_id = self._config.store_id
        if release is self._granted:
            return UploadRequest(store_id, release.sealed_bytes, known)
        granted_epoch = release.granted_epoch if release.granted_epoch < self.epoch else 0
        return ReserveRequest(
            store_id,
            release.sequence,
            release.digest,
            release.cost,
            release.period_index,
            granted_epoch,
            release.has_keyless,
        )

    def mark_as_copy(self) -> None:
        """Record that another copy of this state may have received grants that only the ledger can show."""
        self._progress.is_copy = True
        self._save_progress()

    def observe_ledger(self, version: ViewVersion, ledger: Ledger) -> bool:
        """Adopt `version` and `ledger`. Return True if another copy may have released the shared decisions."""
        progress = self._progress
        self._accountant.adopt_ledger(ledger)
        is_new_epoch, is_restored = version.epoch > self.epoch, version.epoch > max(self.epoch, 1)
        if progress.is_copy and is_restored:  # The ledger may have lost the other copy's grants.
            self._accountant.charge_foreign_grants(None)
        progress.version, progress.is_copy = version, False
        if is_new_epoch:
            self._granted = None
            self.resends = self._find_resends()
            if ledger.merged_count == ledger.merged_sequence:  # No gap: the ledger has every sequence up to it.
                for release in [each for each in self.resends if each.sequence <= ledger.merged_sequence]:
                    self.settle_release(release)
        has_foreign_grant = self._charge_foreign_grants(ledger)
        self._save_progress()
        return has_foreign_grant or is_restored

    def accept_grant(self, release: Release, elapsed_s: float) -> None:
        self._granted = release
        if release.state is ReleaseState.SEALED:
            release.state, release.granted_epoch = ReleaseState.GRANTED, self.epoch
            self._progress.next_seal_s = elapsed_s + self._config.upload_interval_s
            self._save_release(release)

    def revoke_grant(self) -> None:
        self._granted = None

    def accept_acknowledgement(self, release: Release, acknowledgement: Acknowledgement) -> None:
        if release is self.pending and self.resends:
            return  # The reply's view lacks earlier increments. The upload is repeated after them.
        release.state, release.acknowledgement = ReleaseState.ACKNOWLEDGED, acknowledgement
        self.acknowledged_sequence = max(self.acknowledged_sequence, release.sequence)
        self.settle_release(release)

    def refuse_release(self, release: Release, reason: str, elapsed_s: float) -> None:
        release.state, release.refusal = ReleaseState.REFUSED, reason
        self._progress.next_seal_s = elapsed_s + self._config.upload_interval_s
        self._finish_release(release)

    def settle_release(self, release: Release) -> None:
        """Record that the current epoch includes `release`."""
        release.settled_epoch = self.epoch
        self._finish_release(release)

    def _charge_foreign_grants(self, ledger: Ledger) -> bool:
        """Return True if `ledger` shows a grant to another copy of this store that no earlier one showed."""
        progress, own = self._progress, self.releases.get(ledger.granted_sequence)
        is_own = own is not None and own.digest == ledger.granted_digest
        is_new = ledger.granted_sequence > progress.explained_sequence
        is_foreign = not is_own and ledger.granted_digest not in (b"", progress.adopted_digest)
        if own is not None and is_own and is_new:
            progress.explained_cost += own.cost
        foreign_cost = ledger.lifetime_cost - progress.explained_cost
        if foreign_cost > 0:
            self._accountant.charge_foreign_grants(foreign_cost)
        elif is_foreign and is_new:  # A restored ledger lacks earlier grants, which hides this one's cost.
            self._accountant.charge_foreign_grants(None)
        if foreign_cost > 0 or self.current is None:  # Otherwise a restored ledger may still regain own grants.
            progress.explained_cost = ledger.lifetime_cost
        progress.explained_sequence = max(progress.explained_sequence, ledger.granted_sequence)
        if is_foreign:
            progress.last_sequence = max(progress.last_sequence, ledger.granted_sequence)
            progress.adopted_digest = ledger.granted_digest
        return is_foreign or foreign_cost > 0

    def _finish_release(self, release: Release) -> None:
        if release is self.pending:
            self.pending = None
        self.resends = [each for each in self.resends if each is not release]
        self._granted = None
        self._save_release(release)

    def _find_resends(self) -> list[Release]:
        return [
            release
            for release in self.releases.values()
            if release.state is ReleaseState.ACKNOWLEDGED and release.settled_epoch < self.epoch
        ]

    def _save_release(self, release: Release) -> None:
        self._unsaved.put_row(Table.RELEASES, release.sequence, release)
        self._save_progress()

    def _save_progress(self) -> None:
        self._unsaved.put_section(Section.UPLOADER, self._progress)
