"""P1: retries of one increment, from the grant to the acknowledgement."""

from collections import Counter
from collections.abc import Iterator

from fedbandit.protocol.messages import Grant, ReserveRequest
from fedbandit.protocol.refusals import RefusalCode
from tests.faults import events
from tests.faults.checkers.privacy import compute_cost_limit
from tests.faults.copies import Copies
from tests.faults.history import Exchange, History, group_by

_NEVER_EXPECTED_CODES = (RefusalCode.MALFORMED, RefusalCode.UNAUTHENTICATED, RefusalCode.NOT_FOUND)


def check_acknowledgements_agree(history: History) -> Iterator[str]:
    """Within an epoch, the same bytes always get the same acknowledgement, and it names those bytes."""
    for sealed in history.increments.values():
        for uploads in group_by(sealed.acknowledged_uploads, lambda upload: upload.version.epoch).values():
            acknowledgements = {upload.reply.acknowledgement for upload in uploads}
            if len(acknowledgements) > 1:
                yield f"{sealed} was merged at each of {sorted(a.merged_version for a in acknowledgements)}"
            if any((a.sequence, a.digest) != (sealed.increment.sequence, sealed.digest) for a in acknowledgements):
                yield f"{sealed} received the acknowledgement of other bytes"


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
    attempts += [(digest, upload) for digest, sealed in history.increments.items() for upload in sealed.uploads]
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
    """Each state directory retries a granted increment until it is acknowledged, before it reserves the next."""
    copies, grants = Copies(history), group_by(history.get_exchanges(Grant), lambda grant: grant.reply.digest)
    for exchange in history.exchanges:  # A delayed copy of a refused reservation is granted after the limit has risen.
        if exchange.refusal_code is RefusalCode.BUDGET_EXHAUSTED and exchange.returned:
            digest = exchange.request.digest
            if all(grant.version > exchange.version and not grant.returned for grant in grants.get(digest, [])):
                grants.pop(digest, None)
    for lineage in history.lineages:
        for digest, reservation in list(copies.list_reservations(lineage).items())[:-1]:
            sealed = history.increments.get(digest)
            if digest not in grants or (sealed and sealed.acknowledged_uploads):
                continue
            if not (copies.is_sequence_contested(digest) or _may_be_overdrawn(history, copies, grants[digest])):
                sequence = reservation.request.sequence
                yield f"{reservation.store_id} continued without an acknowledgement of its granted increment {sequence}"


def _may_be_overdrawn(history: History, copies: Copies, grants: list[Exchange]) -> bool:
    """A store withholds an unsent increment if its grant shows a lower limit, or another copy's charges above it."""
    grant = ([each for each in grants if each.returned] or grants)[-1]  # A delayed request's reply reaches no store.
    store = history.stores[grant.store_id]
    if grant.reply.digest in history.increments:
        return False
    if copies.has_restore_and_copy(store.store_id, grant.received_s):
        return True
    held = copies.list_reservations(grants[0].header.lineage)
    earlier = [each for each in held.values() if each.request.sequence <= grant.reply.sequence]
    ledger = grant.reply.ledger
    previous_s = earlier[-2].sent.time_s if len(earlier) > 1 else 0.0
    is_lowered = ledger.period_limit < compute_cost_limit(
        max(history.list_possible_epsilons(store.store_id, previous_s, grant.received_s))
    )
    has_copy = any(
        history.lineages[each][0].header.time_s < grant.received_s for each in copies.get_lineages(store.store_id)[1:]
    )
    refused_cost = _sum_refused_costs(history, copies, grant)
    cost = max(ledger.lifetime_cost + refused_cost, sum(each.request.cost for each in earlier))
    return (is_lowered or has_copy) and cost > min(ledger.period_limit, compute_cost_limit(store.store_epsilon))


def _sum_refused_costs(history: History, copies: Copies, grant: Exchange) -> int:
    """Return the cost of the store's earlier increments that no ledger has, and that it or `charges.backup` keeps."""
    granted_digests = {each.reply.digest for each in history.get_exchanges(Grant)}
    costs = {
        each.request.digest: each.request.cost
        for each in history.exchanges
        if isinstance(each.request, ReserveRequest)
        and each.store_id == grant.store_id
        and each.refusal_code
        and not each.refusal_code.is_retryable
        and each.sent.time_s < grant.sent.time_s
        and each.request.digest not in granted_digests
        and copies.may_have_charged(each.request.digest, grant.header.lineage)
    }
    return sum(costs.values())


def check_errors_carry_a_refusal(history: History) -> Iterator[str]:
    """Every response has a body: the reply, or a refusal that says whether a retry can help."""
    for exchange in history.exchanges:
        if exchange.bare_status is not None:
            yield f"{exchange} got status {exchange.bare_status} without a body"


def check_recovery(history: History) -> Iterator[str]:
    """After a fault is healed, every replica answers and every store syncs again, without an operator.

    Some faults also require progress while they last.
    """
    for event in history.get_events(events.FaultsHealed):
        if event.recovered_s is None:
            yield f"no recovery after {'; '.join(event.descriptions)}: {event.detail}"
    for event in history.get_events(events.ProgressMissed):
        yield f"at {event.time_s:.3f}, {event.description}"
    settlements = history.get_events(events.RunSettled)
    start_counts = Counter(event.time_s for event in history.get_events(events.StormStarted))
    for start_s, load_count in (start_counts - Counter(event.storm_start_s for event in settlements)).items():
        yield f"{load_count} of {start_counts[start_s]} loads were stopped during the storm at {start_s:.3f}"
    for event in settlements:
        for store_id in event.stuck_store_ids:
            yield f"{store_id} made no progress after the last fault was healed"
