"""The stores that a change of their URLs could strand, because they are offline and do not learn the new ones."""

from collections.abc import Iterator

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, Consequence, format_ids
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue

OFFLINE_MS = 3_600_000
"""Four times the longest hold."""


def list_address_consequences(state: CoordinatorState, change: Change, catalogue: Catalogue) -> Iterator[Consequence]:
    is_removal = isinstance(change, changes.SetGateway) and change.gateway is None
    if not (is_removal or isinstance(change, changes.SetStoreUrls)):
        return
    store_ids = [
        account.store_id
        for account in state.accounts.settings
        if account.token_hash is not None
        and (contact := state.contacts.get(account.store_id)) is not None
        and contact.time_ms < state.time_ms - OFFLINE_MS
    ]
    if store_ids:
        yield Consequence(
            f"Stores that have been offline for an hour, and learn the addresses only when they return: "
            f"{format_ids(store_ids)}. Until then, keep one of their URLs working, or give them a new store.toml."
        )
