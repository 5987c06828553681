"""Coupon codes, and outcomes that are reported in another store."""

import itertools
import os
import shutil
from contextlib import suppress

import msgspec
import pytest
from click.testing import CliRunner
from hypothesis import given
from hypothesis import strategies as st

from fedbandit import OutcomeResult, StoreClient
from fedbandit.cli.main import main
from fedbandit.client.coupons.coupon_codes import CODE_LENGTH, MAX_BLOCK_ENTRY_COUNT, Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import MAX_KEPT_COUNT, KeptOutcomes, read_kept_outcomes
from fedbandit.client.coupons.settlement import read_settlement
from fedbandit.client.decisions.offline_decisions import OfflineDecision, format_decision_id, generate_id_stems
from fedbandit.client.storage.records import Records
from fedbandit.protocol.errors import InputError
from tests.client.harness import STORE_ID, Coordinator, ManualClock, Store, create_config

coupons = st.builds(
    Coupon, st.binary(min_size=10, max_size=10).map(bytes.hex), st.booleans(), st.integers(0, MAX_BLOCK_ENTRY_COUNT - 1)
)


def create_code(store_id, index=0):
    return Coupon(compute_store_tag(store_id) + "0" * 10, False, index).code


def run_command(*arguments):
    return CliRunner().invoke(main, ["coupons", *map(str, arguments)], catch_exceptions=False)


def test_code_format_is_stable():
    """Printed coupons outlive an upgrade."""
    assert Coupon(compute_store_tag("store-1") + "0123456789", True, 300).code == "W40ZS9PA04HMASW9G9C9"


@given(coupon=coupons)
def test_check_digit_is_the_code_polynomial_evaluated_at_x(coupon):
    """Horner's method over GF(32) is the definition. Earlier releases printed their codes with it."""
    *digits, check_digit = map("0123456789ABCDEFGHJKMNPQRSTVWXYZ".index, coupon.code)
    expected = 0
    for digit in digits:
        expected = (expected ^ digit) << 1
        if expected & 32:
            expected ^= 0b100101
    assert check_digit == expected


@given(coupon=coupons)
def test_code_and_id_name_the_same_coupon(coupon):
    typed_code = f" {coupon.code[:10]} {coupon.code[10:]}\r\n".lower().replace("0", "o").replace("1", "l")
    assert {Coupon.parse_reference(each) for each in (coupon.code, typed_code, coupon.decision_id)} == {coupon}


@given(coupon=coupons, replacement=st.sampled_from("0123456789ABCDEFGHJKMNPQRSTVWXYZ"))
def test_check_digit_detects_every_wrong_character_and_swap(coupon, replacement):
    code = coupon.code
    typos = {code[:index] + replacement + code[index + 1 :] for index in range(CODE_LENGTH)}
    for first, second in itertools.combinations(range(CODE_LENGTH), 2):
        typos.add(code[:first] + code[second] + code[first + 1 : second] + code[first] + code[second + 1 :])
    assert [typo for typo in typos | {code} if Coupon.parse_reference(typo)] == [code]


@given(text=st.text() | st.text("0123456789abcdeft-:ßı", min_size=18, max_size=30))
def test_any_text_is_parsed_or_rejected(text):
    coupon = Coupon.parse_reference(text)
    assert coupon is None or Coupon.parse_code(coupon.code) == coupon


def test_every_decision_of_a_burst_has_its_own_code(store):
    codes = [store.client.select_offer().coupon_code for _ in range(MAX_BLOCK_ENTRY_COUNT + 2)]
    assert {store.client.record_outcome(code, False) for code in codes} == {OutcomeResult.RECORDED}
    assert store.client.select_offer([]).coupon_code is None


def test_code_reports_a_shared_outcome(store):
    for decision in [store.client.select_offer() for _ in range(4)]:
        assert store.client.record_outcome(decision.coupon_code, True) is OutcomeResult.RECORDED
        assert store.client.record_outcome(decision.decision_id, False) is OutcomeResult.DUPLICATE
    store.skip_time(601)
    assert list(store.link.list_increments()[0].unpack_values()) == [(4, 4)]


def test_foreign_outcomes_survive_a_crash_and_change_no_request(tmp_path):
    exchanges = []
    for foreign_count in (0, 300):
        store = Store(Coordinator(ManualClock()), tmp_path / str(foreign_count))
        codes = [create_code("other", index) for index in range(foreign_count)]
        references = codes + [Coupon.parse_code(code).decision_id for code in codes]
        assert all(store.client.record_outcome(each, True) is OutcomeResult.FOREIGN for each in references)
        store.upload_increment()
        store.restart_after_crash()
        assert [outcome.coupon_code for outcome in read_kept_outcomes(store.directory)] == codes
        exchanges.append(store.link.exchanges)
    assert exchanges[0] == exchanges[1]


def test_code_of_an_offline_decision_may_precede_its_report(store):
    decision_id = format_decision_id(next(generate_id_stems(compute_store_tag(STORE_ID))), "apple")
    code = Coupon.parse_reference(decision_id).code
    assert [store.client.record_outcome(code, True) for _ in range(2)] == ["recorded", "duplicate"]
    store.run_for(1)
    store.restart_after_crash()
    imported_id = store.client.import_decision(OfflineDecision.parse_id(decision_id))
    assert store.client.record_outcome(imported_id, False) is OutcomeResult.DUPLICATE
    store.run_for(1)
    assert read_kept_outcomes(store.directory) == []


def test_offline_decision_of_another_store_is_not_imported(store):
    decision = OfflineDecision.parse_id(
        format_decision_id(next(generate_id_stems(compute_store_tag("other"))), "apple")
    )
    assert store.client.record_outcome(store.client.import_decision(decision), True) is OutcomeResult.FOREIGN


def test_oldest_kept_outcome_is_evicted_at_the_limit():
    kept = KeptOutcomes(Records())
    for index in range(MAX_KEPT_COUNT + 1):
        kept.add_outcome(str(index), True, 0.0)
    assert (len(kept), kept.take_outcome("0")) == (MAX_KEPT_COUNT, None)


def test_export_split_and_import_bring_an_outcome_to_the_printing_store(tmp_path, tls_files):
    def open_store(store_id):
        return StoreClient.open(tmp_path / f"{store_id}.toml", start_thread=False)

    for store_id in "ab":
        config = create_config(
            store_id=store_id, state_directory=store_id, ca_certificate=tls_files.ca_path.read_text()
        )
        (tmp_path / f"{store_id}.toml").write_bytes(msgspec.toml.encode(config))
    with open_store("a") as client:
        codes = [client.select_offer().coupon_code for _ in range(3)]
    with open_store("b") as client:
        assert {client.record_outcome(code, True) for code in codes[:2]} == {OutcomeResult.FOREIGN}
    for store_id in "ab":
        (tmp_path / f"{store_id}.csv").write_text(run_command("export", tmp_path / f"{store_id}.toml").stdout)
    (tmp_path / "bank.csv").write_text(f"Barcode;Redeemed\n{codes[0]};no\n{create_code('closed')};yes\n")
    (tmp_path / "stores.csv").write_text("store_id,segment\na,all\nb,all\n")
    csv_paths, output = [tmp_path / f"{name}.csv" for name in ("bank", "a", "b")], tmp_path / "split"
    split_arguments = ("split", *csv_paths, "--stores", tmp_path / "stores.csv", "--output", output)
    assert "printed the 1 coupons in unknown-stores.csv" in run_command(*split_arguments).stderr
    assert "not empty" in run_command(*split_arguments).stderr
    assert (output / "store-a.csv").read_text() == f"coupon_code,redeemed\n{codes[0]},true\n{codes[1]},true\n"
    for expected in ("2 recorded, 0 already", "0 recorded, 2 already"):
        assert expected in run_command("import", output / "store-a.csv", tmp_path / "a.toml").stdout
    assert "2 of other stores" in run_command("import", output / "store-a.csv", tmp_path / "b.toml").stdout
    with open_store("a") as client:
        assert [client.record_outcome(code, True) for code in codes] == ["duplicate", "duplicate", "recorded"]


@pytest.mark.parametrize(
    ("row", "expected_error"),
    [
        ("{code}X,yes", "has 20 digits"),
        ("{typo},yes", "check digit"),
        ("{code},", "redeemed ''"),
        ("{code}", "redeemed ''"),
    ],
)
def test_invalid_settlement_row_is_named(tmp_path, row, expected_error):
    code = create_code("a")
    typo = code[:8] + "7" + code[9:]
    (tmp_path / "file.csv").write_text(f"coupon_code,redeemed\n{code},yes\n{row.format(code=code, typo=typo)}\n")
    with pytest.raises(InputError, match=f"line 3: .*{expected_error}"):
        read_settlement(tmp_path / "file.csv", "utf-8")


@given(content=st.binary(max_size=60) | st.text('coupn_de,;"\n01AB', max_size=60).map(str.encode))
def test_any_settlement_file_is_read_or_refused(tmp_path_factory, content):
    path = tmp_path_factory.mktemp("settlement") / "file.csv"
    path.write_bytes(b"coupon_code,redeemed\n" + content)
    with suppress(InputError):
        assert all(len(each.coupon_code) == CODE_LENGTH for each in read_settlement(path, "utf-8"))


@pytest.fixture
def import_arguments(tmp_path, tls_files):
    """For one coupon of a stopped store that has a decision log."""
    config_path, csv_path = tmp_path / "store.toml", tmp_path / "coupons.csv"
    config_path.write_bytes(msgspec.toml.encode(create_config(ca_certificate=tls_files.ca_path.read_text())))
    with StoreClient.open(config_path, start_thread=False, decision_log_path=tmp_path / "log") as client:
        csv_path.write_text(f"coupon_code\n{client.select_offer().coupon_code}\n")
    return "import", csv_path, config_path


def test_import_into_a_stopped_store_appends_to_its_decision_log(import_arguments, tmp_path):
    for expected in ("1 recorded", "1 already recorded"):
        assert expected in run_command(*import_arguments).stdout
        assert (tmp_path / "log").read_text().count('"outcome"') == 1


def test_import_creates_no_state(import_arguments, tmp_path):
    """The agent restores its token only into a new state."""
    shutil.rmtree(tmp_path / "state")
    assert "nothing was imported" in run_command(*import_arguments).stderr
    assert not (tmp_path / "state").exists()


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("separator", ["", " ", "-"])
def test_coupon_above_the_header_is_refused_but_a_title_is_not(tmp_path, separator, delimiter):
    path, code = tmp_path / "file.csv", separator.join(create_code("a"))
    path.write_text(f"Settlement 2027-01-09\ncoupon_code,redeemed\n{code},yes\n")
    assert len(read_settlement(path, "utf-8")) == 1
    path.write_text(f"Settlement\n{code}{delimiter}yes\ncoupon_code{delimiter}redeemed\n")  # As after `sort`.
    with pytest.raises(InputError, match=r"line 2: .* above the header"):
        read_settlement(path, "utf-8")


@pytest.mark.parametrize("create_log", [os.mkdir, os.mkfifo])
def test_import_records_nothing_if_it_cannot_open_the_decision_log(import_arguments, tmp_path, create_log):
    (path := tmp_path / "log").unlink()
    create_log(path)
    assert "nothing was imported" in run_command(*import_arguments).stderr
    path.rename(tmp_path / "unwritable")
    assert "1 recorded" in run_command(*import_arguments).stdout
