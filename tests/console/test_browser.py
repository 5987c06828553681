"""Two editors and a viewer in headless Chromium, against three replicas."""

import contextlib
import csv

import pytest
from msgspec.structs import replace
from selenium.common.exceptions import WebDriverException
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from tests.admin.harness import OFFERS, run_chain
from tests.browser import needs_browser, open_browser
from tests.console.harness import create_user
from tests.waiting import wait_until

pytestmark = [needs_browser, pytest.mark.slow]

MARKUP = '<img src=x onerror="document.title=1">'


class Window:
    def __init__(self, browser, chain):
        self.browser, self.chain, self.replica_index = browser, chain, 0

    def open_page(self, path):
        self.browser.get(self.chain.deployment.admin_config.replica_urls[self.replica_index].rstrip("/") + path)

    def read_text(self, selector="main"):
        return self.browser.find_element(By.CSS_SELECTOR, selector).text

    def list_elements(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def fill_fields(self, **values):
        for name, text in values.items():
            (field := self.browser.find_element(By.CSS_SELECTOR, f"main [name={name}]")).clear()
            field.send_keys(text)

    def press_keys(self, *keys):
        """Type into the focused element, and wait for the next page."""

        def has_navigated():
            with contextlib.suppress(WebDriverException):
                return self.browser.execute_script("return !window.isOld && document.readyState === 'complete'")

        self.browser.execute_script("window.isOld = true")
        self.browser.switch_to.active_element.send_keys(*keys)
        wait_until(has_navigated)

    def activate_control(self, label):
        """Reach the link or button with the Tab key alone, and press Enter."""
        for _ in range(100):
            element = self.browser.switch_to.active_element
            if element.tag_name in ("a", "button") and label in (element.get_attribute("aria-label"), element.text):
                return self.press_keys(Keys.ENTER)
            ActionChains(self.browser).send_keys(Keys.TAB).perform()
        raise AssertionError(f"the keyboard does not reach {label!r} in {self.read_text('body')}")

    def submit_form(self, label):
        """A replica can be without a quorum for a moment, on a loaded machine too."""
        self.activate_control(label)
        wait_until(lambda: "Submit again" not in self.read_text() or self.activate_control("Submit again"))

    def sign_in(self, name, token):
        def try_sign_in():
            self.open_page("/" if not self.list_elements("#visitor") else paths.SIGN_IN)
            self.fill_fields(name=name, token=token)
            self.press_keys(Keys.ENTER)
            return "Sign in" not in self.read_text("#visitor")

        wait_until(try_sign_in)


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_chain(tmp_path_factory.mktemp("browser") / "chain", 3) as chain:
        chain.tokens = {name: create_user(chain, name, "editor") for name in ("eda", "eve")}
        yield chain


@pytest.fixture(scope="module")
def windows(chain):
    with open_browser(chain.directory) as first, open_browser(chain.directory) as second:
        windows = Window(first, chain), Window(second, chain)
        for window, item in zip(windows, chain.tokens.items(), strict=True):
            window.sign_in(*item)
        yield windows


def describe_offers(chain):
    return {each.offer_id: (each.name, each.value, each.is_paused) for each in chain.admin.get_catalogue().offers}


def test_editor_adds_pauses_resumes_and_retires_an_offer_by_keyboard(chain, windows):
    eda, _ = windows
    eda.activate_control("Offers")
    eda.activate_control("Add an offer")
    eda.fill_fields(offer_id="a&b", name=MARKUP, value="0")
    eda.submit_form("Add")
    assert "must be above 0" in eda.read_text("[role=alert]")
    eda.fill_fields(value="1.5")
    eda.submit_form("Add")
    assert f"offer a&b added: name {MARKUP}, value 1.5" in eda.read_text("#applied")
    eda.replica_index = 1
    eda.open_page(paths.OFFERS)
    eda.submit_form("Pause a&b")
    assert "have not confirmed the current offers yet: 3" in eda.read_text("#applied")
    assert describe_offers(chain)["a&b"] == (MARKUP, 1.5, True)
    eda.submit_form("Resume a&b")
    eda.activate_control("Edit a&b")
    eda.list_elements("[name=is_confirmed]")[0].send_keys(Keys.SPACE)
    eda.submit_form("Retire")
    assert "a&b" not in describe_offers(chain)

    eda.activate_control("Changes")
    eda.fill_fields(id="a&b")
    eda.activate_control("Filter")
    actions = [cell.text for cell in eda.list_elements("#changes td:nth-child(3)")]
    assert actions == ["retire_offers", "update_offers", "update_offers", "upsert_offers"]
    assert MARKUP in eda.read_text("#changes") and not eda.list_elements("img")
    eda.browser.find_element(By.LINK_TEXT, "CSV").send_keys(Keys.ENTER)
    text = wait_until(lambda: (path := chain.directory / "changes.csv").exists() and path.read_text("utf-8-sig"))
    assert {(row["user"], row["id"]) for row in csv.DictReader(text.splitlines())} == {("eda", "a&b")}


def test_editor_corrects_and_applies_a_flyer(chain, windows):
    def upload_flyer(rows):
        path = chain.write_file("März.csv", f"offer_id,name,value\n{rows}")
        eve.list_elements("[name=file]")[0].send_keys(str(path))
        eve.activate_control("Show the differences")

    _, eve = windows
    eve.open_page(paths.OFFERS)
    eve.activate_control("Upload a flyer")
    upload_flyer("bread,Bread,free\nkiwi,Kiwi,2\nkiwi,Kiwi,3\n")
    assert [each.text[:16] for each in eve.list_elements("#errors li")] == ["März.csv, line 2", "März.csv, line 4"]
    upload_flyer('bread,Bread,4\nkiwi,"Kiwi ""é"" <i>",2\n')
    assert "1 added, 1 updated" in eve.read_text("#preview") and "value 1.0 -> 4.0" in eve.read_text("#preview")
    assert "kiwi" not in describe_offers(chain)
    eve.submit_form("Apply the flyer")
    assert describe_offers(chain)["kiwi"] == ('Kiwi "é" <i>', 2, False)


@pytest.mark.parametrize("width", [320, 1280])
def test_pages_fit_the_window(windows, width):
    eda, _ = windows
    metrics = {"width": width, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    eda.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    for path in (paths.OFFERS, f"{paths.OFFER}?offer_id=apple", paths.FLYER, paths.CHANGES, paths.SIGN_IN):
        eda.open_page(path)
        assert eda.browser.execute_script("return document.documentElement.scrollWidth") <= width, path


def test_edits_survive_a_conflict_a_leader_change_and_a_lost_quorum(chain, windows):
    eda, eve = windows
    payload = "\n<b>\r\n two\rlines\n"
    chain.admin.submit_change(UpsertOffers((replace(OFFERS[0], payload=payload),)))
    leader = chain.cluster.find_leader()
    eda.replica_index, eve.replica_index = (index for index in range(3) if index != leader)
    for window in windows:
        window.open_page(f"{paths.OFFER}?offer_id=apple")
    eda.fill_fields(value="2")
    eve.fill_fields(name="Green apple")
    chain.cluster.kill_replica(leader)
    eda.submit_form("Save")
    eve.submit_form("Save")
    assert "Nothing was changed" in eve.read_text("[role=alert]")
    assert "Changed meanwhile to: 2.0" in eve.read_text("#offer") and "eda" in eve.read_text("#history")
    assert describe_offers(chain)["apple"] == ("Apple", 2, False)
    eve.submit_form("Save")
    assert describe_offers(chain)["apple"] == ("Green apple", 2, False)

    chain.cluster.kill_replica(eve.replica_index)
    wait_until(lambda: eda.open_page(paths.OFFERS) or "no quorum" in eda.read_text("#quorum"))
    assert "Green apple" in eda.read_text("#catalogue")
    eda.activate_control("Pause apple")
    assert "nothing was changed, because this replica has no quorum" in eda.read_text("#error")
    chain.cluster.start_replica(leader)
    chain.cluster.start_replica(eve.replica_index)
    chain.cluster.wait_until_ready()
    assert describe_offers(chain)["apple"] == ("Green apple", 2, False)
    eda.submit_form("Submit again")
    assert [each.user for each in chain.admin.get_changes(id="apple")][1:] == ["eda", "eve", "eda"]
    assert chain.admin.get_catalogue().offers[0].payload == payload

    eve.open_page(f"{paths.OFFER}?offer_id=apple")
    eve.fill_fields(value="99")
    chain.run_command("users", "remove", "eve")
    eve.activate_control("Save")
    assert "not signed in any more" in eve.read_text("#sign-in")
    assert describe_offers(chain)["apple"] == ("Green apple", 2, True)
    eve.sign_in("vera", create_user(chain, "vera", "viewer"))
    eve.activate_control("Offers")
    assert "Green apple" in eve.read_text("#catalogue") and not eve.list_elements("#catalogue td button")
    eve.activate_control("Sign out")
    eve.open_page("/dashboard")
    assert eve.list_elements("#sign-in")
