"""The route for operator changes without I/O: checks a command before it is logged, and answers it from the state."""

import itertools

import msgspec

from fedbandit.coordinator.audit.trail import MAX_ENTRY_COUNT, PROTECTED_DAY_COUNT
from fedbandit.coordinator.caps.suspension import check_confirmation
from fedbandit.coordinator.caps.transitions import check_new_period, check_suspended_caps
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_conflicts import has_conflict
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.serving.witnesses import describe_rollback
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.users.access import Permission, check_permission, find_principal, get_change_permission
from fedbandit.coordinator.users.user_changes import check_user_change
from fedbandit.protocol import limits
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_OUTCOME_WINDOW_S, MIN_OFFER_VALUE, MIN_PERIOD_LIMIT
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.protocol.store_profile import is_iana_name
from fedbandit.replication.state_machine import FORMAT_VERSION
from fedbandit.spreadsheets.table import normalize_cell

_CONFLICT = Refusal(RefusalCode.CONFLICT, "a change or a restore since base_position conflicts with this change")


def check_author(state: CoordinatorState, command: ApplyChange) -> None:
    check_permission(find_principal(state, command.token_hash), get_change_permission(command.change))


def check_new_command(state: CoordinatorState, command: ApplyChange) -> None:
    check_author(state, command)
    if (rollback := describe_rollback(state)) and not changes.is_recall(command.change):
        raise InputError(f"nothing was changed, because no store would receive it: {rollback}")
    if has_conflict(state, command):
        raise RefusedError(_CONFLICT)
    check_new_change(state, command.change)
    _check_trail_retention(state, command)


def check_new_change(state: CoordinatorState, change: changes.Change) -> None:
    """Raise `InputError` for a change that must not enter the log, although an older log may hold it."""
    _check_cluster_version(state, change)
    _check_sizes(state, change)
    _check_minima(change)
    if isinstance(change, changes.UpsertOffers):
        listed = {offer.offer_id: offer for offer in state.catalogue.offers}
        segments = set(state.list_populated_segments())
        for offer in change.offers:
            _check_offer(offer, listed.get(offer.offer_id, Offer("")), segments)
            _check_filter(state, offer, listed.get(offer.offer_id, Offer("")))
            check_suspended_caps(state, offer, listed.get(offer.offer_id, Offer("")))
            check_new_period(state, offer, listed.get(offer.offer_id))
        _check_new_ids(listed, change)
        _check_catalogue_size(state, change)
    elif isinstance(change, changes.ResumeGrants) and not change.forfeits_caps:
        _check_surviving_copies(state)
    elif isinstance(change, changes.ResumeGrants) and state.recovery is None:
        raise InputError("the chain has never been restored, so no grant is lost, and --forfeit would waste every cap")
    elif isinstance(change, changes.ConfirmCaps):
        check_confirmation(state, change)
    elif isinstance(change, changes.AddUser | changes.RemoveUser):
        check_user_change(state, change)
    elif isinstance(change, changes.UpsertStores) and change.profiles:
        _check_profiles(state, change)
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
    if outcome is None:
        check_author(state, command)
        raise RefusedError(_CONFLICT)
    if isinstance(outcome, str):
        raise InputError(outcome)
    if receipt is not None and receipt.change_digest != changes.compute_change_digest(command.change):
        raise InputError(f"command_id {command.command_id!r} was used for another change, so this one is not applied")
    if receipt is None and not _is_in_effect(state, command.change):  # An earlier release's snapshot has no digests.
        raise InputError(
            f"command_id {command.command_id!r} was used before the upgrade, so this change is not applied"
        )
    is_deferred = describe_rollback(state) is not None and changes.is_recall(command.change)
    return changes.ChangeReply(**msgspec.structs.asdict(outcome), receipt=receipt, is_deferred=is_deferred)


def _is_in_effect(state: CoordinatorState, change: changes.Change) -> bool:
    plan = plan_change(state, change)
    has_writes = plan.summary.added_count or plan.summary.updated_count or plan.summary.retired_count
    return not has_writes and plan.holdout_offer_ids in (None, state.holdout_offer_ids)


def check_store_count(store_count: int) -> None:
    _check_count("stores", store_count, limits.MAX_ENROLLED_STORE_COUNT)


def check_tag_count(tag_count: int) -> None:
    _check_count("tags of all stores", tag_count, limits.MAX_CHAIN_TAG_COUNT)


def _check_trail_retention(state: CoordinatorState, command: ApplyChange) -> None:
    """An editor must not evict the recent audit trail with changes. Few recalls can have an effect, so those pass."""
    trail, author = state.audit_trail, find_principal(state, command.token_hash)
    if len(trail) < MAX_ENTRY_COUNT or state.time_ms - trail[0].time_ms >= PROTECTED_DAY_COUNT * DAY_S * 1000:
        return
    if author is None or author.has_permission(Permission.ADMINISTER):
        return
    if changes.is_recall(command.change):
        summary = plan_change(state, command.change).summary
        if summary.updated_count or summary.retired_count:
            return
    if (count := sum(entry.user == author.name for entry in trail)) > MAX_ENTRY_COUNT // 25:
        raise InputError(
            f"the audit trail is full with the changes of under {PROTECTED_DAY_COUNT} days, and {count:,} of them are "
            f"by {author.name!r}; until older ones expire, this user can only pause or retire active offers"
        )


def _check_cluster_version(state: CoordinatorState, change: changes.Change) -> None:
    if (version := change.get_min_cluster_version()) > state.cluster_version:
        raise InputError(
            f"this change needs cluster version {version}, and the cluster has {state.cluster_version}; upgrade every "
            "replica and gateway, and run `fedbandit upgrade finalize`"
        )
    if isinstance(change, changes.FinalizeUpgrade) and change.cluster_version > FORMAT_VERSION:
        raise InputError(f"cluster_version is {change.cluster_version}, and this replica supports {FORMAT_VERSION}")


def _check_sizes(state: CoordinatorState, change: changes.Change) -> None:
    """Every replica stops answering while it applies a change, for about 10 µs per store."""
    match change:
        case changes.UpsertStores():
            store_count = len(change.stores)
        case changes.RotateStoreTokens():
            store_count = len(change.token_hashes)
        case changes.SetBudgets() | changes.SetHoldout() | changes.ConfirmNewStores():
            store_count = len(change.store_ids)
        case changes.RevokePreviousTokens():
            store_count = len(change.store_ids or ())
        case _:
            return
    if store_count > limits.MAX_STORES_PER_CHANGE:
        advice = "choose a smaller holdout" if isinstance(change, changes.SetHoldout) else "send it in parts"
        raise InputError(
            f"the change names {store_count:,} stores, and the limit is {limits.MAX_STORES_PER_CHANGE:,}; {advice}"
        )
    enrolments = change.stores if isinstance(change, changes.UpsertStores) else ()
    if added_count := sum(each.store_id not in state.accounts for each in enrolments):
        check_store_count(len(state.accounts) + added_count)


def _check_new_ids(listed: dict[str, Offer], change: changes.UpsertOffers) -> None:
    """Two such offers would look alike, and a file could name only one."""
    if not (new_ids := [offer.offer_id for offer in change.offers if offer.offer_id not in listed]):
        return
    kept_ids = [offer.offer_id for offer in change.offers] if change.retires_others else listed
    ids_by_cell = {normalize_cell(each, is_verbatim=False): each for each in kept_ids if each in listed}
    for offer_id in new_ids:
        if (other_id := ids_by_cell.setdefault(normalize_cell(offer_id, is_verbatim=False), offer_id)) != offer_id:
            raise InputError(f"offer_id {offer_id!a} differs from {other_id!a} only in white space or Unicode form")


def _check_catalogue_size(state: CoordinatorState, change: changes.UpsertOffers) -> None:
    """A store refuses a reply above `MAX_REPLY_BYTES`. A catalogue that is already too large may shrink."""
    upserted_ids = {offer.offer_id for offer in change.offers}
    listed = () if change.retires_others else state.catalogue.offers
    offers = [*change.offers, *(each for each in listed if each.offer_id not in upserted_ids)]
    if any(offer.tags for offer in change.offers):
        _check_tagged_offers(state, offers)
    byte_count = len(encode_message(offers))
    if byte_count > limits.MAX_CATALOGUE_BYTES and byte_count > len(encode_message(state.catalogue.offers)):
        raise InputError(
            f"the change would make a catalogue of {byte_count:,} bytes, and the limit is "
            f"{limits.MAX_CATALOGUE_BYTES:,}; shorten the offers' names, payloads or lists, or retire offers"
        )


def _check_minima(change: changes.Change) -> None:
    period_limits: list[int | None] = []
    match change:
        case changes.UpsertStores():
            period_limits = [enrolment.period_limit for enrolment in change.stores]
        case changes.SetBudgets():
            period_limits = [change.period_limit]
        case changes.SetDefaultBudget():
            period_limits = [change.budget.period_limit]
        case changes.UpdateOffers() if change.value is not None and change.value < MIN_OFFER_VALUE:
            raise InputError(f"value must be at least {MIN_OFFER_VALUE:g}")
    if any(limit is not None and limit < MIN_PERIOD_LIMIT for limit in period_limits):
        raise InputError(f"period_limit is in nanoepsilon, and must be at least {MIN_PERIOD_LIMIT}")


def _check_surviving_copies(state: CoordinatorState) -> None:
    """A released round is in the copies of a majority, so only the reports of a majority are sure to include it."""
    if state.recovery is None or state.grant_status != "suspended":
        return
    replica_count = max((report.replica_count for report in state.logged_time.reports.values()), default=1)
    copy_count = len(state.quotas.copy_names)
    if 2 * copy_count <= replica_count:
        raise InputError(
            f"only {copy_count} of {replica_count} replicas have reported a settings.backup from before grants "
            "were suspended, so some may be lost; start the others, or add --forfeit"
        )


def _check_holdout(state: CoordinatorState, change: changes.SetHoldout) -> None:
    """`plan_change` reports the unknown IDs."""
    offer_ids = set(change.offer_ids)
    offers = [offer for offer in state.catalogue.limit_to_campaign().offers if offer.offer_id in offer_ids]
    time_s = max(state.time_ms / 1000, state.catalogue.campaign_start_s)
    for offer in offers:
        if not offer.is_active(time_s):
            raise InputError(f"offer_id {offer.offer_id!r} is paused or outside its dates, so no holdout can serve it")
    if offers and all(offer.segments for offer in offers):
        segments = {state.accounts[each].segment for each in change.store_ids if each in state.accounts}
        if unserved := segments.difference(*(offer.segments for offer in offers)):
            listed_ids = list(change.offer_ids[:20])
            raise InputError(f"none of the holdout's offers {listed_ids} is served in segment {min(unserved)!r}")


def _check_profiles(state: CoordinatorState, change: changes.UpsertStores) -> None:
    if others := change.profiles.keys() - {enrolment.store_id for enrolment in change.stores}:
        raise InputError(f"store_id {min(others)!r} is in profiles, but not in stores")
    for store_id, profile in change.profiles.items():
        if profile.time_zone and not is_iana_name(profile.time_zone):
            raise InputError(
                f"store_id {store_id!r}: time_zone {profile.time_zone!r} is not an IANA name such as Europe/Berlin"
            )
    replaced = filter(None, map(state.accounts.get_settings, change.profiles))
    kept_count = state.get_store_index().count_tags() - sum(len(each.profile.tags) for each in replaced if each.profile)
    check_tag_count(kept_count + sum(len(profile.tags) for profile in change.profiles.values()))


def _check_tagged_offers(state: CoordinatorState, offers: list[Offer]) -> None:
    tag_lists = [offer.tags for offer in offers if offer.tags]
    _check_count("different lists of tags among the offers", len(set(tag_lists)), limits.MAX_TAG_LIST_COUNT)
    cell_count = len(tag_lists) * len(state.list_populated_segments())
    _check_count("pairs of a segment and an offer with tags", cell_count, limits.MAX_TAGGED_CELL_COUNT)


def _check_count(noun: str, count: int, limit: int) -> None:
    if count > limit:
        raise InputError(f"the change would make {count:,} {noun}, and the limit is {limit:,}")


def _check_filter(state: CoordinatorState, offer: Offer, previous: Offer) -> None:
    """Check the tags and store IDs that `previous` lacks, unless no store is enrolled yet."""
    if offer.local_end_s is not None and offer.local_end_s <= (offer.local_start_s or 0.0):
        raise InputError(
            f"offer_id {offer.offer_id!r}: local_end_s {offer.local_end_s} is not after local_start_s "
            f"{offer.local_start_s}"
        )
    if not (state.accounts and offer.has_store_limit):
        return
    if unknown := [each for each in set(offer.store_ids).difference(previous.store_ids) if each not in state.accounts]:
        raise InputError(f"offer_id {offer.offer_id!r}: store_ids: store_id {min(unknown)!r} is not enrolled")
    new_tags = [each for each in offer.tags if each not in previous.tags]
    if unknown := [each for each in new_tags if not state.get_store_index().has_tag(each)]:
        tags = list(itertools.islice(state.get_store_index().iterate_tags(), 50))
        raise InputError(f"offer_id {offer.offer_id!r}: tags: no store has the tag {unknown[0]!r}; there are {tags}")


def _check_offer(offer: Offer, previous: Offer, segments: set[str]) -> None:
    """Check what differs from `previous`. `segments` is empty before the first store is enrolled."""
    if offer.outcome_window_s > max(MAX_OUTCOME_WINDOW_S, previous.outcome_window_s):
        raise InputError(
            f"offer_id {offer.offer_id!r}: outcome_window_s exceeds the limit of {MAX_OUTCOME_WINDOW_S:.0f}"
        )
    if offer.value < min(MIN_OFFER_VALUE, previous.value):
        raise InputError(f"offer_id {offer.offer_id!r}: value must be at least {MIN_OFFER_VALUE:g}")
    if segments and (unknown := sorted(set(offer.segments) - segments - set(previous.segments))):
        raise InputError(
            f"offer_id {offer.offer_id!r}: segments: no store is in the segment {unknown[0]!r}; "
            f"there are {sorted(segments)}"
        )
