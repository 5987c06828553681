"""Advances the plan, and seals an increment when the planner asks for one."""

import math

from fedbandit.client.background.commits import Committer
from fedbandit.client.background.components import Components
from fedbandit.client.budget.sealing import build_increment
from fedbandit.client.decisions.shared_decisions import SharedDecision, sum_evidence
from fedbandit.learning.store.planner import Seal
from fedbandit.protocol.clock import DAY_S

MAX_MISSING_TERMINAL_WAIT_S = 2 * DAY_S
"""For terminals that are off for a night or a Sunday. A seal also waits at most one outcome window for them."""


def advance_plan(store: Components, committer: Committer, now_s: float) -> bool:
    """Return True if an increment was sealed. No request may use it before the next commit."""
    earliest_seal_s, can_save = get_earliest_seal_s(store, committer), store.database is not None
    lag_s, is_incomplete = 0.0, False
    if (terminals := store.dependencies.terminals) is not None:
        if not store.decider.unsealed_count:
            terminals.forget_temporary_terminals()
            can_save &= not terminals.has_missing_terminals()
        is_incomplete = terminals.has_missing_terminals()  # A terminal can return just after the lag is read.
        lag_s = terminals.get_report_lag_s() * store.timeline.clock.scale
        is_incomplete |= terminals.has_missing_terminals()
    if is_incomplete:
        lag_s += min(store.decider.max_window_s, MAX_MISSING_TERMINAL_WAIT_S)
    planned_seal = store.decider.advance_plan(now_s, earliest_seal_s, can_save=can_save, report_lag_s=lag_s)
    if planned_seal is None or now_s < earliest_seal_s or is_incomplete:
        return False
    return _seal_increment(store, committer, *planned_seal, now_s)


def get_earliest_seal_s(store: Components, committer: Committer) -> float:
    can_seal = store.synchronizer.is_online and committer.storage_error is None
    return store.uploader.next_seal_s if can_seal else math.inf


def _seal_increment(
    store: Components, committer: Committer, seal: Seal, decisions: list[SharedDecision], now_s: float
) -> bool:
    """A budget can fall and a cost can rise during a plan, so each account is checked again."""
    store.renew_budget()  # An increment can be pending at the start of every slot.
    accountant, cost = store.accountant, seal.count_cost + seal.sum_cost
    evidence = sum_evidence(decisions, seal.offer_ids, lambda key: accountant.get_budget_left(key) >= cost)
    if evidence is None or cost < accountant.min_cost:
        return False
    campaign_s = now_s + store.timeline.campaign_offset_s
    increment = build_increment(
        evidence,
        seal,
        store_id=store.config.store_id,
        sequence=store.uploader.next_sequence,
        campaign_s=campaign_s,
        checkouts_per_day=store.decider.traffic.checkouts_per_day,
        sampler=store.sampler,
        random_source=store.dependencies.random_source,
        mask=store.mask,
    )
    committer.is_durable_commit_due = True
    store.dependencies.copy_detector.expire_marker()
    store.uploader.seal_increment(increment, evidence.key_hashes, campaign_s)
    return True
