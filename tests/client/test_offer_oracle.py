"""A store and its terminal serve exactly what their replies allow, wherever the link is cut, and after a restart.

The oracle has its own record of the operator's changes, and uses no catalogue or filter of the product.
"""

import random
from dataclasses import asdict, dataclass, replace

import pytest

from fedbandit.client.agent.ranking_cache import RankingCache
from fedbandit.client.http.transport import TransportError
from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.operator_changes.changes import Enrolment, SetHoldout, UpsertOffers, UpsertStores
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import ViewReply
from fedbandit.protocol.store_profile import StoreProfile
from tests.client.harness import START_S, STORE_ID, Coordinator, ManualClock, Store, create_config
from tests.client.holding_link import HoldingLink

OFFER_COUNT, STEP_COUNT = 40, 12
UTC_OFFSETS_S = {"Asia/Tokyo": 9 * HOUR_S, "America/Phoenix": -7 * HOUR_S}
TAG_SETS = [(), ("deli",), ("fuel",), ("deli", "fuel")]
CAPPED = Offer("capped", print_cap=10**9, end_s=START_S + 9 * DAY_S)
"""No change touches it."""


@dataclass(frozen=True)
class Terms:
    is_paused: bool = False
    start_s: float = 0.0
    end_s: float | None = None
    local_end_s: float | None = None
    tags: tuple = ()
    store_ids: tuple = ()
    payload: str = ""


@dataclass(frozen=True)
class Truth:
    offers: dict
    time_zone: str = "Asia/Tokyo"
    tags: tuple = ("deli",)
    uses_existing_system: bool = False

    def list_allowed_ids(self, time_s):
        return {
            offer_id
            for offer_id, terms in self.offers.items()
            if not (terms.is_paused or self.uses_existing_system)
            and terms.start_s <= time_s < (terms.end_s or float("inf"))
            and time_s + UTC_OFFSETS_S[self.time_zone] < (terms.local_end_s or float("inf"))
            and (not (terms.tags or terms.store_ids) or STORE_ID in terms.store_ids or set(terms.tags) & set(self.tags))
        }


def draw_terms(source, terms):
    options = {
        "is_paused": [False, False, True],
        "start_s": [0.0, START_S + 3 * HOUR_S + 1_800],
        "end_s": [None, START_S + 5 * HOUR_S + 1_800, START_S + 2 * DAY_S],
        "local_end_s": [None, START_S + 11 * HOUR_S + 1_800, START_S + 3 * DAY_S],
        "tags": TAG_SETS,
        "store_ids": [(), ("other",), (STORE_ID, "other")],
        "payload": [source.randbytes(source.choice([1, 200])).hex()],
    }
    return replace(terms, **{name: source.choice(options[name]) for name in source.sample(sorted(options), 2)})


def draw_change(source, truth):
    kind = source.choices(["offers", "profile", "holdout"], [6, 2, 1])[0]
    if kind == "profile":
        return replace(truth, time_zone=source.choice(sorted(UTC_OFFSETS_S)), tags=source.choice(TAG_SETS))
    if kind == "holdout" or truth.uses_existing_system:
        return replace(truth, uses_existing_system=not truth.uses_existing_system)
    ids = [f"offer-{index}" for index in source.sample(range(OFFER_COUNT), source.choice([1, 5, OFFER_COUNT]))]
    offers = truth.offers | {each: draw_terms(source, truth.offers.get(each, Terms())) for each in ids}
    return replace(truth, offers={key: terms for key, terms in offers.items() if source.random() < 0.98})


def publish_truth(coordinator, truth, previous=None):
    profiles = {STORE_ID: StoreProfile(truth.time_zone, truth.tags), "other": StoreProfile("", TAG_SETS[-1])}
    coordinator.apply_change(UpsertStores(tuple(Enrolment(each, "all", None, None) for each in profiles), profiles))
    offers = (CAPPED, *(Offer(offer_id, **asdict(terms)) for offer_id, terms in truth.offers.items()))
    coordinator.apply_change(UpsertOffers(offers, retires_others=True))
    if previous is not None and truth.uses_existing_system != previous.uses_existing_system:
        design = HoldoutDesign(0.0, uses_existing_system=True)
        coordinator.apply_change(SetHoldout((STORE_ID,), (), design) if truth.uses_existing_system else SetHoldout(()))


class Oracle:
    """Sees each reply that the link delivers."""

    def __init__(self, truth):
        self.truth, self.byte_budget, self.replies = truth, float("inf"), []

    def deliver_reply(self, path, status, body):
        self.byte_budget -= len(body)
        if self.byte_budget < 0:
            raise TransportError("the link was cut")
        self.replies.append((decode_message(body, ViewReply).view, self.truth))
        return status, body

    def check_offers(self, served_ids, view_version, time_s):
        """With a whole catalogue or a single change, the two bounds are equal."""
        replies = [(view, truth) for view, truth in self.replies if view.version >= view_version]
        allowed = [truth.list_allowed_ids(time_s) for _, truth in replies]
        last_view = replies[-1][0]
        state = last_view.offer_state
        has_all_pages = state is None or state.first_index + len(state.pages) == state.page_count
        assert set.intersection(*(allowed if last_view.lacks_catalogue else (allowed[0], allowed[-1]))) <= served_ids
        assert served_ids <= allowed[0] & allowed[-1 if has_all_pages else 0]


def list_served_ids(store):
    return {each.offer_id for each in store.client.get_ranking()}


def describe_serving(store):
    decision = store.client.select_offer([CAPPED.offer_id])
    return list_served_ids(store), decision.offer_id, decision.uses_existing_system, decision.view_version


@pytest.mark.parametrize("seed", range(12))
def test_random_changes_with_a_cut_link_and_offline_restarts(tmp_path, seed):
    source = random.Random(seed)
    oracle = Oracle(Truth({f"offer-{index}": draw_terms(source, Terms()) for index in range(OFFER_COUNT)}))
    coordinator = Coordinator(ManualClock(), catalogue=Catalogue(), segments={STORE_ID: "all", "other": "all"})
    publish_truth(coordinator, oracle.truth)
    store = Store(coordinator, tmp_path, config=create_config(catalogue=Catalogue()), link_class=HoldingLink)
    store.link.sends_notices, store.link.rewrite_reply = seed % 2 == 1, oracle.deliver_reply
    store.run_for(70)
    for _ in range(STEP_COUNT):
        previous, oracle.truth = oracle.truth, draw_change(source, oracle.truth)
        publish_truth(coordinator, oracle.truth, previous)
        if source.random() < 0.5:
            coordinator.publish_estimates(source.randbytes(5_000))
        oracle.byte_budget, store.link.is_down = source.choice([int(2 ** source.uniform(6, 15)), float("inf")]), False
        store.client.request_sync()
        store.run_for(40)
        store.link.is_down, version = True, store.status.view_version
        oracle.check_offers(list_served_ids(store), version, store.clock.true_s)
        if oracle.byte_budget == float("inf"):
            assert list_served_ids(store) == oracle.truth.list_allowed_ids(store.clock.true_s)
        serving, recall_version = describe_serving(store), store.client.get_recall_version()
        if not any(truth.uses_existing_system for _, truth in oracle.replies):
            assert serving[1] == CAPPED.offer_id
        ranking, _ = RankingCache().get_ranking(store.client, None)
        if source.random() < 0.5:
            store.restart_after_crash() if source.random() < 0.5 else store.reboot_machine(1.0)
            store.run_for(3)
            assert describe_serving(store) == serving
            assert max(store.client.get_recall_version(), version) >= recall_version
        store.skip_time(HOUR_S - (store.clock.true_s - START_S) % HOUR_S)
        oracle.check_offers(list_served_ids(store), version, store.clock.true_s)
        terminal_ids = ranking.list_active_ids(store.client.get_campaign_s() - ranking.time_s, frozenset())
        assert set(terminal_ids) == serving[0] & list_served_ids(store), "a terminal ends offers, and starts none"
    store.client.close()
