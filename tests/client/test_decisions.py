import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from fedbandit import Decision, OutcomeResult, StoreClient
from fedbandit.client.arguments import ClosedError
from fedbandit.client.coupons.coupon_codes import Coupon, draw_block_tags
from fedbandit.client.decisions.decider import LEARNER_SAVE_INTERVAL_REAL_S
from fedbandit.client.decisions.offline_decisions import OfflineDecision, format_decision_id, generate_id_stems
from fedbandit.client.decisions.open_decisions import MAX_ENTRY_COUNT, RETENTION_S
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import read_records
from fedbandit.client.storage.records import Section, Table
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpdateOffers, UpsertOffers
from fedbandit.coordinator.state.commands import PublishEstimates, SegmentEstimates
from fedbandit.learning.store import state as layout
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_OUTCOME_WINDOW_S
from tests.client.harness import OFFER_IDS, START_S, FakeLink, FixedPlanner, Store, create_config


@pytest.fixture
def store(coordinator, tmp_path):
    """A store that makes only private decisions."""
    return Store(coordinator, tmp_path, create_planner=lambda: FixedPlanner(0))


def train_store(store, best_offer_id):
    for index, offer_id in enumerate(OFFER_IDS * 400):
        store.serve_customers(1, eligible_offer_ids=[offer_id], redeemed=offer_id == best_offer_id and index % 4 == 0)
        store.run_for(0.02)


def list_ranking(store):
    return [offer.offer_id for offer in store.client.get_ranking()]


def test_store_that_was_never_online_decides_from_its_configuration(coordinator, tmp_path):
    with StoreClient(create_config(), tmp_path, transport=FakeLink(coordinator, is_down=True)) as client:
        decision = client.select_offer()
    assert decision.offer_id in OFFER_IDS
    assert (decision.view_version, decision.view_age_s) == (None, None)


def test_no_eligible_offer(store):
    decision = store.client.select_offer(["unknown"])
    assert decision == Decision(None, None, store.status.view_version, decision.view_age_s)
    assert store.client.record_outcome(decision.decision_id, False) is OutcomeResult.UNKNOWN


@pytest.mark.parametrize(
    "arguments",
    [("apple", None), (7, None), ([7], None), ({7}, None), ([["apple"]], None), (None, ""), (None, 4711)],
    ids=repr,
)
def test_invalid_arguments_change_nothing(store, arguments):
    with pytest.raises(InputError, match="must be"):
        store.client.select_offer(*arguments)
    assert store.status.decision_count == 0


def test_decision_is_not_accepted_as_its_id(store):
    with pytest.raises(InputError, match="decision_id"):
        store.client.record_outcome(store.client.select_offer(), True)


def test_outcome_must_be_a_boolean(store):
    with pytest.raises(InputError, match="redeemed"):
        store.client.record_outcome(store.client.select_offer().decision_id, "false")


@pytest.mark.parametrize("is_prefix_a_code", [False, True])
@pytest.mark.parametrize(
    "suffix", ["", "0", "-", "-1", "--1", "-00", "-+0", "-x", "-" + "9" * 5000], ids=lambda text: text[:5]
)
def test_unknown_decision_id(store, monkeypatch, suffix, is_prefix_a_code):
    """1 in 32 random prefixes is also a valid coupon code of another store, and a code may contain hyphens."""

    def draw_prefix(store_tag):
        prefixes = iter(lambda: draw_block_tags(store_tag), None)
        return next(prefix for prefix in prefixes if (Coupon.parse_reference(prefix) is not None) == is_prefix_a_code)

    monkeypatch.setattr("fedbandit.client.decisions.open_decisions.draw_block_tags", draw_prefix)
    prefix = store.client.select_offer().decision_id.partition("-")[0]
    expected = OutcomeResult.FOREIGN if is_prefix_a_code and suffix in ("", "-") else OutcomeResult.UNKNOWN
    assert store.client.record_outcome(prefix + suffix, True) is expected


def test_outcome_is_idempotent_days_later_and_across_crashes(store):
    decision_id = store.client.select_offer().decision_id
    store.run_for(1)
    store.restart_after_crash()
    store.skip_time(34 * DAY_S)
    assert store.client.record_outcome(decision_id, True) is OutcomeResult.RECORDED
    store.run_for(1)
    store.restart_after_crash()
    assert store.client.record_outcome(decision_id, False) is OutcomeResult.DUPLICATE
    assert store.status.last_error is None


def test_decision_id_is_not_reused_after_a_crash(store):
    lost_id = store.client.select_offer().decision_id
    store.restart_after_crash()
    assert store.client.select_offer().decision_id != lost_id
    assert store.client.record_outcome(lost_id, True) is OutcomeResult.UNKNOWN


def test_old_decisions_are_evicted_with_or_without_an_outcome(store):
    decision_ids = [store.serve_customers(1)[0].decision_id, store.client.select_offer().decision_id]
    store.skip_time(37 * DAY_S)
    store.restart_after_crash()
    assert {store.client.record_outcome(each, True) for each in decision_ids} == {OutcomeResult.UNKNOWN}


def test_oldest_block_is_evicted_at_the_limit(store):
    oldest_id = store.client.select_offer().decision_id
    newer_ids = [
        store.client.import_decision(OfflineDecision(f"t{index:016x}", 99, "apple"))
        for index in range(MAX_ENTRY_COUNT // 100)
    ]
    store.skip_time(LEARNER_SAVE_INTERVAL_REAL_S)
    assert store.client.record_outcome(oldest_id, True) is OutcomeResult.UNKNOWN
    assert store.client.record_outcome(newer_ids[0], True) is OutcomeResult.RECORDED
    assert store.client.record_outcome(store.client.select_offer().decision_id, True) is OutcomeResult.RECORDED


def test_decision_is_kept_for_the_longest_window(store, coordinator):
    coordinator.apply_change(UpsertOffers((Offer("apple", outcome_window_s=MAX_OUTCOME_WINDOW_S),)))
    store.skip_time(61)
    decision_ids = [store.client.select_offer(["apple"]).decision_id for _ in range(2)]
    store.skip_time(MAX_OUTCOME_WINDOW_S + RETENTION_S - DAY_S)
    store.restart_after_crash()
    assert store.client.record_outcome(decision_ids[0], True) is OutcomeResult.RECORDED
    store.skip_time(2 * DAY_S)
    assert store.client.record_outcome(decision_ids[1], True) is OutcomeResult.UNKNOWN


def test_limit_evicts_no_decision_whose_window_is_open(store, coordinator):
    coordinator.apply_change(UpsertOffers((Offer("apple", outcome_window_s=60 * DAY_S),)))
    store.skip_time(61)
    oldest_id = store.client.select_offer(["apple"]).decision_id
    for index in range(MAX_ENTRY_COUNT // 100 + 1):
        store.client.import_decision(OfflineDecision(f"t{index:016x}", 99, "apple"))
    store.skip_time(59 * DAY_S)
    assert store.client.record_outcome(oldest_id, True) is OutcomeResult.RECORDED


def test_status_counts_late_redemptions_once(store):
    decision_ids = [store.client.select_offer().decision_id for _ in range(4)]
    store.run_for(29)
    store.client.record_outcome(decision_ids[0], True)
    store.run_for(2)
    for index, redeemed in [(0, True), (1, True), (1, True), (2, False), (3, True)]:
        store.client.record_outcome(decision_ids[index], redeemed)
    store.run_for(1)
    store.restart_after_crash()
    assert store.status.late_redemption_count == 2


def test_late_redemptions_teach_the_learner(store):
    decisions = [store.client.select_offer([offer_id]) for offer_id in OFFER_IDS * 200]
    store.skip_time(3 * DAY_S)
    for decision in decisions[2::12]:
        store.client.record_outcome(decision.decision_id, True)
    store.skip_time(HOUR_S)
    assert store.client._decider._learner.rates["cheese"] == pytest.approx(50 / 200, rel=0.1)
    # The others may have been unredeemable three days ago, so each gets a short test.
    assert sum(store.client.select_offer().offer_id == "cheese" for _ in range(100)) > 80
    assert list_ranking(store)[0] == "cheese"


def test_evidence_keeps_its_date_across_a_downtime_of_five_days(store):
    store.run_for(1)
    store.serve_customers(50)
    store.skip_time(61)
    store.reboot_machine(5 * DAY_S)
    store.skip_time(61)
    assert store.client._decider._learner._schedule[layout.START_S, 0] == pytest.approx(START_S, abs=HOUR_S)


def test_decisions_of_a_terminal_teach_the_learner_across_a_crash(store):
    for index, (stem, offer_id) in enumerate(zip(generate_id_stems(), OFFER_IDS * 400, strict=False)):
        decision_id = store.client.import_decision(OfflineDecision.parse_id(format_decision_id(stem, offer_id)))
        store.client.record_outcome(decision_id, offer_id == "cheese" and index % 4 == 0)
    store.run_for(1)
    store.restart_after_crash()
    assert list_ranking(store)[0] == "cheese"


def test_reloaded_learner_does_not_explore_as_if_untrained(store):
    """The learner's last snapshot is from the first second, so the restart must replay the other decisions."""
    train_store(store, "cheese")
    store.run_for(1)
    store.restart_after_crash()
    assert {decision.offer_id for decision in store.serve_customers(5, redeemed=False)} == {"cheese"}


@pytest.mark.parametrize("delay_s", [1, 61], ids=["before the learner is saved", "after"])
def test_restart_gives_the_learner_each_outcome_once(store, delay_s):
    store.serve_customers(50)
    store.run_for(delay_s)
    for _ in range(2):
        store.restart_after_crash()
    learner_state = read_records(store.directory / FILE_NAME, [Table.SECTIONS]).decode_section(Section.LEARNER, bytes)
    _, offer_ids, table_bytes, *_ = msgspec.msgpack.decode(learner_state)
    table = np.frombuffer(table_bytes, "<f4").reshape(-1, len(offer_ids))
    assert table[layout.get_cohort_rows(layout.REDEEMED)].sum() == 50


def test_retiring_an_offer_keeps_the_evidence_of_the_others(store, coordinator):
    train_store(store, "bread")
    coordinator.apply_change(RetireOffers(("apple",)))
    store.skip_time(61)
    assert list_ranking(store) == ["bread", "cheese"]


def test_paused_offer_returns_with_its_evidence(store, coordinator):
    train_store(store, "bread")
    for is_paused in (True, False):
        coordinator.apply_change(UpdateOffers(("bread",), is_paused=is_paused))
        store.skip_time(61)
        assert (store.client.select_offer(["bread"]).offer_id is None) == is_paused
    assert list_ranking(store)[0] == "bread"


def test_new_offer_is_tried(store, coordinator):
    store.serve_customers(2000, redeemed=False)
    coordinator.apply_change(UpsertOffers((Offer("dates"),)))
    store.skip_time(61)
    assert "dates" in {decision.offer_id for decision in store.serve_customers(200, redeemed=False)}


def test_decision_log_takes_numpy_strings(coordinator, tmp_path):
    store = Store(coordinator, tmp_path, decision_log_path=tmp_path / "log.jsonl")
    decision = store.client.select_offer(np.array(["cheese"]))
    store.client.record_outcome(np.str_(decision.decision_id), np.True_)
    store.client.close()
    logged_decision, logged_outcome = map(json.loads, (tmp_path / "log.jsonl").read_text().splitlines())
    assert (logged_decision["offer_id"], logged_outcome["decision_id"]) == ("cheese", decision.decision_id)


def test_decision_log_has_no_customer_key(coordinator, tmp_path):
    store = Store(coordinator, tmp_path, decision_log_path=tmp_path / "log.jsonl")
    (decision,) = store.serve_customers(1, customer_key="card-4711")
    store.client.close()
    common = {"time_s": pytest.approx(START_S, abs=1), "decision_id": decision.decision_id}
    assert [json.loads(line) for line in (tmp_path / "log.jsonl").read_text().splitlines()] == [
        {"event": "decision", "offer_id": "apple", "is_shared": True, "match_level": None, **common},
        {"event": "outcome", "redeemed": True, **common},
    ]


def test_concurrent_callers_get_distinct_decisions(store):
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(store.serve_customers, 3000) for _ in range(4)]
        while not all(future.done() for future in futures):
            store.run_for(1)
    assert len({decision.decision_id for future in futures for decision in future.result()}) == 12_000
    assert store.status.decision_count == 12_000


def test_closed_client_refuses_calls(store):
    store.client.close()
    store.client.close()
    with pytest.raises(ClosedError):
        store.client.select_offer()


def test_client_imports_none_of_the_servers_dependencies():
    script = "import sys; from fedbandit import StoreClient; print(*{name.split('.')[0] for name in sys.modules})"
    imported = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "opendp" in imported
    assert not imported & {"aetcd", "granian", "grpc", "google", "numba", "uvloop", "psutil", "cryptography"}


def test_view_without_a_current_model_keeps_the_store_deciding_until_the_next_estimate(coordinator, store):
    state = coordinator.machine.state
    update = SegmentEstimates("all", encode_message([5, b"the rest of a model of version 5"]))
    coordinator.apply_command(PublishEstimates(state.estimates_revision, state.estimation_basis, (update,)))
    store.skip_time(61)
    store.restart_after_crash()
    assert store.client.select_offer().offer_id in OFFER_IDS
    assert store.status.last_error is None
    coordinator.publish_prior([0.01, 0.1, 0.01])
    store.skip_time(61)
    assert list_ranking(store)[0] == "bread"


def test_prior_rate_ranks_offers_before_any_evidence(coordinator, store):
    offers = (Offer("apple", prior_rate=0.01), Offer("bread", prior_rate=0.01), Offer("cheese", prior_rate=0.1))
    coordinator.apply_change(UpsertOffers(offers))
    store.skip_time(61)
    assert list_ranking(store)[0] == "cheese"
