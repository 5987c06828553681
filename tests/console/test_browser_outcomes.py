"""What the pages say after a change, a refusal or the end of a session, in headless Chromium."""

import contextlib

import pytest

from fedbandit.coordinator.admin.schema import DASHBOARD_PATH, DASHBOARD_STORES_PATH
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.ingress import MAX_AUTHORIZED_BODY_BYTES
from tests.admin.harness import STORES, Chain, run_chain
from tests.browser import needs_browser, open_browser
from tests.console.harness import create_user
from tests.console.test_browser import Window
from tests.console.test_browser_edits import find_offer, open_offer, read_fields
from tests.waiting import wait_until

pytestmark = [needs_browser, pytest.mark.slow]

LONG_SEGMENT = "Hypermarkets_" * 4 + "North"


@pytest.fixture(scope="module")
def window(tmp_path_factory):
    directory = tmp_path_factory.mktemp("outcomes")
    with (
        run_chain(directory / "chain", stores=STORES | {"004": LONG_SEGMENT}) as chain,
        open_browser(directory) as browser,
    ):
        window, chain.token = Window(browser, chain), create_user(chain, "ada", "admin")
        window.sign_in("ada", chain.token)
        yield window


@contextlib.contextmanager
def open_tab(window, path):
    tab = window.browser.current_window_handle
    window.browser.switch_to.new_window()
    window.open_page(path)
    yield
    window.browser.close()
    window.browser.switch_to.window(tab)


def test_saved_form_shows_its_consequences_and_every_changed_field(window):
    open_offer(window, Offer("long", name="Long", payload="x" * 1_500, is_paused=True, print_cap=5))
    window.focus_control("[name=payload]").send_keys("edited")
    window.fill_fields(print_cap="900")
    window.submit_form("Save")
    text = window.read_text("#applied")
    assert "edited" in text and "print_cap 5 -> 900" in text and "still paused: 'long'" in text


def test_form_survives_a_new_sign_in(window):
    open_offer(window, Offer("kept", name="Kept"))
    window.fill_fields(payload="one\ntwo é")
    with open_tab(window, paths.OFFERS):
        window.activate_control("Sign out")
    window.activate_control("Save")
    for token in ("wrong", window.chain.token):
        window.fill_fields(name="ada", token=token)
        window.activate_control("Sign in")
    assert "offer: kept\npayload: one two é" in window.read_text() and not find_offer(window, "kept").payload
    window.submit_form("Submit again")
    assert find_offer(window, "kept").payload == "one\ntwo é"


def test_large_form_survives_a_sign_in_from_another_tab(window):
    open_offer(window, Offer("large", name="Large", payload="é" * 2_000))
    window.fill_fields(value="3")
    with open_tab(window, paths.OFFERS):
        window.activate_control("Sign out")
    window.activate_control("Save")
    assert "sign in from another tab, and then reload" in window.read_text()
    with open_tab(window, paths.SIGN_IN):
        window.sign_in("ada", window.chain.token)
    window.browser.refresh()
    window.submit_form("Submit again")
    assert find_offer(window, "large").value == 3


@pytest.mark.parametrize("latency_ms", [200, 600])
def test_double_click_signs_in(window, latency_ms):
    """The second click falls between the new cookie and the next page. The driver would wait for that page."""
    script = """const button = document.querySelector("#sign-in button");
        button.click(); setTimeout(() => button.click(), arguments[0])"""
    window.open_page(paths.SIGN_IN)
    window.fill_fields(name="ada", token=window.chain.token)
    window.browser.set_network_conditions(latency=latency_ms, throughput=-1)
    window.navigate_by(lambda: window.browser.execute_script(script, 1.5 * latency_ms))
    window.browser.delete_network_conditions()
    assert window.read_text("#visitor") == "ada, admin\nSign out" and not window.list_elements("#error")


def test_form_of_a_retired_offer_keeps_its_values(window):
    open_offer(window, Offer("retired", name="Retired", payload="text"))
    window.fill_fields(value="4")
    window.chain.run_command("offers", "retire", "retired")
    window.submit_form("Save")
    assert "has been retired" in window.read_text("[role=alert]")
    assert read_fields(window, "offer_id", "value", "payload") == ["retired", "4", "text"]
    window.submit_form("Add")
    assert (find_offer(window, "retired").value, find_offer(window, "retired").payload) == (4, "text")


def test_blank_user_name_has_a_plain_error(window):
    window.open_page(paths.USERS)
    window.fill_fields(name="  ")
    window.submit_form("Add the user")
    assert window.read_text("[role=alert]") == "Nothing was changed: enter a name of 1 to 64 characters."


@pytest.mark.parametrize("path", [paths.CHANGES, paths.TREND, DASHBOARD_PATH])
def test_reversed_days_stay_in_the_form(window, path):
    window.open_page(path)
    window.focus_control("[name=first_day]").send_keys("03032027")
    window.focus_control("[name=last_day]").send_keys("02022027")
    assert [each.get_attribute("name") for each in window.list_elements("input:invalid")] == ["last_day"]


def test_selected_days_keep_the_segment(window):
    window.open_page(f"{DASHBOARD_PATH}?segment=city")
    assert "chain-wide" in window.read_text("#gain h2")
    window.focus_control("[name=first_day]").send_keys("01012020")
    window.activate_control("Show these days (UTC)")
    assert "Offers in city" in window.read_text("#offers")


def test_refusal_of_the_ingress_worker_is_a_page(window):
    """A stopping replica refuses a form in the same place, but only for a moment."""
    (path := window.chain.directory / "large.csv").write_bytes(bytes(MAX_AUTHORIZED_BODY_BYTES))
    window.open_page(paths.FLYER)
    window.list_elements("[name=file]")[0].send_keys(str(path))
    window.activate_control("Show the differences")
    assert "This request was not taken: the body has" in window.read_text("#error")


def test_long_segment_name_fits_a_phone(window):
    window.chain.admin.submit_change(UpsertOffers((Offer("limited", segments=(LONG_SEGMENT,)),)))
    metrics = {"width": 320, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    window.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    for path in (paths.TREND, DASHBOARD_PATH, DASHBOARD_STORES_PATH, paths.OFFERS, paths.OFFER, paths.CHANGES):
        window.open_page(f"{path}?segment={LONG_SEGMENT}")
        assert window.browser.execute_script("return document.documentElement.scrollWidth") <= 320, path
    window.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_page_warns_until_a_majority_has_mirrored_the_change(tmp_path):
    chain = Chain(tmp_path / "chain", 1)
    (settings_path := chain.cluster.config_paths[0].with_name("settings.backup")).mkdir()
    with chain.cluster, open_browser(tmp_path) as browser:
        window = Window(browser, chain)
        window.sign_in("", chain.run_command("token", "admin").strip())
        window.open_page(paths.USERS)
        window.fill_fields(name="eda")
        window.submit_form("Add the user")
        assert "A restore can lose this change" in window.read_text()
        window.open_page(paths.OFFERS)
        window.submit_form("Pause apple")
        assert "A restore can lose this change" in window.read_text("#applied")
        settings_path.rmdir()
        wait_until(lambda: browser.refresh() or "restore" not in window.read_text("#applied"))


def test_no_page_says_that_nothing_changed_while_the_outcome_is_unknown(tmp_path):
    with run_chain(tmp_path / "chain", 3) as chain, open_browser(tmp_path) as browser:
        window = Window(browser, chain)
        window.replica_index = chain.cluster.find_leader()
        window.sign_in("", chain.run_command("token", "admin").strip())
        window.open_page(paths.OFFERS)
        followers = {0, 1, 2} - {window.replica_index}
        for index in followers:
            chain.cluster.pause_replica(index)
        window.activate_control("Pause apple")
        for repeat_submission in (lambda: window.activate_control("Submit again"), browser.refresh):
            repeat_submission()
            text = window.read_text("#error")
            assert "may still apply" in text and "pause: apple" in text and "nothing was changed" not in text.lower()
        for index in followers:
            chain.cluster.resume_replica(index)
        window.submit_form("Submit again")
        assert "offer apple paused" in window.read_text("#applied") and len(chain.admin.get_changes(id="apple")) == 1
