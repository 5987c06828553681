"""P3: increments and their cost. Anything in an upload request counts as disclosed, whether or not it arrived."""

import bisect
import itertools
import math
from collections.abc import Iterator
from decimal import Decimal

from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.messages import Grant, UploadReply, ViewReply
from tests.faults.copies import Copies
from tests.faults.history import History, SealedIncrement, group_by
from tests.faults.planner import (
    KEYLESS_OFFER_ID,
    MAX_DECISIONS_PER_OFFER,
    MAX_PLAN_OFFER_COUNT,
    REGULAR_OFFER_ID,
    has_customer_keys,
)

SPAN_PERIOD_COUNTS = (1, 2, 4, 8, 16)
"""A span of one period alone would pass a store that renews almost twice as often as it may."""


def compute_cost_limit(epsilon: float) -> int:
    """Return the largest cost in nanoepsilon within `epsilon`, independently of the product's accountant."""
    return int(Decimal(repr(epsilon)).scaleb(9))


def check_increment_is_noised_once(history: History) -> Iterator[str]:
    """All uploads of one sequence number are byte-identical, from whichever copy of the store they come."""
    copies = Copies(history)
    for store_id, increments in history.increments_by_store.items():
        for sequence, variants in group_by(increments, lambda sealed: sealed.increment.sequence).items():
            if len(variants) > 1 and not all(copies.is_sequence_contested(each.digest) for each in variants):
                yield f"{store_id} sent {len(variants)} different payloads as increment {sequence}"


def check_contribution_is_sent_once(history: History) -> Iterator[str]:
    """No shared decision is sent under two sequence numbers, also after a crash, a restore or a clone."""
    for increments in history.increments_by_store.values():
        for first, *others in group_by(increments, lambda sealed: sealed.increment.slot_id).values():
            for other in others:
                if other.increment.sequence != first.increment.sequence:
                    yield f"{first} and {other} hold the same shared decisions"
    # Decisions that a seal failed to remove would enter the next increment, under the next plan's ID.
    for sealed in history.increments.values():
        counts = sealed.increment.decision_counts
        if len(counts) > MAX_PLAN_OFFER_COUNT or max(counts) > MAX_DECISIONS_PER_OFFER:
            yield f"{sealed} has the decision counts {counts}, which exceed one plan"


def check_upload_follows_grant(history: History) -> Iterator[str]:
    """Sealed bytes leave a store only after the coordinator has granted their digest."""
    grant_times_s = {}
    for grant in history.get_exchanges(Grant):
        grant_times_s[grant.reply.digest] = min(grant.received_s, grant_times_s.get(grant.reply.digest, math.inf))
    for digest, sealed in history.increments.items():
        if sealed.uploads[0].sent.time_s < grant_times_s.get(digest, math.inf):
            yield f"{sealed} was sent without a grant"


def check_budget_is_never_exceeded(history: History) -> Iterator[str]:
    """No customer key, nor the keyless checkouts together, are charged above the store's or the coordinator's limit.

    Each increment counts together with all earlier ones of every copy of the store, except those hidden from its own.
    """
    copies = Copies(history)
    for store_id, increments in history.increments_by_store.items():
        store, limits = history.stores[store_id], _list_cost_limits(history, copies, increments)
        for sealed in increments:
            if (cost := sealed.increment.cost) > limits[sealed.digest]:
                yield f"{sealed} cost {cost} nanoepsilon, above the limit of {limits[sealed.digest]}"
        for lineage, own in group_by(increments, lambda sealed: sealed.uploads[0].header.lineage).items():
            last_index = increments.index(own[-1])
            known = [
                each
                for index, each in enumerate(increments)
                if (index <= last_index or copies.is_granted_before(each.digest, own[-1].digest))
                and not copies.is_hidden(each.digest, lineage)
            ]
            own_limits = {sealed.digest: limits[sealed.digest] for sealed in own}
            for name, count_charges in (("the regular", _count_regular), ("the keyless checkouts", _has_keyless)):
                charged = [
                    (each, cost) for each in known if (cost := each.increment.cost * count_charges(each.increment))
                ]
                if store.renew_every_days is None:
                    errors = _find_total_excess(copies, charged, own_limits)
                else:
                    errors = _find_periodic_excess(charged, max(limits.values()), store.renew_every_days)
                yield from (f"{store_id} charged {name} {error}" for error in itertools.islice(errors, 1))


def _list_cost_limits(history: History, copies: Copies, increments: list[SealedIncrement]) -> dict[bytes, int]:
    """Return by digest the highest limit that can have applied between a reservation and the first upload."""
    limits = {}
    for sealed in increments:
        upload = sealed.uploads[0]
        reservation = copies.list_reservations(upload.header.lineage).get(sealed.digest, upload)
        epsilons = history.list_possible_epsilons(upload.store_id, reservation.sent.time_s, upload.sent.time_s)
        limits[sealed.digest] = compute_cost_limit(min(history.stores[upload.store_id].store_epsilon, max(epsilons)))
    return limits


def _find_total_excess(
    copies: Copies, charged: list[tuple[SealedIncrement, int]], limits: dict[bytes, int]
) -> Iterator[str]:
    """What a restored coordinator has given to a copy after the grant of an increment does not count for that one."""
    total, ordered = 0, sorted(charged, key=lambda pair: pair[0].increment.sequence)
    for index, (sealed, cost) in enumerate(ordered):
        total += cost
        if total > (limit := limits.get(sealed.digest, math.inf)):
            upload = sealed.uploads[0]
            later_cost = sum(
                cost for each, cost in ordered[:index] if copies.is_first_granted_after(each.digest, upload)
            )
            if total - later_cost > limit:
                yield f"{total - later_cost} nanoepsilon up to {sealed}, above the limit of {limit}"


def _get_seal_s(sealed: SealedIncrement) -> float:
    return sealed.increment.evidence_end_s + sealed.increment.wait_s


def _find_periodic_excess(
    charged: list[tuple[SealedIncrement, int]], limit: int, renew_every_days: float
) -> Iterator[str]:
    """A span shorter than n periods touches n + 1. Times are rounded to 10 s."""
    charges = [(_get_seal_s(sealed), cost) for sealed, cost in charged]
    for period_count in SPAN_PERIOD_COUNTS:
        span_s, span_limit = period_count * renew_every_days * DAY_S - 20, (period_count + 1) * limit
        if (cost := _find_max_charge(charges, span_s)) > span_limit:
            yield f"{cost} nanoepsilon in {span_s} s, above the limit of {span_limit}"


def check_keyless_decisions_are_declared(history: History) -> Iterator[str]:
    """An increment counts its keyless decisions, and those of a store without keys span at most 12 hours."""
    for sealed in history.increments.values():
        increment = sealed.increment
        if increment.keyless_count != _count_keyless(increment):
            yield f"{sealed} declares {increment.keyless_count} of {_count_keyless(increment)} keyless decisions"
        span_s = increment.evidence_end_s - increment.evidence_start_s
        has_steady_clock = not history.has_clock_jumped(increment.store_id, sealed.uploads[0].sent.time_s)
        if not has_customer_keys(increment.store_id) and has_steady_clock and span_s > DAY_S / 2 + 10:
            yield f"the keyless decisions of {sealed} span {span_s} s"


def _count_decisions(increment: Increment, offer_id: str) -> int:
    return dict(zip(increment.offer_ids, increment.decision_counts, strict=True)).get(offer_id, 0)


def _count_keyless(increment: Increment) -> int:
    if has_customer_keys(increment.store_id):
        return _count_decisions(increment, KEYLESS_OFFER_ID)
    return sum(increment.decision_counts)


def _has_keyless(increment: Increment) -> bool:
    return _count_keyless(increment) > 0


def _count_regular(increment: Increment) -> int:
    return _count_decisions(increment, REGULAR_OFFER_ID) if has_customer_keys(increment.store_id) else 0


def _find_max_charge(charges: list[tuple[float, int]], span_s: float) -> int:
    """Return the largest sum of the (time, cost) pairs that lie within `span_s`."""
    charges = sorted(charges)
    sums = [0, *itertools.accumulate(cost for _, cost in charges)]
    ends = (bisect.bisect(charges, (time_s + span_s,)) for time_s, _ in charges)
    return max((sums[end] - sums[start] for start, end in enumerate(ends)), default=0)


def check_budget_is_charged_before_upload(history: History) -> Iterator[str]:
    """The coordinator's ledger covers an increment when it is granted, and the store's ledger when it is sent."""
    grants = sorted(history.get_exchanges(Grant), key=lambda grant: grant.version)
    for (store_id, _), store_grants in group_by(grants, lambda grant: (grant.store_id, grant.version.epoch)).items():
        granted_cost = 0
        for sequence, (grant, *_) in group_by(store_grants, lambda grant: grant.reply.sequence).items():
            granted_cost += grant.request.cost
            if (charged_cost := grant.reply.ledger.lifetime_cost) < granted_cost:
                yield f"the coordinator had charged {store_id} {charged_cost} of {granted_cost} at grant {sequence}"
    copies = Copies(history)
    for store_id, increments in history.increments_by_store.items():
        for lineage in {sealed.uploads[0].header.lineage for sealed in increments}:
            sent_cost, ordered = 0, sorted(increments, key=lambda sealed: sealed.increment.sequence)
            for index, sealed in enumerate(ordered):
                sent_cost += 0 if copies.is_hidden(sealed.digest, lineage) else sealed.increment.cost
                upload = sealed.uploads[0]
                charged_cost = upload.sent.charged_cost if upload.header.lineage == lineage else None
                if charged_cost is not None and charged_cost < sent_cost:
                    period_days = history.stores[store_id].renew_every_days
                    expected_cost = sent_cost - _sum_unseen_grants(copies, ordered[:index], sealed, period_days)
                    if charged_cost < expected_cost:
                        yield f"{store_id} had charged {charged_cost} of {expected_cost} when it sent {sealed}"


def _sum_unseen_grants(
    copies: Copies, increments: list[SealedIncrement], sealed: SealedIncrement, period_days: float | None
) -> int:
    """Return the cost of the `increments` of other copies that no ledger can have shown before `sealed` was sent.

    A store that holds a grant uploads without another request, also if a restored coordinator has since given grants to
    a copy. For a lost grant it spends a whole period, not a cost, so it must seal a whole period later.
    """
    upload, period_s = sealed.uploads[0], math.inf if period_days is None else period_days * DAY_S - 20
    return sum(
        each.increment.cost
        for each in increments
        if not copies.is_hidden(each.digest, upload.header.lineage)
        and (
            copies.is_first_granted_after(each.digest, upload)
            or (_get_seal_s(sealed) - _get_seal_s(each) >= period_s and copies.has_unknown_cost(each.digest, upload))
        )
    )


def check_budget_is_never_regained(history: History) -> Iterator[str]:
    """The coordinator's last ledger covers every acknowledged increment, also after a restore from a backup."""
    views = sorted(history.get_exchanges(ViewReply | UploadReply), key=lambda exchange: exchange.version)
    ledgers = {exchange.store_id: exchange.reply.ledger for exchange in views}
    copies = Copies(history)
    for store_id, increments in history.increments_by_store.items():
        cost = sum(each.increment.cost for each in increments if each.acknowledged_uploads and not copies.is_lost(each))
        if ledgers[store_id].lifetime_cost < cost:
            yield f"the last ledger of {store_id} shows {ledgers[store_id].lifetime_cost} of {cost} nanoepsilon"


def check_upload_interval(history: History) -> Iterator[str]:
    """Within an epoch, a store's grants are at least the upload interval apart by the coordinator's time."""
    grants = group_by(history.get_exchanges(Grant), lambda grant: (grant.store_id, grant.version.epoch))
    for (store_id, _), store_grants in grants.items():
        first_grants = [grant for grant in store_grants if not grant.request.granted_epoch]
        ledgers = {grant.reply.ledger.granted_sequence: grant.reply.ledger for grant in first_grants}
        resent = {grant.reply.sequence for grant in store_grants} - {grant.reply.sequence for grant in first_grants}
        # A repeated grant's ledger can show the resend of a copy, which is exempt from the interval.
        for earlier, later in itertools.pairwise(sorted(ledgers.keys() - resent)):
            interval_s = ledgers[later].next_grant_s - ledgers[earlier].next_grant_s
            if interval_s < history.run.upload_interval_s - 1e-3:
                yield f"grants {earlier} and {later} of {store_id} are {interval_s:.3f} s apart"
