"""Reserve and merge: the two commands that a store can cause. A resend is a sequence of both.

Each has a pure check and a mutation. A check returns the retained grant if the command has already taken effect,
a refusal if it cannot, and the store's account if it can.
"""

from msgspec.structs import replace

from fedbandit.coordinator.accounts import Account, RetainedGrant
from fedbandit.coordinator.commands import Merge, Resend, Reserve
from fedbandit.coordinator.evidence import INCREMENT_COLUMNS, OFFER_COLUMNS
from fedbandit.coordinator.state import CoordinatorState, PendingIncrement
from fedbandit.protocol.increment import unpack_values
from fedbandit.protocol.refusals import Refusal, RefusalCode

MAX_LIFETIME_COST = 2**53
MAX_UNLISTED_OFFER_COUNT = 2_000
MAX_UNLISTED_OFFERS_PER_STORE = 100
MAX_PENDING_PER_STORE = 2
"""On average over the chain."""
MAX_RETRY_MS = 600_000
COHORT_MERGE_MS = 1_500
"""How long a closed cohort is expected to take."""
REPLAY_RETRY_MS = 10_000
HOUR_MS = 3_600_000
SPENDING_HOUR_COUNT = 25

UNAUTHENTICATED = Refusal(RefusalCode.UNAUTHENTICATED, "the store ID or the token is unknown or revoked")

CheckResult = Account | RetainedGrant | Refusal


def authenticate_store(state: CoordinatorState, store_id: str, token_hash: bytes) -> Account | None:
    account = state.accounts.get(store_id)
    return account if account and token_hash in (account.token_hash, account.previous_token_hash) else None


def check_reserve(state: CoordinatorState, command: Reserve) -> CheckResult:
    account = authenticate_store(state, command.store_id, command.token_hash)
    if account is None:
        return UNAUTHENTICATED
    sequence = command.sequence
    if sequence <= account.granted_sequence:
        if grant := account.find_grant(sequence):
            if grant.digest == command.digest and grant.cost == command.cost:
                return grant
            return _build_conflict_refusal(state, account, sequence)
        if not (_is_resend(state, command) and account.is_in_gap(sequence)):
            return _build_superseded_refusal(state, account, sequence)

    if account.renewal_ms and command.period_index > state.get_period_index(account):
        next_period_ms = state.get_period_end_ms(account.renewal_ms)
        message = f"budget period {command.period_index} has not started"
        return _build_refusal(state, account, RefusalCode.TOO_EARLY, message, next_period_ms - state.time_ms)
    if exceeded_limit := _describe_exceeded_limit(state, account, command):
        return _build_refusal(state, account, RefusalCode.BUDGET_EXHAUSTED, exceeded_limit)
    wait_ms = account.next_grant_ms - state.logged_time.time_ms
    if wait_ms > 0 and not _is_exempt_resend(state, account, command):
        message = f"the upload interval of {state.upload_interval_ms} ms ends in {wait_ms} ms"
        return _build_refusal(state, account, RefusalCode.TOO_EARLY, message, wait_ms)
    return account


def apply_reserve(state: CoordinatorState, command: Reserve) -> None:
    account = check_reserve(state, command)
    if not isinstance(account, Account):
        return
    is_exempt = _is_exempt_resend(state, account, command)
    period_index, period_cost, increment_count = _charge_period(state, account, command)
    grant = RetainedGrant(command.sequence, command.digest, command.cost, has_keyless=command.has_keyless is not False)
    state.accounts[command.store_id] = replace(
        account.add_grant(grant),
        period_index=period_index,
        period_cost=period_cost,
        period_increment_count=increment_count,
        lifetime_cost=account.lifetime_cost + command.cost,
        keyed_cost=account.keyed_cost + (0 if grant.has_keyless else command.cost),
        next_grant_ms=account.next_grant_ms if is_exempt else state.logged_time.time_ms + state.upload_interval_ms,
        resend_count=account.resend_count + is_exempt,
    )
    if not is_exempt:
        is_keyless_store = grant.has_keyless and not account.has_customer_keys
        _record_spending(
            state, command.cost if is_keyless_store else account.period_limit // account.max_increment_count
        )


def check_merge(state: CoordinatorState, command: Merge) -> CheckResult:
    account = authenticate_store(state, command.store_id, command.token_hash)
    if account is None:
        return UNAUTHENTICATED
    sequence = command.sequence
    grant = account.find_grant(sequence)
    if grant is None:
        if sequence > account.granted_sequence or account.is_in_gap(sequence):
            return _build_refusal(state, account, RefusalCode.NOT_RESERVED, f"sequence {sequence} has no grant")
        return _build_superseded_refusal(state, account, sequence)
    if grant.digest != command.digest:
        return _build_conflict_refusal(state, account, sequence)
    if grant.merged_version is not None:
        return grant
    cost = command.count_cost + command.sum_cost
    if cost != grant.cost:
        message = f"the increment's cost {cost} differs from the reserved cost {grant.cost}"
        return _build_refusal(state, account, RefusalCode.MALFORMED, message)
    if command.keyless_count != 0 and not grant.has_keyless:
        message = "the increment holds keyless decisions, but its reservation did not charge the keyless account"
        return _build_refusal(state, account, RefusalCode.MALFORMED, message)
    if command.envelope and (refusal := _check_masked_increment(state, account, grant, command)):
        return refusal
    if not all(map(state.offer_numbers.__contains__, command.offer_ids)):
        return _check_unlisted_offers(state, account, command)
    return account


def apply_merge(state: CoordinatorState, command: Merge) -> None:
    account = check_merge(state, command)
    if not isinstance(account, Account):
        return
    offer_numbers = state.offer_numbers
    known_offer_count = len(offer_numbers)
    numbers = [offer_numbers.setdefault(offer_id, len(offer_numbers)) for offer_id in command.offer_ids]
    if unlisted_count := len(offer_numbers) - known_offer_count:
        state.unlisted_offer_count += unlisted_count
        account = replace(account, unlisted_offer_count=account.unlisted_offer_count + unlisted_count)
        state.accounts[command.store_id] = account
    if not account.has_customer_keys and command.keyless_share < 1:
        account = state.accounts[command.store_id] = replace(account, has_customer_keys=True)
        if command.keyless_count:  # Its reservation was taken for the spending of a store without keys.
            _record_spending(state, -command.count_cost - command.sum_cost)
    end_ms = min(command.evidence_end_ms, state.logged_time.time_ms)
    evidence_ms = max((min(command.evidence_start_ms, end_ms) + end_ms) // 2, state.created_ms)
    if command.envelope:
        state.aggregation.received_count += 1
        if command.was_acknowledged:  # It is in a batch of an earlier epoch, and the replay has merged all of those.
            record_merge(state, account, command.sequence)
        else:
            state.aggregation.pending[command.digest] = PendingIncrement(command, state.time_ms, evidence_ms)
        return

    segment, evidence = state.segments[account.segment], state.evidence
    shared_columns = INCREMENT_COLUMNS.pack(
        account.index,
        command.sequence,
        segment.index,
        command.count_cost,
        command.sum_cost,
        evidence_ms,
        command.checkouts_per_day,
        1.0,
        1.0,
        command.keyless_share,
        command.mean_wait_ms / 1000,
        command.slot_id,
        account.index,
    )
    columns = (numbers, command.offer_ids, command.decision_counts, unpack_values(command.noised_values))
    totals = []
    for number, offer_id, decision_count, (noised_count, noised_sum) in zip(*columns, strict=True):
        totals.append((offer_id, 1, decision_count, noised_count, noised_sum))
        evidence += shared_columns + OFFER_COLUMNS.pack(number, decision_count, noised_count, noised_sum)
    segment.add_rows(totals)
    state.trim_evidence()
    record_merge(state, account, command.sequence)


def check_resend(state: CoordinatorState, command: Resend) -> list[CheckResult]:
    """Return the result of each increment's next step."""
    results = [check_reserve(state, reserve) for reserve, _ in command.commands]
    return [
        check_merge(state, merge) if isinstance(result, RetainedGrant) else result
        for result, (_, merge) in zip(results, command.commands, strict=True)
    ]


def apply_resend(state: CoordinatorState, command: Resend) -> None:
    """All grants come first, because each evicts merged grants, and with them their acknowledgements."""
    for reserve, _ in command.commands:
        apply_reserve(state, reserve)
    for _, merge in command.commands:
        apply_merge(state, merge)


def record_merge(state: CoordinatorState, account: Account, sequence: int) -> None:
    """Make `sequence` acknowledgeable, now that the totals include it."""
    state.merged_count += 1
    grants = [
        replace(grant, merged_version=state.version) if grant.sequence == sequence else grant
        for grant in account.grants
    ]
    state.accounts[account.store_id] = replace(
        account,
        grants=tuple(grants),
        merged_sequence=max(account.merged_sequence, sequence),
        merged_count=account.merged_count + 1,
    )


def _record_spending(state: CoordinatorState, cost: int) -> None:
    spending, hour = state.granted_cost_by_hour, (state.logged_time.time_ms - state.created_ms) // HOUR_MS
    spending[hour] = max(-MAX_LIFETIME_COST, min(spending.get(hour, 0) + cost, MAX_LIFETIME_COST))
    if len(spending) > SPENDING_HOUR_COUNT:
        del spending[next(iter(spending))]


def _check_masked_increment(
    state: CoordinatorState, account: Account, grant: RetainedGrant, command: Merge
) -> Refusal | None:
    if grant.is_rejected and not command.was_acknowledged:
        message = (
            "the increment has expired at the aggregator, or aggregator_key in store.toml is not that aggregator's"
        )
        return _build_refusal(state, account, RefusalCode.MALFORMED, message)
    if pending := state.aggregation.pending.get(grant.digest):
        # The cohort may fill early or the aggregator may be down, so the waits grow with the delay so far.
        remaining_ms = state.get_cohort_deadline_ms(pending) - state.time_ms
        wait_ms = min(2 * (state.time_ms - pending.received_ms), abs(remaining_ms), MAX_RETRY_MS) + COHORT_MERGE_MS
        return _build_refusal(state, account, RefusalCode.PENDING, "the increment waits for its cohort", wait_ms)
    if command.was_acknowledged:
        if not state.is_replaying_batches:
            return None
        message = "the coordinator is fetching the batches that its backup lacked"
        return _build_refusal(state, account, RefusalCode.PENDING, message, REPLAY_RETRY_MS)
    if len(state.aggregation.pending) >= MAX_PENDING_PER_STORE * len(state.accounts):
        return _build_refusal(
            state, account, RefusalCode.TOO_EARLY, "too many increments wait for their cohorts", MAX_RETRY_MS
        )
    return None


def _is_resend(state: CoordinatorState, command: Reserve) -> bool:
    return 0 < command.granted_epoch < state.version.epoch


def _is_exempt_resend(state: CoordinatorState, account: Account, command: Reserve) -> bool:
    return account.resend_count < state.resend_allowance and _is_resend(state, command)


def _charge_period(state: CoordinatorState, account: Account, command: Reserve) -> tuple[int, int, int]:
    """Return the account's period, keyless cost and increment count after the grant."""
    cost, count = 0 if command.has_keyless is False else command.cost, int(command.has_keyless is not None)
    if (period_index := min(command.period_index, state.get_period_index(account))) > account.period_index:
        return period_index, cost, count
    if command.period_index < account.period_index and _is_exempt_resend(state, account, command):
        cost = count = 0  # A closed period: only the limit over all periods applies.
    return account.period_index, account.period_cost + cost, account.period_increment_count + count


def _describe_exceeded_limit(state: CoordinatorState, account: Account, command: Reserve) -> str | None:
    _, period_cost, increment_count = _charge_period(state, account, command)
    cost, limit, lifetime_limit = command.cost, account.period_limit, MAX_LIFETIME_COST
    if command.has_keyless is None or (command.has_keyless and _is_resend(state, command)):
        lifetime_limit = min(account.keyed_cost + limit * (state.get_period_index(account) + 1), lifetime_limit)
    if command.has_keyless is not False and period_cost > limit:
        return f"cost {cost} exceeds what is left of the keyless account of {limit} nanoepsilon"
    if command.has_keyless is not None and cost > limit:
        return f"cost {cost} exceeds the budget of {limit} nanoepsilon per customer"
    if increment_count > account.max_increment_count:
        return f"the limit of {account.max_increment_count} increments per budget period is reached"
    if account.lifetime_cost + cost > lifetime_limit:
        return f"the costs of all grants would exceed {lifetime_limit} nanoepsilon"
    return None


def _check_unlisted_offers(state: CoordinatorState, account: Account, command: Merge) -> Account | Refusal:
    """After a restore, an increment may name offers that the backup lacked. They stay out of the catalogue."""
    offer_ids = [offer_id for offer_id in command.offer_ids if offer_id not in state.offer_numbers]
    message = f"offer_id {offer_ids[0]!r} is not in the catalogue"
    if state.resend_allowance == 0:  # Never restored.
        return _build_refusal(state, account, RefusalCode.MALFORMED, message)
    if (
        account.unlisted_offer_count + len(offer_ids) > MAX_UNLISTED_OFFERS_PER_STORE
        or state.unlisted_offer_count + len(offer_ids) > MAX_UNLISTED_OFFER_COUNT
    ):
        message += "; the increment is accepted once the operator adds the offer again"
        return _build_refusal(state, account, RefusalCode.TOO_EARLY, message, MAX_RETRY_MS)
    return account


def _build_conflict_refusal(state: CoordinatorState, account: Account, sequence: int) -> Refusal:
    return _build_refusal(state, account, RefusalCode.CONFLICT, f"sequence {sequence} was granted to other bytes")


def _build_superseded_refusal(state: CoordinatorState, account: Account, sequence: int) -> Refusal:
    """A store that resends takes `SUPERSEDED` as proof of a merge, so it is not the answer when that is unknown."""
    if sequence <= account.forgotten_sequence:
        message = f"sequence {sequence} is below too many unmerged sequence numbers to tell whether it was merged"
        return _build_refusal(state, account, RefusalCode.CONFLICT, message)
    message = f"sequence {sequence} has no retained grant and is below the highest grant, {account.granted_sequence}"
    return _build_refusal(state, account, RefusalCode.SUPERSEDED, message)


def _build_refusal(
    state: CoordinatorState, account: Account, code: RefusalCode, message: str, retry_after_ms: int | None = None
) -> Refusal:
    retry_after_s = None if retry_after_ms is None else retry_after_ms / 1000
    return Refusal(code, message, retry_after_s, state.version, state.build_ledger(account))
