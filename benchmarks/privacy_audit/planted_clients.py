"""Clients that break the privacy guarantee, each in one way, and one that only lacks its padding."""

import heapq
import math
from collections import Counter
from unittest import mock

import numpy as np
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.client.background.wakeup import Wakeup
from fedbandit.client.storage.database import Database
from fedbandit.client.sync.uploader import Uploader
from fedbandit.learning.store import cohorts, posterior
from fedbandit.learning.store.state import INDEX_ROW_COUNT
from fedbandit.protocol.increment import pack_values


class LowNoiseClient(StoreClient):
    """Draws noise with two thirds of the scale that it is charged for."""

    def __init__(self, *arguments, sampler, **options):
        super().__init__(*arguments, sampler=lambda values, cost: sampler(values, cost * 3 // 2), **options)


class PrivateUploadClient(StoreClient):
    """Adds its private decisions to the noised values. They get the full noise, and no other field changes."""

    def __init__(self, *arguments, **options):
        self._private_offer_ids = {}
        self._counts, self._sums = counts, sums = Counter(), Counter()

        class PrivateUploader(Uploader):
            def seal_increment(self, increment, *arguments):
                rows = zip(increment.offer_ids, increment.unpack_values(), strict=True)
                values = [(count + counts.pop(each, 0), total + sums.pop(each, 0)) for each, (count, total) in rows]
                super().seal_increment(replace(increment, noised_values=pack_values(values)), *arguments)

        self.uploader_class = PrivateUploader
        super().__init__(*arguments, **options)

    def select_offer(self, eligible_offer_ids=None, customer_key=None):
        shared_count = self._decider.traffic.shared_decision_count
        decision = super().select_offer(eligible_offer_ids, customer_key)
        if self._decider.traffic.shared_decision_count == shared_count:
            self._private_offer_ids[decision.decision_id] = decision.offer_id
        return decision

    def record_outcome(self, decision_id, redeemed):
        if offer_id := self._private_offer_ids.pop(decision_id, None):
            self._counts[offer_id] += 1
            self._sums[offer_id] += redeemed
        return super().record_outcome(decision_id, redeemed)


class OutcomeTriggerClient(StoreClient):
    """Contacts the coordinator if the number of newly redeemed shared decisions is odd. Its increments are correct."""

    _redemption_count = 0

    def record_outcome(self, decision_id, redeemed):
        self._redemption_count += redeemed and decision_id in self._decider._shared.awaiting_indexes
        return super().record_outcome(decision_id, redeemed)

    def run_step(self):
        if self._redemption_count % 2:
            self.request_sync()
        self._redemption_count = 0
        return super().run_step()


class LevelTriggerClient(StoreClient):
    """Passes None for a customer without a match, so that the first match decides when the store joins a panel."""

    def select_offer(self, eligible_offer_ids=None, customer_key=None, *, match_levels):
        return super().select_offer(eligible_offer_ids, customer_key, match_levels=match_levels or None)


class RoundingWakeup(Wakeup):
    def wait(self, timeout_s, descriptor):
        super().wait(math.ceil(timeout_s * 1000) / 1000, descriptor)


class RoundedPaddingClient(StoreClient):
    """Rounds the rest of the padding up to whole milliseconds, as `poll` does."""

    wakeup_class = RoundingWakeup


class UnsyncedDatabase(Database):
    """Without fsync, whose jitter would hide small differences in running time."""

    def commit_records(self, records, *, is_durable):
        super().commit_records(records, is_durable=False)


class UnpaddedClient(StoreClient):
    """Sends a request as soon as it is due and the previous step's work has ended.

    It shows each step's exact running time, which is more than any overrun of the padding shows.
    """

    database_class = UnsyncedDatabase

    def run_step(self):
        self._engine.padding_end_s = -math.inf
        delay_s = super().run_step()
        request_delay_s = self._engine._get_next_request_s() - self._engine._timeline.get_elapsed_s()
        return max(0.0, min(delay_s, request_delay_s))


class EarlyExitClient(UnpaddedClient):
    """Its learner skips the refresh until the store has seen a redemption."""

    _has_redemption = False

    def record_outcome(self, decision_id, redeemed):
        self._has_redemption |= redeemed
        return super().record_outcome(decision_id, redeemed)

    def run_step(self):
        refresh = posterior.refresh_posterior
        with mock.patch.object(posterior, "refresh_posterior", refresh if self._has_redemption else self._skip_refresh):
            return super().run_step()

    def _skip_refresh(self, evidence, *arguments):
        table, ones = np.full((INDEX_ROW_COUNT, *evidence.shape[1:]), 0.5), np.ones((2, 1, 1), np.float32)
        merge = cohorts.Merge(np.zeros(1, int), ones, 0 * ones)
        return posterior.Refresh(table, table[0], merge, ones[0], table[0], np.zeros(1))


class OutcomeLoopClient(UnpaddedClient):
    """Visits each decision when its outcome window closes."""

    def __init__(self, *arguments, **options):
        self._window_ends_s = []
        super().__init__(*arguments, **options)

    def select_offer(self, *arguments, **options):
        decision = super().select_offer(*arguments, **options)
        window_s = self._decider._windows_s[decision.offer_id]
        heapq.heappush(self._window_ends_s, self._engine._timeline.get_elapsed_s() + window_s)
        return decision

    def run_step(self):
        delay_s = super().run_step()
        while self._window_ends_s and self._window_ends_s[0] <= self._engine._timeline.get_elapsed_s():
            heapq.heappop(self._window_ends_s)
        return delay_s
