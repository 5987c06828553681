"""Double-clicks, Back, reloads and dates in headless Chromium, with the pointer's real timing."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import SetCampaign, UpdateOffers, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.store_profile import StoreProfile
from tests.admin.harness import run_chain
from tests.browser import needs_browser, open_browser
from tests.console.harness import create_user
from tests.console.test_browser import Window

pytestmark = [needs_browser, pytest.mark.slow]

OFFERS = tuple(Offer(f"row-{index}", name=f"Row {index}") for index in range(10))
BERLIN, TOKYO = ZoneInfo("Europe/Berlin"), ZoneInfo("Asia/Tokyo")


@pytest.fixture(scope="module")
def window(tmp_path_factory):
    directory, profiles = tmp_path_factory.mktemp("edits"), {"001": StoreProfile("Europe/Berlin")}
    with run_chain(directory / "chain", offers=OFFERS, profiles=profiles) as chain, open_browser(directory) as browser:
        browser.set_window_size(1280, 1400)  # Without scrolling, the next page has its buttons at the same points.
        window = Window(browser, chain)
        window.sign_in("ada", create_user(chain, "ada", "admin"))
        yield window


def find_offer(window, offer_id):
    return next(each for each in window.chain.admin.get_catalogue().offers if each.offer_id == offer_id)


def open_offer(window, offer):
    window.chain.admin.submit_change(UpsertOffers((offer,)), is_confirmed=True)
    window.open_page(f"{paths.OFFER}?offer_id={offer.offer_id}")


def read_fields(window, *names):
    return [window.list_elements(f"main [name={name}]")[0].get_attribute("value") for name in names]


@pytest.mark.parametrize("gap_s", [0.03, 0.18, 0.3])
@pytest.mark.parametrize("has_banner", [False, True])
def test_double_click_on_pause_pauses_only_that_offer(window, gap_s, has_banner):
    window.chain.admin.submit_change(UpdateOffers(tuple(each.offer_id for each in OFFERS), is_paused=False))
    window.open_page(f"{paths.OFFERS}?search=row")
    if has_banner:
        window.submit_form("Pause row-0")
    position = window.chain.admin.get_position()
    window.double_click("[name=pause][value=row-7]", gap_s)
    assert "offer row-7 paused" in window.read_text("#applied")
    window.click_control("[name=resume][value=row-7]")
    assert not find_offer(window, "row-7").is_paused
    assert window.chain.admin.get_position().number == position.number + 2


@pytest.mark.parametrize("path", [paths.OFFERS, f"{paths.OFFER}?offer_id=row-0", f"{paths.USERS}?remove=ada"])
def test_new_page_takes_no_click_for_half_a_second(window, path):
    """Unlike a double-click, this does not depend on the click count, nor on the machine's load."""
    script = """for (const animation of document.getAnimations()) { animation.pause(); animation.currentTime = 500; }
        const controls = document.querySelectorAll("form[method=post] :is(button, [type=checkbox])");
        return [...controls].map(control => getComputedStyle(control).pointerEvents)"""
    window.open_page(path)
    assert set(window.browser.execute_script(script)) == {"none"}


def test_double_click_on_save_does_not_overwrite_a_conflict(window):
    open_offer(window, offer := Offer("contested", name="First"))
    window.fill_fields(name="Mine")
    window.chain.admin.submit_change(UpsertOffers((replace(offer, name="Second"),)))
    window.click_control("#offer button")
    window.chain.admin.submit_change(UpsertOffers((replace(offer, name="Third"),)))
    window.double_click("#offer button", 0.3)
    assert find_offer(window, "contested").name == "Third"
    assert "Changed meanwhile to: Third" in window.read_text("#offer")


def test_refresh_updates_the_rows_and_ignores_a_click_at_the_previous_ones(window):
    window.chain.admin.submit_change(UpsertOffers((Offer("live"),)))
    window.open_page(f"{paths.OFFERS}?search=live")
    window.locate_control("[name=pause]")
    window.focus_control("button", "Pause live")
    window.chain.run_command("offers", "pause", "live")
    script = """refreshPage().then(() => {
        const button = document.querySelector("[name=resume]"), { x, y } = button.getBoundingClientRect();
        arguments[0]([document.elementFromPoint(x + 5, y + 5) === button, document.activeElement === button]) })"""
    assert window.browser.execute_async_script(script) == [False, False]
    assert "paused" in window.read_text("#offer-rows")
    window.click_control("[name=resume]")
    assert not find_offer(window, "live").is_paused


@pytest.mark.parametrize("is_cached", [False, True])
def test_back_and_save_keeps_a_newer_payload(window, is_cached):
    open_offer(window, offer := Offer("back", name="Back", payload="first"))
    window.fill_fields(payload="mine")
    window.submit_form("Save")
    window.chain.admin.submit_change(UpsertOffers((replace(offer, payload="newer"),)))
    window.go_back(is_cached=is_cached)
    window.fill_fields(value="2")
    window.submit_form("Save")
    assert find_offer(window, "back").payload == "newer"


def test_back_restores_no_ticked_box(window):
    open_offer(window, Offer("ticked", name="Ticked"))
    window.click_point(*window.locate_control("[name=is_confirmed]"))
    assert window.list_elements(":checked")
    window.activate_control("Offers")
    window.go_back(is_cached=False)
    window.locate_control("[name=is_confirmed]")
    assert not window.list_elements(":checked")


@pytest.mark.parametrize(("zone_name", "time_zone"), [("Europe/Berlin", BERLIN), ("local", UTC), ("UTC", UTC)])
def test_retyped_end_keeps_its_zone(window, zone_name, time_zone):
    offer_id = f"dated-{zone_name[-3:]}"
    open_offer(window, Offer(offer_id, name="Dated"))
    window.fill_fields(start="2089-03-01", end="2090-01-31", time_zone=zone_name)
    window.submit_form("Save")
    window.focus_control("[name=confirmation]").send_keys(" ")
    window.submit_form("Save")
    assert f"end none -> 2090-01-31 {zone_name}" in window.read_text("#applied")
    assert f"from 2089-03-01 {zone_name}" in window.read_text("#catalogue")
    window.activate_control(f"Edit {offer_id}")
    assert read_fields(window, "start", "end", "time_zone") == ["2089-03-01", "2090-01-31", zone_name]
    window.fill_fields(end="2090-07-31")
    window.submit_form("Save")
    offer, expected_s = find_offer(window, offer_id), datetime(2090, 8, 1, tzinfo=time_zone).timestamp()
    assert (offer.end_s, offer.local_end_s) == ((None, expected_s) if zone_name == "local" else (expected_s, None))


def test_another_zone_moves_the_dates_and_the_browser_remembers_it(window):
    start_s, end_s = (datetime(year, 1, 1, tzinfo=BERLIN).timestamp() for year in (2020, 2095))
    window.chain.admin.submit_change(SetCampaign(start_s, end_s, limits_offers=True))
    window.open_page(paths.CAMPAIGN)
    window.fill_fields(time_zone="Asia/Tokyo")
    window.submit_form("Save")
    assert window.chain.admin.get_catalogue().campaign_end_s == datetime(2095, 1, 1, tzinfo=TOKYO).timestamp()
    assert "From 2020-01-01 Asia/Tokyo until 2094-12-31 Asia/Tokyo" in window.read_text("#campaign")
    window.activate_control("Change the dates")
    assert read_fields(window, "start", "end", "time_zone") == ["2020-01-01", "2094-12-31", "Asia/Tokyo"]


def test_preview_shows_the_dates_of_the_flyer(window):
    path = window.chain.write_file("flyer.csv", "offer_id,name,value,start,end\nny,NY,1,2090-03-01 08:00,2090-03-07\n")
    window.open_page(paths.FLYER)
    window.list_elements("[name=file]")[0].send_keys(str(path))
    window.fill_fields(time_zone="America/New_York")
    window.activate_control("Show the differences")
    assert "start 2090-03-01 08:00 America/New_York, end 2090-03-07 America/New_York" in window.read_text("#preview")
