"""Collects what the stores' requests show for a replica's next tick, and applies that to the state's contacts.

Invariant: a store's `catalogue_tag` is that of its last request that any replica has reported, in whatever order the
reports are logged, and never from before a change of that store. Between two ticks, a confirmation counts as the last.
"""

import struct

import numpy as np
from msgspec.structs import asdict, replace

from fedbandit.coordinator.state.commands import ContactBlock, ContactUpdate, ReportContacts, Tick
from fedbandit.coordinator.state.coordinator_state import Contact, CoordinatorState
from fedbandit.learning.arrays import IndexArray

INDEX_PAIR = struct.Struct("<II")
"""A store's index, and an index into `ContactBlock.updates`."""


class ContactRecorder:
    def __init__(self) -> None:
        self._epoch = 0
        self._update_indexes: dict[tuple[ContactUpdate, int, int], int] = {}
        self._index_pairs = bytearray()

    def add_update(self, state: CoordinatorState, update: ContactUpdate) -> int:
        """Return its index, which is valid until the next `take_report`."""
        if self._epoch != state.version.epoch:
            self.take_report()
            self._epoch = state.version.epoch
        key = update, state.catalogue_revision, state.logged_time.tick_count
        return self._update_indexes.setdefault(key, len(self._update_indexes))

    def add_contact(self, state: CoordinatorState, store_index: int, update: ContactUpdate) -> None:
        update_index = self.add_update(state, update)
        self._index_pairs += INDEX_PAIR.pack(store_index, update_index)

    def add_contacts(self, store_indexes: IndexArray, update_indexes: IndexArray) -> None:
        self._index_pairs += np.column_stack([store_indexes, update_indexes]).astype("<u4").tobytes()

    def take_report(self) -> ReportContacts | None:
        keys, index_pairs = self._update_indexes, bytes(self._index_pairs)
        self._update_indexes, self._index_pairs = {}, bytearray()
        block = ContactBlock(self._epoch, tuple(key[0] for key in keys), index_pairs)
        return ReportContacts(block, tuple(key[1:] for key in keys)) if index_pairs else None

    def take_block(self) -> ContactBlock | None:
        return None if (report := self.take_report()) is None else report.block


def apply_contact_report(state: CoordinatorState, report: ReportContacts) -> None:
    if report.block.epoch != state.version.epoch:
        return
    contacts, time_ms, tick_count, changes = state.contacts, state.time_ms, state.logged_time.tick_count, []
    first = Contact(time_ms, 0, first_time_ms=time_ms, catalogue_tag=b"", tag_revision=state.store_revision)
    for update, observation in zip(report.block.updates, report.observations, strict=True):
        fields = {name: value for name, value in asdict(update).items() if value is not None}
        tag = fields.pop("catalogue_tag")
        fields |= {"time_ms": time_ms} if fields.pop("is_served") else {}
        tag_fields = {"catalogue_tag": tag, "tag_revision": observation[0], "tag_tick_count": observation[1]}
        tag_fields |= {"confirmed_revision": observation[0]} if tag else {}
        changes.append((first if update.is_served else None, (*observation, bool(tag)), fields, fields | tag_fields))
    store_ids = state.accounts.store_ids
    for store_index, update_index in INDEX_PAIR.iter_unpack(report.block.index_pairs):
        store_id, (default, order, fields, all_fields) = store_ids[store_index], changes[update_index]
        if (previous := contacts.get(store_id, default)) is not None:
            count = previous.tag_tick_count if previous.tag_tick_count <= tick_count else 0  # Of an earlier epoch.
            is_last = order >= (previous.tag_revision, count, bool(previous.catalogue_tag))
            contacts[store_id] = replace(previous, **(all_fields if is_last else fields))


def apply_contacts(state: CoordinatorState, tick: Tick) -> None:
    contacts, time_ms = state.contacts, state.time_ms
    served_fields = {"time_ms": time_ms, "catalogue_revision": tick.catalogue_revision}
    first = Contact(time_ms, tick.catalogue_revision, first_time_ms=time_ms if state.keeps_store_history else 0)
    for store_id in tick.contacted_store_ids:
        contacts[store_id] = replace(contacts.get(store_id, first), **served_fields)
    for name, values, other_fields in (
        ("catalogue_tag", tick.new_catalogue_tags or {}, {"tag_revision": state.catalogue_revision}),
        ("is_budget_exhausted", tick.new_exhaustion_flags, {}),
        ("client_version", tick.new_client_versions, {}),
        ("own_budget", tick.new_own_budgets, {}),
    ):
        for store_id, value in values.items():
            if (previous := contacts.get(store_id)) is not None:
                contacts[store_id] = replace(previous, **{name: value}, **other_fields)
    if tick.contacts is None or tick.contacts.epoch != state.version.epoch:
        return
    changes = []
    for update in tick.contacts.updates:
        fields = {name: value for name, value in asdict(update).items() if value is not None}
        fields |= {"tag_revision": state.catalogue_revision} | (served_fields if fields.pop("is_served") else {})
        changes.append((first if update.is_served else None, fields))
    store_ids = state.accounts.store_ids
    for store_index, update_index in INDEX_PAIR.iter_unpack(tick.contacts.index_pairs):
        store_id, (default, fields) = store_ids[store_index], changes[update_index]
        if (previous := contacts.get(store_id, default)) is not None:
            contacts[store_id] = replace(previous, **fields)
