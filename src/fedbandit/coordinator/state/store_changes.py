"""Tells a reader of the state which stores have changed, so that a change of one store costs it no scan of all."""

import itertools

from fedbandit.coordinator.state.coordinator_state import CoordinatorState


class StoreChangeCursor:
    """Follows the stores' settings and first contacts. Uploads and later contacts are no changes."""

    def __init__(self) -> None:
        self._state: CoordinatorState | None = None
        self._epoch = self._settings_revision = self._contact_count = 0

    def has_changes(self, state: CoordinatorState) -> bool:
        position = (state.version.epoch, state.settings_revision, len(state.contacts))
        return state is not self._state or position != (self._epoch, self._settings_revision, self._contact_count)

    def read_store_ids(self, state: CoordinatorState) -> list[str] | None:
        """Return the stores that have changed since the last call, or None if any may have.

        New stores are in the order of their indexes.
        """
        revisions = range(self._settings_revision + 1, state.settings_revision + 1)
        is_known = state is self._state and state.version.epoch == self._epoch
        new_contact_count = len(state.contacts) - self._contact_count
        self._state, self._epoch = state, state.version.epoch
        self._settings_revision, self._contact_count = state.settings_revision, len(state.contacts)
        if not is_known or any(revision not in state.changed_store_ids for revision in revisions):
            return None
        changed_ids = itertools.chain.from_iterable(state.changed_store_ids[revision] for revision in revisions)
        contacted_ids = itertools.islice(reversed(state.contacts), new_contact_count)
        return list(dict.fromkeys(itertools.chain(changed_ids, contacted_ids)))
