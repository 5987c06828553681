"""The forms that change offers, as plain HTTP requests to one replica that has a report process."""

import contextlib
import html
import itertools
import re
import zlib
from concurrent.futures import ThreadPoolExecutor
from zoneinfo import ZoneInfo

import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.console import forms, paths
from fedbandit.coordinator.console.dates import format_date
from fedbandit.coordinator.console.offer_texts import describe_scope, format_exact_duration
from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.coordinator.operator_changes.offer_import import describe_offer
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import ProtocolError
from fedbandit.server.http import HttpRequest
from fedbandit.spreadsheets.readers import parse_offer_cells
from tests.admin.harness import upload_evidence
from tests.admin.test_report_process import find_reporter, run_chain_with_reporters
from tests.console.harness import (
    MULTIPART_TYPE,
    FormClient,
    create_user,
    encode_multipart,
    read_confirmation,
    read_form,
    upload_file,
)
from tests.spreadsheets.workbooks import Styled, write_workbook
from tests.waiting import wait_until


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_chain_with_reporters(tmp_path_factory.mktemp("forms") / "chain", 1) as chain:
        find_reporter(chain, 0)
        chain.client = FormClient(chain).start_session("eda", create_user(chain, "eda", "editor"))
        yield chain


def open_offer(chain, offer_id=""):
    return read_form(chain.client.get(f"{paths.OFFER}?offer_id={offer_id}"), paths.OFFER)


def upload_flyer(chain, content, **fields):
    return upload_file(chain.client, content, **fields)


def find_offer(chain, offer_id):
    return next(each for each in chain.admin.get_catalogue().offers if each.offer_id == offer_id)


def test_repeated_submission_applies_and_is_recorded_once(chain):
    fields = open_offer(chain) | {"offer_id": "tea", "name": "Tea", "value": "2"}
    first = chain.client.post(paths.OFFER, fields)
    chain.run_command("offers", "revalue", "tea", "3")
    second = chain.client.post(paths.OFFER, fields)
    assert (first.status, second.status, second.headers["location"]) == (303, 303, first.headers["location"])
    assert find_offer(chain, "tea").value == 3
    assert [(each.user, each.interface) for each in chain.admin.get_changes(id="tea")] == [
        ("eda", "page"),
        ("(admin token)", "cli"),
    ]
    page = chain.client.post(paths.OFFER, fields | {"value": "4"})
    assert page.status == 400 and "exists" in page.text


def test_edit_writes_only_the_edited_fields(chain):
    offer = Offer("exact", name="Two\nlines", value=1.2345678901, start_s=1e9 + 0.25, is_paused=True, prior_rate=1e-7)
    chain.admin.submit_change(UpsertOffers((offer,)))
    edits = {"end": "2090-07-01", "time_zone": "Europe/Berlin"}
    assert chain.client.post(paths.OFFER, open_offer(chain, "exact") | edits).status == 303
    (difference,) = chain.admin.get_changes(limit="1")[0].differences
    assert (difference.old, difference.new) == ({"end_s": None}, {"end_s": 3802629600.0})


def test_form_sets_a_payload_and_a_local_date(chain):
    fields = {"offer_id": "local", "name": "L", "value": "1", "payload": " a\r\nb", "end": "2090-07-01"}
    page = chain.client.post(paths.OFFER, open_offer(chain) | fields | {"time_zone": "local"})
    text = chain.client.get(page.headers["location"]).text
    assert "end 2090-07-01 local" in text and "until 2090-07-01 local" in text
    assert find_offer(chain, "local").payload == " a\nb"


@pytest.mark.parametrize(
    ("edits", "expected"),
    [
        ({"value": "0"}, "must be above 0"),
        ({"value": "1,250"}, "ambiguous"),
        ({"name": "x" * 201}, "200"),
        ({"segments": "moon"}, "no store is in the segment"),
        ({"start": "2090-01-02", "end": "2090-01-01"}, "is not after start"),
        ({"end": "2090-01-01", "time_zone": "../x"}, "not an IANA time zone"),
    ],
)
def test_invalid_edit_is_refused_and_stays_in_the_form(chain, edits, expected):
    position = chain.admin.get_position()
    page = chain.client.post(paths.OFFER, open_offer(chain, "apple") | edits)
    assert page.status == 400 and expected in page.text
    assert read_form(page, paths.OFFER).items() >= edits.items()
    assert chain.admin.get_position() == position


@pytest.mark.parametrize("name", ["tags", "segments", "store_ids"])
def test_unknown_name_marks_its_field_and_names_its_line(chain, name):
    page = chain.client.post(
        paths.OFFER, open_offer(chain) | {"offer_id": "it's", "name": "N", "value": "1", name: "x"}
    )
    assert re.findall(r'name="(\w+)"[^>]* aria-invalid', page.text) == [name]
    flyer = f"offer_id,name,value,{name}\nnew,New,1,\nnewer,Newer,1,x\n"
    expected = f".csv, line 3: offer_id 'newer': {name}: "
    assert expected in html.unescape(upload_flyer(chain, flyer.encode()).text)
    assert expected in chain.run_command("offers", "import", chain.write_file("unknown.csv", flyer), exit_code=1)


def test_warnings_of_a_link_are_shown_only_to_the_browser_that_made_the_change(chain):
    chain.admin.submit_change(UpsertOffers((Offer("expired", end_s=1e9, is_paused=True),)), is_confirmed=True)
    fields = read_form(chain.client.get(paths.OFFERS), paths.OFFER_STATE) | {"resume": "expired"}
    location = chain.client.post(paths.OFFER_STATE, fields).headers["location"]
    other = FormClient(chain).start_session("vera", create_user(chain, "vera", "viewer"))
    assert "because they have ended" in chain.client.get(location).text
    for page in (other.get(location), chain.client.get(location.replace("warnings=", "warnings=%C3%A9"))):
        assert "The change is applied" in page.text and 'warning"' not in page.text


def test_outdated_page_can_pause_an_edited_offer_but_cannot_undo_a_pause(chain):
    def open_list():
        return read_form(chain.client.get(paths.OFFERS), paths.OFFER_STATE)

    fields = open_list()
    chain.run_command("offers", "revalue", "bread", "7")
    assert chain.client.post(paths.OFFER_STATE, fields | {"pause": "bread"}).status == 303
    fields = open_list()
    chain.run_command("offers", "pause", "bread")
    assert chain.client.post(paths.OFFER_STATE, fields | {"resume": "bread"}).status == 409
    assert chain.client.post(paths.OFFER_STATE, open_list() | {"retire": "bread"}).status == 400
    assert find_offer(chain, "bread").is_paused


def test_flyer_of_other_offers_does_not_block_a_pause(chain):
    chain.admin.submit_change(UpsertOffers((Offer("recalled"),)))
    fields = read_form(chain.client.get(paths.OFFERS), paths.OFFER_STATE)
    offer_ids = (f"other-{index}" for index in itertools.count())
    colliding_id = next(each for each in offer_ids if (zlib.crc32(each.encode()) ^ zlib.crc32(b"recalled")) % 1024 == 0)
    chain.admin.submit_change(UpsertOffers((Offer(colliding_id),)))
    assert chain.client.post(paths.OFFER_STATE, fields | {"pause": "recalled"}).status == 303
    assert find_offer(chain, "recalled").is_paused


def test_outdated_page_does_not_retire_an_edited_offer(chain):
    chain.admin.submit_change(UpsertOffers((Offer("kept"),)))
    fields = read_form(chain.client.get(f"{paths.OFFER}?offer_id=kept"), paths.OFFER_STATE)
    chain.run_command("offers", "revalue", "kept", "7")
    assert chain.client.post(paths.OFFER_STATE, fields | {"is_confirmed": "on"}).status == 409
    assert find_offer(chain, "kept").value == 7


def test_repeated_pause_reports_that_the_offer_was_resumed_since(chain):
    def submit_pause():
        return chain.client.get(chain.client.post(paths.OFFER_STATE, fields).headers["location"]).text

    chain.admin.submit_change(UpsertOffers((Offer("resumed"),)))
    fields = read_form(chain.client.get(paths.OFFERS), paths.OFFER_STATE) | {"pause": "resumed"}
    assert "The change is applied" in submit_pause()
    chain.run_command("offers", "resume", "resumed")
    text = submit_pause()
    assert "The change is applied" not in text and "offer resumed resumed" in text


def test_flyer_shows_every_error_and_warning(chain):
    rows = "".join(f"new-{index},New,free,x\n" for index in range(30))
    page = upload_flyer(chain, f"offer_id,name,value,colour\n{rows}".encode())
    assert page.status == 400 and "ignoring the columns" in page.text
    assert re.findall(r"März.csv, line (\d+): value", page.text) == list(map(str, range(2, 32)))
    assert "not valid utf-8" in upload_flyer(chain, b"offer_id,name,value\na,Cr\xe8me,1\n").text
    assert "name Crème" in upload_flyer(chain, b"offer_id,name,value\na,Cr\xe8me,1\n", encoding="cp1252").text
    assert "the limit is" in upload_flyer(chain, b"x" * 9_000_000).text


def test_large_flyer_applies_unless_one_of_its_offers_has_changed_since_the_preview(chain):
    def preview_flyer():
        rows = "".join(f"flyer-{index},{'Name ' * 20}{index},1.5\n" for index in range(2_000))
        return read_form(upload_flyer(chain, f"offer_id,name,value\napple,Apple,9\n{rows}".encode()), paths.FLYER_APPLY)

    fields = preview_flyer()
    chain.run_command("offers", "pause", "apple")
    assert chain.client.post(paths.FLYER_APPLY, fields).status == 409
    fields = preview_flyer()
    assert [chain.client.post(paths.FLYER_APPLY, fields).status for _ in range(2)] == [303, 303]
    assert (find_offer(chain, "apple").value, find_offer(chain, "apple").is_paused) == (9, True)
    (entry,) = chain.admin.get_changes(id="flyer-1999")
    assert entry.omitted_count == 0
    assert "Page 2 of 20" in chain.client.get(f"{paths.OFFERS}?search=FLYER&page=2").text
    forged = fields | {"change": '{"type": "remove_user", "name": "eda"}'}
    assert chain.client.post(paths.FLYER_APPLY, forged).status == 400


def test_caps_are_set_shown_and_removed(chain):
    fields = {"offer_id": "capped", "name": "Capped", "value": "1", "print_cap": "12,000", "redemption_cap": "1"}
    text = chain.client.get(chain.client.post(paths.OFFER, open_offer(chain) | fields).headers["location"]).text
    assert "print_cap 12000, redemption_cap 1" in text
    text = chain.client.get(f"{paths.OFFERS}?search=capped").text
    assert re.findall(r"<div>([^<]*) <span[^>]*>\([\d,]+ granted", text) == ["12,000 prints", "1 redemption"]
    text = chain.client.post(paths.OFFER, open_offer(chain, "capped") | {"print_cap": "0"}).text
    assert text.count("must be from 1 to") == 2 and re.findall(r'name="(\w+)"[^>]* aria-invalid', text) == ["print_cap"]
    preview = upload_flyer(chain, write_workbook([["offer_id", "Print cap"], ["capped", Styled(15_000, "#,##0")]]))
    assert "print_cap 12000 -&gt; 15000" in preview.text
    assert chain.client.post(paths.OFFER, open_offer(chain, "capped") | {"print_cap": ""}).status == 303
    assert (find_offer(chain, "capped").print_cap, find_offer(chain, "capped").redemption_cap) == (None, 1)


def test_form_has_every_column_of_a_flyer(chain):
    assert {name for name in open_offer(chain) if name.startswith("shown_")} == {
        f"shown_{name}" for name in (*describe_offer(Offer("")), "time_zone")
    }


@given(
    time_s=st.integers(10**8, 10**10) | st.integers(10**3, 10**5).map(lambda day: day * 86_400),
    duration_s=st.integers(0, 180 * 86_400),
    is_local=st.booleans(),
)
def test_shown_dates_and_durations_are_read_back(time_s, duration_s, is_local):
    times_s = (None, time_s) if is_local else (time_s, None)
    cells = {"end": format_date(*times_s, is_end=True), "outcome_window_s": format_exact_duration(duration_s)}
    offer = parse_offer_cells({"offer_id": "a", "name": "A", "value": "1"} | cells, None, ZoneInfo("Asia/Tokyo"))
    assert (offer.end_s, offer.local_end_s, offer.outcome_window_s) == (*times_s, duration_s)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, ""),
        ({"segments": ("city", "rural")}, "segments city, rural"),
        (
            {"tags": ("a", "b"), "store_ids": ("7",), "segments": ("c",)},
            "stores tagged a or b and store 7, within segment c",
        ),
        ({"store_ids": ("x",) * 1_021}, f"stores {'x, ' * 9}x and 1,011 more"),
    ],
)
def test_limited_offer_says_where_it_is_served(fields, expected):
    assert describe_scope(Offer("a", **fields)) == expected


def test_list_keeps_its_filters_after_a_pause(chain):
    def list_offer_ids(query):
        return re.findall(r'aria-label="Edit ([^"]*)"', chain.client.get(f"{paths.OFFERS}?{query}").text)

    offers = [Offer(f"list-{index}", name="GRÜNER Tee", segments=("rural",) * (index == 7)) for index in range(150)]
    chain.admin.submit_change(UpsertOffers(tuple(offers)))
    assert list_offer_ids("search=tee+gr%C3%BCner+Rural") == ["list-7"]
    assert list_offer_ids("search=list-&page=9") == [each.offer_id for each in offers[100:]]
    fields = read_form(chain.client.get(f"{paths.OFFERS}?search=list-&page=2"), paths.OFFER_STATE)
    location = chain.client.post(paths.OFFER_STATE, fields | {"pause": "list-120"}).headers["location"]
    assert list_offer_ids(location.partition("?")[2]) == [each.offer_id for each in offers[100:]]
    assert list_offer_ids("search=list-&state=paused") == ["list-120"]


def test_workbook_is_previewed_and_its_errors_name_the_fields_of_the_form(chain):
    header = ["offer_id", "name", "value", "end"]
    content = write_workbook(
        {"A": [header, [Styled(7, "000"), "Bond", 1.234, "2020-01-01"]], "B": [header, ["b", "B", "1.234"]]}
    )
    assert "name one with \u201cSheet\u201d" in upload_flyer(chain, content).text
    assert (
        "row 2: value &#39;1.234&#39; is ambiguous; choose \u201cDecimal mark"
        in upload_flyer(chain, content, sheet="B").text
    )
    page = upload_flyer(chain, content, sheet="A")
    assert "because they have ended: &#39;007&#39;" in page.text
    assert (
        "3 stores, such as &#39;001&#39;, have no time_zone"
        in upload_flyer(chain, content, sheet="A", time_zone="local").text
    )
    fields = read_form(page, paths.FLYER_APPLY)
    assert chain.client.post(paths.FLYER_APPLY, fields).status == 400
    assert chain.client.post(paths.FLYER_APPLY, fields | read_confirmation(page)).status == 303
    assert find_offer(chain, "007").value == 1.234


def test_stopped_parser_blocks_no_upload_and_its_death_is_reported(chain):
    def find_parser():
        for child in psutil.Process(chain.cluster.get_pid(0)).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if any(each.endswith(":run_parser") for each in child.cmdline()):
                    return child

    chain.run_command("offers", "resume", "apple")  # The only offer that the store shares.
    content = write_workbook([["offer_id", "name", "value"], *([f"slow-{index}", "S", 1] for index in range(5_000))])
    with ThreadPoolExecutor() as executor:
        preview = executor.submit(upload_flyer, chain, content)
        (parser := wait_until(find_parser)).suspend()
        upload_evidence(chain, "001")
        assert chain.client.get(paths.OFFERS).status == 200 and not preview.done()
        parser.kill()
        assert preview.result().status == 400 and "exited; try again" in preview.result().text
    assert "1 added" in upload_flyer(chain, b"offer_id,name,value\nnext,Next,1\n").text


def test_command_line_imports_one_sheet_of_a_workbook(chain):
    sheets = {name: [["offer_id", "name", "value"], [Styled(8, "000"), name, 1.234]] for name in ("March", "April")}
    (path := chain.directory / "flyer.xlsx").write_bytes(write_workbook(sheets))
    assert "1 added" in chain.run_command("offers", "import", path, "--sheet", "April")
    assert (find_offer(chain, "008").name, find_offer(chain, "008").value) == ("April", 1.234)


def parse_body(body, content_type):
    return forms.parse_form(HttpRequest("POST", "/", "", b"", body, headers={"content-type": content_type}))


@given(
    text=st.text(),
    content=st.binary() | st.lists(st.sampled_from([b"\r", b"\n", b"-", b"\x85", b"\x0c"])).map(b"".join),
)
def test_multipart_body_keeps_every_byte(text, content):
    form = parse_body(encode_multipart({"text": text}, "März.csv", content), MULTIPART_TYPE)
    assert form == forms.Form({"text": text}, {"file": ("März.csv", content)})


@given(data=st.data(), content_type=st.sampled_from([MULTIPART_TYPE, "multipart/form-data", ""]))
def test_damaged_form_is_parsed_or_refused(data, content_type):
    body = encode_multipart({"a": "b"}, "c.csv", b"d")
    start = data.draw(st.integers(0, len(body)))
    inserted = data.draw(st.binary(max_size=4) | st.text("\";=*'%\r\n:(", max_size=6).map(str.encode))
    try:
        form = parse_body(body[:start] + inserted + body[start + data.draw(st.integers(0, 20)) :], content_type)
    except ProtocolError:
        return
    assert all("".join(item).encode() is not None for item in form.fields.items())


def test_page_of_changes_leads_to_every_entry_and_difference(chain):
    chain.admin.submit_change(UpsertOffers(tuple(Offer(f"paged-{index}") for index in range(15))))
    link = re.search(r'href="([^"]*)">5 more, as CSV', chain.client.get(paths.CHANGES).text)[1]
    assert chain.client.get(html.unescape(link)).text.count("paged-") == 15
    for value in range(2, 53):
        chain.admin.submit_change(UpdateOffers(("paged-0",), value=value))
    first = chain.client.get(f"{paths.CHANGES}?id=paged-0&action=update_offers&user=&first_day=2020-01-01").text
    second = chain.client.get(paths.CHANGES + html.unescape(re.search(r'href="([^"]*)">Older', first)[1])).text
    assert re.findall(r"-&gt; (\d+)", first + second) == list(map(str, range(52, 1, -1)))
    assert "Older" not in second


def test_flyer_that_postpones_an_active_offer_has_a_warning_on_the_page_and_in_the_command(chain):
    def create_flyer(start):
        return f"offer_id,name,value,start,end\ncarried-over,Tea,1,{start},2099-01-07\nnext-week,Jam,1,2099-01-01,\n"

    def import_flyer(start, *options, exit_code=0):
        path = chain.write_file("week.csv", create_flyer(start))
        return chain.run_command("offers", "import", path, *options, exit_code=exit_code)

    expected = "Active offers that stop until their new start: 'carried-over'."
    assert "new start" not in import_flyer("2001-01-01") + import_flyer("2002-01-01")
    assert expected in html.unescape(upload_flyer(chain, create_flyer("2099-01-01").encode()).text)
    assert expected in import_flyer("2099-01-01", "--dry-run")
    assert expected in import_flyer("2099-01-01", exit_code=1)
    assert expected in import_flyer("2099-01-01", "--confirm")
    assert "new start" not in import_flyer("2099-01-02")
