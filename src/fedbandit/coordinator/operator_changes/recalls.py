"""The offers or the store that a recall names. Each function takes a change for which `is_recall` is True."""

from collections.abc import Callable

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change

_GROUPS: dict[type[changes.OperatorChange], str] = {
    changes.UpdateOffers: "is_paused",
    changes.RetireOffers: "listing",
    changes.SetStoreToken: "token",
    changes.SetExcluded: "exclusion",
}


def is_offer_recall(recall: Change) -> bool:
    return isinstance(recall, changes.UpdateOffers | changes.RetireOffers)


def list_recalled_ids(recall: Change) -> tuple[str, ...]:
    if isinstance(recall, changes.UpdateOffers | changes.RetireOffers):
        return recall.offer_ids
    assert isinstance(recall, changes.SetStoreToken | changes.SetExcluded)
    return (recall.store_id,)


def filter_recall(recall: Change, is_kept: Callable[[str, str], bool]) -> Change | None:
    """Return `recall` with the IDs that `is_kept` accepts, or None without any.

    `is_kept` gets the group of `late_settings.list_writes` that `recall` sets, and an ID.
    """
    kept_ids = tuple(each for each in list_recalled_ids(recall) if is_kept(_GROUPS[type(recall)], each))
    if not kept_ids:
        return None
    is_list = isinstance(recall, changes.UpdateOffers | changes.RetireOffers)
    return replace(recall, offer_ids=kept_ids) if is_list else recall
