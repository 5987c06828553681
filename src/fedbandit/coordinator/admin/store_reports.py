"""Reports over all stores.

Invariant: each status and export describes one version of the state. Every report yields to the event loop after a few
hundred stores, so that it delays no store's request by more than about a millisecond at a time.
"""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import AsyncIterator

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.admin.budget_report import BUDGET_LEFT_LIMITS, BudgetTally, count_in_ranges
from fedbandit.coordinator.admin.formatting import format_duration
from fedbandit.coordinator.admin.schema import (
    ChainStatus,
    Condition,
    EstimatorState,
    ExhaustionCause,
    StoreRecord,
    StoresQuery,
    StoreSummary,
)
from fedbandit.coordinator.audit.differences import REDACTED
from fedbandit.coordinator.caps.suspension import list_waiting_offer_ids
from fedbandit.coordinator.estimates.publisher import is_estimator_needed
from fedbandit.coordinator.holdout.assignment import uses_existing_system
from fedbandit.coordinator.state.account_table import AccountTable
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.default_budget import get_default_budget
from fedbandit.protocol.clock import DAY_S
from fedbandit.spreadsheets.text_cells import format_identifiers

STORES_PER_STEP = 500
MAX_LISTED_VERSION_COUNT = 20
CONTACT_AGE_LIMITS_S = {"under_30m": 1_800, "30m_to_2h": 7_200, "2h_to_24h": 86_400, "over_24h": math.inf}
"""A settled view is downloaded about every ten minutes, so a connected store is in the first range."""
NEVER_CONTACTED = "never"
SILENCE_MS = 86_400_000
SPENT_RANGE = "under_1%"
MAX_ESTIMATOR_LAG_S = 600.0
"""The estimator runs at least once a minute."""

_LEDGER_CONDITIONS = ("out-of-budget", "unconfirmed", "missing-increments")
"""They read fields that uploads change, which `AccountTable.settings` may lack."""


def _is_silent(state: CoordinatorState, account: Account) -> bool:
    contact = state.contacts.get(account.store_id)
    return (account.enrolment_ms if contact is None else contact.time_ms) <= state.time_ms - SILENCE_MS


def _is_out_of_budget(state: CoordinatorState, account: Account) -> bool:
    return state.compute_left_fraction(account) < BUDGET_LEFT_LIMITS[SPENT_RANGE]


def _find_exhaustion_cause(state: CoordinatorState, account: Account) -> ExhaustionCause | None:
    if account.token_hash is None or not _is_out_of_budget(state, account):
        return None
    ledger, min_fraction = state.build_ledger(account), BUDGET_LEFT_LIMITS[SPENT_RANGE]
    if 1 - ledger.period_increment_count / ledger.max_increment_count < min_fraction:
        return "increment-limit"
    left_fraction = account.compute_left_fraction(ledger.period_index, state.get_own_budget(account.store_id))
    return "keyless-budget" if left_fraction < min_fraction else "reported"


def _has_other_budget(state: CoordinatorState, account: Account) -> bool:
    own = state.get_own_budget(account.store_id)
    return own is not None and (own.period_limit != account.period_limit or own.renewal_ms != account.renewal_ms)


def _convert_to_days(duration_ms: int | None) -> float | None:
    return None if duration_ms is None else duration_ms / 1000 / DAY_S


def build_store_record(state: CoordinatorState, account: Account, *, has_token_hash: bool = False) -> StoreRecord:
    contact, ledger = state.contacts.get(account.store_id), state.build_ledger(account)
    own_budget = state.get_own_budget(account.store_id)
    return StoreRecord(
        account.store_id,
        account.segment,
        None if account.token_hash is None else account.token_hash.hex() if has_token_hash else REDACTED,
        account.is_excluded,
        None if contact is None else contact.time_ms / 1000,
        state.has_current_catalogue(account),
        ledger.granted_sequence,
        ledger.merged_sequence,
        ledger.merged_count,
        ledger.lifetime_cost,
        ledger.period_index,
        ledger.period_cost,
        ledger.period_limit,
        ledger.period_increment_count,
        ledger.max_increment_count,
        _convert_to_days(account.renewal_ms),
        is_holdout=account.is_holdout,
        has_previous_token=account.previous_token_hash is not None,
        client_version=state.get_client_version(account.store_id),
        is_silent=account.token_hash is not None and _is_silent(state, account),
        is_out_of_budget=account.token_hash is not None and _is_out_of_budget(state, account),
        missing_count=account.missing_count,
        is_unconfirmed=account.is_unconfirmed,
        enrolment_s=account.enrolment_ms / 1000 or None,
        own_period_limit=None if own_budget is None else own_budget.period_limit,
        own_renew_every_days=None if own_budget is None else _convert_to_days(own_budget.renewal_ms),
        has_other_budget=account.token_hash is not None and _has_other_budget(state, account),
        keyless_spent_fraction=account.compute_spent_fraction(ledger.period_index, own_budget),
        time_zone=account.profile.time_zone if account.profile else "",
        tags=format_identifiers(account.profile.tags) if account.profile else "",
        exhaustion_cause=_find_exhaustion_cause(state, account),
    )


async def iterate_store_records(
    state: CoordinatorState, query: StoresQuery, *, has_token_hashes: bool = False
) -> AsyncIterator[list[StoreRecord]]:
    if query.store_id is None:
        state = _capture_state(state)
    else:
        state = replace(state, accounts=AccountTable([state.accounts[query.store_id]]))
    async for accounts in _iterate_accounts(state):
        matches = _match_accounts(state, accounts, "outdated" if query.outdated else query.condition, query.search)
        yield [build_store_record(state, account, has_token_hash=has_token_hashes) for account in matches]


async def select_store_ids(state: CoordinatorState, condition: Condition | None, search: str = "") -> list[str]:
    """Return them in the order of enrolment, after an ID that equals `search`.

    It copies no state, so each store is judged at the time of its own step.
    """
    store_ids: list[str] = []
    for start in range(0, len(state.accounts), STORES_PER_STEP):
        await asyncio.sleep(0)
        accounts = _match_accounts(state, state.accounts.settings[start : start + STORES_PER_STEP], None, search)
        if condition in _LEDGER_CONDITIONS:
            accounts = [state.accounts[each.store_id] for each in accounts]
        store_ids += [each.store_id for each in _match_accounts(state, accounts, condition, "")]
    if key := search.strip().casefold():
        store_ids.sort(key=lambda store_id: store_id.casefold() != key)
    return store_ids


def _match_accounts(
    state: CoordinatorState, accounts: list[Account], condition: Condition | None, search: str
) -> list[Account]:
    """A store matches if its ID, its segment or its tags contain each word of `search`, in any case."""
    if words := set(search.casefold().split()):
        matches = list(zip(accounts, map(_join_search_texts, accounts), strict=True))
        for word in words:
            matches = [match for match in matches if word in match[1]]
        accounts = [account for account, _ in matches]
    return _filter_accounts(state, accounts, condition) if condition else accounts


def _join_search_texts(account: Account) -> str:
    tags = " ".join(account.profile.tags) if account.profile else ""
    return f"{account.store_id} {account.segment} {tags}".casefold()


def _filter_accounts(state: CoordinatorState, accounts: list[Account], condition: Condition) -> list[Account]:
    if condition == "missing-increments":
        return [account for account in accounts if account.missing_count]
    accounts = [account for account in accounts if account.token_hash is not None]
    match condition:
        case "silent":
            return [each for each in accounts if _is_silent(state, each)]
        case "outdated":
            return [each for each in accounts if not state.has_current_catalogue(each)]
        case "recall-pending":
            return [each for each in accounts if not state.has_confirmed_recalls(each)]
        case "out-of-budget":
            return [each for each in accounts if _is_out_of_budget(state, each)]
        case "previous-token":
            return [each for each in accounts if each.previous_token_hash is not None]
        case "holdout":
            return [each for each in accounts if each.is_holdout]
        case "unconfirmed":
            return [each for each in accounts if each.is_unconfirmed]
        case "budget-differs":
            return [each for each in accounts if _has_other_budget(state, each)]


def count_revoked_stores(state: CoordinatorState) -> int:
    """Count those that have had a view. They keep deciding from it."""
    if not any(segment.revoked_count for segment in state.segments.values()):
        return 0
    return sum([each.store_id in state.contacts for each in state.accounts.settings if each.token_hash is None])


async def build_chain_status(state: CoordinatorState, clock_scale: float = 1.0) -> ChainStatus:
    state = _capture_state(state)
    time_s, (estimator_state, estimator_error) = state.time_ms / 1000, _describe_estimator(state, clock_scale)
    active_ids = {offer.offer_id for offer in state.catalogue.limit_to_campaign().offers if offer.is_active(time_s)}
    return ChainStatus(
        epoch=state.version.epoch,
        position=state.version.position,
        time_s=time_s,
        merged_count=state.merged_count,
        pending_count=len(state.aggregation.pending),
        pending_age_s=next((time_s - item.received_ms / 1000 for item in state.aggregation.pending.values()), 0.0),
        out_of_range_cohort_count=state.aggregation.out_of_range_cohort_count,
        offer_count=len(state.catalogue.offers),
        active_offer_count=len(active_ids),
        segment_count=len(state.list_populated_segments()),
        catalogue_revision=state.catalogue_revision,
        change_count=state.change_count,
        estimates_time_s=state.estimation_basis.time_ms / 1000 if state.estimates_revision else None,
        holdout_offer_ids=state.holdout_offer_ids,
        holdout_uses_existing_system=uses_existing_system(state.holdout_design),
        estimator_state=estimator_state,
        estimator_error=estimator_error,
        estimated_offer_count=len(active_ids.intersection(state.results.estimated_offer_ids)),
        uncounted_resend_count=state.aggregation.uncounted_resend_count,
        default_budget=get_default_budget(state),
        cluster_version=state.cluster_version,
        suspended_offer_count=len(list_waiting_offer_ids(state)),
        stores=await _summarize_stores(state),
    )


def _describe_estimator(state: CoordinatorState, clock_scale: float) -> tuple[EstimatorState, str]:
    lag_s = (state.time_ms - max(state.estimation_basis.time_ms, state.created_ms)) / 1000
    if is_estimator_needed(state):
        if state.estimator_error:
            return "failing", state.estimator_error
        if lag_s > MAX_ESTIMATOR_LAG_S * max(clock_scale, 1.0):
            return "stale", f"the estimator has not finished a run for {format_duration(lag_s)}"
    return "running", ""


def _capture_state(state: CoordinatorState) -> CoordinatorState:
    return replace(state, accounts=state.accounts.copy(), contacts=state.contacts.copy())


async def _iterate_accounts(state: CoordinatorState) -> AsyncIterator[list[Account]]:
    """`state` is a copy. After a burst, a list of all its accounts would take 0.25 s at 120,000 stores."""
    accounts = iter(state.accounts.values())
    while batch := list(itertools.islice(accounts, STORES_PER_STEP)):
        await asyncio.sleep(0)
        yield batch


async def _summarize_stores(state: CoordinatorState) -> StoreSummary:
    """A revoked store counts only as enrolled and revoked, so that a closed store raises no alert."""
    age_limits_ms = [limit_s * 1000 for limit_s in CONTACT_AGE_LIMITS_S.values()]
    age_counts, budget = np.zeros(len(age_limits_ms), np.int64), BudgetTally(state)
    time_ms = state.time_ms
    valid_count = excluded_count = current_count = silent_count = previous_token_count = holdout_count = 0
    unconfirmed_count, other_budget_count, recall_count, missing_counts = 0, 0, 0, []
    version_counts = Counter[str]()
    async for batch in _iterate_accounts(state):
        accounts = [account for account in batch if account.token_hash is not None]
        contacts = list(filter(None, map(state.contacts.get, [account.store_id for account in accounts])))
        valid_count += len(accounts)
        excluded_count += sum([account.is_excluded for account in accounts])
        previous_token_count += sum([account.previous_token_hash is not None for account in accounts])
        holdout_count += sum([account.is_holdout for account in accounts])
        unconfirmed_count += sum([account.is_unconfirmed for account in accounts])
        other_budget_count += sum([_has_other_budget(state, account) for account in accounts])
        missing_counts += [count for account in batch if (count := account.missing_count)]
        outdated = list(itertools.filterfalse(state.has_current_catalogue, accounts))
        current_count += len(accounts) - len(outdated)
        recall_count += len(outdated) - sum(map(state.has_confirmed_recalls, outdated))
        silent_count += sum([_is_silent(state, account) for account in accounts])
        age_counts += count_in_ranges([time_ms - contact.time_ms for contact in contacts], age_limits_ms)
        version_counts.update([contact.client_version for contact in contacts if contact.client_version])
        budget.add_accounts(accounts)
    contact_counts = [*age_counts.tolist(), valid_count - int(age_counts.sum())]
    outdated_count, budget_summary = valid_count - current_count, budget.build_summary()
    return StoreSummary(
        enrolled_count=len(state.accounts),
        revoked_count=len(state.accounts) - valid_count,
        excluded_count=excluded_count,
        outdated_catalogue_count=outdated_count,
        counts_by_version=dict(version_counts.most_common(MAX_LISTED_VERSION_COUNT)),
        counts_by_condition={
            "silent": silent_count,
            "outdated": outdated_count,
            "recall-pending": recall_count,
            "out-of-budget": budget_summary.store_counts_by_left[SPENT_RANGE],
            "previous-token": previous_token_count,
            "holdout": holdout_count,
            "unconfirmed": unconfirmed_count,
            "budget-differs": other_budget_count,
            "missing-increments": len(missing_counts),
        },
        counts_by_last_contact=dict(zip([*CONTACT_AGE_LIMITS_S, NEVER_CONTACTED], contact_counts, strict=True)),
        budget=budget_summary,
        missing_increment_count=sum(missing_counts),
    )
