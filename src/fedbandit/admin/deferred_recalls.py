"""The command line's part of `coordinator.restore.deferred_recalls`."""

import secrets
from typing import NoReturn

from fedbandit.admin.client import AdminClient
from fedbandit.admin.health import probe_replicas
from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.deferred_recalls import BLOCKLIST_ADVICE
from fedbandit.coordinator.serving.witnesses import ROLLBACK_TEXT
from fedbandit.protocol.errors import RecallDeferredError
from fedbandit.protocol.refusals import Refusal, RefusalCode


def defer_recall(records: ChangeRecords | None, change: changes.Change, user: str | None) -> NoReturn:
    """Without `records`, the replicas must have logged `change`."""
    source = "on a replica's present host"
    if records is not None:
        records.add_change(secrets.token_hex(16), records.find_last_position(), change, user, is_deferred=True)
        source = f"with --changes {records.path}, or a copy of it made from now on"
    raise RecallDeferredError(
        "Recorded, but NOT in effect: the cluster was rolled back, so it confirms nothing, and no store has this "
        "change. To put it in effect, stop all replicas, and run `fedbandit replicas force-start` or "
        f"`fedbandit backup restore` {source}. {BLOCKLIST_ADVICE}"
    )


def is_refused_by_rollback(
    client: AdminClient, records: ChangeRecords, change: changes.Change, refusal: Refusal
) -> bool:
    """A log that was rolled back can lack the offer, the store or the admin token."""
    is_token_unknown = refusal.code is RefusalCode.UNAUTHENTICATED and client.config.user is None
    if not (changes.is_recall(change) and (is_token_unknown or refusal.code is RefusalCode.MALFORMED)):
        return False
    details = (report.status.detail if report.status else report.error or "" for report in probe_replicas(client))
    return any(ROLLBACK_TEXT in detail for detail in details) and _has_recorded_ids(records, change)


def _has_recorded_ids(records: ChangeRecords, change: changes.Change) -> bool:
    """A misspelt ID is still refused."""
    copies, recorded = records.list_settings(None), [record.change for record in records.list_changes()]
    if isinstance(change, changes.UpdateOffers | changes.RetireOffers):
        offer_lists = [each.offers for each in recorded if isinstance(each, changes.UpsertOffers)]
        offer_lists += (copy.catalogue.offers for copy in copies)
        return {offer.offer_id for offers in offer_lists for offer in offers}.issuperset(change.offer_ids)
    assert isinstance(change, changes.SetStoreToken | changes.SetExcluded)
    store_ids = {store.store_id for each in recorded if isinstance(each, changes.UpsertStores) for store in each.stores}
    return change.store_id in store_ids.union(account.store_id for copy in copies for account in copy.accounts)
