"""The sum of any set of a store's exports equals independent books, through crashes, resends and restores."""

import json
import shutil
import struct
import zlib
from collections import Counter
from datetime import date, datetime
from unittest.mock import patch
from zoneinfo import ZoneInfo

import msgspec
import pytest
from click.testing import CliRunner
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedbandit import StoreClient
from fedbandit.admin.enrolment import write_store_files
from fedbandit.cli.main import main
from fedbandit.client.coupons import count_history, totals_files, totals_sum
from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import KeptOutcome, read_kept_outcomes
from fedbandit.client.coupons.revisions import Part, format_revisions, parse_revisions
from fedbandit.client.coupons.totals_export import read_store_rows
from fedbandit.client.coupons.totals_files import EXPORT_NAMES, TotalsRow, format_csv
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.storage import event_journal
from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Records, Table
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.spreadsheets.table import normalize_cell
from tests.client.harness import (
    OFFER_IDS,
    STORE_ID,
    Coordinator,
    FakeLink,
    ManualClock,
    SnapshotClient,
    Store,
    create_config,
)
from tests.client.test_event_journal import write_journal
from tests.client.test_totals import get_day, read_counts, run_totals

PREFIX = f"t{compute_store_tag(STORE_ID)}{7:010x}"
REVISION = f"r{1:012x}-9"


def export_totals(store, directory):
    """Write what `fedbandit coupons totals store.toml` prints to a new file in `directory`. The store keeps running."""
    directory.mkdir(exist_ok=True)
    config_path = store.directory.with_name("store.toml")
    config_path.write_bytes(msgspec.toml.encode(create_config(state_directory=str(store.directory))))
    result = CliRunner().invoke(main, ["coupons", "totals", str(config_path)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    (path := directory / f"{len(list(directory.iterdir()))}.csv").write_bytes(result.stdout_bytes)
    return path


def sum_by_day(*arguments):
    rows = run_totals(*arguments)[1:]
    return {(date.fromisoformat(day), offer_id): (int(prints), int(count)) for day, offer_id, prints, count in rows}


def write_export(path, rows):
    path.write_bytes(b"".join(format_csv(EXPORT_NAMES, rows)))
    return path


class Books:
    """What the terminals and the customers know, without the store's help."""

    def __init__(self):
        self.prints, self.redemptions = {}, {}
        """The day and the offer, by coupon code."""

    def sum_by_day(self):
        prints, redemptions = Counter(self.prints.values()), Counter(self.redemptions.values())
        return {key: (prints[key], redemptions[key]) for key in prints + redemptions}


ACTIONS = ["print", "print offline", "deliver", "redeem", "redeem", "redeem ID", "withdraw", "export", "export"]
ACTIONS += ["crash", "save", "wait", "back up", "restore"]


@settings(max_examples=40, deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.sampled_from(ACTIONS), st.integers(0, 5)), min_size=10, max_size=40))
@example([(each, 0) for each in ("print offline", "wait", "redeem", "export", "deliver")])
@example([(each, 0) for each in ("print offline", "wait", "redeem ID", "back up", "deliver", "restore")])
@example([(each, 0) for each in ("print offline", "redeem", "back up", "deliver", "restore", "wait", "redeem")])
def test_sum_of_all_exports_equals_the_books(tmp_path_factory, actions):
    directory, books, offline, references = tmp_path_factory.mktemp("bill"), Books(), [], []
    store = Store(Coordinator(ManualClock()), directory / "state", client_class=SnapshotClient)

    def deliver_reports():
        for decision, time_s in offline:
            store.client.import_decision(decision, time_s)

    for index, (action, number) in enumerate(actions):
        day, offer_id = get_day(store.clock.true_s), OFFER_IDS[number % len(OFFER_IDS)]
        if action == "print":
            references.append((store.client.select_offer([offer_id]).coupon_code, None))
            books.prints[references[-1][0]] = day, offer_id
        elif action == "print offline":
            offline.append((OfflineDecision(PREFIX, len(offline), offer_id), store.clock.true_s - 1e-3))
            references.append((Coupon.parse_reference(f"{PREFIX}-{len(offline) - 1}").code, offline[-1][0]))
            books.prints[references[-1][0]] = day, offer_id
        elif action == "deliver":
            deliver_reports()
        elif action.startswith("redeem") and references:
            code, decision = references[number % len(references)]
            if decision is not None and action == "redeem ID":
                store.client.import_decision(decision, is_provisional=True)
            if store.client.record_outcome(code, True) == "recorded":
                books.redemptions.setdefault(code, (day, books.prints[code][1]))
        elif action == "withdraw":
            store.client.select_offer(checkout_id=(checkout_id := f"c{index:024x}-1"))
            write_journal(store)
            export_totals(store, directory / "exports")
            store.client.withdraw_checkout(checkout_id)
        elif action in ("save", "wait"):
            store.skip_time(11 if action == "save" else 19 * HOUR_S)
        write_journal(store)
        if action in ("export", "restore"):
            export_totals(store, directory / "exports")
        if action == "back up":
            shutil.rmtree(directory / "backup", ignore_errors=True)
            shutil.copytree(store.directory, directory / "backup")
        elif action == "crash":
            store.restart_after_crash()
        elif action == "restore" and (directory / "backup").exists():
            deliver_reports()  # Otherwise no state would ever have both a coupon's redemption and its offer.
            write_journal(store)
            export_totals(store, directory / "exports")
            store.crash_client()
            shutil.rmtree(store.directory)
            shutil.copytree(directory / "backup", store.directory)
            store.start_client()
    deliver_reports()
    store.client.close()
    export_totals(store, directory / "exports")
    expected = books.sum_by_day()
    assert sum_by_day(directory / "exports") == expected
    for day in {day for day, _ in expected}:
        selected = sum_by_day(directory / "exports", f"--first-day={day}", f"--last-day={day}")
        assert selected == {key: counts for key, counts in expected.items() if key[0] == day}


def test_exports_of_a_crashed_store_have_its_journal(store, tmp_path):
    store.serve_customers(3, eligible_offer_ids=["apple"])
    store.client.record_outcome(code := Coupon(f"{compute_store_tag('other')}{0:010x}", False, 0).code, True)
    write_journal(store)
    store.crash_client()
    before = export_totals(store, tmp_path / "exports")
    assert sum_by_day(before) == {(get_day(store.clock.true_s), "apple"): (3, 3)}
    assert [each.coupon_code for each in read_kept_outcomes(store.directory)] == [code]
    store.start_client()
    assert export_totals(store, tmp_path / "exports").read_bytes() == before.read_bytes()


def test_redemption_counts_without_an_offer_until_its_terminal_reports(store):
    day, code = get_day(store.clock.true_s), Coupon.parse_reference(f"{PREFIX}-0").code
    assert store.client.record_outcome(code, True) == "recorded"
    assert read_counts(store) == {(day, ""): (0, 1)}
    store.start_client()
    store.skip_time(DAY_S)
    store.client.import_decision(OfflineDecision(PREFIX, 0, "apple"), store.clock.true_s - DAY_S)
    assert read_counts(store) == {(day, "apple"): (1, 1)}


def test_redemption_that_release_0_4_has_kept_counts_once(store):
    store.client.close()
    database, changes = Database(store.directory), Records()
    outcome = KeptOutcome(1, Coupon.parse_reference(f"{PREFIX}-0").code, True, 0.0)
    changes.put_row(Table.KEPT_OUTCOMES, 1, msgspec.structs.astuple(outcome)[:4])
    database.commit_records(changes, is_durable=True)
    database.close()
    for _ in range(2):
        store.start_client()
        assert read_counts(store) == {(get_day(store.clock.true_s), ""): (0, 1)}


def test_print_counts_only_by_its_report_which_corrects_a_misread_scan(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    now_s, decision = store.clock.true_s, OfflineDecision(PREFIX, 0, "apple")
    days = get_day(now_s - 2 * DAY_S), get_day(now_s - DAY_S)
    decision_id = store.client.import_decision(decision._replace(offer_id="app"), now_s - DAY_S, is_provisional=True)
    store.client.import_outcome(decision_id, True, now_s - DAY_S)
    assert read_counts(store) == {(days[1], "app"): (0, 1)}
    store.start_client()
    store.client.import_decision(decision, now_s - 2 * DAY_S)
    assert read_counts(store) == {(days[0], "apple"): (1, 0), (days[1], "apple"): (0, 1)}
    events = [json.loads(line) for line in (tmp_path / "log").read_text().splitlines()]
    assert [(each["event"], get_day(each["time_s"])) for each in events] == [
        ("outcome", days[1]),
        ("decision", days[0]),
    ]


@pytest.mark.parametrize("is_delivered_twice", [False, True])
def test_print_of_a_moved_terminal_counts_once(store, tmp_path, is_delivered_twice):
    config, decision = create_config(store_id="other"), OfflineDecision(PREFIX, 0, "apple")
    other = Store(Coordinator(store.clock, segments={"other": "all"}), tmp_path / "other", config=config)
    for each in (other, other, *[store] * is_delivered_twice):
        each.client.import_decision(decision)
        write_journal(each)
        each.restart_after_crash()
    assert other.client.record_outcome(f"{PREFIX}-0", True) == "foreign"
    other.client.close()
    paths = export_totals(store, tmp_path / "exports"), tmp_path / "other.csv"
    write_export(paths[1], read_store_rows("other", other.directory))
    assert sum_by_day(*paths) == {(get_day(store.clock.true_s), "apple"): (1, 0)}


def test_terminals_time_counts_while_no_view_has_confirmed_the_agents_slow_clock(store):
    store.link.is_down = True
    store.reboot_machine(2 * DAY_S, wall_error_s=-2 * DAY_S)
    decision_id = store.client.import_decision(OfflineDecision(PREFIX, 0, "apple"), store.clock.true_s)
    store.client.import_outcome(decision_id, True, store.clock.true_s)
    assert read_counts(store) == {(get_day(store.clock.true_s), "apple"): (1, 1)}


def test_redemption_that_a_terminal_took_within_its_window_is_not_late(store):
    decisions, time_s = [store.client.select_offer() for _ in range(2)], store.clock.true_s
    store.skip_time(DAY_S)
    for decision, delay_s in zip(decisions, (1, HOUR_S), strict=True):
        store.client.import_outcome(decision.decision_id, True, time_s + delay_s)
    assert store.status.late_redemption_count == 1


def test_journal_keeps_its_days_through_a_long_downtime(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    day, checkout_id = get_day(store.clock.true_s), f"c{1:024x}-1"
    store.serve_customers(2, eligible_offer_ids=["apple"])
    store.client.select_offer(["apple"], checkout_id=checkout_id)
    write_journal(store)
    store.crash_client()
    store.clock.true_s, store.clock.monotonic_s = store.clock.true_s + 5 * DAY_S, 0.0
    store.start_client()
    store.client.withdraw_checkout(checkout_id)
    assert read_counts(store) == {(day, "apple"): (2, 2)}
    assert {get_day(json.loads(line)["time_s"]) for line in (tmp_path / "log").read_text().splitlines()[:-1]} == {day}


def test_fingerprints_expire_and_their_number_is_limited(monkeypatch):
    saved, history = Records(), count_history.CountHistory(Records())
    for day in range(1, 100):
        for index in range(count_history.CHUNK_COUNT_LIMIT):
            history.add_count(("series", day, "apple", True, 1, f"{day}-{index}"))
        history.save_state(changes := Records())
        saved.apply_changes(changes)
        history = count_history.CountHistory(saved)
    assert {count[1] for count in count_history.read_history(saved)} == set(range(65, 100))
    for index in range(count_history.CHUNK_COUNT_LIMIT * (count_history.MAX_CHUNK_COUNT + 3)):
        history.add_count(("series", 100, "apple", True, 1, str(index)))
    history.save_state(changes := Records())
    saved.apply_changes(changes)
    indexes = sorted(int(count[5]) for count in count_history.read_history(saved))
    assert indexes == list(range(3 * count_history.CHUNK_COUNT_LIMIT, index + 1))


IDS = st.text(st.characters(exclude_categories=["Cs"], exclude_characters="\n\r"), min_size=1, max_size=64)
ODD_IDS = st.sampled_from(["4E+12", "'4E+12", "#N/A", "=1+1", "'=1", "--", "Total", "a  b", 'a"b,c', "prints", "'"])


@settings(deadline=None, derandomize=True)
@given(IDS.filter(str.isprintable).filter(str.strip) | ODD_IDS, IDS | ODD_IDS, st.dates(), st.booleans())
def test_sum_accepts_whatever_a_store_exports(tmp_path_factory, store_id, offer_id, day, is_saved_again):
    path = write_export(tmp_path_factory.mktemp("bill") / "a.csv", [TotalsRow(store_id, day, offer_id, 5, 4, REVISION)])
    if is_saved_again and day.year < 5000 and normalize_cell(offer_id, False) == offer_id:
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    assert run_totals(path, "--by=date")[1:] == [[str(day), "5", "4"]]


def test_sum_accepts_the_carriage_return_that_release_0_4_has_exported(tmp_path):
    path = write_export(tmp_path / "a.csv", [])
    path.write_bytes(
        path.read_bytes() + f"1,2027-03-01,tea,1,0,{REVISION}\n1,2027-03-01,tea\r,1,1,{REVISION}\n".encode()
    )
    assert run_totals(path, "--by=offer_id")[1:] == [["tea", "2", "1"]]


def test_directory_and_concatenation_give_the_same_sum_in_small_buffers(tmp_path, monkeypatch):
    monkeypatch.setattr(totals_files, "MAX_PART_BYTES", 100)
    monkeypatch.setattr(totals_sum, "MAX_BUFFERED_SUM_COUNT", 2)
    (tmp_path / "totals" / "north").mkdir(parents=True)
    paths = [
        write_export(
            tmp_path / "totals" / "north" / f"{store}-{last}.CSV",
            [
                TotalsRow(str(store), date(2027, 3, day), offer_id, 2, 1, f"r{store:012x}-9")
                for day in range(1, last + 1)
                for offer_id in OFFER_IDS
            ],
        )
        for store in range(3)
        for last in range(1, 5)
    ]
    (tmp_path / "all.txt").write_bytes(b"".join(path.read_bytes() for path in paths))
    (tmp_path / "totals" / ".partial.csv").write_text("store_id,da")
    expected = {(date(2027, 3, day), offer_id): (6, 3) for day in range(1, 5) for offer_id in OFFER_IDS}
    assert sum_by_day(tmp_path / "totals", paths[0]) == sum_by_day(tmp_path / "all.txt") == expected
    (tmp_path / "empty").mkdir()
    assert "there is no .csv file" in run_totals(tmp_path / "empty", exit_code=1)


def test_later_export_that_is_sorted_by_offer_replaces_an_earlier_one(tmp_path):
    def list_rows(offer_ids, event_count):
        revision = f"r{1:012x}-{event_count}"
        return [TotalsRow("1", date(2027, 3, day), each, 2, 1, revision) for each in offer_ids for day in (1, 2)]

    later = write_export(tmp_path / "later.csv", list_rows("ab", 6))
    paths = [
        write_export(tmp_path / "earlier.csv", list_rows("a", 3)),
        later,
        shutil.copy(later, tmp_path / "copy.csv"),
    ]
    assert run_totals(*paths, "--by=offer_id")[1:] == [["a", "4", "2"], ["b", "4", "2"]]


@settings(deadline=None, derandomize=True)
@given(st.integers(0, 400), st.integers(0, 20), st.binary(max_size=6))
def test_damaged_export_gives_a_sum_or_an_error_that_names_it(tmp_path_factory, start, length, inserted):
    cell = f"{REVISION}/R{'a' * 11} r{2:012x}-3:1:1/R{'a' * 11}"
    rows = [TotalsRow("1", date(2027, 3, day), offer_id, 5, 4, cell) for day in (1, 2) for offer_id in "ab"]
    content = (path := write_export(tmp_path_factory.mktemp("bill") / "a.csv", rows)).read_bytes()
    path.write_bytes(content[:start] + inserted + content[start + length :])
    result = CliRunner().invoke(main, ["coupons", "totals", str(path)], catch_exceptions=False)
    assert result.exit_code == 0 or "a.csv" in result.stderr


@pytest.mark.parametrize(("series_count", "fingerprint_count"), [(1, 0), (1, 9_000), (3_000, 1), (3, 1_500)])
def test_revision_cells_fit_a_spreadsheet_and_keep_every_count(series_count, fingerprint_count):
    parts = [
        Part(f"{index:012x}", 9, index + 1, -1, f"R{index:011}" * fingerprint_count) for index in range(series_count)
    ]
    rows, merged = list(format_revisions(parts)), {}
    for part in (part for *counts, cell in rows for part in parse_revisions(cell, *counts)):
        old = merged.get(part.series_id, Part(part.series_id, 9, 0, 0))
        merged[part.series_id] = Part(
            *part[:2], *(first + second for first, second in zip(old[2:], part[2:], strict=True))
        )
    assert list(merged.values()) == parts
    assert max(len(cell) for *_, cell in rows) < 32_767


def test_totals_use_the_enrolled_time_zone_before_the_first_view(coordinator, tmp_path):
    zones = {"east": "Pacific/Kiritimati", "west": "Etc/GMT+12"}
    write_store_files(tmp_path, [create_config(store_id=name, time_zone=zone) for name, zone in zones.items()])
    for name, zone in zones.items():
        path = tmp_path / name / "store.toml"
        assert "time_zone" not in path.read_text()  # Release 0.4.0 would refuse it.
        with StoreClient.open(
            path, clock=coordinator.clock, transport=FakeLink(coordinator), start_thread=False
        ) as client:
            offer_id = client.select_offer().offer_id
        day = datetime.fromtimestamp(coordinator.clock.true_s, ZoneInfo(zone)).date()
        assert run_totals(path)[1][:3] == [name, str(day), offer_id]


def test_import_tells_refused_redemptions_from_repeated_ones(store, tmp_path):
    codes = [store.serve_customers(1, redeemed=each)[0].coupon_code for each in (False, True, True)]
    store.client.close()
    export_totals(store, tmp_path / "exports")
    (tmp_path / "coupons.csv").write_text("\n".join(["coupon_code", *codes]))
    with patch("fedbandit.client.store_client.HttpsTransport"):
        result = CliRunner().invoke(
            main, ["coupons", "import", str(tmp_path / "coupons.csv"), str(tmp_path / "store.toml")]
        )
    assert "2 already recorded" in result.stdout
    assert "1 redemptions are in no total" in result.stderr and codes[0] in result.stderr


def test_withdrawal_that_a_restored_store_repeats_counts_once(store, tmp_path):
    store.client.select_offer(["apple"])
    store.client.select_offer(["apple"], checkout_id=(checkout_id := f"c{1:024x}-1"))
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "backup")
    for _ in range(2):
        shutil.rmtree(store.directory)
        shutil.copytree(tmp_path / "backup", store.directory)
        store.start_client()
        store.client.withdraw_checkout(checkout_id)
        store.client.close()
        export_totals(store, tmp_path / "exports")
    assert sum_by_day(tmp_path / "exports") == {(get_day(store.clock.true_s), "apple"): (1, 0)}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the fingerprints' key is lost with both charges.backup files"
)
def test_redemption_that_is_repeated_after_the_loss_of_a_store_without_a_grant_counts_once(store, tmp_path):
    for _ in range(2):
        store.client.record_outcome(Coupon.parse_reference(f"{PREFIX}-0").code, True)
        store.client.close()
        export_totals(store, tmp_path / "exports")
        shutil.rmtree(store.directory)
        store.start_client()
    assert sum_by_day(tmp_path / "exports") == {(get_day(store.clock.true_s), ""): (0, 1)}


@pytest.mark.parametrize("lost_pattern", ["store.sqlite3*", "*"])
def test_recovered_store_without_a_grant_counts_a_repeated_redemption_once(coordinator, tmp_path, lost_pattern):
    config_path = tmp_path / "other.toml" if lost_pattern == "*" else None
    store = Store(coordinator, tmp_path / "state", config_path=config_path)
    for _ in range(3):
        store.client.record_outcome(Coupon.parse_reference(f"{PREFIX}-0").code, True)
        store.client.close()
        export_totals(store, tmp_path / "exports")
        for path in store.directory.glob(lost_pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        store.start_client()
    assert sum_by_day(tmp_path / "exports") == {(get_day(store.clock.true_s), ""): (0, 1)}


@pytest.mark.parametrize(
    "saved_count",
    [2, pytest.param(0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no series is saved"))],
)
def test_journal_of_release_0_4_counts_once_after_a_restore(store, tmp_path, saved_count):
    for _ in range(saved_count):
        store.client.close()
        store.start_client()
        store.serve_customers(1, eligible_offer_ids=["apple"])
    store.skip_time(11)
    store.serve_customers(3, eligible_offer_ids=["apple"])
    write_journal(store)
    export_totals(store, tmp_path / "exports")  # Release 0.4.0 also adds these events to the day's last series.
    store.crash_client()
    for path in event_journal.list_paths(store.directory):
        content = b""
        for batch in event_journal.read_batches(path):
            events = [msgspec.structs.replace(each, counts=None) for each in batch.events]
            body = msgspec.msgpack.encode((1, batch.position, events))
            content += struct.pack("<II", len(body), zlib.crc32(body)) + body
        path.write_bytes(content)
    store.start_client()
    store.serve_customers(1, eligible_offer_ids=["apple"])
    store.client.close()
    export_totals(store, tmp_path / "exports")
    assert sum_by_day(tmp_path / "exports") == {(get_day(store.clock.true_s), "apple"): (saved_count + 4,) * 2}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the other store learns the coupon's offer")
def test_redemption_of_a_moved_terminals_coupon_is_billed_to_its_offer(store, tmp_path):
    config = create_config(store_id="other")
    other = Store(Coordinator(store.clock, segments={"other": "all"}), tmp_path / "other", config=config)
    other.client.import_decision(OfflineDecision(PREFIX, 0, "apple"))
    store.client.record_outcome(Coupon.parse_reference(f"{PREFIX}-0").code, True)
    for each in (store, other):
        each.client.close()
    paths = export_totals(store, tmp_path / "exports"), tmp_path / "other.csv"
    write_export(paths[1], read_store_rows("other", other.directory))
    assert sum_by_day(*paths) == {(get_day(store.clock.true_s), "apple"): (1, 1)}
