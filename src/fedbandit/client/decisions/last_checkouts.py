"""The checkouts whose decisions a terminal can still withdraw, because it got no reply in time.

A checkout's ID is "cSTREAM-NUMBER". A stream has one request at a time and ends with its first timeout, so only its
last checkout can be withdrawn.

Invariant: a withdrawn checkout has no decision, whether its request or its withdrawal arrives first.
"""

import re
from collections import OrderedDict
from collections.abc import Iterable

import msgspec

from fedbandit.client.results import Decision
from fedbandit.client.storage.event_journal import DecisionEvent
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import InputError

CHECKOUT_ID_PATTERN = re.compile(r"c[0-9a-f]{24}-[0-9]{1,18}")
MAX_STREAM_COUNT = 1_024
MAX_WITHDRAWN_COUNT = 10_000
_ROW_IDS = range(Section.FIRST_LAST_CHECKOUT, Section.FIRST_LAST_CHECKOUT + MAX_STREAM_COUNT)


class _Checkout(msgspec.Struct, frozen=True, array_like=True, gc=False):
    row_id: int
    checkout_id: str
    decision_ids: list[str]
    day: int = 0
    """On which the totals count them. Release 0.4.0 saved none."""


class LastCheckouts:
    """Not thread-safe."""

    def __init__(self, saved: Records) -> None:
        rows = saved.tables[Table.SECTIONS]
        checkouts = [decode_message(body, _Checkout) for row_id, body in rows.items() if body and row_id in _ROW_IDS]
        self._checkouts = OrderedDict((_get_stream_id(each.checkout_id), each) for each in checkouts)
        """By stream, least recently used first."""
        self._withdrawn_ids: OrderedDict[str, None] = OrderedDict()
        """Not saved, because a restart closes the connections on which their requests could still arrive."""
        self._unsaved: dict[int, _Checkout | None] = {}

    def check_request(self, checkout_id: str) -> None:
        if not CHECKOUT_ID_PATTERN.fullmatch(checkout_id):
            raise InputError(f"checkout ID {checkout_id!r:.100} does not match {CHECKOUT_ID_PATTERN.pattern}")
        last = self._checkouts.get(_get_stream_id(checkout_id))
        if checkout_id in self._withdrawn_ids or (last is not None and last.checkout_id == checkout_id):
            raise InputError(f"checkout {checkout_id} is already decided or withdrawn")

    def add_checkout(self, checkout_id: str, decisions: Iterable[Decision | DecisionEvent], day: int = 0) -> None:
        stream_id = _get_stream_id(checkout_id)
        if (previous := self._checkouts.pop(stream_id, None)) is not None:
            row_id = previous.row_id
        elif len(self._checkouts) == MAX_STREAM_COUNT:
            row_id = self._checkouts.popitem(last=False)[1].row_id
        else:
            row_id = min(set(_ROW_IDS).difference(each.row_id for each in self._checkouts.values()))
        decision_ids = [each.decision_id for each in decisions if each.decision_id is not None]
        self._checkouts[stream_id] = self._unsaved[row_id] = _Checkout(row_id, checkout_id, decision_ids, day)

    def withdraw_checkout(self, checkout_id: str) -> tuple[list[str], int]:
        """Return the IDs of its decisions, once, and their day."""
        self._withdrawn_ids[checkout_id] = None
        if len(self._withdrawn_ids) > MAX_WITHDRAWN_COUNT:
            self._withdrawn_ids.popitem(last=False)
        if (last := self._checkouts.pop(_get_stream_id(checkout_id), None)) is None:
            return [], 0
        self._unsaved[last.row_id] = None
        return last.decision_ids if last.checkout_id == checkout_id else [], last.day

    def save_state(self, unsaved: Records) -> None:
        unsaved.update_rows(Table.SECTIONS, self._unsaved)
        self._unsaved.clear()


def _get_stream_id(checkout_id: str) -> str:
    return checkout_id.partition("-")[0]
