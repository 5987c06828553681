"""What a command prints is true, and the input that it accepts yields usable files."""

import re

import pytest
from click.testing import CliRunner
from hypothesis import example, given
from hypothesis import strategies as st

from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.cli.main import main
from fedbandit.coordinator.admin.formatting import (
    format_gain,
    format_mean_value,
    format_offer_value,
    format_rate,
    format_share,
    format_value,
)
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.limits import MAX_OFFER_VALUE, MAX_SEGMENT_COUNT, MIN_OFFER_VALUE
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.spreadsheets.readers import unify_segments
from tests.admin.harness import run_chain, upload_evidence
from tests.waiting import wait_until

LOS_ANGELES_NEW_YEAR_S = 32_503_708_800
"""3000-01-01 08:00 UTC."""


@pytest.fixture
def chain(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        yield chain


@pytest.mark.parametrize("uses_variable", [False, True])
def test_every_command_reads_a_date_in_the_same_way(chain, monkeypatch, uses_variable):
    options = ["--date-order", "dmy"]
    if uses_variable:
        monkeypatch.setenv("FEDBANDIT_TIME_ZONE", "America/Los_Angeles")
    else:
        options += ["--time-zone", "America/Los_Angeles"]
    dates = ("--start", "01/01/2000", "--end", "31/12/2999", *options)
    chain.run_command("offers", "import", chain.write_file("offers.csv", "id,end\napple,31/12/2999\n"), *options)
    chain.run_command("offers", "add", "tea", "--name", "Tea", "--value", "1", *dates)
    output = chain.run_command("offers", "set-campaign", *dates)
    assert "to 3000-01-01 00:00 America/Los_Angeles (3000-01-01 08:00 UTC)" in output
    catalogue = chain.admin.get_catalogue()
    apple, _, tea = catalogue.offers
    assert apple.end_s == tea.end_s == catalogue.campaign_end_s == LOS_ANGELES_NEW_YEAR_S
    assert tea.start_s == catalogue.campaign_start_s == 946_713_600


def test_refused_command_prints_only_its_error(chain):
    rows = "".join(f"new-{index},segment-{index}\n" for index in range(MAX_SEGMENT_COUNT))
    offers_path = chain.write_file("offers.csv", "id,name,value,segments\ntea,Tea,1,west\n")
    stores_path = chain.write_file("stores.csv", f"store_id,segment\n{rows}")
    for arguments in [
        ("offers", "add", "tea", "--name", "Tea", "--value", "1", "--segments", "west"),
        ("offers", "import", offers_path),
        ("offers", "import", offers_path, "--dry-run"),
        ("stores", "import", stores_path),
        ("stores", "import", stores_path, "--dry-run"),
    ]:
        assert chain.run_command(*arguments, exit_code=1).startswith("Error: ")
    stores_path.write_text("store_id,segment\n004,city\n")
    chain.run_command("stores", "import", stores_path, "--json", chain.directory / "absent" / "a.json", exit_code=1)
    assert len(chain.admin.get_stores()) == 3


def test_import_that_the_cluster_refuses_prints_only_its_error(chain, monkeypatch):
    def refuse_change(*_arguments, **_options):
        raise RefusedError(Refusal(RefusalCode.MALFORMED, "refused"))

    for name in ("preview_change", "submit_command"):
        monkeypatch.setattr(AdminClient, name, refuse_change)
    path = chain.write_file("stores.csv", "store_id,segment\n004,city\n")
    for options in ([], ["--dry-run"]):
        assert chain.run_command("stores", "import", path, *options, exit_code=1).startswith("Error: ")


def test_ranking_prints_a_small_value(tmp_path):
    offers = (Offer("apple", value=0.00004, outcome_window_s=0.1),)
    with run_chain(tmp_path, offers=offers, stores={"002": "city", "003": "city"}) as chain:
        upload_evidence(chain, "002", "003")
        wait_until(lambda: chain.admin.get_estimates("city")[0].rank)
        cells = re.split(r"  +", chain.run_command("offers", "rank", "--chain").splitlines()[1])
        assert parse_number(cells[3]) == 0.00004 and 0 < parse_number(cells[6]) <= 0.00004
        assert "No rates are recorded" in chain.run_command("offers", "rank", "--end", "2001-01-01")


def test_replicas_add_refuses_a_host_that_no_store_can_reach(tmp_path):
    assert run_init(tmp_path, "127.0.0.1").exit_code == 0
    arguments = ["replicas", "add", "--host", "127.0.0.1", "--host", "0.0.0.0", "--config", str(tmp_path)]
    assert "'0.0.0.0' is not the address of one host" in CliRunner().invoke(main, arguments).output


def test_change_that_serves_nothing_has_a_warning(chain):
    add_arguments = ("--name", "Tea", "--value", "1", "--end")
    assert "Warning" not in chain.run_command("offers", "add", "tea", *add_arguments, "2999-01-01")
    assert "ended: 'old'" in chain.run_command("offers", "add", "old", *add_arguments, "2001-01-01", "--confirm")
    assert "ended: 'old'" in chain.run_command("offers", "resume", "old")
    dates = ("--start", "2001-01-01", "--end", "2001-12-31")
    assert "has passed" in chain.run_command("offers", "set-campaign", *dates, "--confirm")
    assert "Confirmed 0 stores" in chain.run_command("stores", "confirm-new", "001", "001")


def run_init(directory, host):
    return CliRunner().invoke(main, ["init", str(directory), "--replicas", "1", "--host", host])


@pytest.mark.parametrize(
    "host",
    [
        *("::ffff:127.0.0.1", "::ffff:7f00:1", "0.0.0.0", "::", "224.0.0.1", "fe80::1", "fe80::1%lo", "[::1]"),
        *("127.1", "0x7f000001", "999.0.0.1", "010.0.0.1", "a..b", "a.", "a" * 64, "a:1", "https://a", "\u212a", ""),
    ],
)
def test_init_refuses_a_host_that_no_store_can_reach(tmp_path, host):
    result = run_init(tmp_path / "chain", host)
    assert result.exit_code == 1 and repr(host) in result.output
    assert not (tmp_path / "chain").exists()


@pytest.mark.parametrize(
    ("host", "expected"), [("64:ff9b::192.0.2.1", "[64:ff9b::c000:201]"), ("A-1.Example.com", "a-1.example.com")]
)
def test_init_writes_the_canonical_form_of_a_host(tmp_path, host, expected):
    assert run_init(tmp_path, host).exit_code == 0
    assert load_toml(tmp_path / "admin.toml", AdminConfig).replica_urls == (f"https://{expected}:8440",)


def parse_number(text):
    return float(text.replace(",", "").removesuffix("%"))


@given(st.floats(MIN_OFFER_VALUE, MAX_OFFER_VALUE), st.floats(1e-12, 1))
@example(0.004, 0.00004)
def test_no_value_is_rounded_away(value, rate):
    assert parse_number(format_offer_value(value)) == value
    assert parse_number(format_value(value * rate)) == pytest.approx(value * rate, rel=0.05, abs=0)
    assert parse_number(format_gain(-rate)) == pytest.approx(-100 * rate, rel=0.05, abs=0)
    assert len(format_rate(rate)) <= 8
    assert parse_number(format_rate(rate)) == pytest.approx(100 * rate, rel=0.05, abs=0)


def test_only_none_and_all_print_as_0_and_100_percent():
    assert list(map(format_share, [0, 0.004, 0.5, 0.996, 1])) == ["0%", "<1%", "50%", ">99%", "100%"]


def test_enrolled_segment_with_a_final_delimiter_absorbs_no_other(tmp_path):
    assert unify_segments(tmp_path, {"1": "city", "2": "City"}, {"city;;"}) == {"1": "city", "2": "city"}
    assert unify_segments(tmp_path, {"1": "city;;"}, {"city;;"}) == {"1": "city;;"}


@pytest.mark.parametrize(
    ("value", "expected"), [(1.921948445725, "1.92"), (0.125, "0.125"), (1234567.89, "1,234,567.89")]
)
def test_mean_value_is_rounded_unless_it_is_an_entered_amount(value, expected):
    assert format_mean_value(value) == expected
