"""The route for operator changes without I/O: checks a command before it is logged, and answers it from the state."""

from collections.abc import Sequence

import msgspec

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_conflicts import has_conflict
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_OUTCOME_WINDOW_S, MIN_OFFER_VALUE, MIN_PERIOD_LIMIT
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError

_CONFLICT = Refusal(RefusalCode.CONFLICT, "a change or a restore since base_position conflicts with this change")


def check_new_command(state: CoordinatorState, command: ApplyChange) -> None:
    if has_conflict(state, command):
        raise RefusedError(_CONFLICT)
    check_new_change(state, command.change)


def check_new_change(state: CoordinatorState, change: changes.Change) -> None:
    """Raise `InputError` for a change that must not enter the log, although an older log may hold it."""
    _check_minima(change)
    if isinstance(change, changes.UpsertOffers):
        listed = {offer.offer_id: offer for offer in state.catalogue.offers}
        segments = state.list_populated_segments()
        for offer in change.offers:
            _check_offer(offer, listed.get(offer.offer_id, Offer("")), segments)
    elif isinstance(change, changes.SetHoldout) and change.offer_ids:
        _check_holdout(state, change)
    elif isinstance(change, changes.SetAggregator) and not change.is_forced:
        is_unread = state.recovery is not None and state.is_replaying_batches
        if is_unread and change.public_key != state.aggregation.current_key:
            raise InputError(
                "the chain has not read its aggregator since the restore, and stores may have used it; "
                "if that aggregator is lost, add --replace"
            )


def build_change_reply(state: CoordinatorState, command: ApplyChange) -> changes.ChangeReply:
    """Call it once `command` or another with its ID was logged. Raises `InputError` or `RefusedError`."""
    outcome, receipt = state.change_outcomes.get(command.command_id), state.change_receipts.get(command.command_id)
    if outcome is None and command.admin_token_hash != state.admin_token_hash:
        raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, "the admin token is no longer valid"))
    if outcome is None:
        raise RefusedError(_CONFLICT)
    if isinstance(outcome, str):
        raise InputError(outcome)
    if receipt is not None and receipt.change_digest != changes.compute_change_digest(command.change):
        raise InputError(f"command_id {command.command_id!r} was used for another change, so this one is not applied")
    if receipt is None and not _is_in_effect(state, command.change):  # An earlier release's snapshot has no digests.
        raise InputError(
            f"command_id {command.command_id!r} was used before the upgrade, so this change is not applied"
        )
    return changes.ChangeReply(**msgspec.structs.asdict(outcome), receipt=receipt)


def _is_in_effect(state: CoordinatorState, change: changes.Change) -> bool:
    plan = plan_change(state, change)
    has_writes = plan.summary.added_count or plan.summary.updated_count or plan.summary.retired_count
    return not has_writes and plan.holdout_offer_ids in (None, state.holdout_offer_ids)


def _check_minima(change: changes.Change) -> None:
    limits: list[int | None] = []
    match change:
        case changes.UpsertStores():
            limits = [enrolment.period_limit for enrolment in change.stores]
        case changes.SetBudgets():
            limits = [change.period_limit]
        case changes.SetDefaultBudget():
            limits = [change.budget.period_limit]
        case changes.UpdateOffers() if change.value is not None and change.value < MIN_OFFER_VALUE:
            raise InputError(f"value must be at least {MIN_OFFER_VALUE:g}")
    if any(limit is not None and limit < MIN_PERIOD_LIMIT for limit in limits):
        raise InputError(f"period_limit is in nanoepsilon, and must be at least {MIN_PERIOD_LIMIT}")


def _check_holdout(state: CoordinatorState, change: changes.SetHoldout) -> None:
    """`plan_change` reports the unknown IDs."""
    offers = [offer for offer in state.catalogue.limit_to_campaign().offers if offer.offer_id in change.offer_ids]
    time_s = max(state.time_ms / 1000, state.catalogue.campaign_start_s)
    for offer in offers:
        if not offer.is_active(time_s):
            raise InputError(f"offer_id {offer.offer_id!r} is paused or outside its dates, so no holdout can serve it")
    for segment in sorted({state.accounts[each].segment for each in change.store_ids if each in state.accounts}):
        if offers and not any(offer.is_in_segment(segment) for offer in offers):
            raise InputError(f"none of the holdout's offers {list(change.offer_ids)} is served in segment {segment!r}")


def _check_offer(offer: Offer, previous: Offer, segments: Sequence[str]) -> None:
    """Check what differs from `previous`. `segments` is empty before the first store is enrolled."""
    if offer.outcome_window_s > max(MAX_OUTCOME_WINDOW_S, previous.outcome_window_s):
        raise InputError(
            f"offer_id {offer.offer_id!r}: outcome_window_s exceeds the limit of {MAX_OUTCOME_WINDOW_S:.0f}"
        )
    if offer.value < min(MIN_OFFER_VALUE, previous.value):
        raise InputError(f"offer_id {offer.offer_id!r}: value must be at least {MIN_OFFER_VALUE:g}")
    if segments and (unknown := sorted(set(offer.segments).difference(segments, previous.segments))):
        raise InputError(
            f"offer_id {offer.offer_id!r}: no store is in the segment {unknown[0]!r}; there are {sorted(segments)}"
        )
