"""A store's daily totals, and the command that writes and sums them."""

import csv
import io
import itertools
import shutil
import tempfile
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.cli.main import main
from fedbandit.client.coupons import daily_totals
from fedbandit.client.coupons.totals_export import read_store_rows
from fedbandit.client.coupons.totals_files import read_file_rows
from fedbandit.client.decisions.offer_codes import OfferCodes
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.storage.records import Records
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.learning.store import learner
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.spreadsheets.readers import CsvOptions
from tests.client.harness import OFFER_IDS, STORE_ID, Coordinator, ManualClock, SnapshotClient, Store, create_config
from tests.client.test_event_journal import write_journal

HEADER = "store_id,date,offer_id,prints,redemptions\n"


def get_day(time_s):
    return datetime.fromtimestamp(time_s, UTC).date()


def read_counts(store):
    store.client.close()
    rows = read_store_rows(STORE_ID, store.directory)
    return {(row.date, row.offer_id): (row.prints, row.redemptions) for row in rows if row.prints or row.redemptions}


def run_totals(*arguments, exit_code=0):
    result = CliRunner().invoke(main, ["coupons", "totals", *map(str, arguments)], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.stderr if exit_code else list(csv.reader(io.StringIO(result.stdout.removeprefix("\ufeff"))))


@settings(max_examples=25)
@given(st.lists(st.sampled_from([*OFFER_IDS, "redeem", "redeem", "withdraw", "crash", "save", "wait"]), max_size=30))
def test_totals_are_exact_through_crashes(tmp_path_factory, events):
    store = Store(Coordinator(ManualClock()), tmp_path_factory.mktemp("state"))
    prints, redemptions, decisions, redeemed = Counter(), Counter(), [], set()
    for index, event in enumerate(events):
        day = get_day(store.clock.true_s)
        if event in OFFER_IDS:
            decisions.append(store.client.select_offer([event]))
            prints[day, event] += 1
        elif event == "redeem" and decisions:
            decision = decisions[index % len(decisions)]
            store.client.record_outcome(decision.coupon_code, True)
            redemptions[day, decision.offer_id] += decision not in redeemed
            redeemed.add(decision)
        elif event == "withdraw":
            store.client.select_offer(checkout_id=(checkout_id := f"c{index:024x}-1"))
            store.client.withdraw_checkout(checkout_id)
        elif event == "crash":
            write_journal(store)
            store.restart_after_crash()
        elif event in ("save", "wait"):
            store.skip_time(11 if event == "save" else 7 * HOUR_S)
    assert read_counts(store) == {key: (prints[key], redemptions[key]) for key in prints + redemptions}


def test_offline_events_count_once_on_their_own_days(store):
    now_s, decision = store.clock.true_s, OfflineDecision("t0123456789abcdef", 3, "apple")
    for _ in range(2):
        decision_id = store.client.import_decision(decision, now_s - 2 * DAY_S)
        store.client.import_outcome(decision_id, True, now_s - DAY_S)
        write_journal(store)
        store.restart_after_crash()
    for number, wrong_time_s in enumerate([0.0, now_s + 9 * DAY_S]):
        store.client.import_decision(decision._replace(number=number), wrong_time_s)
    assert list(read_counts(store).items()) == [
        ((get_day(now_s - days * DAY_S), "apple"), counts) for days, counts in [(2, (1, 0)), (1, (0, 1)), (0, (2, 0))]
    ]


def test_redemption_counts_for_an_offer_that_the_learner_has_forgotten(store, monkeypatch):
    monkeypatch.setattr(learner, "RETIRED_OFFER_COUNT", 0)
    decision = store.client.select_offer(["apple"])
    store.coordinator.apply_change(UpsertOffers(tuple(map(Offer, "abcd")), retires_others=True))
    store.skip_time(HOUR_S)
    assert store.client._decider.learner_offer_count == 4
    store.client.record_outcome(decision.coupon_code, True)
    assert read_counts(store) == {(get_day(store.clock.true_s), "apple"): (1, 1)}


def test_redemption_counts_for_a_terminals_offer_that_the_store_has_never_had(store):
    """As when a terminal's backlog reaches a wiped agent before the first view does."""
    decision_id = store.client.import_decision(OfflineDecision("t0123456789abcdef", 3, "dates"))
    store.client.close()
    store.start_client()
    store.client.record_outcome(decision_id, True)
    assert read_counts(store) == {(get_day(store.clock.true_s), "dates"): (1, 1)}


def test_redemption_counts_for_its_offer_after_three_weeks_of_the_largest_flyers():
    offer_codes = OfferCodes(Records())
    for week in range(5):
        offer_codes.set_offers([f"{week}-{number}" for number in range(MAX_OFFER_COUNT)])
    assert offer_codes.codes.keys() >= {f"1-{number}" for number in range(MAX_OFFER_COUNT)}


def test_only_the_oldest_days_expire(store, monkeypatch):
    monkeypatch.setattr(daily_totals, "RETAINED_DAY_COUNT", 2)
    days = []
    for _ in range(3):
        days.append(get_day(store.clock.true_s))
        store.client.select_offer(["apple"])
        store.skip_time(5 * DAY_S)
    assert [day for day, _ in read_counts(store)] == days[1:]


def test_files_are_summed_and_each_day_of_a_store_counts_once(tmp_path):
    first, second, later = (tmp_path / f"{name}.csv" for name in ("first", "second", "later"))
    first.write_text(HEADER + "001,2027-03-01,'=tea,10,1\n001,2027-03-02,'=tea,5,2\n")
    second.write_text("Store ID;Date;Offer ID;Prints;Redemptions\r\n002;01.03.2027;=tea;1.200;3\r\nTotal;;;1.200;3\r\n")
    later.write_text(HEADER + "001,2027-03-02,'=tea,6,2\n")
    paths, options = (
        [first, second, shutil.copy(first, tmp_path / "copy.csv")],
        ["--date-order=dmy"],
    )
    assert run_totals(*paths, *options)[1:] == [["2027-03-01", "'=tea", "1210", "4"], ["2027-03-02", "'=tea", "5", "2"]]
    assert run_totals(*paths, *options, "--by=offer_id") == [
        ["offer_id", "prints", "redemptions"],
        ["'=tea", "1215", "6"],
    ]
    assert "different totals of store_id '001' for 2027-03-02" in run_totals(first, later, exit_code=1)
    assert run_totals(first, later, "--last-day=2027-03-01", "--by=store_id")[1:] == [["001", "10", "1"]]
    (sums := tmp_path / "sums.csv").write_text("\n".join(map(",".join, run_totals(first))))
    assert "sums.csv has sums that may include" in run_totals(first, sums, exit_code=1)


def export_totals(store, path):
    """Restart the store, and write what `fedbandit coupons totals store.toml` prints."""
    store.client.close()
    config = create_config(state_directory=str(store.directory))
    (config_path := path.with_name("store.toml")).write_bytes(msgspec.toml.encode(config))
    path.write_text("\n".join(map(",".join, run_totals(config_path))))
    store.start_client()
    return path


def print_coupons(store, count):
    store.serve_customers(count, eligible_offer_ids=["apple"])


def assert_bill(paths, count):
    for order in itertools.permutations(paths):
        assert run_totals(*order, "--by=offer_id")[1:] == [["apple", str(count), str(count)]]


def test_daily_exports_of_a_trading_store_sum_to_its_totals(store, tmp_path):
    paths = []
    for day in range(3):
        print_coupons(store, 2)
        paths.append(export_totals(store, tmp_path / f"{day}.csv"))
        print_coupons(store, 3)
        store.skip_time(DAY_S)
    assert len(paths[-1].read_text().splitlines()) == 1 + 3
    assert_bill(paths, 12)


def test_export_after_a_withdrawal_replaces_the_one_with_more_prints(store, tmp_path):
    print_coupons(store, 1)
    store.client.select_offer(["apple"], checkout_id=(checkout_id := f"c{1:024x}-1"))
    before = export_totals(store, tmp_path / "before.csv")
    store.client.withdraw_checkout(checkout_id)
    assert_bill([before, export_totals(store, tmp_path / "after.csv")], 1)


@pytest.mark.parametrize("backup_age_s", [None, 0.0, DAY_S], ids=["wiped", "same day", "day before"])
def test_exports_from_before_and_after_the_loss_of_a_state_are_added(store, tmp_path, backup_age_s):
    print_coupons(store, 1)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "backup")
    store.start_client()
    store.skip_time(backup_age_s or 0.0)
    print_coupons(store, 10)
    before = export_totals(store, tmp_path / "before.csv")
    store.client.close()
    shutil.rmtree(store.directory)
    if backup_age_s is not None:
        shutil.copytree(tmp_path / "backup", store.directory)
    for _ in range(2):
        store.start_client()
        print_coupons(store, 2)
        store.client.close()
    assert_bill([before, export_totals(store, tmp_path / "after.csv")], 15)


def test_rollback_of_a_machine_counts_both_histories_and_a_repeated_redemption_once(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state", client_class=SnapshotClient)
    code = store.client.select_offer(["apple"]).coupon_code
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "snapshot")
    store.start_client()
    store.client.record_outcome(code, True)
    print_coupons(store, 5)
    before = export_totals(store, tmp_path / "before.csv")
    store.client.close()
    shutil.rmtree(store.directory)
    shutil.copytree(tmp_path / "snapshot", store.directory)
    store.start_client()
    print_coupons(store, 2)
    store.skip_time(DAY_S)
    store.client.record_outcome(code, True)
    assert run_totals(before, export_totals(store, tmp_path / "after.csv"), "--by=offer_id")[1] == ["apple", "8", "8"]


def test_copy_of_an_export_counts_once_or_is_refused_after_a_spreadsheet_has_changed_it(store, tmp_path):
    print_coupons(store, 2)
    original, copy = export_totals(store, tmp_path / "original.csv"), tmp_path / "copy.csv"
    text = original.read_text().replace(STORE_ID, "0004")
    original.write_text(text)
    copy.write_text(text.replace("0004,", "4,", 1))
    assert_bill([original, copy], 2)
    copy.write_text(text.replace(",2,2,", ",3,2,"))
    assert "different totals of store_id '0004'" in run_totals(original, copy, exit_code=1)
    copy.write_text("\n".join(line.rpartition(",")[0] for line in text.replace("0004,", "4,", 1).splitlines()))
    assert "copy.csv has store_id '4' without a revision" in run_totals(original, copy, exit_code=1)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER + "1,2027-03-01,tea,1.5,0", "prints '1.5' is not a whole number"),
        (HEADER + "1,2027-03-01,tea,1.2E+07,0", "prints '1.2E+07' was rounded"),
        (HEADER + "1,,tea,1,0", "date '' is not a valid date"),
        (HEADER + "1,2027-03-01,tea,1,0\n" * 2, "line 3: store_id '1' has offer_id 'tea' for 2027-03-01 on line 2"),
        ("1,2027-03-01,tea,1,0\n" + HEADER, "line 1: totals are above the header"),
        ("offer_id,prints,redemptions\ntea,1,0", "lacks the column date"),
        (HEADER[:-1] + ",revision\n1,2027-03-01,tea,1,0,7", "revision '7' is not"),
    ],
)
def test_invalid_file_is_refused(tmp_path, text, message):
    (tmp_path / "totals.csv").write_text(text)
    assert message in run_totals(tmp_path / "totals.csv", exit_code=1)


@given(st.lists(st.lists(st.text('01-/.:e, "T', max_size=10) | st.just("2027-03-01"), max_size=6), max_size=3))
def test_any_file_gives_rows_or_an_input_error(rows):
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory) / "totals.csv").write_text(HEADER + "\n".join(map(",".join, rows)))
        try:
            assert len(read_file_rows(path, CsvOptions())) <= len(rows)
        except InputError as error:
            assert str(path) in str(error)
