"""Every conversion of what an earlier release stored on a store's or a terminal's machine.

A release upgraded a file's schema at its first write, but each record only when it next changed. So the migrations of
all versions run at each start, and each recognizes its records by their shape. They are frozen with the layouts that
they name, and depend on no later one.
"""

import struct
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from fedbandit.client.agent.api import Report
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import Ledger
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import extract_released_model

_Row = list[Any]


@dataclass(frozen=True)
class MigrationContext:
    config: StoreConfig
    read_increment_rows: Callable[[], Iterable[bytes]]
    """Yields `Table.INCREMENTS`, which a start does not load, in ascending order."""


def _add_accounts(saved: Records, changes: Records, context: MigrationContext) -> None:
    """Release 0.1.0 kept no keys, so its cost is common to every account."""
    row = saved.decode_section(Section.ACCOUNT, _Row)
    if row is None or len(row) > 4:
        return
    lifetime_cost, period_cost, _, ledger = saved.decode_section(Section.ACCOUNT, _Account3) or _Account3()
    ledger_period_index = (0 if ledger is None else ledger.period_index) if period_cost else None
    sealed_cost = lifetime_cost if context.config.privacy.renew_every_days is None else period_cost
    added = [True, period_cost, 0, 0, lifetime_cost - period_cost, ledger_period_index, sealed_cost]
    changes.put_section(Section.ACCOUNT, [*row, *added])


class _Account3(NamedTuple):
    lifetime_cost: int = 0
    period_cost: int = 0
    period_start_s: float = 0.0
    ledger: Ledger | None = None


def _add_explained_cost(saved: Records, changes: Records, context: MigrationContext) -> None:
    """A ledger has shown every cost that release 0.1.0 charged, except that of an increment without a grant."""
    row = saved.decode_section(Section.UPLOADER, _Row)
    if row is None or len(row) > 4:
        return
    cost, sequence = (saved.decode_section(Section.ACCOUNT, _Row) or [0])[0], row[1]
    for body in context.read_increment_rows():
        increment_sequence, _, increment_cost, _, _, state, *_ = decode_message(body, _Row)
        if state == "sealed":
            cost, sequence = cost - increment_cost, increment_sequence - 1
    changes.put_section(Section.UPLOADER, [*row, cost, sequence])


def _extract_model(saved: Records, changes: Records, context: MigrationContext) -> None:
    """Release 0.1.0 saved the model together with the segment's totals."""
    if (estimates := saved.decode_section(Section.ESTIMATES, bytes)) is not None:
        if estimates and saved.decode_section(Section.MODEL, bytes) is None:
            changes.put_section(Section.MODEL, extract_released_model(estimates))
        changes.delete_row(Table.SECTIONS, Section.ESTIMATES)


class _LearnerSave3(NamedTuple):
    save_count: int = 0
    time_s: float = 0.0
    watermarks_s: dict[str, float] | None = None
    """By prefix, the time since a block's start up to which its windows were closed."""


class _Block3(msgspec.Struct, array_like=True):
    row_id: int
    prefix: str
    start_s: float
    end_s: float
    entries: bytes
    states: bytes
    learned_states: bytes | None = None
    learner_save_count: int = 0


def _convert_blocks(saved: Records, changes: Records, context: MigrationContext) -> None:
    """The entries of release 0.1.0 hold the ends of windows, and not the times of decisions.

    It held some outcomes back from the learner until their windows closed. They become unlearned.
    """
    save = saved.decode_section(Section.LEARNER_SAVE, _LearnerSave3)
    if save is None or save.watermarks_s is None:
        return
    entry, pending, held_redeemed = struct.Struct("<Hf"), 1, 3
    end_holds = bytes.maketrans(bytes([2, held_redeemed]), bytes([4, 5]))
    encoded = saved.decode_section(Section.CATALOGUE, bytes)
    catalogue = context.config.catalogue if encoded is None else decode_message(encoded, Catalogue)
    codes = (saved.decode_section(Section.OFFER_CODES, _Row) or [{}])[0]
    windows_s = {codes.get(each.offer_id): each.outcome_window_s for each in catalogue.offers}
    for block in saved.decode_rows(Table.DECISION_BLOCKS, _Block3):
        entries = list(entry.iter_unpack(block.entries))
        watermark_s = save.watermarks_s.get(block.prefix, (save.time_s - block.start_s) // 1.0)
        is_learned = block.learned_states is None or block.learner_save_count < save.save_count
        learned = bytes(
            pending if state == held_redeemed and end_s >= watermark_s else state
            for state, (_, end_s) in zip(
                block.states if is_learned else block.learned_states or b"", entries, strict=False
            )
        )
        block.learned_states, block.learner_save_count = learned.translate(end_holds), save.save_count
        block.states = block.states.translate(end_holds)
        block.entries = b"".join(
            entry.pack(code, max(end_s - windows_s.get(code, 0.0), 0.0)) for code, end_s in entries
        )
        changes.put_row(Table.DECISION_BLOCKS, block.row_id, block)
    changes.put_section(Section.LEARNER_SAVE, [save.save_count])


def _add_last_keyed_checkout(saved: Records, changes: Records, context: MigrationContext) -> None:
    """Up to release 0.2.0, the last checkout counts as keyed if any was."""
    row = saved.decode_section(Section.TRAFFIC, _Row)
    if row is not None and len(row) <= 8:
        changes.put_section(Section.TRAFFIC, [*row, *[0] * (8 - len(row)), row[0]])


def _extend_quota_rows(saved: Records, changes: Records, context: MigrationContext) -> None:
    """Release 0.4.0 counted all of the learner's redemptions against a quota, as the added zeros do."""
    row = saved.decode_section(Section.QUOTAS, _Row)
    if row is not None and len(row) <= 4:
        old_size, new_size = 89, 210
        rows = (row[3][start : start + old_size] for start in range(0, len(row[3]), old_size))
        changes.put_section(Section.QUOTAS, [*row[:3], b"".join(each.ljust(new_size, b"\0") for each in rows), 0, []])


class FormatVersion(NamedTuple):
    tables: tuple[Table, ...]
    migrations: tuple[Callable[[Records, Records, MigrationContext], None], ...] = ()
    """For records that were written in this version. The learner and the planner convert their own states."""


_FIRST_TABLES = (Table.SECTIONS, Table.DECISION_BLOCKS, Table.SHARED_DECISIONS, Table.INCREMENTS)
_LATER_TABLES = (*_FIRST_TABLES, Table.KEPT_OUTCOMES, Table.KEY_CHARGES)
FORMAT_VERSIONS = {
    0: FormatVersion(()),
    3: FormatVersion(_FIRST_TABLES, (_add_accounts, _add_explained_cost, _extract_model, _convert_blocks)),
    4: FormatVersion(_LATER_TABLES, (_add_last_keyed_checkout,)),
    5: FormatVersion(_LATER_TABLES, (_extend_quota_rows,)),
    6: FormatVersion(_LATER_TABLES),
}
"""Of `store.sqlite3`. Version 0 is a new file, 3 is release 0.1.0's, and 4 that of 0.2.0 and 0.3.0.
Version 5 has the tables of 4, with catalogues, learners and plans that those releases would report as damage.
Version 6 is release 0.5.0's, whose records 0.4.0 would misread."""
FORMAT_VERSION = max(FORMAT_VERSIONS)


def migrate_records(saved: Records, context: MigrationContext) -> Records:
    """Convert `saved` in place, and return the changed rows, which must be committed together or not at all."""
    changes = Records()
    for version in FORMAT_VERSIONS.values():
        for migrate in version.migrations:
            migrate(saved, changes, context)
    saved.apply_changes(changes)
    return changes


def list_new_tables(version: int) -> list[Table]:
    """Return the tables that a file of `version` lacks."""
    return [table for table in Table if version not in FORMAT_VERSIONS or table not in FORMAT_VERSIONS[version].tables]


class _TerminalState1(msgspec.Struct):
    reports: list[Report] = []


def extract_terminal_reports(state: bytes) -> list[Report]:
    """Format version 1 of a terminal's file kept the queue in the row of the ranking."""
    return decode_message(state, _TerminalState1).reports
