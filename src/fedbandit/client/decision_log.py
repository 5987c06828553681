"""An optional local log of decisions and outcomes, as JSON lines. It holds no customer keys."""

import os
from collections import deque
from pathlib import Path

import msgspec

from fedbandit.client.arguments import JSON_ENCODER

MAX_BUFFERED_EVENT_COUNT = 1_000_000


class _DecisionEvent(msgspec.Struct, tag_field="event", tag="decision", gc=False):
    time_s: float
    decision_id: str | None
    offer_id: str | None
    is_shared: bool


class _OutcomeEvent(msgspec.Struct, tag_field="event", tag="outcome", gc=False):
    time_s: float
    decision_id: str
    redeemed: bool


class DecisionLog:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._events: deque[_DecisionEvent | _OutcomeEvent] = deque(maxlen=MAX_BUFFERED_EVENT_COUNT)
        self.error: str | None = None

    def add_decision(self, time_s: float, decision_id: str | None, offer_id: str | None, is_shared: bool) -> None:
        self._events.append(_DecisionEvent(time_s, decision_id, offer_id, is_shared))

    def add_outcome(self, time_s: float, decision_id: str, redeemed: bool) -> None:
        self._events.append(_OutcomeEvent(time_s, decision_id, bool(redeemed)))

    def write_events(self) -> None:
        """Open the file for each write, so that it can be rotated. Events that cannot be written are dropped."""
        events = [self._events.popleft() for _ in range(len(self._events))]
        if not events:
            return
        try:
            with open(self._path, "ab", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
                file.write(JSON_ENCODER.encode_lines(events))
            self.error = None
        except OSError as error:
            self.error = f"cannot write the decision log {self._path}: {error.strerror}"
