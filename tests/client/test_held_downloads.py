"""A store whose downloads wait at the replica, on a manual clock."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.client.background.engine import PERSIST_INTERVAL_REAL_S
from fedbandit.client.storage.database import Database
from fedbandit.client.sync import download_schedule
from fedbandit.client.sync.exchanger import HOLD_GRACE_REAL_S
from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.learning.store.downloads import DOWNLOAD_BURST, MAX_DOWNLOADS_PER_DAY
from fedbandit.learning.store.planner import StorePlanner
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewReply, ViewRequest
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.view import ViewVersion
from tests.client.harness import (
    SYNC_DURATION_S,
    Coordinator,
    FixedPlanner,
    ManualClock,
    Store,
    create_config,
    fail_writes,
)
from tests.client.holding_link import HoldingLink

INTERVAL_S = 600.0


class RarePlanner(FixedPlanner):
    def draw_download_delay_s(self, now_s):
        return INTERVAL_S


def create_store(directory, client_class=StoreClient, seed=0, **config_fields):
    options = {"create_planner": RarePlanner, "link_class": HoldingLink, "client_class": client_class, "seed": seed}
    store = Store(Coordinator(ManualClock()), directory, config=create_config(**config_fields), **options)
    store.run_for(5)
    return store


@pytest.fixture
def store(tmp_path):
    return create_store(tmp_path)


def pause_bread(store, is_paused=True):
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=is_paused))


def is_bread_active(store):
    return "bread" in [offer.offer_id for offer in store.client.get_ranking()]


def list_holds(store):
    downloads = [exchange for exchange in store.link.exchanges if exchange.path == VIEW_PATH]
    return [decode_message(exchange.body, ViewRequest).hold for exchange in downloads]


@pytest.mark.parametrize(("download_mode", "is_recalled"), [("held", True), ("polling", False)])
def test_recall_arrives_with_the_next_step(tmp_path, download_mode, is_recalled):
    store = create_store(tmp_path, download_mode=download_mode)
    pause_bread(store)
    store.run_for(1)
    assert is_bread_active(store) != is_recalled


def test_recall_arrives_while_the_disk_is_full(store):
    with fail_writes():
        store.coordinator.publish_demand()
        store.run_for(3)
        pause_bread(store)
        store.run_for(1)
        assert store.status.storage_error and not is_bread_active(store)


@pytest.mark.parametrize("claimed_held_s", [None, 1e6])
def test_view_age_starts_when_the_hold_ended(store, claimed_held_s):
    store.link.claimed_held_s = claimed_held_s
    store.run_for(100)
    assert store.status.view_age_s == pytest.approx(105 + SYNC_DURATION_S, abs=0.1)
    pause_bread(store)
    store.run_for(10)
    assert 9 < store.status.view_age_s < 11


def test_reply_that_was_delayed_on_the_link_counts_as_old(store):
    store.run_for(10)
    store.link.claimed_held_s, sent_s = 2, store.link.exchanges[-1].time_s
    pause_bread(store)
    store.run_for(1)
    assert store.status.view_age_s == pytest.approx(store.clock.true_s - sent_s - 2, abs=0.1)


def test_older_version_is_rejected(store):
    def rewind_version(path, status, body):
        reply = decode_message(body, ViewReply)
        return status, encode_message(replace(reply, view=replace(reply.view, version=ViewVersion(1, 0))))

    version, store.link.rewrite_reply = store.status.view_version, rewind_version
    pause_bread(store)
    store.run_for(5)
    assert store.status.view_version == version and "older" in store.status.last_error


def test_upload_does_not_wait_for_the_hold(store):
    store.serve_customers(4)
    store.run_for(35)
    assert store.status.acknowledged_sequence == 1
    assert len(store.link.close_times_s) == 1
    pause_bread(store)
    store.run_for(1)
    assert not is_bread_active(store)


def test_outcomes_are_saved_during_a_hold(store):
    (decision,) = store.serve_customers(1)
    store.run_for(1)
    store.restart_after_crash()
    assert store.client.record_outcome(decision.decision_id, True).value == "duplicate"


def test_request_sync_replaces_the_held_connection(store):
    store.client.request_sync()
    store.run_for(0.01)
    assert len(store.link.close_times_s) == 1 and store.status.view_age_s < 0.1


@pytest.mark.parametrize("has_changed", [False, True])
def test_reply_that_has_already_arrived_does_not_satisfy_request_sync(store, has_changed):
    pause_bread(store, has_changed)
    reply = store.coordinator.answer_request(VIEW_PATH, store.link.exchanges[-1].body)
    replies = iter([reply])
    store.link.poll_reply = lambda timeout_s, on_wait: next(replies, None)
    pause_bread(store, not has_changed)
    request_count = len(store.link.exchanges)
    store.client.request_sync()
    store.run_for(5)
    assert is_bread_active(store) == has_changed
    assert list_holds(store)[request_count:].count(None) == 1


def test_min_download_interval_bounds_the_rate_of_views(tmp_path):
    store = create_store(tmp_path, min_download_interval_s=50)
    for index in range(400):
        pause_bread(store, index % 3 == 0)
        store.run_for(1)
    times_s = [exchange.time_s for exchange in store.link.exchanges]
    assert len(times_s) > 5
    assert min(later - earlier for earlier, later in itertools.pairwise(times_s)) >= 50


def test_acknowledgement_without_a_new_section_does_not_restart_the_min_download_interval(tmp_path):
    store = create_store(tmp_path, min_download_interval_s=50)
    store.serve_customers(4)
    store.run_for(35)
    assert store.status.acknowledged_sequence == 1
    pause_bread(store)
    store.run_for(5)
    assert is_bread_active(store)
    store.run_for(10)
    assert not is_bread_active(store)


def test_full_replica_is_polled(store):
    store.link.is_full = True
    store.run_for(HOUR_S)
    assert len(store.link.exchanges) <= HOUR_S / download_schedule.MAX_HOLD_LIMIT_REAL_S + 2 * (HOUR_S / INTERVAL_S + 1)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    ("outage_s", "recovery_s"),
    [(download_schedule.MAX_HOLD_LIMIT_REAL_S + HOLD_GRACE_REAL_S, 10), (INTERVAL_S, INTERVAL_S / 16)],
    ids=["one lost hold", "ten minutes"],
)
def test_silent_link_loss_is_reported_and_survived(tmp_path, outage_s, recovery_s, seed):
    """The backoff is random, up to 4 s or a sixteenth of the outage."""
    store = create_store(tmp_path, seed=seed)
    store.link.is_down = True
    store.run_for(outage_s)
    assert store.status.last_error and store.status.view_age_s > outage_s
    store.link.is_down = False
    store.run_for(recovery_s)
    assert store.status.last_error is None
    store.run_for(1)  # The next hold starts.
    if store.clock.true_s - store.link.exchanges[-1].time_s >= download_schedule.MAX_HOLD_LIMIT_REAL_S:
        store.run_for(1)  # It has ended already, and the one after it starts.
    pause_bread(store)
    store.run_for(1)
    assert not is_bread_active(store) and store.status.last_error is None


def test_hold_shrinks_to_an_idle_timeout(store):
    store.link.idle_timeout_s = 15
    store.run_for(3_300)
    assert all(10 <= hold.timeout_s <= 16 for hold in list_holds(store)[-10:] if hold)
    pause_bread(store)
    store.run_for(30)  # The hold grows again, so it is sometimes just too long.
    assert not is_bread_active(store)


def test_one_lost_hold_does_not_shrink_the_next(store):
    store.link.idle_timeout_s = 15
    store.run_for(30)
    expected = [(599, download_schedule.HEARTBEAT_INTERVAL_REAL_S)] * 2
    assert [(hold.timeout_s, hold.heartbeat_s) for hold in list_holds(store) if hold] == expected


def test_holds_that_two_draining_servers_refuse_do_not_shrink_the_next(store):
    refusal = encode_message(Refusal(RefusalCode.UNAVAILABLE, "this server is stopping"))
    store.link.max_hold_s = 15
    poll_reply = store.link.poll_reply
    store.link.poll_reply = lambda *arguments: poll_reply(*arguments) and (503, refusal)
    store.run_for(50)
    holds = [hold for hold in list_holds(store) if hold]
    assert len(holds) >= 4 and all(hold.heartbeat_s for hold in holds)


def test_store_behind_a_proxy_that_buffers_heartbeats_uses_short_holds(store):
    store.link.is_buffering = True
    store.run_for(90)
    close_count = len(store.link.close_times_s)
    store.run_for(1_200)
    assert len(store.link.close_times_s) == close_count and not any(hold.heartbeat_s for hold in list_holds(store)[-9:])
    pause_bread(store)
    store.run_for(2)
    assert not is_bread_active(store)


def test_notice_recalls_at_once_and_needs_no_download(store):
    store.link.sends_notices, version, request_count = True, store.status.view_version, len(store.link.exchanges)
    pause_bread(store)
    store.run_for(1)
    assert not is_bread_active(store)
    store.run_for(100)
    assert len(store.link.exchanges) == request_count + 1 and store.status.view_version == version
    store.run_for(INTERVAL_S)
    store.restart_after_crash()
    assert store.status.view_version > version and not is_bread_active(store)


def test_notice_that_also_adds_an_offer_is_followed_by_its_view(store):
    store.link.sends_notices = True
    store.coordinator.apply_change(UpsertOffers((Offer("bread", is_paused=True), Offer("dates"))))
    store.run_for(3)
    assert {offer.offer_id for offer in store.client.get_ranking()} == {"apple", "cheese", "dates"}
    assert all(list_holds(store)[1:]) and store.status.last_error is None


@pytest.mark.parametrize("start_s", range(0, 25, 4))
@pytest.mark.parametrize("fault", [{"idle_timeout_s": 0}, {"is_full": True}], ids=["hung replica", "early reply"])
def test_recall_arrives_within_30_s_after_a_lost_hold(store, fault, start_s):
    store.run_for(start_s)
    vars(store.link).update(fault)
    store.run_for(1)
    pause_bread(store)
    store.run_for(30)
    assert not is_bread_active(store)


def test_constant_publication_is_limited_by_the_token_bucket_but_a_recall_is_not(store):
    def record_model_reply(path, status, body):
        if decode_message(body, ViewReply).view.estimates is not None:
            model_replies.append(body)
        return status, body

    model_replies, store.link.rewrite_reply = [], record_model_reply
    for _ in range(1_800):
        store.coordinator.publish_demand()
        store.run_for(2)
    byte_count = sum(len(body) + download_schedule.EXCHANGE_OVERHEAD_BYTES for body in model_replies)
    limit = download_schedule.DOWNLOAD_BURST_BYTES + HOUR_S * download_schedule.DOWNLOAD_BYTES_PER_S
    assert 0.8 * limit < byte_count < 1.05 * limit
    assert len(store.link.exchanges) - len(model_replies) <= HOUR_S / download_schedule.MAX_HOLD_LIMIT_REAL_S
    pause_bread(store)
    store.run_for(2)
    assert not is_bread_active(store)


def test_request_after_a_held_reply_does_not_show_when_the_store_read_it(tmp_path):
    """The reply arrives during a snapshot that overruns its padding, and claims a hold that reaches into the future."""

    def observe_requests(commit_s):
        class SlowDatabase(Database):
            def commit_records(self, records, *, is_durable):
                super().commit_records(records, is_durable=is_durable)
                if overruns_s:
                    store.clock.advance_time(overruns_s.pop())
                    pause_bread(store)

        class SlowClient(StoreClient):
            database_class = SlowDatabase

        overruns_s = []
        store = create_store(tmp_path / str(commit_s), SlowClient)
        store.link.claimed_held_s = 1e6
        store.serve_customers(1)
        overruns_s.append(commit_s)
        while overruns_s:
            delay_s = store.client.run_step()
            store.clock.advance_time(delay_s + 1e-6 if overruns_s else 0.0)
        store.clock.advance_time(store.client.run_step() + 1e-6)  # The readable socket ends the wait.
        store.run_for(3 * PERSIST_INTERVAL_REAL_S)
        assert not is_bread_active(store)
        return store.link.exchanges[-1], store.clock.true_s - store.status.view_age_s

    (fast, fast_view_s), (slow, slow_view_s) = observe_requests(0.001), observe_requests(0.3)
    assert fast.body == slow.body
    assert (fast.time_s, fast_view_s) == pytest.approx((slow.time_s, slow_view_s), abs=1e-4)


@pytest.mark.parametrize(("download_interval_s", "publication_interval_s"), [(5.0, 1), (5.0, 3), (30.0, 7), (600.0, 2)])
def test_new_models_cause_no_download_above_the_limit(tmp_path, download_interval_s, publication_interval_s):
    options = {"create_planner": lambda: StorePlanner(np.random.default_rng(0)), "link_class": HoldingLink}
    store, versions = Store(Coordinator(ManualClock()), tmp_path, **options), set()
    for time_s in range(1, 1_500):
        if time_s % publication_interval_s == 0:
            store.coordinator.publish_demand(download_interval_s)
        store.run_for(1)
        versions.add(store.status.view_version)
        assert len(versions) <= DOWNLOAD_BURST + MAX_DOWNLOADS_PER_DAY * time_s / DAY_S
    assert len(versions) > 1_500 / max(download_interval_s, 30)
    pause_bread(store)
    store.run_for(2)
    assert not is_bread_active(store)


def test_slow_reply_does_not_lengthen_the_wait_for_later_heartbeats(store):
    def delay_reply(path, status, body):
        store.link.rewrite_reply = None
        store.clock.advance_time(14)
        return status, body

    store.link.rewrite_reply = delay_reply
    store.client.request_sync()
    store.run_for(45)  # The slow reply, and the next hold's first heartbeat.
    store.link.idle_timeout_s = 0
    pause_bread(store)
    store.run_for(30)
    assert not is_bread_active(store)


def test_holds_on_a_slow_link_keep_its_timeout(store):
    def delay_reply(path, status, body):
        if decode_message(store.link.exchanges[-1].body, ViewRequest).hold is None:
            store.clock.advance_time(store.link.round_trip_s)
        return status, body

    store.link.round_trip_s, store.link.rewrite_reply = 8.0, delay_reply
    store.client.request_sync()
    for _ in range(1_000):
        store.run_for(0.5)
        assert store.status.last_error is None


def test_recall_reaches_a_store_whose_copy_ends_its_holds(store):
    store.link.max_hold_s = 0.5
    for is_paused in (True, False) * 4:
        store.run_for(3)
        pause_bread(store, is_paused)
        store.run_for(7)
        assert is_bread_active(store) != is_paused


@pytest.mark.parametrize("lead_s", [0.001, 0.01, 0.1, 0.5])
def test_blocklist_applies_within_a_second_whenever_a_held_reply_arrives(store, lead_s):
    """The reply arrives `lead_s` before a snapshot."""
    store.run_for(store.client.run_step() + 0.05)
    (store.directory / "blocklist.txt").write_text("apple")
    store.clock.advance_time(delay_s := PERSIST_INTERVAL_REAL_S - 0.05 - lead_s)
    pause_bread(store)
    store.run_for(1 - delay_s)
    assert store.client.select_offer(["apple"]).offer_id is None
