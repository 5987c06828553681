"""Tells a reader of the state which stores have changed, so that a change of one store costs it no scan of all."""

import itertools

from fedbandit.coordinator.state.coordinator_state import CoordinatorState


def list_changed_store_ids(state: CoordinatorState, settings_revision: int) -> list[str] | None:
    """Return the stores whose settings have changed since that revision of this epoch, or None if any may have."""
    revisions = range(settings_revision + 1, state.settings_revision + 1)
    if any(revision not in state.changed_store_ids for revision in revisions):
        return None
    return [store_id for revision in revisions for store_id in state.changed_store_ids[revision]]


class StoreChangeCursor:
    """Follows the stores' settings and first contacts. Uploads and later contacts are no changes."""

    def __init__(self) -> None:
        self._state: CoordinatorState | None = None
        self._epoch = self._settings_revision = self._contact_count = 0

    def has_changes(self, state: CoordinatorState) -> bool:
        position = (state.version.epoch, state.settings_revision, len(state.contacts))
        return state is not self._state or position != (self._epoch, self._settings_revision, self._contact_count)

    def count_new_contacts(self, state: CoordinatorState) -> int:
        return len(state.contacts) - self._contact_count

    def read_store_ids(self, state: CoordinatorState) -> list[str] | None:
        """Return the stores that have changed since the last call, or None if any may have.

        New stores are in the order of their indexes.
        """
        changed_ids = list_changed_store_ids(state, self._settings_revision)
        is_known = state is self._state and state.version.epoch == self._epoch
        new_contact_count = self.count_new_contacts(state)
        self._state, self._epoch = state, state.version.epoch
        self._settings_revision, self._contact_count = state.settings_revision, len(state.contacts)
        if not is_known or changed_ids is None:
            return None
        contacted_ids = itertools.islice(reversed(state.contacts), new_contact_count)
        return list(dict.fromkeys(itertools.chain(changed_ids, contacted_ids)))
