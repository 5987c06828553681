"""Two editors, an admin and a viewer in headless Chromium, against three replicas."""

import contextlib
import csv
import re
import time
from datetime import date

import pytest
from msgspec.structs import replace
from selenium.common.exceptions import WebDriverException
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from fedbandit.coordinator.admin.schema import DASHBOARD_STORES_PATH
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from tests.admin.harness import OFFERS, run_chain, wait_for_sync
from tests.browser import needs_browser, open_browser
from tests.console.harness import FormClient, create_user
from tests.spreadsheets.workbooks import Formula, Styled, write_workbook
from tests.waiting import wait_until

pytestmark = [needs_browser, pytest.mark.slow]

MARKUP = '<img src=x onerror="document.title=1">'


class Window:
    def __init__(self, browser, chain):
        self.browser, self.chain, self.replica_index = browser, chain, 0

    def open_page(self, path):
        self.browser.get(self.chain.deployment.admin_config.replica_urls[self.replica_index].rstrip("/") + path)

    def read_text(self, selector="main"):
        """One script, because a refresh can replace an element between two commands."""
        text = self.browser.execute_script("return document.querySelector(arguments[0])?.innerText", selector)
        assert text is not None, f"{self.browser.current_url} lacks {selector}: {self.read_text('body')}"
        return re.sub(r"[ \t]*\n\s*", "\n", text).replace("\t", " ").strip()

    def list_elements(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def fill_fields(self, **values):
        """Reach each field with the Tab key alone, and type over its text."""
        for name, text in values.items():
            field = self.focus_control(f"main [name={name}]")
            field.send_keys(*(() if field.tag_name == "select" else (Keys.CONTROL, "a", Keys.NULL, Keys.DELETE)), text)

    def focus_control(self, selector, label=None):
        is_focused = """const [selector, label] = arguments, element = document.activeElement;
            return element.matches(selector) && [null, element.ariaLabel, element.innerText].includes(label)"""
        for _ in range(100):
            if self.browser.execute_script(is_focused, selector, label):
                return self.browser.switch_to.active_element
            ActionChains(self.browser).send_keys(Keys.TAB).perform()
        raise AssertionError(f"the keyboard does not reach {selector} {label!r} in {self.read_text('body')}")

    def press_keys(self, *keys):
        """Type into the focused element, and wait for the next page."""
        self.navigate_by(lambda: self.browser.switch_to.active_element.send_keys(*keys))

    def navigate_by(self, action):
        def has_navigated():
            with contextlib.suppress(WebDriverException):
                return self.browser.execute_script("return !window.isOld && document.readyState === 'complete'")

        self.browser.execute_script("window.isOld = true")
        action()
        wait_until(has_navigated)

    def locate_control(self, selector):
        """Return its centre, once it takes clicks."""
        script = """const element = document.querySelector(arguments[0]);
            element.scrollIntoView({ block: "nearest" });
            const box = element.getBoundingClientRect(), point = [box.x + box.width / 2, box.y + box.height / 2];
            return document.elementFromPoint(...point) === element && point"""
        return wait_until(lambda: self.browser.execute_script(script, selector))

    def click_point(self, x, y, click_count=1):
        for event_type in ("mousePressed", "mouseReleased"):
            event = {"type": event_type, "x": x, "y": y, "button": "left", "clickCount": click_count}
            self.browser.execute_cdp_cmd("Input.dispatchMouseEvent", event)

    def click_control(self, selector):
        self.navigate_by(lambda: self.click_point(*self.locate_control(selector)))

    def double_click(self, selector, gap_s):
        """The second click reaches whichever page is shown `gap_s` after the first."""

        def click_twice():
            point = self.locate_control(selector)
            second_click_s = time.monotonic() + gap_s
            self.click_point(*point)
            time.sleep(max(0, second_click_s - time.monotonic()))
            self.click_point(*point, click_count=2)

        self.navigate_by(click_twice)

    def go_back(self, *, is_cached):
        """Unless `is_cached`, load the page again. A changed cookie evicts it from the back-forward cache."""
        if not is_cached:
            self.browser.add_cookie({"name": "unrelated", "value": str(time.time_ns()), "httpOnly": True})
        self.browser.back()
        assert self.browser.execute_script("return window.isOld === true") == is_cached

    def activate_control(self, label):
        """Reach the link or button with the Tab key alone, and press Enter."""
        self.focus_control("a, button", label)
        self.press_keys(Keys.ENTER)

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
    eda.fill_fields(value="1.5", segments="rural", print_cap="5000")
    eda.submit_form("Add")
    assert f"offer a&b added: name {MARKUP}, value 1.5" in eda.read_text("#applied")
    assert "segment rural\n5,000 prints (0 granted)" in eda.read_text("#catalogue")
    eda.replica_index = 1
    eda.open_page(paths.OFFERS)
    eda.submit_form("Pause a&b")
    assert "0 of 3 stores have confirmed the current offers" in eda.read_text("#applied")
    assert describe_offers(chain)["a&b"] == (MARKUP, 1.5, True)
    eda.submit_form("Resume a&b")
    eda.activate_control("Edit a&b")
    eda.focus_control("[name=is_confirmed]").send_keys(Keys.SPACE)
    eda.submit_form("Retire")
    assert "a&b" not in describe_offers(chain)

    eda.activate_control("Changes")
    eda.fill_fields(id="a&b")
    eda.activate_control("Filter")
    actions = [cell.text for cell in eda.list_elements("#changes td:nth-child(3)")]
    assert actions == ["retire offers", *["pause, resume or revalue"] * 2, "add or edit offers"]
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


def test_editor_chooses_a_sheet_and_applies_a_workbook(chain, windows):
    def upload_workbook():
        eve.focus_control("[name=file]").send_keys(str(path))
        eve.activate_control("Show the differences")

    _, eve = windows
    header = ["ID", "Name", "Value", "Valid until", "Redemption cap"]
    row = [Styled(42, "0000"), "Fig", Formula("=1+1.5", 2.5), Styled(date(2090, 3, 1), "d.m.yy"), 800]
    (path := chain.directory / "flyer.xlsx").write_bytes(write_workbook({"March": [header, row], "April": [header]}))
    eve.open_page(paths.FLYER)
    upload_workbook()
    assert "each have a table" in eve.read_text("#errors")
    eve.fill_fields(sheet="march")
    upload_workbook()
    assert "0042 name Fig, value 2.5, end 2090-03-01 UTC" in eve.read_text("#preview")
    eve.submit_form("Apply the flyer")
    assert "800 redemptions" in eve.read_text("#catalogue")
    assert [each.user for each in chain.admin.get_changes(id="0042")] == ["eve"]


def test_recall_page_follows_the_stores_by_itself(chain, windows):
    eda, _ = windows
    with chain.open_store("001", is_sealing=False) as store:
        eda.open_page(paths.OFFERS)
        eda.submit_form("Pause bread")
        assert "offer bread paused" in eda.read_text("#applied")
        wait_for_sync(store, lambda _: chain.admin.get_store("001").has_current_catalogue)
        wait_until(lambda: "1 of 3 stores" in eda.read_text("#applied"))
    assert "Not yet: 002, 003." in eda.read_text("#applied")
    eda.activate_control("List these 2 stores")
    assert [each.text for each in eda.list_elements("#store-list .key")] == ["002", "003"]
    eda.focus_control("a", "003")
    chain.run_command("stores", "exclude", "003")
    eda.browser.execute_async_script("refreshPage().then(arguments[0])")
    assert "excluded" in eda.read_text("#store-list") and eda.browser.switch_to.active_element.text == "003"
    eda.fill_fields(search="CITY")
    eda.press_keys(Keys.ENTER)
    assert eda.read_text("#store-list").startswith("Store 002")


@pytest.mark.parametrize("width", [320, 1280])
def test_pages_fit_the_window(windows, width):
    eda, _ = windows
    metrics = {"width": width, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    eda.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    page_paths = paths.OFFERS, f"{paths.OFFER}?offer_id=apple", paths.FLYER, paths.CAMPAIGN, paths.CHANGES
    for path in (*page_paths, paths.SIGN_IN, DASHBOARD_STORES_PATH):
        eda.open_page(path)
        assert eda.browser.execute_script("return document.documentElement.scrollWidth") <= width, path
    assert "never connected" in eda.read_text("#store-list")


def test_campaign_and_user_forms_survive_a_leader_change_and_a_lost_quorum(chain, windows):
    eda, eve = windows
    leader = chain.cluster.find_leader()
    with open_browser(chain.directory) as browser:
        ada = Window(browser, chain)
        ada.sign_in("ada", create_user(chain, "ada", "admin"))
        eda.replica_index, eve.replica_index = (index for index in range(3) if index != leader)
        ada.replica_index = eda.replica_index
        for window, end in ((eda, "2090-01-31"), (eve, "2091-01-31")):
            window.open_page(paths.OFFERS)
            window.activate_control("Change the dates")
            window.fill_fields(end=end)
        ada.open_page(paths.OFFERS)
        ada.activate_control("Users")
        ada.fill_fields(name=MARKUP, role="editor")
        chain.cluster.kill_replica(leader)
        eda.submit_form("Save")
        assert "until 2090-01-31 UTC" in eda.read_text("#campaign")
        eve.submit_form("Save")
        assert "Changed meanwhile to: 2090-01-31 UTC" in eve.read_text("#campaign")

        chain.cluster.kill_replica(eve.replica_index)
        for path in (DASHBOARD_STORES_PATH, paths.CHANGES, paths.CAMPAIGN):
            wait_until(lambda path=path: eda.open_page(path) or "no quorum" in eda.read_text("#quorum"))
            assert not eda.list_elements("#error")
        eda.fill_fields(end="2092-01-31")
        for window, label in ((eda, "Save"), (ada, "Add the user")):
            window.activate_control(label)
            assert "no quorum, so this submission was not taken" in window.read_text("#error")
        chain.cluster.start_replica(leader)
        chain.cluster.start_replica(eve.replica_index)
        chain.cluster.wait_until_ready()
        eve.submit_form("Save")
        eda.submit_form("Submit again")
        assert "Changed meanwhile to: 2091-01-31 UTC" in eda.read_text("#campaign")
        assert [each.user for each in chain.admin.get_changes(action="set_campaign")] == ["eda", "eve"]

        ada.submit_form("Submit again")
        token = ada.browser.switch_to.active_element.get_attribute("value")
        ada.browser.refresh()
        wait_until(lambda: "Submit again" not in ada.read_text() or ada.activate_control("Submit again"))
        assert ada.list_elements("[name=token]")[0].get_attribute("value") == token and not ada.list_elements("img")
        client = FormClient(chain, leader).start_session(MARKUP, token)
        ada.activate_control(f"Remove {MARKUP}")
        ada.submit_form("Remove the user")
        assert f"Removed {MARKUP}" in ada.read_text("#removed") and client.get(paths.OFFERS).status == 303
        assert [each.action for each in chain.admin.get_changes(id=MARKUP)] == ["add_user", "remove_user"]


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
    assert "no quorum, so this submission was not taken" in eda.read_text("#error")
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
