"""Draws a history of capped offers, and runs it on the real state machine, planner and store clients.

Every store has the same traffic, which far exceeds the caps, and every coupon is redeemed at once. The model knows
what the operator has funded and which stores have lost their state. It reads no grant and no quota.
"""

import random
import re
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.state.archiving import archive_retired_offers
from fedbandit.coordinator.state.commands import ReportSettings, Tick
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.server.http import hash_token
from tests.client.harness import BUDGET, TOKEN, Coordinator, ManualClock, Store, create_config
from tests.client.test_caps import IdlePlanner, replace_state

TICK_S = DAY_S / 3
RUN_TICK_COUNT, QUIET_TICK_COUNT = 18, 4
"""In a run's last ticks, its offer is served and every store is open."""
SLOT_COUNT, CHECKOUTS_PER_SLOT = 4, 8
MAX_IDLE_TICK_COUNT = 5
TAGS = ("deli", "fuel")
EVENTS = (
    "raise cap", "extend", "postpone", "retag", "move to segment", "add cap", "pause", "retire", "set campaign",
    "hold out", "enrol", "close", "close region", "wipe", "power cut", "restore", "lose settings",
)  # fmt: skip
CONCURRENT_EVENTS = ("close", "close region", "wipe", "power cut", "restore", "retire", "enrol")
"""The others wait until a pause, a retirement, a holdout or a closure has ended."""
OPENINGS = (
    "plain",
    "wrong clock",
    "closed region",
    "wiped store",
    "new store",
    "closed through a restore",
    "closed through a retirement",
)
REPEATS = ("added budget", "added budget", "same cap", "new ID")


class ContactCoordinator(Coordinator):
    def answer_request(self, path, body, held_s=0.0):
        reply, state = super().answer_request(path, body, held_s), self.machine.state
        store_ids, number = (decode_message(body, ViewRequest).store_id,), state.logged_time.correction_number
        if path == VIEW_PATH:
            self.apply_command(Tick("replica", 1, state.time_ms, store_ids, time_correction_number=number))
        return reply


@dataclass
class Budget:
    """What is funded under one offer ID, in prints or redemptions."""

    cap: int = 0
    use_count: int = 0
    lost_count: float = 0.0
    """An upper bound on what was in lost stores, or was forfeited with the operator's knowledge."""
    counts_by_tick: list = field(default_factory=list)
    """Of the present run, for the ticks in which every store could serve it."""
    counts_by_store: Counter = field(default_factory=Counter)


class CapModel:
    def __init__(self, directory, seed):
        """Successive seeds cycle through the kinds of cap, the openings and the repeats, and draw the rest."""
        self.directory, self.seed, self.random = directory, seed, random.Random(seed)
        self.cap_name = "redemption_cap" if seed % 3 == 2 else "print_cap"
        self.coordinator = ContactCoordinator(
            ManualClock(), catalogue=Catalogue((Offer("bread"),)), segments={"x": "x"}
        )
        self.coordinator.apply_change(changes.SetStoreToken("x", None))
        self.stores, self.tags, self.closed_ids, self.undo_steps = {}, {}, set(), {}
        self.offer, self.budgets, self.log = None, {}, []
        for _ in range(4):
            self.enrol_store()
        self.first_backup = self.coordinator.create_backup()

    @property
    def state(self):
        return self.coordinator.machine.state

    @property
    def now_s(self):
        return self.coordinator.clock.true_s

    @property
    def budget(self):
        return self.budgets[self.offer.offer_id]

    def list_serving_ids(self):
        limits = {*self.offer.tags, *self.offer.segments}
        return [each for each, tag in self.tags.items() if not limits or tag in limits]

    def submit_change(self, change):
        """The operator confirms nothing, and accepts the losses that a warning names. Return whether it is applied."""
        try:
            check_new_change(self.state, change)
        except InputError as error:
            self.log.append(f"refused: {error}")
            return False
        consequences = list_consequences(self.state, change)
        self.log.extend(each.message for each in consequences)
        if any(each.needs_confirmation for each in consequences):
            return False
        for each in consequences:
            if match := re.match(r"Up to (\d+) .*? of '(.*?)'", each.message):
                self.budgets[match[2]].lost_count += int(match[1])
        self.coordinator.apply_change(change)
        self.coordinator.grant_quotas()
        return True

    def change_offer(self, offer=None, **fields):
        offer = replace(offer or self.offer, **fields)
        if is_applied := self.submit_change(changes.UpsertOffers((offer,))):
            self.offer = offer
            self.budgets.setdefault(offer.offer_id, Budget()).cap = getattr(offer, self.cap_name)
        return is_applied

    def enrol_store(self):
        store_id, tag = f"store-{len(self.stores)}", TAGS[len(self.stores) % 2]
        enrolment = changes.Enrolment(store_id, tag, hash_token(TOKEN), BUDGET)
        self.coordinator.apply_change(changes.UpsertStores((enrolment,), {store_id: StoreProfile(tags=(tag,))}))
        config, self.tags[store_id] = create_config(store_id=store_id, catalogue=Catalogue()), tag
        self.stores[store_id] = Store(
            self.coordinator, self.directory / store_id, config=config, create_planner=IdlePlanner
        )

    def close_stores(self, store_ids):
        for store_id in sorted(store_ids := set(store_ids) - self.closed_ids):
            self.stores[store_id].client.close()
        self.closed_ids |= store_ids
        return lambda: self.open_stores(store_ids)

    def open_stores(self, store_ids):
        for store_id in sorted(store_ids):
            self.stores[store_id].start_client()
        self.closed_ids -= store_ids

    def run_tick(self):
        end_s, offer_id, counts = self.now_s + TICK_S, self.offer and self.offer.offer_id, Counter()
        for store_id, store in self.stores.items():
            if store_id in self.closed_ids:
                continue
            store.client.request_sync()
            store.run_for(1)
            for _ in range(SLOT_COUNT):
                eligible_ids = [offer_id or "bread"]
                decisions = [
                    store.serve_customers(1, eligible_offer_ids=eligible_ids)[0] for _ in range(CHECKOUTS_PER_SLOT)
                ]
                counts[store_id] += sum(each.offer_id is not None and each.offer_id == offer_id for each in decisions)
                store.run_for(1)
        if self.offer is not None:
            budget = self.budget
            budget.use_count += counts.total()
            budget.counts_by_store += counts
            margin = 0 if self.cap_name == "print_cap" else len(self.stores)
            assert budget.use_count <= budget.cap + margin, f"{budget.use_count} of {budget.cap}: {self.log}"
            if self.offer.is_active(end_s - TICK_S) and not self.undo_steps:
                budget.counts_by_tick.append(counts.total())
        self.coordinator.clock.advance_time(end_s - self.now_s)

    def run_ticks(self, count):
        for _ in range(count):
            self.run_tick()

    def restore_chain(self, *, keeps_settings):
        """Either nothing is lost, or all since the start, and the operator then repeats the changes and forfeits."""
        copy = capture_settings(self.state)
        self.coordinator.restore_backup(self.coordinator.create_backup() if keeps_settings else self.first_backup)
        epoch = self.state.version.epoch
        if keeps_settings:
            self.coordinator.apply_command(ReportSettings("replica", 1, copy))
            self.coordinator.apply_change(changes.ResumeGrants(epoch))
            return
        for account in copy.accounts[1:]:
            enrolment = changes.Enrolment(account.store_id, account.segment, hash_token(TOKEN), BUDGET)
            self.coordinator.apply_change(changes.UpsertStores((enrolment,), {account.store_id: account.profile}))
        self.coordinator.apply_change(changes.UpsertOffers((self.offer,)))
        is_retired = self.random.random() < 0.5
        if is_retired:
            self.coordinator.apply_change(changes.RetireOffers((self.offer.offer_id,)))
        self.coordinator.apply_change(changes.ResumeGrants(epoch, forfeits_caps=True))
        self.coordinator.apply_change(changes.ConfirmCaps(epoch, includes_later_caps=True))
        self.coordinator.apply_change(changes.UpsertOffers((self.offer,)))
        self.budget.lost_count += self.budget.cap

    def start_event(self, name):
        """Return the step that ends it, if it lasts."""
        offer, budget, store_id = self.offer, self.budget, self.random.choice(list(self.stores))
        has_started, is_open = offer.start_s <= self.now_s, store_id not in self.closed_ids
        serving_ids = self.list_serving_ids()
        quota = (
            1.1
            * budget.cap
            / min(len(serving_ids), 2 if offer.tags or offer.segments else 4)
            * (store_id in serving_ids)
        )
        match name:
            case "raise cap":
                self.change_offer(**{self.cap_name: budget.cap + 40})
            case "extend":
                self.change_offer(end_s=offer.end_s + DAY_S)
            case "postpone" if not has_started:
                self.change_offer(start_s=offer.start_s + DAY_S, end_s=offer.end_s + DAY_S)
            case "retag":
                self.change_offer(tags=self.random.choice([(), TAGS[:1], TAGS[1:]]), segments=())
            case "move to segment":
                self.change_offer(tags=(), segments=(self.random.choice(TAGS),))
            case "add cap":
                self.change_offer(**{"print_cap": 100_000, "redemption_cap": 100_000, self.cap_name: budget.cap})
            case "pause":
                self.submit_change(changes.UpdateOffers((offer.offer_id,), is_paused=True))
                return self.change_offer
            case "retire":
                self.submit_change(changes.RetireOffers((offer.offer_id,)))
                return self.change_offer
            case "set campaign":
                self.submit_change(changes.SetCampaign(self.now_s - 30 * DAY_S, offer.end_s + 400 * DAY_S, True))
            case "hold out":
                if self.submit_change(changes.SetHoldout((store_id,), self.random.choice([(), ("bread",)]))):
                    return lambda: self.submit_change(changes.SetHoldout(()))
            case "enrol" if len(self.stores) < 6:
                self.enrol_store()
            case "close":
                return self.close_stores([store_id])
            case "close region":
                return self.close_stores(each for each, tag in self.tags.items() if tag == self.tags[store_id])
            case "wipe" if is_open:
                replace_state(self.stores[store_id], None)
                budget.lost_count += quota
            case "power cut":
                for each in sorted(self.stores.keys() - self.closed_ids):
                    self.stores[each].restart_after_crash()
                budget.lost_count += (
                    max(len(self.stores), budget.cap / 8) * has_started * (self.cap_name == "print_cap")
                )
            case "restore" | "lose settings":
                self.restore_chain(keeps_settings=name == "restore")
        return None

    def import_flyer(self, number):
        """Between two flyers no offer has a cap."""
        opening, repeat = (
            OPENINGS[(self.seed + 3 * number) % len(OPENINGS)],
            REPEATS[self.seed % len(REPEATS)] if number else "new ID",
        )
        previous, self.offer, added_cap = self.offer, None, self.random.choice([48, 96] if number else [48, 120, 240])
        tags = self.random.choice([(), TAGS[:1]]) if opening != "closed region" else TAGS[:1]
        if previous is not None and self.random.random() < 0.7:
            self.submit_change(changes.RetireOffers((previous.offer_id,)))
            self.run_tick()
            self.coordinator.clock.advance_time((day_count := self.random.choice([0, 40])) * DAY_S)
            self.log.append(f"retired for {day_count} days")
            self.run_tick()
            self.state.results = Results()
            archive_retired_offers(self.state)
        self.log.append(f"flyer: {opening}, {repeat}")
        if opening == "wiped store":
            replace_state(self.stores["store-0"], None)
            if previous is not None:
                self.budgets[previous.offer_id].lost_count += 0.1 * self.budgets[previous.offer_id].cap
        elif opening == "new store":
            self.enrol_store()
        elif opening == "closed region":
            self.close_stores(each for each, tag in self.tags.items() if tag == TAGS[0])
        elif opening.startswith("closed through"):
            self.run_tick()
            self.close_stores(["store-0"])
        self.run_ticks(12 if opening == "closed region" else 4)
        start_s = self.now_s + 3 * TICK_S - 60
        dates = {"start_s": start_s, "end_s": start_s + RUN_TICK_COUNT * TICK_S}
        offer = Offer(f"offer-{number}", value=50.0, tags=tags, **dates, **{self.cap_name: added_cap})
        if opening == "wrong clock":
            self.coordinator.clock_error_s = 4 * DAY_S
            self.synchronize_stores()
        is_repeated = repeat != "new ID" and self.change_offer(
            previous, **dates, **{self.cap_name: getattr(previous, self.cap_name) + added_cap * (repeat != "same cap")}
        )
        assert is_repeated or self.change_offer(offer), self.log
        if opening == "wrong clock":
            self.synchronize_stores()
            self.coordinator.clock_error_s = 0.0
            self.coordinator.apply_change(changes.SetTime(self.now_s))
        elif opening == "closed through a restore":
            self.restore_chain(keeps_settings=True)
        elif opening == "closed through a retirement":
            self.submit_change(changes.RetireOffers((self.offer.offer_id,)))
        for store_id in sorted(self.closed_ids):
            self.open_stores({store_id})
            self.synchronize_stores()
        assert self.change_offer(), self.log

    def synchronize_stores(self):
        for store_id, store in self.stores.items():
            if store_id not in self.closed_ids:
                store.client.request_sync()
                store.run_for(1)

    def run_flyer(self, number):
        self.import_flyer(number)
        budget = self.budget
        budget.counts_by_tick, budget.counts_by_store, first_use_count, tick = [], Counter(), budget.use_count, 0
        names = self.random.sample(EVENTS, self.random.choice([0, 2, 5]))  # Losses can hide a poor spread.
        event_ticks = {self.random.randrange(RUN_TICK_COUNT - QUIET_TICK_COUNT): name for name in names}
        while self.now_s < self.offer.end_s:
            is_quiet = self.now_s > self.offer.end_s - (QUIET_TICK_COUNT + 0.5) * TICK_S
            for end_tick in sorted(self.undo_steps):
                if end_tick <= tick or is_quiet:
                    self.undo_steps.pop(end_tick)()
            if (name := event_ticks.get(tick)) and not (
                is_quiet or (self.undo_steps and name not in CONCURRENT_EVENTS)
            ):
                self.log.append(f"{tick}: {name}")
                if (undo := self.start_event(name)) is not None:
                    self.undo_steps[tick + self.random.randrange(1, 6) + len(self.undo_steps) / 10] = undo
            self.run_tick()
            tick += 1
        self.check_delivery(budget, first_use_count)

    def check_delivery(self, budget, first_use_count):
        description = f"{budget}: {self.log}"
        funded_count, counts = budget.cap - first_use_count, budget.counts_by_tick
        assert funded_count > 0.05 * budget.cap, f"a run without a budget was accepted; {description}"
        assert budget.use_count + budget.lost_count >= 0.9 * budget.cap, f"the cap is not delivered; {description}"
        if budget.lost_count > 0.5 * funded_count or self.cap_name != "print_cap":
            return
        is_shared = budget.lost_count or max(budget.counts_by_store.values()) <= 0.75 * funded_count
        assert is_shared, f"one store has most of the cap; {description}"
        assert sum(counts[:8]) >= 0.25 * (funded_count - budget.lost_count), f"it starts late; {description}"
        windows = [sum(counts[start : start + MAX_IDLE_TICK_COUNT + 1]) for start in range(len(counts) - 8)]
        assert all(windows), f"the offer is not printed for two days; {description}"
        assert sum(counts[:3]) <= 0.5 * funded_count or len(counts) < RUN_TICK_COUNT, f"it is not spread; {description}"

    def run_history(self):
        for number in range(2):
            self.run_flyer(number)
        for store in self.stores.values():
            store.crash_client()
