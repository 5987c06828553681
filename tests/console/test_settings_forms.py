"""The forms for the campaign and for users, and the pages of the stores, as plain HTTP requests to one replica."""

import html
import re
from datetime import UTC, datetime

import pytest

from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import SetCampaign
from fedbandit.protocol.store_profile import StoreProfile
from tests.admin.harness import STORES, run_chain, wait_for_sync
from tests.console.harness import FormClient, create_user, read_confirmation, read_form
from tests.waiting import wait_until

MORE_STORES = {f"Köln-{index}": "Rhine" for index in range(230, 0, -1)}


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    options = {"stores": STORES | MORE_STORES, "profiles": {"002": StoreProfile("", ("deli",))}}
    with run_chain(tmp_path_factory.mktemp("settings") / "chain", **options) as chain:
        chain.client = FormClient(chain).start_session("ada", create_user(chain, "ada", "admin"))
        yield chain


def open_form(chain, path, query=""):
    return read_form(chain.client.get(f"{path}?{query}"), paths.USER_REMOVAL if query else path)


def get_period(chain):
    catalogue = chain.admin.get_catalogue()
    return catalogue.campaign_start_s, catalogue.campaign_end_s, catalogue.limits_offers


def to_time_s(*parts):
    return datetime(*parts, tzinfo=UTC).timestamp()


def test_campaign_form_writes_only_the_edited_date_and_only_once(chain):
    chain.admin.submit_change(SetCampaign(1e9 + 0.25, None))
    fields = open_form(chain, paths.CAMPAIGN) | {"end": "2090-07-01", "time_zone": "Europe/Berlin"}
    first = chain.client.post(paths.CAMPAIGN, fields)
    assert get_period(chain) == (1e9 + 0.25, to_time_s(2090, 7, 1, 22), True)
    assert "until 2090-07-01 22:00 UTC" in chain.client.get(first.headers["location"]).text
    chain.run_command("offers", "set-campaign", "--end", "2091-01-01")
    second = chain.client.post(paths.CAMPAIGN, fields)
    assert second.headers["location"] == first.headers["location"]
    assert "a later one has followed" in chain.client.get(second.headers["location"]).text
    assert get_period(chain)[1] == to_time_s(2091, 1, 2)
    assert chain.client.post(paths.CAMPAIGN, open_form(chain, paths.CAMPAIGN) | {"end": ""}).status == 303
    assert get_period(chain) == (1e9 + 0.25, None, True)


def test_campaign_form_shows_another_users_dates_before_it_overwrites_them(chain):
    fields = open_form(chain, paths.CAMPAIGN) | {"end": "2092-01-01"}
    chain.run_command("offers", "set-campaign", "--start", "2020-01-01", "--end", "2093-01-01")
    page = chain.client.post(paths.CAMPAIGN, fields)
    assert page.status == 409 and "Changed meanwhile to: <bdi>2093-01-01 UTC" in page.text
    assert get_period(chain)[1] == to_time_s(2093, 1, 2)
    assert chain.client.post(paths.CAMPAIGN, read_form(page, paths.CAMPAIGN)).status == 303
    assert get_period(chain) == (to_time_s(2020, 1, 1), to_time_s(2092, 1, 2), True)


@pytest.mark.parametrize(
    ("edits", "expected"),
    [
        ({"end": "1999-01-01"}, "is not after the start"),
        ({"end": "01/02/2090"}, "is ambiguous"),
        ({"end": "2090-01-01", "time_zone": "local"}, "only an offer&#39;s dates can be local"),
        ({"start": "2089-01-01"}, "no store would serve before the campaign&#39;s new start"),
        ({"start": "2019-01-01", "end": "2021-01-01"}, "the campaign&#39;s end has passed"),
    ],
)
def test_invalid_campaign_is_refused_and_stays_in_the_form(chain, edits, expected):
    period = get_period(chain)
    page = chain.client.post(paths.CAMPAIGN, open_form(chain, paths.CAMPAIGN) | edits)
    assert page.status == 400 and expected in page.text and "--" not in re.search('role="alert">(.*)', page.text)[1]
    assert read_form(page, paths.CAMPAIGN).items() >= edits.items() and get_period(chain) == period


def test_confirmed_end_in_the_past_stops_the_offers(chain):
    fields = open_form(chain, paths.CAMPAIGN) | {"start": "2019-01-01", "end": "2021-01-01"}
    fields |= read_confirmation(chain.client.post(paths.CAMPAIGN, fields))
    page = chain.client.get(chain.client.post(paths.CAMPAIGN, fields).headers["location"])
    assert "It has ended, so no offer is served" in page.text and chain.admin.get_status().active_offer_count == 0
    chain.run_command("offers", "set-campaign", "--end", "2093-01-01")


def test_repeated_addition_shows_the_same_token_until_the_user_is_removed(chain):
    fields = open_form(chain, paths.USERS) | {"name": " Maria ", "role": "editor"}
    pages = [chain.client.post(paths.USERS, fields) for _ in range(2)]
    (token,) = {page.get_field("token") for page in pages}
    assert pages[0].headers["cache-control"] == "no-store" and token not in chain.client.get(paths.USERS).text
    maria = FormClient(chain).start_session("maria", token)
    assert (maria.get(paths.CAMPAIGN).status, maria.get(paths.USERS).status) == (200, 403)
    other_session = FormClient(chain).start_session("", chain.admin.config.token)
    assert (
        "cannot show the token again"
        in other_session.post(paths.USERS, fields | {"csrf_token": other_session.get_csrf_token()}).text
    )

    removal = open_form(chain, paths.USERS, "remove=Maria")
    assert (
        "Removed <bdi>Maria"
        in chain.client.get(chain.client.post(paths.USER_REMOVAL, removal).headers["location"]).text
    )
    assert maria.get(paths.OFFERS).status == 303
    assert "cannot show the token again" in chain.client.post(paths.USERS, fields).text
    page = chain.client.post(paths.USERS, open_form(chain, paths.USERS) | {"name": "Maria", "role": "editor"})
    assert page.get_field("token") != token
    assert "added again" in chain.client.get(chain.client.post(paths.USER_REMOVAL, removal).headers["location"]).text
    actions = [(each.action, each.user) for each in chain.admin.get_changes(id="Maria")]
    assert actions == [("add_user", "ada"), ("remove_user", "ada"), ("add_user", "ada")]


def test_outdated_page_does_not_remove_a_user_who_was_added_again(chain):
    create_user(chain, "tom", "viewer")
    removal = open_form(chain, paths.USERS, "remove=tom")
    chain.run_command("users", "remove", "tom")
    create_user(chain, "tom", "editor")
    page = chain.client.post(paths.USER_REMOVAL, removal)
    assert page.status == 409 and "sessions of this editor" in page.text
    assert "tom" in [each.name for each in chain.admin.get_users()]


@pytest.mark.parametrize(
    ("name", "role", "expected"),
    [
        ("ada", "viewer", "exists"),
        ("ADA", "viewer", "only in case"),
        ("(admin token)", "viewer", "must be printable"),
        (" ", "viewer", "enter a name of 1 to 64 characters"),
        ("x" * 65, "viewer", "enter a name of 1 to 64 characters"),
        ("x", "root", "$.role"),
    ],
)
def test_invalid_user_is_refused(chain, name, role, expected):
    users = chain.admin.get_users()
    page = chain.client.post(paths.USERS, open_form(chain, paths.USERS) | {"name": name, "role": role})
    assert page.status == 400 and expected in page.text and chain.admin.get_users() == users


def read_stores(chain, query):
    return chain.client.get(f"{schema.DASHBOARD_STORES_PATH}?{query}").text


def list_store_ids(text):
    return re.findall(r'store_id=[^"]*"><bdi class="name" title="([^"]*)"', text)


def test_pages_lead_to_every_store(chain):
    store_ids, query = [], ""
    while True:
        store_ids += list_store_ids(text := read_stores(chain, query))
        if (link := re.search(r'href="\?([^"]*)">Next', text)) is None:
            break
        query = html.unescape(link[1])
    assert store_ids == [*STORES, *MORE_STORES] and "Page 3 of 3" in text


def test_store_search_ignores_case_and_lists_an_exact_match_first(chain):
    text = read_stores(chain, "search=K%C3%96LN-22")
    assert list_store_ids(text) == ["Köln-22", *(f"Köln-{index}" for index in range(229, 219, -1))]
    export = chain.client.get(html.unescape(re.search(r'href="([^"]*)">CSV', text)[1])).text
    assert export.count("Köln-") == 11
    assert list_store_ids(read_stores(chain, "search=CITY")) == ["001", "002"]
    assert "Store <bdi>002" in read_stores(chain, "search=Deli+city")
    assert "Store <bdi>Köln-22<" in read_stores(chain, "store_id=k%C3%B6LN-22+")


def test_recall_counts_the_stores_that_have_it_and_names_the_others(chain):
    def wait_for_confirmation(store_id):
        with chain.open_store(store_id, is_sealing=False) as store:
            wait_for_sync(store, lambda _: chain.admin.get_store(store_id).has_current_catalogue)

    for store_id in ("001", "002"):
        wait_for_confirmation(store_id)
    chain.run_command("stores", "revoke-token", "003")
    fields = read_form(chain.client.get(paths.OFFERS), paths.OFFER_STATE) | {"pause": "apple"}
    location = chain.client.post(paths.OFFER_STATE, fields).headers["location"]
    assert "0 of 232 stores" in chain.client.get(location).text
    wait_for_confirmation("001")
    text = wait_until(lambda: "1 of 232 stores" in (text := chain.client.get(location).text) and text)
    assert "Not yet: <bdi>002</bdi>, <bdi>Köln-230" in text and "List these 231 stores" in text
    text = read_stores(chain, "condition=outdated")
    assert "1 of 232 stores" in text and list_store_ids(text)[:2] == ["002", "Köln-230"]


def test_results_say_where_a_limited_offer_is_served(chain):
    chain.run_command("offers", "add", "brie", "--name", "Brie", "--value", "1", "--tags", "deli")
    text = chain.client.get(schema.DASHBOARD_PATH).text
    assert re.findall('title="(Only in [^"]*)"', text) == ["Only in stores tagged deli"]
