"""Connects a store's quota balances to its requests, its commits and its learner.

Invariant: the learner never selects an offer whose private lease is used up.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import AbstractContextManager

from msgspec.structs import replace

from fedbandit.client.decisions.traffic import Traffic
from fedbandit.client.offers.views import DecodedView
from fedbandit.client.quotas.balances import QuotaBalances, Step
from fedbandit.client.results import Decision
from fedbandit.client.storage.records import Records
from fedbandit.client.timeline import Timeline
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.quotas import ReportedHolder
from fedbandit.protocol.view import KnownSections, View


class StoreQuotas:
    """The decider holds `lock` when it calls a method. The methods for the background thread take it."""

    def __init__(
        self,
        lock: AbstractContextManager[object],
        learner: StoreLearner,
        traffic: Traffic,
        timeline: Timeline,
        saved: Records,
        view: DecodedView | None,
        update_ranking: Callable[[], None],
        *,
        is_original: bool,
    ) -> None:
        """`update_ranking` calls `update_learner`, and then refreshes a learner that lacks a ranking."""
        self._update_ranking = update_ranking
        self._lock, self._learner, self._traffic, self._timeline = lock, learner, traffic, timeline
        catalogue, step = None if view is None else view.catalogue, self._describe_step(timeline.get_elapsed_s())
        self._balances = QuotaBalances(saved, catalogue, step, learner.count_redemptions, is_original=is_original)
        self._blocked_ids: set[str] = set()
        self._is_learner_outdated = self._are_shared_limits_outdated = False
        self._catalogue: Catalogue | None = None
        self._sent_holder: ReportedHolder | None = None
        self._reported_holder: ReportedHolder | None = None
        self.is_closing = False

    @property
    def shared_limits(self) -> Mapping[str, int]:
        return self._balances.shared_limits

    def set_catalogue(self, catalogue: Catalogue) -> Collection[str]:
        """Return the IDs of its capped offers. No decision may precede the next `update_learner`."""
        had_caps = bool(self._balances.capped_offers)
        self._balances.set_catalogue(catalogue)
        self._is_learner_outdated |= had_caps or bool(self._balances.capped_offers)
        return self._balances.capped_offers

    def update_learner(self) -> None:
        """The learner can then lack a ranking."""
        if self._is_learner_outdated:
            self._is_learner_outdated = False
            self._learner.set_quotas(self._balances.build_pacing_quotas())
            self._update_limits()

    def use_private_print(self, offer_id: str) -> bool:
        is_allowed = self._balances.use_private_print(offer_id)
        if not self._balances.has_private_print(offer_id):
            self._blocked_ids.add(offer_id)
            self._learner.set_blocked(offer_id, True)
        return is_allowed

    def use_shared_print(self, offer_id: str) -> bool:
        return self._balances.use_shared_print(offer_id)

    def transfer_shared_print(self, offer_id: str) -> None:
        self._balances.transfer_shared_print(offer_id)
        self._unblock_offer(offer_id)

    def record_checkout(self, decisions: Iterable[Decision]) -> None:
        self._balances.record_checkout(decisions)

    def refund_print(self, decision_id: str) -> None:
        if (offer_id := self._balances.refund_print(decision_id)) is not None:
            self._learner.remove_print(offer_id)
            self._unblock_offer(offer_id)

    def start_step(self, now_s: float) -> None:
        """For the background thread, like all that follow. Call it at the elapsed time `now_s`, which is public."""
        with self._lock:
            self._balances.start_step(self._describe_step(now_s))
            if self._are_shared_limits_outdated:
                self._are_shared_limits_outdated = False
                self._balances.update_shared_limits(self._learner.prior_values)

    def add_cursor(self, known: KnownSections, *, is_download: bool) -> KnownSections:
        """Call it for each request."""
        self._sent_holder = None
        if (holder_id := self._balances.holder_id) is None:
            return known
        if is_download:
            holder = self._traffic.describe_holder(holder_id, self._balances.generation)
            self._sent_holder = None if holder == self._reported_holder else holder
        return replace(known, quota_cursor=self._balances.cursor, quota_holder=self._sent_holder)

    def accept_view(self, catalogue: Catalogue, view: View, now_s: float) -> None:
        """`catalogue` is what the store serves of `view`."""
        self._reported_holder = None if view.lacks_quotas else self._sent_holder or self._reported_holder
        if (grant := view.quota_grant) is not None and grant.generation:
            self._reported_holder = None  # The reply has no tranche.
            if grant.generation > self._balances.generation:
                self.forfeit_quotas()
        grant = None if self._balances.holder_id is None else grant
        with self._lock:
            # A grant precedes the view with its offer, so a store claims between two capped offers too.
            if view.has_claims or (catalogue is not self._catalogue and any(each.has_cap for each in catalogue.offers)):
                self._balances.ensure_holder_id()
            self._catalogue, campaign_s = catalogue, now_s + self._timeline.campaign_offset_s
            self._is_learner_outdated |= self._balances.accept_view(catalogue, grant, view.version.epoch, campaign_s)

    def forfeit_quotas(self) -> None:
        with self._lock:
            self._balances.forfeit_quotas()
            self._is_learner_outdated = True
            self._update_limits()

    def is_renewal_due(self) -> bool:
        return self._balances.is_renewal_due(is_closing=self.is_closing)

    def prepare_leases(self, unsaved: Records, now_s: float) -> None:
        """The caller must commit `unsaved` durably and with a new marker."""
        with self._lock:
            if self.is_closing:  # No decision follows.
                self._balances.start_step(self._describe_step(now_s))
            campaign_s = now_s + self._timeline.campaign_offset_s
            self._balances.prepare_leases(unsaved, campaign_s, is_closing=self.is_closing)

    def activate_leases(self) -> bool:
        """Call it after each commit. Return True if the store has not asked for its quotas yet, and now can."""
        previous_id = self._balances.holder_id
        with self._lock:
            if self._balances.activate_leases() and not self.is_closing:
                if self._balances.may_unblock_many and self._balances.capped_offers:
                    # Unblocking many offers in a ranking would take a time that shows how many were used up.
                    self._learner.set_quotas({})
                    self._blocked_ids, self._is_learner_outdated = set(), True
                    self._update_ranking()
                else:
                    self._update_limits()
                self._balances.may_unblock_many = False
        return self._balances.holder_id != previous_id

    def _unblock_offer(self, offer_id: str) -> None:
        if offer_id in self._blocked_ids:
            self._blocked_ids.remove(offer_id)
            self._learner.set_blocked(offer_id, False)

    def _describe_step(self, now_s: float) -> Step:
        clock, campaign_s = self._timeline.clock, now_s + self._timeline.campaign_offset_s
        return Step(self._traffic.checkout_count, clock.to_real_s(now_s), campaign_s, clock.scale)

    def _update_limits(self) -> None:
        balances, self._are_shared_limits_outdated = self._balances, True
        blocked_ids = {each for each in balances.capped_offers if not balances.has_private_print(each)}
        for offer_id in sorted(blocked_ids ^ self._blocked_ids):
            self._learner.set_blocked(offer_id, offer_id in blocked_ids)
        self._blocked_ids = blocked_ids
