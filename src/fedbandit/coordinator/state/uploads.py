"""Reserve and merge: the two commands that a store can cause. A resend is a sequence of both.

Each has a pure check and a mutation. A check returns the retained grant if the command has already taken effect,
a refusal if it cannot, and the store's account if it can. `upload_blocks` repeats their common case in
columns, so a new rule belongs there too, if only to exclude its case.
"""

from msgspec.structs import replace

from fedbandit.coordinator.restore import reused_sequences
from fedbandit.coordinator.restore.resend_times import record_early_resend
from fedbandit.coordinator.state.account_table import AccountTable
from fedbandit.coordinator.state.accounts import MAX_GAP_COUNT, RETAINED_GAP_COUNT, Account, RetainedGrant
from fedbandit.coordinator.state.commands import Merge, Resend, Reserve
from fedbandit.coordinator.state.coordinator_state import CoordinatorState, PendingIncrement
from fedbandit.coordinator.state.evidence import INCREMENT_COLUMNS, view_rows
from fedbandit.protocol.increment import list_totals_rows
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.sequence_ranges import contains_sequence, omit_merged_gaps
from fedbandit.protocol.view import compute_checksum

MAX_LIFETIME_COST = 2**53
MAX_SEQUENCE_SKIP = 2**29
"""Above the sequence bound. It leaves a store enough numbers after any that a faulty client has taken."""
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
    return account if account is not None and account.accepts_token(token_hash) else None


def authenticate_settings(state: CoordinatorState, store_id: str, token_hash: bytes) -> Account | None:
    """Like `authenticate_store`, but see `AccountTable.settings`."""
    account = state.accounts.get_settings(store_id)
    return account if account is not None and account.accepts_token(token_hash) else None


def check_reserve(state: CoordinatorState, command: Reserve) -> CheckResult:
    """The returned account includes the grant."""
    account = authenticate_store(state, command.store_id, command.token_hash)
    if account is None:
        return UNAUTHENTICATED
    sequence, cost, has_keyless = command.sequence, command.cost, command.has_keyless is not False
    is_resend = 0 < command.granted_epoch < state.version.epoch
    if account.grants and sequence <= account.grants[-1].sequence:
        if grant := account.find_grant(sequence):
            if grant.digest == command.digest and grant.cost == cost:
                return grant
            return _build_conflict_refusal(state, account, sequence)
        if not (is_resend and account.is_in_gap(sequence)):
            return _build_superseded_refusal(state, account, sequence)
    elif (
        sequence > MAX_SEQUENCE_SKIP
        and command.limits_sequence
        and sequence > max(account.granted_sequence + 1, state.compute_sequence_bound() + MAX_SEQUENCE_SKIP)
    ):
        message = f"sequence {sequence} is too far above the highest grant, {account.granted_sequence}"
        return _build_refusal(state, account, RefusalCode.TOO_EARLY, message, MAX_RETRY_MS)

    current_period_index, time_ms = state.get_period_index(account), state.logged_time.time_ms
    is_exempt = is_resend and account.has_resend_allowance(state.resend_allowance)
    # The bytes have left the store under the limits of their time, so a refusal would only lose them.
    is_waived = is_exempt and command.waives_resend_limits
    if account.renewal_ms and command.period_index > current_period_index:
        if not is_waived:
            message = f"budget period {command.period_index} has not started"
            wait_ms = state.get_period_end_ms(account.renewal_ms, account.period_origin_ms) - time_ms
            return _build_refusal(state, account, RefusalCode.TOO_EARLY, message, wait_ms)
        current_period_index = command.period_index  # An earlier epoch had reached it.
    period_index, period_cost, count = account.period_index, account.period_cost, account.period_increment_count
    if command.period_index > period_index and current_period_index > period_index:
        period_index, period_cost, count = min(command.period_index, current_period_index), 0, 0
    # A closed period's cost counts only in `lifetime_cost`.
    if not (is_exempt and command.period_index < account.period_index):
        period_cost += cost if has_keyless else 0
        count += command.has_keyless is not None
    max_gap_count = RETAINED_GAP_COUNT + (account.resend_count if command.waives_resend_limits else 0)
    if max_gap_count > MAX_GAP_COUNT and state.log_format_version >= 5:
        max_gap_count = MAX_GAP_COUNT
    grants, gaps, forgotten_sequence = account.retain_grant(
        RetainedGrant(sequence, command.digest, cost, None, False, has_keyless), max_gap_count
    )
    granted = replace(
        account,
        period_index=period_index,
        period_cost=period_cost,
        lifetime_cost=account.lifetime_cost + cost,
        next_grant_ms=account.next_grant_ms if is_exempt else time_ms + state.upload_interval_ms,
        grants=grants,
        gaps=gaps,
        resend_count=account.resend_count + is_exempt,
        forgotten_sequence=forgotten_sequence,
        period_increment_count=count,
        keyed_cost=account.keyed_cost + (0 if has_keyless else cost),
    )
    if is_waived and granted.lifetime_cost > MAX_LIFETIME_COST and state.log_format_version >= 5:
        # A ledger cannot show more, and a store at this limit gets no new grant.
        names = ("lifetime_cost", "period_cost", "keyed_cost")
        granted = replace(granted, **{name: min(getattr(granted, name), MAX_LIFETIME_COST) for name in names})
    if exceeded_limit := _describe_exceeded_limit(granted, command, current_period_index, is_resend, is_waived):
        return _build_refusal(state, account, RefusalCode.BUDGET_EXHAUSTED, exceeded_limit)
    if (wait_ms := account.next_grant_ms - time_ms) > 0 and not is_exempt:
        message = f"the upload interval of {state.upload_interval_ms} ms ends in {wait_ms} ms"
        return _build_refusal(state, account, RefusalCode.TOO_EARLY, message, wait_ms)
    return granted


def apply_reserve(state: CoordinatorState, command: Reserve) -> None:
    granted = check_reserve(state, command)
    if not isinstance(granted, Account):
        return
    is_exempt = granted.resend_count > state.accounts[granted.store_id].resend_count
    if state.recovery is not None and state.log_format_version >= 5:
        granted = reused_sequences.record_grant(granted, command, state.version.epoch)
        reused_sequences.record_origin(state.recovery, granted, command, state.version.epoch)
    state.accounts[granted.store_id] = granted
    if not is_exempt:
        is_keyless_store = command.has_keyless is not False and not granted.has_customer_keys
        record_spending(
            state, command.cost if is_keyless_store else granted.period_limit // granted.max_increment_count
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
    offer_numbers = state.offer_numbers
    for offer_id in command.offer_ids:
        if offer_id not in offer_numbers:
            return _check_unlisted_offers(state, account, command)
    return account


def apply_merge(state: CoordinatorState, command: Merge) -> None:
    account = check_merge(state, command)
    if not isinstance(account, Account):
        return
    offer_numbers, numbers, keyless_share = state.offer_numbers, [], command.keyless_share
    for offer_id in command.offer_ids:
        if (number := offer_numbers.get(offer_id)) is None:
            number = state.ensure_offer_number(offer_id)
            if not state.offer_archive.contains_id(offer_id):
                state.unlisted_offer_count += 1
                account = replace(account, unlisted_offer_count=account.unlisted_offer_count + 1)
                state.accounts[account.store_id] = account
        numbers.append(number)
    if keyless_share < 1.0 and not account.has_customer_keys:
        account = state.accounts[account.store_id] = replace(account, has_customer_keys=True)
        if command.keyless_count:  # Its reservation was taken for the spending of a store without keys.
            record_spending(state, -command.count_cost - command.sum_cost)
    start_ms, end_ms = command.evidence_start_ms, command.evidence_end_ms
    if end_ms > state.logged_time.time_ms:
        end_ms = state.logged_time.time_ms
    evidence_ms = (start_ms + end_ms) // 2 if start_ms < end_ms else end_ms
    if evidence_ms < state.created_ms:
        evidence_ms = state.created_ms
    if command.envelope:
        state.aggregation.received_count += 1
        if not command.was_acknowledged:
            state.aggregation.pending[command.digest] = PendingIncrement(command, state.time_ms, evidence_ms)
        elif claim_replayed_increment(state, command, default=state.recovery is None):
            record_merge(state, state.accounts[account.store_id], command.sequence)
        else:
            state.aggregation.uncounted_resend_count += 1
            record_rejection(state, account, command.digest)
        return

    if command.corrects_time:
        record_early_resend(state, account.index, command)
    segment, buffer = state.segments[account.segment], state.row_buffer
    buffer.increment_columns += INCREMENT_COLUMNS.pack(
        account.index,
        command.sequence,
        segment.index,
        command.count_cost,
        command.sum_cost,
        evidence_ms,
        command.checkouts_per_day,
        1.0,
        1.0,
        keyless_share,
        command.mean_wait_ms / 1000,
        command.slot_id,
        account.index,
    )
    buffer.row_counts.append(len(numbers))
    buffer.offer_numbers += numbers
    buffer.decision_counts += command.decision_counts
    buffer.noised_values += command.noised_values
    fingerprint = command.fingerprint
    if fingerprint is None:
        rows = list_totals_rows(command.offer_ids, command.decision_counts, command.noised_values)
        fingerprint = compute_checksum(rows).fingerprint
    segment.add_checksum(len(numbers), fingerprint)
    state.trim_evidence()
    record_merge(state, account, command.sequence)


def check_resend(state: CoordinatorState, command: Resend) -> list[CheckResult]:
    """Return the result of each increment's next step, up to the first one whose sequence number has another digest."""
    commands = _truncate_after_conflict(state, command)
    return [_check_reused_sequence(state, *pair) or _check_resent_increment(state, *pair) for pair in commands]


def apply_resend(state: CoordinatorState, command: Resend) -> None:
    """All grants come first, because each evicts merged grants, and with them their acknowledgements."""
    commands = _truncate_after_conflict(state, command)
    for reserve, merge in commands:
        if isinstance(merged := _check_reused_sequence(state, reserve, merge), Account):
            _merge_reused_sequence(state, merged, reserve, merge)
    for reserve, _ in commands:
        apply_reserve(state, reserve)
    for _, merge in commands:
        apply_merge(state, merge)


def _check_resent_increment(state: CoordinatorState, reserve: Reserve, merge: Merge) -> CheckResult:
    result = check_reserve(state, reserve)
    return check_merge(state, merge) if isinstance(result, RetainedGrant) else result


def _check_reused_sequence(state: CoordinatorState, reserve: Reserve, merge: Merge) -> Account | Refusal | None:
    """Return None unless another increment may have had the resend's sequence number.

    The account is charged, and has only the resend's grant. The aggregator's batches count a masked increment.
    """
    account, sequence = authenticate_store(state, reserve.store_id, reserve.token_hash), reserve.sequence
    if state.log_format_version < 5 or merge.envelope or not 0 < reserve.granted_epoch < state.version.epoch:
        return None
    if account is None or sequence > account.granted_sequence or account.is_in_gap(sequence):
        return None
    if (grant := account.find_grant(sequence)) is not None and grant.digest == reserve.digest:
        return None
    prefixes = reused_sequences.list_digest_prefixes(account, sequence)
    if reused_sequences.get_prefix(reserve.digest) in prefixes:
        return _build_superseded_refusal(state, account, sequence)
    if not prefixes:
        message = f"sequence {sequence} was granted after a restore, to these bytes or to those of a copy of the store"
        is_unknown = reused_sequences.may_be_reused(account, reserve)
        is_unknown |= reused_sequences.has_other_origin(state.recovery, reserve)
        return _build_refusal(state, account, RefusalCode.CONFLICT, message) if is_unknown else None
    if not (account.has_resend_allowance(state.resend_allowance) and reused_sequences.can_add_digest(account)):
        return _build_conflict_refusal(state, account, sequence)
    granted = check_reserve(state, replace(reserve, sequence=account.granted_sequence + 1))
    if isinstance(granted, Account):
        granted = replace(granted, grants=(replace(granted.grants[-1], sequence=sequence),))
        granted = check_merge(replace(state, accounts=AccountTable([granted])), merge)
    return granted if isinstance(granted, Account) else _build_conflict_refusal(state, account, sequence)


def _merge_reused_sequence(state: CoordinatorState, granted: Account, reserve: Reserve, merge: Merge) -> None:
    """The account's grants and counts of sequence numbers stay those of the other increment."""
    account = state.accounts[granted.store_id]
    state.accounts[granted.store_id] = granted
    apply_merge(state, merge)
    prefixes = reused_sequences.list_digest_prefixes(account, reserve.sequence)
    kept_names = ("grants", "gaps", "forgotten_sequence", "merged_sequence", "merged_count")
    account = replace(state.accounts[account.store_id], **{name: getattr(account, name) for name in kept_names})
    prefixes.add(reused_sequences.get_prefix(reserve.digest))
    state.accounts[account.store_id] = reused_sequences.add_digests(account, reserve.sequence, prefixes)


def _truncate_after_conflict(state: CoordinatorState, command: Resend) -> tuple[tuple[Reserve, Merge], ...]:
    """A ledger has only the highest grant's digest, so a later grant would hide that of another copy of the store."""
    for index, (reserve, _) in enumerate(command.commands if command.stops_at_conflict else ()):
        account = state.accounts.get(reserve.store_id)
        grant = None if account is None else account.find_grant(reserve.sequence)
        if grant is not None and grant.digest != reserve.digest:
            return command.commands[: index + 1]
    return command.commands


def record_merge(state: CoordinatorState, account: Account, sequence: int) -> None:
    """Make `sequence` acknowledgeable, now that the totals include it."""
    state.merged_count += 1
    grants = list(account.grants)
    for index, grant in enumerate(grants):
        if grant.sequence == sequence:
            grants[index] = replace(grant, merged_version=state.version)
    state.accounts[account.store_id] = replace(
        account,
        grants=tuple(grants),
        merged_sequence=sequence if sequence > account.merged_sequence else account.merged_sequence,
        merged_count=account.merged_count + 1,
    )


def record_rejection(state: CoordinatorState, account: Account, digest: bytes) -> None:
    """Refuse a masked increment for good. Its grant stays charged."""
    grants = [replace(grant, is_rejected=True) if grant.digest == digest else grant for grant in account.grants]
    state.accounts[account.store_id] = replace(account, grants=tuple(grants))


def claim_replayed_increment(state: CoordinatorState, command: Merge, *, default: bool) -> bool:
    """Return whether a replay has added the increment to the totals, or `default` if no replay can have held it."""
    aggregation, is_counted = state.aggregation, _find_replayed_increment(state, command)
    if is_counted is None:
        return default
    if aggregation.unclaimed_digests.pop(command.digest, None) is None and not _is_merged_without_digest(
        state, command
    ):
        aggregation.unclaimed_row_count -= len(command.offer_ids)
    if segment := aggregation.unclaimed_segments.pop(command.digest, None):
        state.accounts[command.store_id] = state.accounts[command.store_id].add_past_segments([segment])
    if evidence := aggregation.unclaimed_evidence.pop(command.digest, None):
        rows = view_rows(evidence).copy()
        rows["store_index"] = rows["owner_index"] = state.accounts[command.store_id].index
        state.evidence.extend(rows.tobytes())
        state.trim_evidence()
    return is_counted


def _find_replayed_increment(state: CoordinatorState, command: Merge) -> bool | None:
    aggregation = state.aggregation
    is_replayed = _is_merged_without_digest(state, command) or aggregation.unclaimed_row_count >= len(command.offer_ids)
    return aggregation.unclaimed_digests.get(command.digest, is_replayed or None)


def _is_merged_without_digest(state: CoordinatorState, command: Merge) -> bool:
    if 0 < command.granted_epoch < state.aggregation.unrecorded_replay_epoch:
        return True
    ranges = state.aggregation.deleted_sequences.get(command.store_id, ())
    return contains_sequence(omit_merged_gaps(ranges) if state.log_format_version >= 5 else ranges, command.sequence)


def record_spending(state: CoordinatorState, cost: int) -> None:
    spending, hour = state.granted_cost_by_hour, (state.logged_time.time_ms - state.created_ms) // HOUR_MS
    total = spending.get(hour, 0) + cost
    if abs(total) > MAX_LIFETIME_COST:
        total = MAX_LIFETIME_COST if total > 0 else -MAX_LIFETIME_COST
    spending[hour] = total
    if len(spending) > SPENDING_HOUR_COUNT:
        del spending[next(iter(spending))]


def _check_masked_increment(
    state: CoordinatorState, account: Account, grant: RetainedGrant, command: Merge
) -> Refusal | None:
    if grant.is_rejected and not command.was_acknowledged:
        message = (
            "the increment is not counted: its cohort's sum is out of range, it has expired at the aggregator, "
            "or aggregator_key in store.toml is not that aggregator's"
        )
        return _build_refusal(state, account, RefusalCode.MALFORMED, message)
    if pending := state.aggregation.pending.get(grant.digest):
        # The cohort may fill early or the aggregator may be down, so the waits grow with the delay so far.
        remaining_ms = state.get_cohort_deadline_ms(pending) - state.time_ms
        wait_ms = min(2 * (state.time_ms - pending.received_ms), abs(remaining_ms), MAX_RETRY_MS) + COHORT_MERGE_MS
        return _build_refusal(state, account, RefusalCode.PENDING, "the increment waits for its cohort", wait_ms)
    if command.was_acknowledged:
        if state.is_replaying_batches:
            message = "the coordinator is fetching the batches that its backup lacked"
            return _build_refusal(state, account, RefusalCode.PENDING, message, REPLAY_RETRY_MS)
        if grant.is_rejected and state.recovery is not None and not _find_replayed_increment(state, command):
            message = (
                "the increment is not known to be counted: the aggregator has lost its batch or keeps no record of "
                "it, or its sum is out of range"
            )
            return _build_refusal(state, account, RefusalCode.CONFLICT, message)
        return None
    if len(state.aggregation.pending) >= MAX_PENDING_PER_STORE * len(state.accounts):
        return _build_refusal(
            state, account, RefusalCode.TOO_EARLY, "too many increments wait for their cohorts", MAX_RETRY_MS
        )
    return None


def _describe_exceeded_limit(
    granted: Account, command: Reserve, period_index: int, is_resend: bool, is_waived: bool
) -> str | None:
    """`granted` includes the grant, and `period_index` is the current one."""
    cost, limit, lifetime_limit = command.cost, granted.period_limit, MAX_LIFETIME_COST
    if is_waived and granted.lifetime_cost <= lifetime_limit:
        return None
    if command.has_keyless is None or (command.has_keyless and is_resend and not command.waives_resend_limits):
        lifetime_limit = min(granted.keyed_cost + limit * (period_index + 1), lifetime_limit)
    if command.has_keyless is not False and granted.period_cost > limit:
        return f"cost {cost} exceeds what is left of the keyless account of {limit} nanoepsilon"
    if command.has_keyless is not None and cost > limit:
        return f"cost {cost} exceeds the budget of {limit} nanoepsilon per customer"
    if granted.period_increment_count > granted.max_increment_count:
        return f"the limit of {granted.max_increment_count} increments per budget period is reached"
    if granted.lifetime_cost > lifetime_limit:
        return f"the costs of all grants would exceed {lifetime_limit} nanoepsilon"
    return None


def _check_unlisted_offers(state: CoordinatorState, account: Account, command: Merge) -> Account | Refusal:
    """After a restore, an increment may name offers that the backup lacked. They stay out of the catalogue."""
    offer_ids = [offer_id for offer_id in command.offer_ids if offer_id not in state.offer_numbers]
    if not (offer_ids := [offer_id for offer_id in offer_ids if not state.offer_archive.contains_id(offer_id)]):
        return account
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
