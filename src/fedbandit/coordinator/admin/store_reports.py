"""Reports over all stores.

Invariant: each report describes one version of the state, and yields to the event loop after every few hundred
stores, so that it delays no store's request by more than about a millisecond at a time.
"""

import asyncio
import math
from collections.abc import AsyncIterator

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.accounts import Account
from fedbandit.coordinator.admin.budget_report import BUDGET_LEFT_LIMITS, BudgetTally, count_in_ranges
from fedbandit.coordinator.admin.schema import ChainStatus, Condition, StoreRecord, StoresQuery, StoreSummary
from fedbandit.coordinator.state import Contact, CoordinatorState
from fedbandit.protocol.clock import DAY_S

STORES_PER_STEP = 500
CONTACT_AGE_LIMITS_S = {"under_30m": 1_800, "30m_to_2h": 7_200, "2h_to_24h": 86_400, "over_24h": math.inf}
"""A settled view is downloaded about every ten minutes, so a connected store is in the first range."""
NEVER_CONTACTED = "never"
SILENCE_MS = 86_400_000
SPENT_RANGE = "under_1%"


def _build_store_record(state: CoordinatorState, account: Account) -> StoreRecord:
    contact, ledger = state.contacts.get(account.store_id), state.build_ledger(account)
    return StoreRecord(
        account.store_id,
        account.segment,
        None if account.token_hash is None else account.token_hash.hex(),
        account.is_excluded,
        None if contact is None else contact.time_ms / 1000,
        contact is not None and contact.catalogue_revision == state.catalogue_revision,
        ledger.granted_sequence,
        ledger.merged_sequence,
        ledger.merged_count,
        ledger.lifetime_cost,
        ledger.period_index,
        ledger.period_cost,
        ledger.period_limit,
        ledger.period_increment_count,
        ledger.max_increment_count,
        None if account.renewal_ms is None else account.renewal_ms / 1000 / DAY_S,
        is_holdout=account.is_holdout,
        has_previous_token=account.previous_token_hash is not None,
        client_version=state.get_client_version(account.store_id),
    )


async def iterate_store_records(state: CoordinatorState, query: StoresQuery) -> AsyncIterator[list[StoreRecord]]:
    if query.store_id is None:
        state = _capture_state(state)
    else:
        state = replace(state, accounts={query.store_id: state.accounts[query.store_id]})
    async for accounts in _iterate_accounts(state):
        if condition := "outdated" if query.outdated else query.condition:
            accounts = _filter_accounts(state, accounts, condition)
        yield [_build_store_record(state, account) for account in accounts]


def _filter_accounts(state: CoordinatorState, accounts: list[Account], condition: Condition) -> list[Account]:
    accounts = [account for account in accounts if account.token_hash is not None]
    get_contact, never = state.contacts.get, Contact(-SILENCE_MS, -1)
    match condition:
        case "silent":
            latest_ms = state.time_ms - SILENCE_MS
            return [each for each in accounts if get_contact(each.store_id, never).time_ms <= latest_ms]
        case "outdated":
            revision = state.catalogue_revision
            return [each for each in accounts if get_contact(each.store_id, never).catalogue_revision != revision]
        case "out-of-budget":
            limit = BUDGET_LEFT_LIMITS[SPENT_RANGE]
            return [each for each in accounts if each.compute_left_fraction(state.get_period_index(each)) < limit]
        case "previous-token":
            return [each for each in accounts if each.previous_token_hash is not None]
        case "holdout":
            return [each for each in accounts if each.is_holdout]


async def build_chain_status(state: CoordinatorState) -> ChainStatus:
    state = _capture_state(state)
    time_s = state.time_ms / 1000
    return ChainStatus(
        epoch=state.version.epoch,
        position=state.version.position,
        time_s=time_s,
        merged_count=state.merged_count,
        pending_count=len(state.aggregation.pending),
        pending_age_s=next((time_s - item.received_ms / 1000 for item in state.aggregation.pending.values()), 0.0),
        out_of_range_cohort_count=state.aggregation.out_of_range_cohort_count,
        offer_count=len(state.catalogue.offers),
        active_offer_count=sum(offer.is_active(time_s) for offer in state.catalogue.limit_to_campaign().offers),
        segment_count=len(state.list_populated_segments()),
        catalogue_revision=state.catalogue_revision,
        change_count=state.change_count,
        estimates_time_s=state.estimation_basis.time_ms / 1000 if state.estimates_revision else None,
        holdout_offer_ids=state.holdout_offer_ids,
        stores=await _summarize_stores(state),
    )


def _capture_state(state: CoordinatorState) -> CoordinatorState:
    return replace(state, accounts=state.accounts.copy(), contacts=state.contacts.copy())


async def _iterate_accounts(state: CoordinatorState) -> AsyncIterator[list[Account]]:
    accounts = list(state.accounts.values())
    for start in range(0, len(accounts), STORES_PER_STEP):
        await asyncio.sleep(0)
        yield accounts[start : start + STORES_PER_STEP]


async def _summarize_stores(state: CoordinatorState) -> StoreSummary:
    """A revoked store counts only as enrolled and revoked, so that a closed store raises no alert."""
    age_limits_ms = [limit_s * 1000 for limit_s in CONTACT_AGE_LIMITS_S.values()]
    age_counts, budget = np.zeros(len(age_limits_ms), np.int64), BudgetTally(state)
    time_ms, revision = state.time_ms, state.catalogue_revision
    valid_count = excluded_count = current_count = previous_token_count = holdout_count = 0
    async for batch in _iterate_accounts(state):
        accounts = [account for account in batch if account.token_hash is not None]
        contacts = list(filter(None, map(state.contacts.get, [account.store_id for account in accounts])))
        valid_count += len(accounts)
        excluded_count += sum([account.is_excluded for account in accounts])
        previous_token_count += sum([account.previous_token_hash is not None for account in accounts])
        holdout_count += sum([account.is_holdout for account in accounts])
        current_count += [contact.catalogue_revision for contact in contacts].count(revision)
        age_counts += count_in_ranges([time_ms - contact.time_ms for contact in contacts], age_limits_ms)
        budget.add_accounts(accounts)
    contact_counts = [*age_counts.tolist(), valid_count - int(age_counts.sum())]
    outdated_count, budget_summary = valid_count - current_count, budget.build_summary()
    return StoreSummary(
        enrolled_count=len(state.accounts),
        revoked_count=len(state.accounts) - valid_count,
        excluded_count=excluded_count,
        outdated_catalogue_count=outdated_count,
        counts_by_condition={
            "silent": sum(contact_counts[-2:]),
            "outdated": outdated_count,
            "out-of-budget": budget_summary.store_counts_by_left[SPENT_RANGE],
            "previous-token": previous_token_count,
            "holdout": holdout_count,
        },
        counts_by_last_contact=dict(zip([*CONTACT_AGE_LIMITS_S, NEVER_CONTACTED], contact_counts, strict=True)),
        budget=budget_summary,
    )
