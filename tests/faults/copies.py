"""What the wiped, restored and cloned state directories of a store can hold and know. The exemptions derive from it.

A lineage is one state directory. It holds the increments that it has reserved, and those that its source had reserved
before the copy.
"""

import math
from collections.abc import Iterator

from fedbandit.protocol.increment import compute_digest
from fedbandit.protocol.messages import RESEND_PATH, Grant, ReserveRequest, UploadRequest
from fedbandit.protocol.refusals import RefusalCode
from fedbandit.protocol.view import ViewVersion
from tests.faults import events
from tests.faults.history import Exchange, History, ProcessRecord, SealedIncrement, group_by


class Copies:
    def __init__(self, history: History) -> None:
        self._history = history
        self._origins = {event.lineage: event for event in history.get_events(events.StateCopied)}
        self._discarded_lineages = {event.lineage for event in history.get_events(events.StateDiscarded)}
        self._restores = {event.epoch: event for event in history.get_events(events.BackupRestored)}
        self._grants = group_by(history.get_exchanges(Grant), lambda grant: grant.reply.digest)
        self._exchanges = group_by(history.exchanges, lambda exchange: exchange.header.lineage)
        self._lineages = group_by(history.lineages, lambda lineage: history.lineages[lineage][0].header.store_id)
        self._first_requests: dict[tuple[str, type], dict[bytes, Exchange]] = {}

    def get_lineages(self, store_id: str) -> list[str]:
        return self._lineages.get(store_id, [])

    def list_reservations(self, lineage: str) -> dict[bytes, Exchange]:
        """Return the first reservation of each increment that `lineage` holds, by digest, in the order of sending."""
        return self._list_first_requests(lineage, ReserveRequest)

    def list_duplicated_reservations(self, lineage: str) -> list[Exchange]:
        """Return those of `lineage` that may have been pending in another copy too, and so look like that copy's."""
        reservations = list(self.list_reservations(lineage).values())
        inherited = [each for each in reservations if each.header.lineage != lineage]
        other_digests = {
            exchange.request.digest
            for other in self.get_lineages(self._history.lineages[lineage][0].header.store_id)
            for exchange in self._exchanges.get(other, [])
            if other != lineage and isinstance(exchange.request, ReserveRequest)
        }
        return inherited[-1:] + [
            each for each in reservations[len(inherited) :] if each.request.digest in other_digests
        ]

    def is_lost(self, sealed: SealedIncrement) -> bool:
        """Return whether the last epoch began without `sealed`, and no store can send it again.

        A copy from before the first upload cannot know that the increment has left the store, and may withhold it.
        """
        epoch = max(self._restores, default=None)
        versions = [upload.reply.acknowledgement.merged_version for upload in sealed.acknowledged_uploads]
        if epoch is None or any(each.epoch == epoch or self._includes_version(epoch, each) for each in versions):
            return False
        lineages = self.get_lineages(sealed.increment.store_id)
        holders = {
            lineage for lineage in lineages if sealed.digest in self._list_first_requests(lineage, UploadRequest)
        }
        return (bool(holders) and holders <= self._discarded_lineages) or self._is_refused_while_pending(sealed)

    def has_restore_and_copy(self, store_id: str, time_s: float) -> bool:
        """Return whether both precede `time_s`. Only then may a store be charged for grants of unknown cost."""
        return any(event.time_s < time_s for event in self._restores.values()) and any(
            event.store_id == store_id and event.time_s < time_s for event in self._origins.values()
        )

    def may_have_charged(self, digest: bytes, lineage: str) -> bool:
        """Return whether `lineage` can have paid for an increment that is in no ledger."""
        origins = filter(None, (self._origins.get(ancestor) for ancestor, _ in self._iterate_ancestors(lineage)))
        return digest in self.list_reservations(lineage) or any(origin.has_only_charges for origin in origins)

    def is_granted_before(self, digest: bytes, other_digest: bytes) -> bool:
        grants, other_grants = self._grants.get(digest), self._grants.get(other_digest)
        return bool(grants and other_grants) and grants[0].version < other_grants[0].version

    def is_first_granted_after(self, digest: bytes, upload: Exchange) -> bool:
        """Return whether `digest` is another copy's, and first granted in an epoch unknown to `upload`'s store."""
        version, grants = self._find_grant_version(upload), self._grants.get(digest, [])
        if not (version and grants) or digest in self.list_reservations(upload.header.lineage):
            return False
        earlier = [each for each in self._exchanges[upload.header.lineage] if each.received_s < upload.sent.time_s]
        known_epoch = max([version.epoch, *(each.version.epoch for each in earlier if each.returned and each.version)])
        return all(each.version.epoch > known_epoch for each in grants)

    def has_unknown_cost(self, digest: bytes, upload: Exchange) -> bool:
        """Return whether `digest` is another copy's, and missing from the restored ledger that granted `upload`."""
        version, grants = self._find_grant_version(upload), self._grants.get(digest, [])
        if (
            not version
            or version.epoch not in self._restores
            or digest in self.list_reservations(upload.header.lineage)
        ):
            return False
        return bool(grants) and not any(
            each.version <= version
            if each.version.epoch == version.epoch
            else self._includes_version(version.epoch, each.version)
            for each in grants
        )

    def is_hidden(self, digest: bytes, lineage: str) -> bool:
        """Return whether a restore has lost the grant of `digest` to another copy, and `lineage` cannot notice that."""
        if digest in self.list_reservations(lineage):
            return False
        return self._is_hidden_from_charges(digest, lineage) or any(
            self._misses_lost_grant(ancestor, grant, restore)
            for restore in self._restores.values()
            for grant in self._grants.get(digest, [])[:1]
            if grant.version.epoch < restore.epoch and not self._includes_version(restore.epoch, grant.version)
            for ancestor, until_s in self._iterate_ancestors(lineage)
            if until_s > restore.time_s
        )

    def is_sequence_contested(self, digest: bytes) -> bool:
        """Return whether another copy got the same sequence number, and one of the two grants was hidden."""
        if digest not in self._grants:
            return False
        grant = self._grants[digest][0]
        return any(
            self.is_hidden(digest, other.header.lineage) or self.is_hidden(other.reply.digest, grant.header.lineage)
            for other, *_ in self._grants.values()
            if (other.store_id, other.reply.sequence) == (grant.store_id, grant.reply.sequence) and other is not grant
        )

    def _find_grant_version(self, upload: Exchange) -> ViewVersion | None:
        """Return the version of the last grant that preceded `upload` of its bytes."""
        grants = self._grants.get(compute_digest(upload.request.sealed_bytes), [])
        return max(
            (each.version for each in grants if each.returned and each.received_s < upload.sent.time_s), default=None
        )

    def _is_refused_while_pending(self, sealed: SealedIncrement) -> bool:
        """Return whether its store missed the acknowledgement, and was then told that a copy has taken its number.

        A process that has not sent the bytes itself cannot know that they have left, and must not disclose them.
        A masked increment cannot share its number.
        """
        exchanges = [
            each
            for lineage in self.get_lineages(sealed.increment.store_id)
            for each in self._exchanges.get(lineage, [])
            if isinstance(each.request, ReserveRequest) and each.request.digest == sealed.digest
        ] + sealed.uploads
        return (
            self.is_sequence_contested(sealed.digest)
            and not any(each.returned for each in sealed.acknowledged_uploads)
            and any(
                each.refusal_code is RefusalCode.CONFLICT
                and (sealed.increment.envelope or all(each.header != upload.header for upload in sealed.uploads))
                for each in exchanges
            )
            and all(each.sent.path != RESEND_PATH for each in exchanges)
        )

    def _is_hidden_from_charges(self, digest: bytes, lineage: str) -> bool:
        """A `charges.backup` from after the restore continues accounts that have already missed the grant."""
        root = self._origins.get(list(self._iterate_ancestors(lineage))[-1][0])
        source, copied_s = root.charges_source if root else ("", 0.0)
        return any(
            answer.returned and answer.received_s < copied_s and self.is_hidden(digest, source)
            for grant in self._grants.get(digest, [])[:1]
            for answer in self._exchanges.get(source, [])
            if answer.version and answer.version.epoch > grant.version.epoch
        )

    def _list_first_requests(self, lineage: str, request_type: type) -> dict[bytes, Exchange]:
        if (lineage, request_type) not in self._first_requests:
            requests = self._first_requests[lineage, request_type] = {}
            for ancestor, until_s in reversed(list(self._iterate_ancestors(lineage))):
                for exchange in self._exchanges.get(ancestor, []):
                    request, is_from_client = exchange.request, exchange.sent.charged_cost is not None
                    if isinstance(request, request_type) and is_from_client and exchange.sent.time_s < until_s:
                        is_upload = request_type is UploadRequest
                        requests.setdefault(
                            compute_digest(request.sealed_bytes) if is_upload else request.digest, exchange
                        )
        return self._first_requests[lineage, request_type]

    def _misses_lost_grant(self, lineage: str, grant: Exchange, restore: events.BackupRestored) -> bool:
        """A state that is new, or knows itself to be a copy, at its first reply after `restore` must assume a loss."""
        answers = [each for each in self._exchanges.get(lineage, []) if each.returned and each.version]
        is_snapshot = lineage in self._origins and self._origins[lineage].is_snapshot
        if not (is_snapshot or any(each.version.epoch < restore.epoch for each in answers)):
            return False
        for answer in [each for each in answers if each.version.epoch >= restore.epoch][:1]:
            if (answer.reply.ledger.grant_before_restore or (0,))[0] >= grant.reply.sequence:
                return False
        return not _has_decided_since(self._history.lineages.get(lineage, []), grant.version)

    def _includes_version(self, epoch: int, version: ViewVersion) -> bool:
        backup_version = self._restores[epoch].backup_version
        if backup_version.epoch > version.epoch:
            return self._includes_version(backup_version.epoch, version)
        return version <= backup_version

    def _iterate_ancestors(self, lineage: str) -> Iterator[tuple[str, float]]:
        """Yield `lineage` and its sources, each with the time until which its state is part of `lineage`."""
        until_s = math.inf
        while lineage:
            yield lineage, until_s
            origin = self._origins.get(lineage)
            lineage, until_s = (origin.source_lineage, origin.copied_s) if origin else ("", 0.0)


def _has_decided_since(processes: list[ProcessRecord], version: ViewVersion) -> bool:
    """A view of the same epoch comes with a ledger that shows every grant up to its version."""
    versions = (decision.status_view_version for process in processes for decision in process.decisions)
    return any(each and each.epoch == version.epoch and each >= version for each in versions)
