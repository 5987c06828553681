"""The running time of work that reads outcomes or draws noise does not show in what leaves the store."""

import functools
import gc
import itertools
import sys
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedbandit import StoreClient
from fedbandit.client.background.padding import STEP_PADDING_REAL_S, VIEW_PADDING_REAL_S
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.decisions.open_decisions import BLOCK_ENTRY_COUNT
from fedbandit.client.storage.database import FILE_NAME, Database
from fedbandit.client.sync.exchanger import KEEP_ALIVE_REAL_S
from fedbandit.learning.store.downloads import MAX_START_LAG_SHARE, SLOW_INTERVAL_S
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.planner import StorePlanner
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import ViewReply
from tests.client.harness import (
    CATALOGUE,
    OFFER_IDS,
    START_S,
    WINDOW_CATALOGUE,
    Coordinator,
    FakeLink,
    FixedPlanner,
    ManualClock,
    Store,
)

REFRESH_CALL, SAVE_CALL = ("posterior", "refresh_posterior"), ("learner", "dump")


def create_slow_store(directory, slow_part, running_time_s, *, catalogue, download_interval_s, min_interval_s=0.0):
    """Return a store in which each call of `slow_part` takes `running_time_s`."""
    clock = ManualClock()

    def run_part(name):
        clock.advance_time(running_time_s if name == slow_part else 0.0)

    class SlowPlanner(StorePlanner):
        def set_model(self, model, catalogue):
            run_part("learner" if model else None)  # The learner is refreshed immediately after this call.
            super().set_model(model, catalogue)

        def cancel_plan(self):
            run_part("new draws")  # A store that learns of another copy replaces its draws immediately after this call.
            super().cancel_plan()

    class SlowDatabase(Database):
        def commit_records(self, records, *, is_durable):
            run_part("commit")
            super().commit_records(records, is_durable=is_durable)

    class SlowClient(StoreClient):
        database_class = SlowDatabase

    def add_noise_slowly(values, cost):
        run_part("sampler")
        return list(values)

    coordinator = Coordinator(clock, catalogue=catalogue)
    coordinator.publish_demand(download_interval_s=download_interval_s)
    return Store(
        coordinator,
        directory,
        create_planner=lambda: SlowPlanner(np.random.default_rng(0), min_interval_s),
        client_class=SlowClient,
        sampler=add_noise_slowly,
    )


def run_store(directory, slow_part, running_time_s, download_interval_s):
    """Upload one increment, and return the link."""
    store = create_slow_store(
        directory, slow_part, running_time_s, catalogue=CATALOGUE, download_interval_s=download_interval_s
    )
    for second in range(1, 90):
        # An interval that divides the outcome window would put a step on a maturity time, within the clock's rounding.
        store.run_for(START_S + 1.013 * second + 0.25 - store.clock.true_s)
        store.serve_customers(40)
    assert store.status.acknowledged_sequence == 1
    return store.link


@pytest.mark.parametrize("download_interval_s", [5.0, 30.0])
@pytest.mark.parametrize("slow_part", ["learner", "commit", "sampler"])
def test_requests_and_disconnections_do_not_depend_on_running_time(tmp_path, slow_part, download_interval_s):
    fast, slow = (
        run_store(tmp_path / str(running_time_s), slow_part, running_time_s, download_interval_s)
        for running_time_s in (0.001, 0.006)
    )
    fast_times_s, slow_times_s = ([exchange.time_s for exchange in link.exchanges] for link in (fast, slow))
    assert fast_times_s == pytest.approx(slow_times_s, abs=1e-3)
    assert fast.close_times_s or download_interval_s < KEEP_ALIVE_REAL_S
    assert fast.close_times_s == pytest.approx(slow.close_times_s, abs=1e-3)
    assert fast.list_increments() == slow.list_increments()


@pytest.mark.parametrize("slow_part", ["learner", "commit", "new draws"])
def test_download_after_the_start_of_an_offer_does_not_depend_on_running_time(tmp_path, slow_part):
    """The wall clock is wrong, so the store takes the campaign time from the view."""
    start_s = START_S + 1.5 * SLOW_INTERVAL_S
    late_offer = msgspec.structs.replace(CATALOGUE.offers[-1], start_s=start_s)
    catalogue = msgspec.structs.replace(CATALOGUE, offers=(*CATALOGUE.offers[:-1], late_offer))

    def add_grant_to_another_copy(path, status, body):
        reply = decode_message(body, ViewReply)
        ledger = msgspec.structs.replace(reply.ledger, granted_sequence=1, granted_digest=bytes(32))
        return status, encode_message(ViewReply(reply.view, ledger))

    def get_download_time_s(running_time_s):
        options = {"catalogue": catalogue, "download_interval_s": 30.0, "min_interval_s": SLOW_INTERVAL_S}
        store = create_slow_store(tmp_path / str(running_time_s), slow_part, running_time_s, **options)
        store.run_for(0.2)
        store.clock.wall_error_s, store.link.rewrite_reply = HOUR_S, add_grant_to_another_copy
        store.client.request_sync()
        store.run_for(2 * SLOW_INTERVAL_S)
        return store.link.exchanges[2].time_s

    fast_s, slow_s = get_download_time_s(0.001), get_download_time_s(0.006)
    assert start_s <= fast_s <= start_s + MAX_START_LAG_SHARE * SLOW_INTERVAL_S
    assert fast_s == pytest.approx(slow_s, abs=1e-3)


def test_snapshot_between_two_socket_operations_is_padded(store):
    wait_times_s = []

    class WaitingLink(FakeLink):
        def post(self, replica_url, path, body, timeout_s, on_wait):
            store.clock.advance_time(1)
            start_s = time.monotonic()
            on_wait()
            wait_times_s.append(time.monotonic() - start_s)
            return super().post(replica_url, path, body, timeout_s, on_wait)

    store.client.close()
    with store.create_client(transport=WaitingLink(store.coordinator)) as client:
        client.run_step()
    assert wait_times_s[0] >= STEP_PADDING_REAL_S


def measure_request_gaps_s(directory, prepare_store):
    """Return the gap between two requests, for commits that end 1 ms before and 1 ms after the base padding."""

    def measure_request_gap_s(commit_s):
        clock = ManualClock()

        class SlowDatabase(Database):
            def commit_records(self, records, *, is_durable):
                clock.advance_time(commit_s * is_durable)
                super().commit_records(records, is_durable=is_durable)

        class SlowClient(StoreClient):
            database_class = SlowDatabase

        store = Store(Coordinator(clock), directory / str(commit_s), client_class=SlowClient)
        store.run_for(0.2)
        prepare_store(store)
        for _ in range(2):
            store.client.request_sync()
            store.client.run_step()
            clock.advance_time(store.client.run_step() + 1e-6)  # The second call returns the rest of the padding.
        return store.link.exchanges[-1].time_s - store.link.exchanges[-2].time_s

    return [measure_request_gap_s(STEP_PADDING_REAL_S + VIEW_PADDING_REAL_S + offset_s) for offset_s in (-0.001, 0.001)]


def test_large_reply_does_not_use_up_the_padding(tmp_path):
    """Saving this reply takes about 20 ms."""

    def enlarge_reply(path, status, body):
        reply, segments = decode_message(body, ViewReply), tuple(f"{index:064}" for index in range(256))
        offers = tuple(msgspec.structs.replace(offer, segments=segments) for offer in CATALOGUE.offers)
        view = msgspec.structs.replace(reply.view, catalogue=encode_message({"offers": offers}))
        return status, encode_message(ViewReply(view, reply.ledger))

    def install_large_replies(store):
        store.link.rewrite_reply = enlarge_reply

    fast_s, slow_s = measure_request_gaps_s(tmp_path, install_large_replies)
    assert fast_s == pytest.approx(slow_s, abs=1e-3)


def test_open_blocks_do_not_use_up_the_padding(tmp_path):
    """One long window in the catalogue keeps every block open, and a snapshot takes about 2 µs per open block."""

    def serve_checkouts(store):
        for _ in range(500 * BLOCK_ENTRY_COUNT):
            store.client.select_offer()

    fast_s, slow_s = measure_request_gaps_s(tmp_path, serve_checkouts)
    assert fast_s == pytest.approx(slow_s, abs=1e-3)


def test_padding_does_not_depend_on_offline_decisions(tmp_path):
    """A terminal reports only those that served an offer, so the number of their blocks depends on eligibility."""

    def import_decisions(store):
        for index in range(500):
            store.client.import_decision(OfflineDecision(f"t{index:016x}", 0, "apple"))

    expected = measure_request_gaps_s(tmp_path / "one", lambda store: None)
    assert measure_request_gaps_s(tmp_path / "two", import_decisions) == expected


def test_increment_does_not_hold_the_exact_time_of_a_checkout(tmp_path):
    """A checkout waits for the lock while the learner is refreshed."""
    spans_s = []
    for wait_s in (0.001, 0.006):
        store = Store(Coordinator(ManualClock()), tmp_path / str(wait_s))
        store.clock.advance_time(3 + wait_s)
        store.upload_increment()
        (increment,) = store.link.list_increments()
        spans_s.append((increment.evidence_start_s, increment.evidence_end_s))
    assert spans_s[0] == spans_s[1]


def record_calls(function):
    """Return the source file and the name of each Python function and built-in method that `function` calls."""
    calls = []

    def record_call(frame, event, argument):
        if event in ("call", "c_call"):
            name = frame.f_code.co_name if event == "call" else argument.__name__
            calls.append((Path(frame.f_code.co_filename).stem, name))

    gc.disable()  # A collection would add the calls of finalizers.
    sys.setprofile(record_call)
    try:
        function()
    finally:
        sys.setprofile(None)
        gc.enable()
    return calls


@pytest.mark.parametrize("step", [0.0, 2.0], ids=["constant path", "jump"])
@pytest.mark.parametrize("outlier_probability", [1e-9, 0.03])
def test_refresh_makes_the_same_calls_for_all_outcomes(outlier_probability, step):
    """The histories differ in their outliers, in their jumps and in their delays."""
    ones = np.ones(len(OFFER_IDS))
    prior = replace(
        create_default_prior(ones, np.nan * ones, 1.0),
        outlier_probability=outlier_probability * ones,
        bin_start_s=np.array([0.0, 0.5]),
        log_path=np.array([[-3.0, -3.0, -3.0], [-3.0 - step, -3.0, -3.0 + step]]),
    )
    traces = []
    for decision_count, redeemed_count in [(0, 0), (0, 0), (1, 1), (3_000, 0), (3_000, 100), (3_000, 3_000)]:
        learner = StoreLearner(0.0)
        learner.set_offers(CATALOGUE, SegmentModel(np.arange(len(ones)), prior, (), 5.0), 0.0)
        learner.advance(0.0)
        for index in range(3_000):
            learner.add_checkout("apple" if index < decision_count else None)
            if index < redeemed_count:
                learner.add_redemption("apple", 0.0, index % 20)
        traces.append(record_calls(functools.partial(learner.advance, 1.0)))
    del traces[0]  # The first refresh fills caches.
    assert ("trust", "infer_factors") in traces[0]
    assert all(trace == traces[0] for trace in traces)


def test_refresh_and_save_make_the_same_calls_for_all_match_levels():
    traces, sizes = [], set()
    for levels, redeemed_level, offer_id in [((0,), 0, None)] * 2 + [((7,), 7, "apple"), (range(8), 3, "bread")]:
        learner = StoreLearner(0.0)
        learner.set_offers(CATALOGUE, None, 0.0)
        learner.advance(0.0)
        for level in itertools.islice(itertools.cycle(levels), 3_000):
            learner.sample_levels(dict.fromkeys(OFFER_IDS, level), None)
            learner.ranking.select_matched_offer({"apple": level}, None)
            learner.add_checkout(offer_id, level)
            if offer_id and level == redeemed_level:
                learner.add_redemption(offer_id, 0.0, 0, level)
        traces.append(record_calls(functools.partial(learner.advance, 60.0)) + record_calls(learner.dump))
        sizes.add(len(learner.dump()))
    del traces[0]  # The first refresh fills caches.
    assert ("fit", "infer_lifts") in traces[0]
    assert all(trace == traces[0] for trace in traces) and len(sizes) == 1


def test_refreshes_and_saves_of_the_learner_do_not_depend_on_eligibility(tmp_path):
    traces = []
    for eligible_offer_ids in (None, ()):
        store = Store(Coordinator(ManualClock()), tmp_path / str(eligible_offer_ids))
        traces.append([])
        for second in range(70):
            store.serve_customers(20, eligible_offer_ids=eligible_offer_ids)
            calls = record_calls(functools.partial(store.run_for, 1))
            traces[-1] += [(second, call) for call in calls if call in (REFRESH_CALL, SAVE_CALL)]
    assert traces[0] == traces[1]
    assert Counter(call for _, call in traces[0]) >= Counter({REFRESH_CALL: 10, SAVE_CALL: 1})


def test_late_outcome_adds_no_commit_before_a_request(tmp_path):
    def record_commits(has_late_outcome):
        clock, commit_times_s = ManualClock(), []

        class RecordingDatabase(Database):
            def commit_records(self, records, *, is_durable):
                commit_times_s.append(clock.true_s)
                super().commit_records(records, is_durable=is_durable)

        class RecordingClient(StoreClient):
            database_class = RecordingDatabase

        store = Store(Coordinator(clock), tmp_path / str(has_late_outcome), client_class=RecordingClient)
        decision = store.client.select_offer()
        store.run_for(59.1)
        if has_late_outcome:
            store.client.record_outcome(decision.decision_id, True)
        store.run_for(2)
        assert store.link.exchanges[-1].time_s == pytest.approx(START_S + 60, abs=0.1)
        return commit_times_s

    assert record_commits(True) == record_commits(False)


def record_step_calls(directory, offer_ids, redeemed):
    """Serve `offer_ids` in turn, and return the calls of the steps that refresh the learner and evict them."""
    store = Store(
        Coordinator(ManualClock(), catalogue=WINDOW_CATALOGUE), directory, create_planner=lambda: FixedPlanner(0)
    )
    eligible_offer_ids = itertools.cycle([[offer_id] for offer_id in offer_ids])
    for block_index in range(20):
        for index in range(BLOCK_ENTRY_COUNT):
            decision = store.client.select_offer(next(eligible_offer_ids))
            if redeemed is not None and index % 8 == 0:
                store.client.record_outcome(decision.decision_id, redeemed)
        if block_index % 2:
            store.clock.advance_time(HOUR_S)
        store.run_for(1)
    calls = []
    for skipped_s in (0, 10, 10, DAY_S, 10, 36 * DAY_S, 10):
        calls += record_calls(functools.partial(store.skip_time, skipped_s))
    return calls


@pytest.mark.parametrize(
    ("offer_ids", "redeemed"),
    [(["cheese"], None), (OFFER_IDS, None), (OFFER_IDS, True), (["apple"], False), (["unknown"], None)],
    ids=["long windows", "mixed windows", "redemptions", "non-redemptions", "nothing eligible"],
)
def test_steps_make_the_same_calls_for_all_offers_outcomes_and_eligibility(tmp_path, offer_ids, redeemed):
    record_step_calls(tmp_path / "warm-up", ["apple"], None)  # Fills the caches of decoders.
    expected = record_step_calls(tmp_path / "one", ["apple"], None)
    assert {REFRESH_CALL, SAVE_CALL, ("records", "delete_row")} <= set(expected)
    assert record_step_calls(tmp_path / "two", offer_ids, redeemed) == expected


def test_log_is_checkpointed_at_the_same_times_for_all_outcomes(tmp_path):
    """A checkpoint takes milliseconds. Each late outcome writes its block's pages to the log."""

    def record_checkpoints(directory, has_late_outcomes):
        store, decisions = Store(Coordinator(ManualClock()), directory, create_planner=lambda: FixedPlanner(0)), []
        for _ in range(20):
            decisions.append([store.client.select_offer() for _ in range(BLOCK_ENTRY_COUNT)])
            store.run_for(1)
        checkpoint_counts = []
        for index in range(70):
            for block in decisions if has_late_outcomes else []:
                store.client.record_outcome(block[index].decision_id, True)
            store.run_for(1)
            # The header's checkpoint sequence number: https://www.sqlite.org/fileformat2.html#wal_file_format
            checkpoint_counts.append((directory / f"{FILE_NAME}-wal").read_bytes()[12:16])
        return checkpoint_counts

    expected = record_checkpoints(tmp_path / "one", False)
    assert len(set(expected)) >= 3
    assert record_checkpoints(tmp_path / "two", True) == expected


def test_step_that_overruns_its_padding_shows_only_the_number_of_paddings(tmp_path):
    """A stated limit. Each late outcome writes one more row, and no padding covers any number of them."""

    def measure_request_gap_s(late_outcome_count):
        clock = ManualClock()

        class SlowDatabase(Database):
            def commit_records(self, records, *, is_durable):
                clock.advance_time(0.015 * sum(map(len, records.tables.values())))
                super().commit_records(records, is_durable=is_durable)

        client_class = type("SlowClient", (StoreClient,), {"database_class": SlowDatabase})
        store = Store(Coordinator(clock), tmp_path / str(late_outcome_count), client_class=client_class)
        decision_ids = []
        for _ in range(12):
            decision_ids += [store.client.select_offer(is_private=True).decision_id for _ in range(BLOCK_ENTRY_COUNT)]
            store.run_for(2)
        for decision_id in decision_ids[::BLOCK_ENTRY_COUNT][:late_outcome_count]:
            store.client.record_outcome(decision_id, True)
        for _ in range(2):
            store.client.request_sync()
            store.client.run_step()
            clock.advance_time(store.client.run_step() + 1e-6)
        return store.link.exchanges[-1].time_s - store.link.exchanges[-2].time_s

    gaps_s = np.array([measure_request_gap_s(count) for count in range(13)])
    padding_counts = gaps_s / gaps_s[0]
    assert padding_counts == pytest.approx(padding_counts.round(), abs=1e-3)
    assert set(padding_counts.round()) == {1, 2, 3}
