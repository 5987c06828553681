"""The command line's part of `coordinator.restore.deferred_recalls`.

Invariant: a recall is recorded only after a replica has authenticated and authorized it.
"""

import contextlib
import secrets
from collections.abc import Callable
from typing import NoReturn

from fedbandit.admin.client import AdminClient, AdminRefusedError
from fedbandit.admin.health import probe_replicas
from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.recalls import filter_recall, is_offer_recall, list_recalled_ids
from fedbandit.coordinator.restore.deferred_recalls import BLOCKLIST_ADVICE, derive_deferred_id
from fedbandit.coordinator.serving.witnesses import ROLLBACK_TEXT
from fedbandit.protocol.errors import InputError, RecallDeferredError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError

MAX_LISTED_ID_COUNT = 20
_REPETITION_ADVICE = f"Repeat the command after an admin has run `fedbandit replicas force-start`. {BLOCKLIST_ADVICE}"


def defer_recall(
    client: AdminClient,
    records: ChangeRecords | None,
    change: changes.Change,
    command_id: str,
    position: changes.ChangePosition,
) -> NoReturn:
    """Without `records`, the replicas must have logged `change`. With them, a misspelt ID raises `InputError`."""
    source = "on a replica's present host"
    if records is not None:
        position = max(records.find_last_position(), position)
        records.add_change(derive_deferred_id(command_id), position, change, client.config.user, is_deferred=True)
        source = f"with --changes {records.path}, or a copy of it made from now on"
    if (unknown_ids := _list_unknown_ids(client, change)) and records is not None:
        unknown_ids -= _list_recorded_ids(records, change)
    message = (
        "Recorded, but NOT in effect: the cluster was rolled back, so it confirms nothing, and no store has this "
        "change. To put it in effect, stop all replicas, and run `fedbandit replicas force-start` or "
        f"`fedbandit backup restore` {source}. {BLOCKLIST_ADVICE}"
    )
    if unknown_ids:
        message += f" Check the spelling of {_format_ids(unknown_ids)}, which the rolled-back log lacks."
    raise InputError(message) if unknown_ids and records is not None else RecallDeferredError(message)


def handle_refused_recall(
    client: AdminClient,
    records: ChangeRecords | None,
    change: changes.Change,
    refusal: Refusal,
    apply_change: Callable[[changes.Change], object],
) -> None:
    """Return only if no rollback explains `refusal`.

    A log that was rolled back can lack the token. Before cluster version 6, it also refuses the IDs that it lacks.
    """
    if refusal.code not in (RefusalCode.UNAUTHENTICATED, RefusalCode.MALFORMED) or not _is_rolled_back(client):
        return
    if refusal.code is RefusalCode.UNAUTHENTICATED:
        message = (
            "nothing was changed: the cluster was rolled back, and its log lacks this token. A token from before "
            f"the replica's image still works. {_REPETITION_ADVICE}"
        )
        raise AdminRefusedError(Refusal(refusal.code, message))
    if not (unknown_ids := _list_unknown_ids(client, change)):
        return
    if records is not None:
        defer_recall(client, records, change, secrets.token_hex(16), client.get_position())
    outcome = "Nothing was changed"
    if (known_recall := filter_recall(change, lambda _, key: key not in unknown_ids)) is not None:
        with contextlib.suppress(RecallDeferredError):
            apply_change(known_recall)
        outcome = "The other offers are recorded, but NOT in effect"
    raise InputError(
        f"the cluster was rolled back, and its log lacks {_format_ids(unknown_ids)}. {outcome}. {_REPETITION_ADVICE}"
    )


def _is_rolled_back(client: AdminClient) -> bool:
    details = (report.status.detail if report.status else report.error or "" for report in probe_replicas(client))
    return any(ROLLBACK_TEXT in detail for detail in details)


def _format_ids(ids: set[str]) -> str:
    return ", ".join(map(repr, sorted(ids)[:MAX_LISTED_ID_COUNT]))


def _list_unknown_ids(client: AdminClient, change: changes.Change) -> set[str]:
    ids = list_recalled_ids(change)
    if is_offer_recall(change):
        return set(ids).difference(offer.offer_id for offer in client.get_catalogue().offers)
    try:
        client.get_store(ids[0])
    except RefusedError as error:
        if error.refusal.code is not RefusalCode.NOT_FOUND:
            raise
        return set(ids)
    return set()


def _list_recorded_ids(records: ChangeRecords, change: changes.Change) -> set[str]:
    """Return the offer IDs or the store IDs in `records`, whichever `change` names."""
    copies, recorded = records.list_settings(None), [record.change for record in records.list_changes()]
    if is_offer_recall(change):
        offer_lists = [each.offers for each in recorded if isinstance(each, changes.UpsertOffers)]
        offer_lists += (copy.catalogue.offers for copy in copies)
        return {offer.offer_id for offers in offer_lists for offer in offers}
    store_ids = {store.store_id for each in recorded if isinstance(each, changes.UpsertStores) for store in each.stores}
    return store_ids.union(account.store_id for copy in copies for account in copy.accounts)
