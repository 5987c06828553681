"""Print caps with real clients and the real state machine: never exceeded, and delivered."""

import shutil
import tempfile
from collections import Counter
from pathlib import Path

import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.client.storage.database import FILE_NAME
from fedbandit.coordinator.operator_changes.changes import (
    ConfirmCaps,
    Enrolment,
    ResumeGrants,
    SetHoldout,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.server.http import hash_token
from tests.client.harness import (
    BUDGET,
    START_S,
    TOKEN,
    Coordinator,
    FixedPlanner,
    ManualClock,
    SnapshotClient,
    Store,
    create_config,
    fail_writes,
)

CAPPED = Offer("apple", value=50.0, print_cap=200)
PLAIN = Offer("bread", 1)


class IdlePlanner(FixedPlanner):
    def select_shared_offer(self):
        return None

    def advance(self, status):
        return None


class Chain:
    """Every customer redeems the capped offer, which is also worth the most."""

    def __init__(self, directory, offer=CAPPED, store_count=1, started_count=None, **options):
        self.directory, self.options = directory, {"create_planner": IdlePlanner} | options
        self.offer, self.catalogue = offer, Catalogue((offer, PLAIN))
        segments = {f"store-{index + 1}": "all" for index in range(store_count)}
        self.coordinator = Coordinator(ManualClock(), catalogue=self.catalogue, segments=segments)
        self.stores, self.print_counts = [], Counter()
        for store_id in list(segments)[:started_count]:
            self.start_store(store_id)

    @property
    def print_count(self):
        return self.print_counts.total()

    def start_store(self, store_id):
        config = create_config(store_id=store_id, catalogue=self.catalogue)
        self.stores.append(Store(self.coordinator, self.directory / store_id, config=config, **self.options))
        self.stores[-1].run_for(1)
        return self.stores[-1]

    def change_offer(self, **fields):
        self.offer = replace(self.offer, **fields)
        self.coordinator.apply_change(UpsertOffers((self.offer,)))

    def synchronize_stores(self, duration_s=0.0):
        self.coordinator.clock.advance_time(duration_s)
        for store in self.stores:
            store.client.request_sync()
            store.run_for(1)

    def serve_checkouts(self, store, count, **arguments):
        for _ in range(count):
            decision = store.client.select_offer(**arguments)
            store.client.record_outcome(decision.decision_id, decision.offer_id == "apple")
            self.print_counts[store.directory.name] += decision.offer_id == "apple"

    def serve_all(self, round_count=12, **arguments):
        for _ in range(round_count):
            for store in self.stores:
                self.serve_checkouts(store, 30, **arguments)
                store.run_for(1)


@pytest.mark.parametrize("arguments", [{}, {"eligible_offer_ids": ["apple"]}, {"match_levels": {"apple": 2}}])
@pytest.mark.parametrize("cap", [1, 2, 200])
def test_offer_without_an_end_is_printed_up_to_its_cap(tmp_path, cap, arguments):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=cap), store_count=3)
    chain.synchronize_stores()
    chain.serve_all(**arguments)
    assert 0.95 * cap <= chain.print_count <= cap


def test_receipts_and_holdouts_keep_the_cap(tmp_path):
    chain = Chain(tmp_path, store_count=2)
    chain.coordinator.apply_change(SetHoldout(("store-1",)))
    chain.synchronize_stores()
    counts = Counter()
    for store in chain.stores * 20:
        counts.update(each.offer_id for _ in range(20) for each in store.client.select_offers(2))
        store.run_for(1)
    assert 190 <= counts["apple"] <= 200 and counts["bread"] == 800


def test_dated_cap_follows_the_traffic_of_stores_that_had_never_connected(tmp_path):
    """An equal split would leave the smallest store 1,000 prints for its 336 checkouts."""
    chain = Chain(tmp_path, replace(CAPPED, print_cap=3_000, end_s=START_S + 7 * DAY_S), store_count=3)
    for _ in range(7 * 12):
        for store, count in zip(chain.stores, (4, 16, 64), strict=True):
            for _ in range(4):
                chain.serve_checkouts(store, count // 4)
                store.run_for(1)
        chain.synchronize_stores(2 * HOUR_S - 15)
    assert 0.95 * 3_000 <= chain.print_count <= 3_000


def test_quotas_of_stores_that_never_connect_go_to_the_others(tmp_path):
    chain = Chain(tmp_path, store_count=4, started_count=1)
    chain.serve_all()
    assert 35 <= chain.print_count <= 41
    chain.synchronize_stores(DAY_S / 2)
    chain.serve_all()
    assert 190 <= chain.print_count <= 200
    chain.start_store("store-2")
    chain.serve_all(2)
    assert chain.print_counts["store-2"] == 0


def test_shared_decisions_of_ineligible_customers_waste_no_print(tmp_path):
    chain = Chain(tmp_path, create_planner=lambda: FixedPlanner(decision_count=1_000))
    chain.serve_all(1, eligible_offer_ids=["bread"])
    assert chain.stores[0].status.shared_decision_count == 6
    chain.stores[0].reboot_machine(10.0)
    chain.serve_all()
    assert chain.print_count == 200


def test_redemption_cap_counts_the_reported_redemptions(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=None, redemption_cap=100), store_count=2)
    chain.synchronize_stores()
    chain.serve_all()
    assert 95 <= chain.print_count <= 105


def test_restart_wastes_nothing_and_a_crash_at_most_one_lease(tmp_path):
    chain = Chain(tmp_path)
    (store,) = chain.stores
    for _ in range(20):
        chain.serve_checkouts(store, 3)
        store.client.close()
        store.start_client()
    chain.serve_checkouts(store, 3)
    store.restart_after_crash()
    chain.serve_all()
    assert chain.print_count == 194 - 5


def test_store_that_cannot_save_stops_at_its_lease(tmp_path):
    chain = Chain(tmp_path)
    with fail_writes():
        chain.serve_all(5)
        assert chain.print_count == 8
        assert chain.stores[0].client.select_offer().offer_id == "bread"
    chain.serve_all()
    assert chain.print_count == 194


def test_store_prints_its_quota_through_an_outage_and_nothing_before_its_first_view(tmp_path):
    chain = Chain(tmp_path)
    (store,) = chain.stores
    store.link.is_down = True
    chain.serve_all()
    assert chain.print_count == 194
    replace_state(store, None)
    assert store.client.select_offer().offer_id == "bread"


def replace_state(store, source, pattern="*"):
    store.crash_client()
    for path in store.directory.glob(pattern):
        path.unlink()
    for path in source.glob(pattern) if source else ():
        shutil.copy2(path, store.directory)
    store.start_client()
    store.run_for(1)


@pytest.mark.parametrize("pattern", [None, "*", f"{FILE_NAME}*"])
def test_wiped_or_restored_store_gets_only_later_tranches(tmp_path, pattern):
    chain = Chain(tmp_path)
    (store,) = chain.stores
    backup = shutil.copytree(store.directory, tmp_path / "backup")
    chain.serve_all(2)
    print_count = chain.print_count
    replace_state(store, pattern and backup, pattern or "*")
    chain.serve_all()
    assert 0 < chain.print_count == print_count
    chain.change_offer(print_cap=300)
    chain.synchronize_stores()
    chain.serve_all()
    assert chain.print_count == print_count + 97


def test_snapshot_of_the_machine_forfeits_its_quota_once_the_ledger_shows_it(tmp_path):
    chain = Chain(tmp_path, client_class=SnapshotClient, create_planner=FixedPlanner)
    (store,) = chain.stores
    backup = shutil.copytree(store.directory, tmp_path / "backup")
    store.upload_increment()
    assert store.link.list_increments()
    replace_state(store, backup)
    chain.serve_all()
    assert chain.print_count == 0


def test_new_cap_applies_from_the_next_view_and_keeps_the_offer_out_of_every_ranking(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=None))
    client = chain.stores[0].client
    assert [each.offer_id for each in client.get_ranking()] == ["apple", "bread"]
    requests = [each for each in chain.stores[0].link.exchanges if each.path == VIEW_PATH]
    assert not any(decode_message(each.body, ViewRequest).known.quota_holder for each in requests)
    revision = client.get_offers_revision()
    chain.change_offer(print_cap=20)
    chain.synchronize_stores()
    assert client.get_offers_revision() != revision
    for offers in (client.get_ranking(), client.get_terminal_ranking().offers, client.get_allowed_offers([]).offers):
        assert [each.offer_id for each in offers] == ["bread"]
    chain.serve_all()
    assert chain.print_count == 20


def test_new_cap_withholds_the_offer_while_its_view_cannot_be_saved(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=None))
    chain.change_offer(print_cap=20)
    with fail_writes():
        chain.synchronize_stores()
        chain.serve_all(2)
    assert chain.print_count == 0


def restore_coordinator(chain, backup, *, keeps_settings):
    coordinator = chain.coordinator
    copy = capture_settings(coordinator.machine.state)
    coordinator.restore_backup(backup)
    if keeps_settings:
        coordinator.apply_command(ReportSettings("replica", 1, copy))
    else:
        coordinator.apply_change(UpsertStores(tuple(map(create_enrolment, copy.accounts))))
    epoch = coordinator.machine.state.version.epoch
    coordinator.apply_change(ResumeGrants(epoch, forfeits_caps=not keeps_settings))
    if not keeps_settings:
        chain.change_offer()
        chain.synchronize_stores()
        coordinator.apply_change(ConfirmCaps(epoch, repeated_offer_ids=("apple",)))


def create_enrolment(account):
    return Enrolment(getattr(account, "store_id", account), "all", hash_token(TOKEN), BUDGET)


ACTIONS = ["serve"] * 4 + ["crash", "restart", "wipe", "back up", "restore", "restore file", "clone", "cut link"]
ACTIONS += ["lose replies", "fill disk", "raise cap", "enrol", "wait", "restore chain", "lose settings"]


@settings(max_examples=20, phases=[Phase.generate])
@given(st.lists(st.tuples(st.sampled_from(ACTIONS), st.integers(0, 9)), min_size=8, max_size=20), st.booleans())
def test_cap_holds_through_any_sequence_of_faults(actions, has_end):
    with tempfile.TemporaryDirectory() as name:
        directory, offer = Path(name), replace(CAPPED, print_cap=60, end_s=START_S + DAY_S if has_end else None)
        chain = Chain(directory, offer, store_count=2, create_planner=FixedPlanner)
        chain_backup, backups = chain.coordinator.create_backup(), {}
        for number, (action, index) in enumerate(actions):
            store = chain.stores[index % len(chain.stores)]
            match action:
                case "crash":
                    store.restart_after_crash()
                case "restart":
                    store.reboot_machine(10.0)
                case "wipe":
                    replace_state(store, None)
                case "back up":
                    backups[store] = shutil.copytree(store.directory, directory / f"backup-{number}")
                case "restore" | "restore file" if store in backups:
                    replace_state(store, backups[store], "*" if action == "restore" else f"{FILE_NAME}*")
                case "clone":
                    path = shutil.copytree(store.directory, directory / f"clone-{number}")
                    config = store.create_client.args[0]
                    chain.stores.append(Store(chain.coordinator, path, config=config, **chain.options))
                case "cut link":
                    store.link.is_down = not store.link.is_down
                case "lose replies":
                    store.link.lost_reply_paths ^= {VIEW_PATH}
                case "fill disk":
                    with fail_writes():
                        chain.synchronize_stores()
                        chain.serve_all(1)
                case "raise cap":
                    chain.change_offer(print_cap=chain.offer.print_cap + 20)
                case "enrol":
                    chain.coordinator.apply_change(UpsertStores((create_enrolment(f"new-{number}"),)))
                    chain.start_store(f"new-{number}")
                case "wait":
                    chain.coordinator.clock.advance_time(DAY_S / 5)
                case "restore chain" | "lose settings":
                    restore_coordinator(chain, chain_backup, keeps_settings=action == "restore chain")
            chain.synchronize_stores()
            chain.serve_all(1, eligible_offer_ids=["apple"])
            assert chain.print_count <= chain.coordinator.machine.state.offer_grants["apple"].print_count
            assert chain.print_count <= chain.offer.print_cap
        for store in chain.stores:
            store.crash_client()
