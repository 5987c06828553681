"""Bounds the time in which a round builds catalogues and patches.

After a change, that takes milliseconds for each segment, and one round can have requests from all. Those for which
it has no time are answered first in the next round, so that the other stores and the replica's ticks go on.
"""

import time
from collections.abc import Callable

from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.view import KnownSections

MAX_BUILD_S = 0.1


class RoundBudget:
    def __init__(self, get_round_count: Callable[[], int]) -> None:
        self._get_round_count = get_round_count
        self._round_count, self._end_s = -1, 0.0

    def must_defer(self, state: CoordinatorState, account: Account, known: KnownSections) -> bool:
        """Never for the round's first request that needs such work."""
        if store_api.has_prepared_sections(state, account, known):
            return False
        if self._round_count != (round_count := self._get_round_count()):
            self._round_count, self._end_s = round_count, time.monotonic() + MAX_BUILD_S
            return False
        return time.monotonic() >= self._end_s
