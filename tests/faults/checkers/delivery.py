"""P1: retries of one increment, from the grant to the acknowledgement."""

import itertools
from collections import Counter
from collections.abc import Iterator

from fedbandit.protocol.messages import Grant, ReserveRequest
from fedbandit.protocol.refusals import RefusalCode
from tests.faults import events
from tests.faults.history import History, group_by

_NEVER_EXPECTED_CODES = (RefusalCode.MALFORMED, RefusalCode.UNAUTHENTICATED, RefusalCode.NOT_FOUND)


def check_acknowledgements_agree(history: History) -> Iterator[str]:
    """Within an epoch, the same bytes always get the same acknowledgement, and it names those bytes."""
    for release in history.releases.values():
        for uploads in group_by(release.acknowledged_uploads, lambda upload: upload.version.epoch).values():
            acknowledgements = {upload.reply.acknowledgement for upload in uploads}
            if len(acknowledgements) > 1:
                yield f"{release} was merged at each of {sorted(a.merged_version for a in acknowledgements)}"
            if any((a.sequence, a.digest) != (release.increment.sequence, release.digest) for a in acknowledgements):
                yield f"{release} received the acknowledgement of other bytes"


def check_sequence_is_granted_once(history: History) -> Iterator[str]:
    """Within an epoch, a sequence number is granted to one digest, which is the digest that was requested."""
    digests = {}
    for exchange in history.get_exchanges(Grant):
        request, grant = exchange.request, exchange.reply
        first_digest = digests.setdefault((exchange.store_id, grant.version.epoch, grant.sequence), grant.digest)
        if (grant.sequence, grant.digest, grant.digest) != (request.sequence, request.digest, first_digest):
            yield f"{exchange} was granted sequence {grant.sequence}, which belongs to other bytes"


def check_retries_are_not_refused(history: History) -> Iterator[str]:
    """A grant is durable: its reservation and upload are never finally refused until a later grant replaces it."""
    grants = {}
    for exchange in history.get_exchanges(Grant):
        grants.setdefault((exchange.reply.digest, exchange.version.epoch), exchange)
    attempts = [(e.request.digest, e) for e in history.exchanges if isinstance(e.request, ReserveRequest)]
    attempts += [(digest, upload) for digest, release in history.releases.items() for upload in release.uploads]
    for digest, exchange in attempts:
        if exchange.refusal_code and not exchange.refusal_code.is_retryable and exchange.version:
            grant = grants.get((digest, exchange.version.epoch))
            is_after_grant = grant and grant.received_s < exchange.sent.time_s
            if is_after_grant and exchange.reply.ledger.granted_sequence <= grant.reply.sequence:
                yield f"{exchange} got {exchange.refusal_code.value} after its grant at {grant.version}"
    for exchange in history.exchanges:
        if exchange.refusal_code in _NEVER_EXPECTED_CODES:
            yield f"{exchange} got {exchange.refusal_code.value}: {exchange.reply.message}"


def check_granted_increments_are_delivered(history: History) -> Iterator[str]:
    """A store whose disk is intact retries a granted increment until it is acknowledged, in the final epoch too."""
    grants = [grant for grant in history.get_exchanges(Grant) if grant.store_id not in history.copied_store_ids]
    for store_id, store_grants in group_by(grants, lambda grant: grant.store_id).items():
        digests = {grant.reply.sequence: grant.reply.digest for grant in store_grants}
        for sequence, _ in itertools.pairwise(sorted(digests)):
            release = history.releases.get(digests[sequence])
            if release is None or not release.acknowledged_uploads:
                yield f"{store_id} continued without an acknowledgement of its granted increment {sequence}"


def check_errors_carry_a_refusal(history: History) -> Iterator[str]:
    """Every response has a body: the reply, or a refusal that says whether a retry can help."""
    for exchange in history.exchanges:
        if exchange.bare_status is not None:
            yield f"{exchange} got status {exchange.bare_status} without a body"


def check_recovery(history: History) -> Iterator[str]:
    """After a fault is healed, every replica answers and every store syncs again, without an operator."""
    for event in history.get_events(events.FaultsHealed):
        if event.recovered_s is None:
            yield f"no recovery after {'; '.join(event.descriptions)}: {event.detail}"
    settlements = history.get_events(events.RunSettled)
    start_counts = Counter(event.time_s for event in history.get_events(events.StormStarted))
    for start_s, load_count in (start_counts - Counter(event.storm_start_s for event in settlements)).items():
        yield f"{load_count} of {start_counts[start_s]} loads were stopped during the storm at {start_s:.3f}"
    for event in settlements:
        for store_id in event.stuck_store_ids:
            yield f"{store_id} made no progress after the last fault was healed"
