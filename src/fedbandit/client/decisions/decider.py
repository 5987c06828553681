"""The decision path: everything that `select_offer` and `record_outcome` touch, under one lock and without I/O.

Invariant: the planner is asked once for each checkout that could contribute. That depends on the customer key and the
budget, never on eligibility or on a match level, and the planner is told nothing but public information.
"""

import itertools
import math
import random
import threading
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC

from fedbandit.client.arguments import Checkout, ClosedError, get_match_level
from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import KeptOutcomes
from fedbandit.client.decisions.decision_log import DecisionLog
from fedbandit.client.decisions.last_checkouts import LastCheckouts
from fedbandit.client.decisions.offer_codes import OfferCodes
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.decisions.open_decisions import OFFLINE_RETENTION_S, OpenDecisions
from fedbandit.client.decisions.shared_decisions import SharedDecision, SharedDecisions
from fedbandit.client.decisions.traffic import Traffic
from fedbandit.client.offers.blocklist import Blocklist
from fedbandit.client.offers.payloads import Payloads
from fedbandit.client.offers.terminal_ranking import TerminalRanking
from fedbandit.client.offers.views import DecodedView, LatestCatalogue
from fedbandit.client.offers.withholding import Withholding, restrict_catalogue
from fedbandit.client.quotas.store_quotas import StoreQuotas
from fedbandit.client.results import AllowedOffers, Decision, OutcomeResult, RankedOffer
from fedbandit.client.storage.event_journal import DecisionEvent, Event, EventJournal, OutcomeEvent, WithdrawalEvent
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.client.timeline import Timeline
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.planner import Discard, Seal, SharingStatus, StorePlanner
from fedbandit.learning.store.refresh_job import RefreshJob
from fedbandit.learning.view.model import SegmentModel
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.limits import NO_MATCH_LEVEL
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile, load_time_zone
from fedbandit.protocol.view import ViewVersion

MIN_OUTCOME_WINDOW_REAL_S = 0.1
"""Gives an immediate outcome the time to be reported when an offer's window is 0."""
LEARNER_SAVE_INTERVAL_REAL_S = 60.0
LEARNER_SAVE_REAL_S_PER_OFFER, MAX_LEARNER_SAVE_REAL_S = 3.0, 1_800.0
"""A larger learner is saved less often, which bounds the bytes written. A restart replays the decisions since then."""
TOTALS_MERGE_INTERVAL_REAL_S = 120.0
"""Each snapshot rewrites the counts since the last merge, and each merge those of the whole day."""
# Looking up an enum's member takes 2% of a decision.
_RECORDED, _UNKNOWN = OutcomeResult.RECORDED, OutcomeResult.UNKNOWN


class Decider:
    """Thread-safe. `now_s` is elapsed time."""

    # Above 30 attributes, CPython gives each instance a dictionary. Its look-ups take 5% of a decision.
    __slots__ = (
        "_accountant",
        "_active_since_s",
        "_active_until_s",
        "_all_windows_s",
        "_applied",
        "_blocklist",
        "_capped_offers",
        "_decision_log",
        "_events",
        "_fixed_ids",
        "_has_levels",
        "_holdout_random",
        "_initial_catalogue",
        "_is_closed",
        "_is_holdout",
        "_is_masking",
        "_journal",
        "_kept",
        "_keyless_count",
        "_last_checkouts",
        "_latest_catalogue",
        "_learner",
        "_lock",
        "_max_window_s",
        "_min_window_s",
        "_next_learner_save_s", "_next_totals_merge_s",
        "_offer_codes",
        "_offers",
        "_open",
        "_payloads",
        "_planned_checkout_count",
        "_planner",
        "_public_ranking",
        "_refresh_job",
        "_restricted_catalogue",
        "_saved_checkout_count",
        "_saved_plan",
        "_shared",
        "_shared_level",
        "_store_tag",
        "_timeline",
        "_uncapped_ranking",
        "_unspent_count",
        "_uses_existing_system",
        "_windows_s",
        "_withholding",
        "max_receipt_offer_count",
        "offers_revision",
        "quotas",
        "recall_version",
        "traffic",
        "view",
    )  # fmt: skip

    def __init__(
        self,
        *,
        store_id: str,
        catalogue: Catalogue,
        time_zone: str,
        view: DecodedView | None,
        planner: StorePlanner,
        timeline: Timeline,
        accountant: Accountant,
        saved: Records,
        is_original: bool,
        is_masking: bool,
        blocklist: Blocklist,
        decision_log: DecisionLog | None,
        journal: EventJournal,
    ) -> None:
        self._lock = threading.RLock()
        """Reentrant for a signal handler, which can run within a call."""
        self._is_closed = False
        self._refresh_job: RefreshJob | None = None
        self._planner, self._is_masking, self._has_levels = planner, is_masking, False
        self._timeline = timeline
        self._accountant = accountant
        self._decision_log = decision_log
        self._journal, self._events = journal, journal.events
        self._initial_catalogue = catalogue.limit_to_profile(store_id, EMPTY_PROFILE)
        self._blocklist = blocklist
        self.recall_version: ViewVersion | None = None
        self._latest_catalogue: LatestCatalogue | None = None
        self._min_window_s = MIN_OUTCOME_WINDOW_REAL_S * timeline.clock.scale
        self._next_learner_save_s = self._next_totals_merge_s = -math.inf
        self._saved_plan = b""
        learner_state = saved.decode_section(Section.LEARNER, bytes)
        self._learner = StoreLearner.load(learner_state) if learner_state else StoreLearner(timeline.get_campaign_s())
        self.traffic = saved.decode_section(Section.TRAFFIC, Traffic) or Traffic()
        self._saved_checkout_count = self.traffic.checkout_count
        self._holdout_random = random.Random(f"{store_id}/{self.traffic.checkout_count}")
        self.view = view
        self.quotas = StoreQuotas(
            self._lock,
            self._learner,
            self.traffic,
            timeline,
            saved,
            view,
            self._update_ranking,
            is_original=is_original,
        )
        self._offer_codes = OfferCodes(saved)
        self._keyless_count = self._unspent_count = 0
        self._shared_level: int | None = None
        self._planned_checkout_count = self.traffic.checkout_count
        self._store_tag = compute_store_tag(store_id)
        self._applied: tuple[Catalogue, SegmentModel | None] | None = None
        self.offers_revision = 0
        """Rises whenever the active offers or their ends may have changed, which does not always take a new view."""
        self._set_offers(timeline.get_campaign_s())  # Without a refresh, so that replayed decisions keep their bucket.
        self._open = OpenDecisions(self._learner, self._offer_codes, self._all_windows_s, saved, self._store_tag)
        self._kept = KeptOutcomes(saved)
        self._last_checkouts = LastCheckouts(saved)
        self.max_receipt_offer_count = 1
        self._shared = SharedDecisions(saved, is_unsealed=is_original)
        self._open.campaign_offset_s = timeline.saved_offset_s
        self._set_time_zone(time_zone if view is None else view.profile.time_zone)
        self._count_earlier_outcomes()
        self._replay_events()
        self._update_offers(timeline.get_campaign_s())
        if len(self._shared) < len(saved.tables[Table.SHARED_DECISIONS]):
            planner.cancel_plan()

    @property
    def plan_cost(self) -> int:
        return self._planner.cost

    @property
    def can_download_early(self) -> bool:
        return self._planner.can_download_early

    @property
    def next_plan_event_s(self) -> float:
        return self._planner.next_event_s - self._timeline.campaign_offset_s

    @property
    def unsealed_count(self) -> int:
        return len(self._shared)

    @property
    def late_redemption_count(self) -> int:
        return self._open.late_redemption_count

    @property
    def learner_offer_count(self) -> int:
        """Includes the retired offers that keep their evidence."""
        return len(self._learner.ranking.columns)

    @property
    def max_window_s(self) -> float:
        return self._max_window_s

    def select_offer(self, checkout: Checkout) -> Decision:
        with self._lock:
            now_s, checkout_id = self._timeline.get_elapsed_s(), checkout.checkout_id
            decision = self._decide_checkout(checkout, now_s)
            offer_id, levels = decision.offer_id, checkout.match_levels
            level = NO_MATCH_LEVEL if levels is None else get_match_level(levels, offer_id)
            counts = self._open.totals.take_new_counts()
            self._events.append(DecisionEvent(now_s, decision.decision_id, offer_id, checkout_id, level, 0.0, counts))
            if checkout_id is not None:
                self._last_checkouts.add_checkout(checkout_id, [decision], self._open.find_day(now_s))
                self.quotas.record_checkout([decision])
            if self._is_closed:  # By a signal handler, whose snapshot may lack the decision.
                raise ClosedError
            return decision

    def select_offers(self, count: int, checkout: Checkout) -> list[Decision]:
        """Only the first decision can be shared. Its companions then follow the view's prior instead of the learner.

        A coupon competes with the others on its receipt. If the learner chose those, one customer's outcome could
        change many shared outcomes. The use of a quota could too, so those companions have no cap.
        """
        with self._lock:
            now_s, checkout_id = self._timeline.get_elapsed_s(), checkout.checkout_id
            first = self._decide_checkout(checkout, now_s)
            self.max_receipt_offer_count = max(self.max_receipt_offer_count, count)
            is_shared = first.decision_id in self._shared.awaiting_indexes
            candidates = dict.fromkeys(self._uncapped_ranking if is_shared else self._public_ranking)
            if checkout.eligible_offer_ids is not None:
                candidates = {each: None for each in candidates if each in checkout.eligible_offer_ids}
            offer_id, decisions, levels = first.offer_id, [first], checkout.match_levels
            for _ in range(count - 1):  # Also without candidates, so that no block's size depends on eligibility.
                candidates.pop(offer_id or "", None)
                offer_id = next(iter(candidates), None) if is_shared else self._select_private_offer(candidates, levels)
                decisions.append(self._add_decision(offer_id, now_s, False, levels))
            counts, events = self._open.totals.take_new_counts(), []
            for each in decisions:  # They enter the journal together, so the first has all of their counts.
                level = get_match_level(levels, each.offer_id)
                events.append(DecisionEvent(now_s, each.decision_id, each.offer_id, checkout_id, level, 0.0, counts))
                counts = ()
            self._events.extend(events)
            if checkout_id is not None:
                self._last_checkouts.add_checkout(checkout_id, decisions, self._open.find_day(now_s))
                self.quotas.record_checkout(decisions)
            if self._is_closed:
                raise ClosedError
            return decisions

    def withdraw_checkout(self, checkout_id: str) -> None:
        if (job := self._refresh_job) is not None:
            job.count_report()
        with self._lock:
            if self._is_closed:
                raise ClosedError
            self._withdraw_checkout(checkout_id, self._timeline.get_elapsed_s())

    def record_outcome(self, reference: str, redeemed: bool, time_s: float | None = None) -> OutcomeResult:
        """`reference` is a decision ID or a coupon code, of any store. `time_s` is a terminal's campaign time."""
        if (job := self._refresh_job) is not None:
            job.count_report()
        with self._lock:
            if self._is_closed:
                raise ClosedError
            now_s = self._timeline.get_elapsed_s()
            age_s = 0.0 if time_s is None else self._compute_age_s(time_s)
            result = self._record_own_outcome(reference, redeemed, now_s, age_s)
            if result is _UNKNOWN:
                result = self._record_coupon_outcome(reference, redeemed, now_s, age_s)
            if self._is_closed:  # By a signal handler, whose snapshot may lack the outcome.
                raise ClosedError
            return result

    def import_decision(self, decision: OfflineDecision, time_s: float | None, is_provisional: bool) -> str:
        if (job := self._refresh_job) is not None:
            job.count_report()
        with self._lock:
            if self._is_closed:
                raise ClosedError
            age_s = 0.0 if time_s is None else self._compute_age_s(time_s)
            return self._import_decision(decision, self._timeline.get_elapsed_s(), age_s, is_provisional)

    def is_not_redeemed(self, reference: str) -> bool:
        if (coupon := Coupon.parse_reference(reference)) is None:
            return False
        with self._lock:
            return self._open.is_not_redeemed(coupon.decision_id) or self._kept.is_not_redeemed(coupon.code)

    def get_ranking(self) -> list[RankedOffer]:
        self._refresh_learner()
        return self._rank_offers()

    def _rank_offers(self) -> list[RankedOffer]:
        """Whoever prints from a ranking has no lease, so it omits the capped offers."""
        with self._lock:
            campaign_s = self._timeline.get_campaign_s()
            self._update_offers(campaign_s)
            ranking = self._public_ranking if self._is_holdout else self._learner.ranking.sort_offers()
            offers = [self._offers[offer_id] for offer_id in ranking if offer_id not in self._capped_offers]
        return [RankedOffer(each.offer_id, self._withholding.get_remaining_s(each, campaign_s)) for each in offers]

    def get_terminal_ranking(self) -> TerminalRanking:
        self._refresh_learner()
        with self._lock:
            offers, time_s = self._rank_offers(), self._timeline.get_campaign_s()
            scores = self._learner.compute_level_values([] if self._is_holdout else [each.offer_id for each in offers])
            return TerminalRanking(
                offers, scores, self._payloads, time_s, self._uses_existing_system, list(self._capped_offers)
            )

    def get_allowed_offers(self, offer_ids: list[str]) -> AllowedOffers:
        blocked_ids = self._blocklist.match_offers(offer_ids)[0]
        if (latest := self._latest_catalogue) is None:
            return AllowedOffers(None, [], blocked_ids)
        return AllowedOffers(latest.version, self._list_active_offers(latest.catalogue), blocked_ids)

    def describe_withholding(self) -> list[str]:
        """Return the errors about offers that are withheld, or should be."""
        lines = self._withholding.unmatched_lines
        stale_ids = self._withholding.find_stale_ids(self._timeline.get_campaign_s())
        errors = [f"the blocklist's line {line!r:.100} matches no offer_id" for line in lines[:1]]
        if stale_ids:
            errors.append(f"no view is within the max_view_age_s of {len(stale_ids)} offers, such as {stale_ids[0]!r}")
        if (name := self._get_profile().time_zone) and load_time_zone(name) is None:
            errors.append(f"this machine lacks the time zone {name!r}, so local dates are narrowed; upgrade tzdata")
        return errors

    @contextmanager
    def refuse_calls(self) -> Iterator[None]:
        """Take the last snapshot within it. No outcome is reported as recorded after that snapshot.

        If a signal handler has interrupted a call, that call's lock is released meanwhile, for the background thread.
        """
        with self._lock:
            self._is_closed = self.quotas.is_closing = True
        held_count = 0
        with suppress(RuntimeError):  # This thread does not hold the lock.
            while True:
                self._lock.release()
                held_count += 1
        try:
            yield
        finally:
            for _ in range(held_count):
                self._lock.acquire()

    def set_view(self, view: DecodedView) -> None:
        with self._lock:
            self.view, self._timeline.missing_s = view, 0.0
            self._set_time_zone(view.profile.time_zone)
            self._apply_offers()
        self._refresh_learner()

    def recall_offers(self, latest: LatestCatalogue) -> None:
        """Until the next call, serve only what `latest` allows too. No view is newer than `latest`."""
        with self._lock:
            previous, self._latest_catalogue = self._latest_catalogue, latest
            if previous is None:
                self.recall_version = latest.version
            is_new = previous is None or latest.catalogue is not previous.catalogue
            if is_new and restrict_catalogue(self._get_catalogue(), latest.catalogue) is not self._restricted_catalogue:
                self.recall_version = latest.version
                self._apply_offers()

    def apply_blocklist(self) -> None:
        with self._lock:
            self._apply_offers()

    def draw_download_delay_s(self, since_s: float) -> float:
        """Return the delay from the elapsed time `since_s`. A reading of the clock would include the last refresh."""
        with self._lock:
            campaign_s = since_s + self._timeline.campaign_offset_s
            delay_s = self._planner.draw_download_delay_s(campaign_s)
            max_delays_s = [
                max(offer.max_view_age_s / 2, offer.start_s - offer.max_view_age_s / 2 - campaign_s)
                for offer in self._restricted_catalogue.offers
                if offer.max_view_age_s is not None and offer.is_active(max(campaign_s, offer.start_s))
            ]
            return min([delay_s, *max_delays_s])

    def advance_plan(
        self, now_s: float, earliest_seal_s: float, *, can_save: bool, report_lag_s: float = 0.0
    ) -> tuple[Seal, list[SharedDecision]] | None:
        """If the planner returns a `Seal`, remove every unsealed shared decision, and return both."""
        with self._lock:
            offset_s = self._timeline.campaign_offset_s
            status = SharingStatus(
                now_s=now_s + offset_s,
                shared_counts=dict(self._shared.decision_counts),
                last_decision_s=self._shared.last_decision_s,
                budget_left=self._accountant.budget_left if can_save else 0,
                keyless_budget_left=self._accountant.keyless_budget_left if can_save else 0,
                min_cost=self._accountant.min_cost,
                checkout_count=self.traffic.checkout_count - self._planned_checkout_count,
                keyless_count=self._keyless_count,
                unspent_count=self._unspent_count,
                accepts_keyless=self._shared.can_add_decision(None, now_s),
                earliest_seal_s=earliest_seal_s + offset_s,
                report_lag_s=report_lag_s,
                has_levels=self._has_levels and not self._is_masking,  # A cohort adds up the runs of all levels.
                shared_limits=self.quotas.shared_limits,
                view_age_s=math.inf if self.view is None else now_s - self.view.confirmed_s + self._timeline.missing_s,
            )
            self._planned_checkout_count, self._keyless_count, self._unspent_count = self.traffic.checkout_count, 0, 0
            action = self._planner.advance(status)
            self._shared_level = self._planner.match_level
            if action is None:
                return None
            decisions = self._shared.take_decisions()
            return None if isinstance(action, Discard) else (action, decisions)

    def discard_evidence(self) -> None:
        """Make every unsealed shared decision local-only."""
        with self._lock:
            self._shared.take_decisions()
            self._planner.cancel_plan()

    def advance_time(self, now_s: float) -> None:
        """Do what `save_state` does apart from the snapshot."""
        self._refresh_learner()
        with self._lock:
            self.traffic.update_rate(now_s)

    def save_state(self, now_s: float, unsaved: Records) -> None:
        """Add a consistent snapshot of what has changed to `unsaved`."""
        self.advance_time(now_s)
        with self._lock:
            scale = self._timeline.clock.scale
            self._open.window_history.record_window(max(self._all_windows_s.values(), default=0.0), now_s, unsaved)
            if now_s >= self._next_learner_save_s:
                self._open.evict_blocks(now_s, unsaved, self._timeline.excess_s)
                unsaved.put_section(Section.LEARNER, self._learner.dump())
                self._open.mark_learner_saved(unsaved)
                self._timeline.save_state(unsaved)
                interval_s = min(self.learner_offer_count * LEARNER_SAVE_REAL_S_PER_OFFER, MAX_LEARNER_SAVE_REAL_S)
                self._next_learner_save_s = now_s + max(interval_s, LEARNER_SAVE_INTERVAL_REAL_S) * scale
            if now_s >= self._next_totals_merge_s:
                self._open.totals.merge_recent(unsaved)
                self._next_totals_merge_s = now_s + TOTALS_MERGE_INTERVAL_REAL_S * scale
            self._offer_codes.save_state(unsaved)
            self._kept.save_state(unsaved)
            self._last_checkouts.save_state(unsaved)
            self._open.save_state(now_s, unsaved)
            self._open.totals.save_state(unsaved)
            self._shared.save_state(unsaved)
            self._journal.save_position(unsaved)
            if self.traffic.checkout_count != self._saved_checkout_count:
                unsaved.put_section(Section.TRAFFIC, self.traffic)
                self._saved_checkout_count = self.traffic.checkout_count
            if (plan := self._planner.dump()) != self._saved_plan:
                unsaved.put_section(Section.PLAN, plan)
                self._saved_plan = plan

    def _decide_checkout(self, checkout: Checkout, now_s: float) -> Decision:
        if self._is_closed:
            raise ClosedError
        if checkout.checkout_id is not None:
            self._last_checkouts.check_request(checkout.checkout_id)
        campaign_s = now_s + self._timeline.campaign_offset_s
        if not self._active_since_s <= campaign_s < self._active_until_s:
            self._update_offers(campaign_s)
        eligible_offer_ids, customer_key, is_private = (
            checkout.eligible_offer_ids,
            checkout.customer_key,
            checkout.is_private,
        )
        self.traffic.checkout_count += 1
        if customer_key is not None:
            self.traffic.keyed_checkout_count += 1
            self.traffic.last_keyed_checkout_number = self.traffic.checkout_count
            self.traffic.recent_unspent_count += self._is_holdout and not is_private  # A holdout looks up no key.
        shared = None if is_private or self._is_holdout else self._draw_shared_decision(customer_key, now_s, campaign_s)
        is_shared = shared is not None and (eligible_offer_ids is None or shared.offer_id in eligible_offer_ids)
        if (levels := checkout.match_levels) is not None:
            self._has_levels = True
            self._learner.sample_levels(levels, eligible_offer_ids)
        if shared is not None and self._shared_level is not None:
            is_shared &= get_match_level(levels, shared.offer_id) == self._shared_level
        if shared is not None and not is_shared and shared.offer_id in self._capped_offers:
            self.quotas.transfer_shared_print(shared.offer_id)
        offer_id = shared.offer_id if shared and is_shared else self._select_private_offer(eligible_offer_ids, levels)
        decision = self._add_decision(offer_id, now_s, is_shared, levels)
        if shared is not None:
            shared.decision_id = decision.decision_id if is_shared else None
            self._shared.add_decision(shared, now_s)
            self.traffic.keyless_shared_decision_count += customer_key is None
            self.traffic.shared_decision_count += 1
        return decision

    def _select_private_offer(
        self, eligible_offer_ids: Collection[str] | None, match_levels: dict[str, int] | None
    ) -> str | None:
        ranking = self._learner.ranking
        if self._is_holdout:
            offer_ids = [each for each in self._windows_s if eligible_offer_ids is None or each in eligible_offer_ids]
            offer_ids = [each for each in offer_ids if each not in self._capped_offers or ranking.has_value(each)]
            offer_ids = [each for each in offer_ids if each in self._fixed_ids] or offer_ids
            offer_id = self._holdout_random.choice(offer_ids) if offer_ids else None
        elif match_levels is not None:
            offer_id = ranking.select_matched_offer(match_levels, eligible_offer_ids)
        else:
            offer_id = (
                ranking.leader_id if eligible_offer_ids is None else ranking.select_best_offer(eligible_offer_ids)
            )
        if offer_id is not None and offer_id in self._capped_offers and not self.quotas.use_private_print(offer_id):
            return None
        return offer_id

    def _add_decision(
        self, offer_id: str | None, now_s: float, is_shared: bool, match_levels: dict[str, int] | None
    ) -> Decision:
        decision_id = self._open.add_checkout(offer_id, now_s, self._max_window_s, match_levels)
        if self._decision_log is not None:
            time_s, level = now_s + self._open.campaign_offset_s, get_match_level(match_levels, offer_id)
            self._decision_log.add_decision(time_s, decision_id, offer_id, is_shared, level)
        view, payload = self.view, self._payloads.by_offer_id.get(offer_id or "")
        if view is None:
            return Decision(decision_id, offer_id, None, None, payload, self._uses_existing_system)
        view_age_s = now_s - view.confirmed_s + self._timeline.missing_s
        return Decision(decision_id, offer_id, view.version, view_age_s, payload, self._uses_existing_system)

    def _compute_age_s(self, time_s: float) -> float:
        """A time in the future, or before every decision that the store can hold, comes from a wrong clock.

        Until a view confirms this machine's time, that clock is more likely its own: one without a battery boots late.
        """
        age_s = self._timeline.get_campaign_s() - time_s
        min_age_s = -OFFLINE_RETENTION_S if self._timeline.follows_wall_clock else 0.0
        return age_s if min_age_s <= age_s <= OFFLINE_RETENTION_S else 0.0

    def _count_earlier_outcomes(self) -> None:
        """Release 0.4.0 counted no outcome that waits for its terminal's report."""
        for outcome in self._kept.list_outcomes():
            if not outcome.day and (coupon := Coupon.parse_code(outcome.coupon_code)).store_tag == self._store_tag:
                self._kept.set_day(outcome, day := self._open.find_day(outcome.elapsed_s))
                self._count_kept_outcome(coupon, outcome.redeemed, outcome.elapsed_s, day)
        self._open.totals.take_new_counts()

    def _replay_events(self) -> None:
        """The decisions after the last snapshot are private, and the planner and `traffic` do not count them."""
        events = self._events[:]
        for checkout_id, group in itertools.groupby(
            events, lambda each: isinstance(each, DecisionEvent) and each.checkout_id
        ):
            decisions = []
            for event in group:
                with self._open.totals.replay_counts(event.counts):
                    self._replay_event(event)
                if isinstance(event, DecisionEvent):
                    decisions.append(event)
            if checkout_id:
                self._last_checkouts.add_checkout(
                    checkout_id, decisions, counts[0][1] if (counts := decisions[0].counts) else 0
                )
        self._events[:] = events
        if self._decision_log is not None:
            self._decision_log.mark_events_as_replayed()

    def _replay_event(self, event: Event) -> None:
        if isinstance(event, WithdrawalEvent):
            self._withdraw_checkout(event.checkout_id, event.time_s)
        elif isinstance(event, OutcomeEvent):
            outcome = event.reference, event.redeemed, event.time_s, event.age_s
            if self._record_own_outcome(*outcome) is _UNKNOWN:
                self._record_coupon_outcome(*outcome)
        elif event.decision_id is not None and event.offer_id is not None:
            prefix, _, index_text = event.decision_id.partition("-")
            decision = OfflineDecision(prefix, int(index_text), event.offer_id, event.match_level)
            self._import_decision(decision, event.time_s, event.age_s, event.is_provisional)

    def _import_decision(self, decision: OfflineDecision, now_s: float, age_s: float, is_provisional: bool) -> str:
        decision_id, offer_id, level = f"{decision.prefix}-{decision.number}", decision.offer_id, decision.match_level
        coupon = Coupon.parse_reference(decision_id)
        if coupon is not None and coupon.store_tag != self._store_tag:
            coupon, is_new = None, not is_provisional and self._open.add_foreign_print(decision, now_s, age_s)
        elif is_new := not self._open.has_decision(decision):
            self._open.import_decision(decision, now_s, self._max_window_s, age_s, is_provisional)
        else:
            is_new = not is_provisional and self._open.confirm_decision(decision, now_s - age_s)
        if not is_new:
            return decision_id
        if self._decision_log is not None and not is_provisional:
            time_s = now_s - age_s + self._open.campaign_offset_s
            self._decision_log.add_decision(time_s, decision_id, offer_id, False, level)
        if coupon is not None and (outcome := self._kept.take_outcome(coupon.code)) is not None:
            self._open.record_outcome(decision_id, outcome.redeemed, now_s, day=outcome.day)
            if outcome.redeemed:
                self._open.totals.add_count(outcome.day, "", True, -1, decision_id)
        counts = self._open.totals.take_new_counts()
        self._events.append(DecisionEvent(now_s, decision_id, offer_id, None, level, age_s, counts, is_provisional))
        return decision_id

    def _withdraw_checkout(self, checkout_id: str, now_s: float) -> None:
        decision_ids, day = self._last_checkouts.withdraw_checkout(checkout_id)
        for decision_id in decision_ids:
            if decision_id in self._shared.awaiting_indexes:
                self._shared.withdraw_decision(decision_id)
            if not self._open.withdraw_decision(decision_id, day):
                continue
            self.quotas.refund_print(decision_id)
            if self._decision_log is not None:
                self._decision_log.add_withdrawal(now_s + self._open.campaign_offset_s, decision_id)
        if decision_ids:
            self._events.append(WithdrawalEvent(now_s, checkout_id, self._open.totals.take_new_counts()))

    def _record_own_outcome(self, decision_id: str, redeemed: bool, now_s: float, age_s: float) -> OutcomeResult:
        # Eviction depends on the terminals' offline decisions, so a shared outcome does not rely on it.
        if is_shared := decision_id in self._shared.awaiting_indexes:
            self._shared.record_outcome(decision_id, redeemed)
        result = self._open.record_outcome(decision_id, redeemed, now_s, age_s)
        if is_shared or result is _RECORDED:
            counts = self._open.totals.take_new_counts()
            self._events.append(OutcomeEvent(now_s, decision_id, bool(redeemed), age_s, counts))
        if self._decision_log is not None and result is _RECORDED:
            self._decision_log.add_outcome(now_s - age_s + self._open.campaign_offset_s, decision_id, redeemed)
        return result

    def _record_coupon_outcome(self, reference: str, redeemed: bool, now_s: float, age_s: float) -> OutcomeResult:
        if (coupon := Coupon.parse_reference(reference)) is None:
            return OutcomeResult.UNKNOWN
        if is_own := coupon.store_tag == self._store_tag:
            result = self._record_own_outcome(coupon.decision_id, redeemed, now_s, age_s)
            if result is not OutcomeResult.UNKNOWN or not coupon.is_offline:
                return result
        # It is kept for an export, or for `import_decision`.
        day = self._open.find_day(now_s - age_s) if is_own else 0
        if is_new := self._kept.add_outcome(coupon.code, redeemed, now_s - age_s, day):
            if is_own:
                self._count_kept_outcome(coupon, redeemed, now_s - age_s, day)
            counts = self._open.totals.take_new_counts()
            self._events.append(OutcomeEvent(now_s, coupon.code, bool(redeemed), age_s, counts))
        if not is_own:
            return OutcomeResult.FOREIGN
        return OutcomeResult.RECORDED if is_new else OutcomeResult.DUPLICATE

    def _count_kept_outcome(self, coupon: Coupon, redeemed: bool, elapsed_s: float, day: int) -> None:
        """The terminal's report may never come, so a redemption counts without an offer until `_import_decision`."""
        if redeemed:
            self._open.totals.add_count(day, "", True, 1, coupon.decision_id)
        if self._decision_log is not None:
            self._decision_log.add_outcome(elapsed_s + self._open.campaign_offset_s, coupon.decision_id, redeemed)

    def _draw_shared_decision(self, customer_key: str | None, now_s: float, campaign_s: float) -> SharedDecision | None:
        accountant, planner = self._accountant, self._planner
        cost, key_hash = planner.cost, None
        if cost < accountant.min_cost:  # A call of `max` takes 2% of a decision.
            cost = accountant.min_cost
        if customer_key is None:
            self._keyless_count += 1
            if accountant.keyless_budget_left < cost or not self._shared.can_add_decision(None, now_s):
                return None
        elif accountant.budget_left < cost:
            self.traffic.recent_unspent_count += 1
            return None
        else:
            if accountant.get_budget_left(key_hash := accountant.keys.hash_key(customer_key)) < cost:
                return None
            self.traffic.recent_unspent_count += 1
            if not self._shared.can_add_decision(key_hash, now_s):
                return None
            self._unspent_count += 1
        offer_id = planner.select_shared_offer()
        if offer_id is None or offer_id not in self._windows_s:
            return None
        if offer_id in self._capped_offers and not self.quotas.use_shared_print(offer_id):
            return None
        return SharedDecision(offer_id, campaign_s, key_hash, None)

    def _apply_offers(self) -> None:
        campaign_s = self._timeline.get_campaign_s()
        self._set_offers(campaign_s)
        self._update_offers(campaign_s)

    def _refresh_learner(self) -> None:
        """Run a refresh if one is due. Decisions go on meanwhile, with the previous ranking."""
        with self._lock:
            campaign_s = self._timeline.get_campaign_s()
            self._update_offers(campaign_s)
            job = self._learner.start_refresh(campaign_s)
        if job is not None:
            self._refresh_job = job
            try:
                job.run()
            finally:
                self._refresh_job = None if self._refresh_job is job else self._refresh_job
                with self._lock:
                    self._learner.finish_refresh(job)

    def _update_ranking(self) -> None:
        self._update_offers(self._timeline.get_campaign_s())

    def _update_offers(self, campaign_s: float) -> None:
        """No previous ranking covers a change of the active offers, so its refresh holds the lock."""
        if not self._active_since_s <= campaign_s < self._active_until_s:
            self._set_offers(campaign_s)
        self._open.windows_s, self._open.campaign_offset_s = self._all_windows_s, self._timeline.campaign_offset_s
        self._set_learner_clock()
        self.quotas.update_learner()
        if not self._learner.has_ranking:
            self._learner.advance(campaign_s)

    def _set_learner_clock(self) -> None:
        timeline = self._timeline
        downtime_end_s = timeline.get_elapsed_s() if timeline.missing_s > 0 else None
        self._learner.set_clock_offset(timeline.campaign_offset_s, downtime_end_s)

    def _get_profile(self) -> StoreProfile:
        return EMPTY_PROFILE if self.view is None else self.view.profile

    def _set_time_zone(self, name: str) -> None:
        self._open.totals.set_time_zone(load_time_zone(name) or UTC)

    def _get_catalogue(self) -> Catalogue:
        return self._initial_catalogue if self.view is None else self.view.catalogue

    def _list_active_offers(self, catalogue: Catalogue) -> list[RankedOffer]:
        campaign_s, withholding = self._timeline.get_campaign_s(), self._create_withholding(catalogue)
        return [
            RankedOffer(offer.offer_id, withholding.get_remaining_s(offer, campaign_s))
            for offer in withholding.pause_offers(campaign_s).offers
            if offer.is_active(campaign_s) and not offer.has_cap
        ]

    def _create_withholding(self, catalogue: Catalogue) -> Withholding:
        view, timeline = self.view, self._timeline
        view_time_s = -math.inf if view is None else view.confirmed_s + timeline.campaign_offset_s - timeline.missing_s
        return Withholding(catalogue, view_time_s, self._blocklist)

    def _set_offers(self, campaign_s: float) -> None:
        """Make the learner, the planner and `_windows_s` agree on the offers that are active at `campaign_s`."""
        view = self.view
        catalogue, model = self._get_catalogue(), None if view is None else view.model
        if self._latest_catalogue is not None:
            catalogue = restrict_catalogue(catalogue, self._latest_catalogue.catalogue)
        self._restricted_catalogue, self._withholding = catalogue, self._create_withholding(catalogue)
        catalogue = self._withholding.pause_offers(campaign_s)
        is_unchanged = (
            self._applied is not None
            and self._applied[0] is catalogue
            and not catalogue.is_holdout
            and self._applied[1] is model
            and self._active_since_s <= campaign_s < self._active_until_s
        )
        offers = catalogue.offers
        changes_s = [time_s for offer in offers for time_s in (offer.start_s, offer.end_s) if time_s is not None]
        changes_s += [*self._withholding.expiry_times_s.values(), catalogue.campaign_end_s or math.inf]
        self._active_since_s: float = max((each for each in changes_s if each <= campaign_s), default=-math.inf)
        self._active_until_s: float = min((each for each in changes_s if each > campaign_s), default=math.inf)
        if is_unchanged:
            return
        self.offers_revision += 1
        self._applied, self._offers = (catalogue, model), {offer.offer_id: offer for offer in offers}
        self._payloads: Payloads = Payloads(self._restricted_catalogue)
        self._set_learner_clock()
        self._learner.set_offers(catalogue, model, campaign_s)
        prior_values = self._learner.prior_values
        self._public_ranking = sorted(prior_values, key=prior_values.__getitem__, reverse=True)
        self._is_holdout = catalogue.is_holdout
        self._uses_existing_system: bool = catalogue.uses_existing_system
        if self._is_holdout:
            self._fixed_ids: frozenset[str] = frozenset(catalogue.fixed_offer_ids)
            self._holdout_random.shuffle(self._public_ranking)
            self._public_ranking.sort(key=self._fixed_ids.__contains__, reverse=True)
        self._capped_offers: Collection[str] = self.quotas.set_catalogue(catalogue)
        self._uncapped_ranking = [each for each in self._public_ranking if each not in self._capped_offers]
        self._all_windows_s = {offer.offer_id: max(offer.outcome_window_s, self._min_window_s) for offer in offers}
        self._windows_s = {offer_id: self._all_windows_s[offer_id] for offer_id in prior_values}
        self._max_window_s = max(self._windows_s.values(), default=0.0)
        self._offer_codes.set_offers(self._learner.offer_ids)
        self._planner.set_model(model, catalogue)
