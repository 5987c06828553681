"""The dashboard and its exports in headless Chromium."""

import contextlib
import csv
import json
import threading
from urllib.parse import urlencode, urlsplit

import psutil
import pytest
from msgspec.structs import replace
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from fedbandit.coordinator.admin.schema import METRICS_PATH
from fedbandit.coordinator.estimates.publisher import ESTIMATOR_NAME
from fedbandit.protocol.catalogue import Offer
from tests.admin.harness import OFFERS, run_chain, upload_evidence
from tests.browser import needs_browser, open_browser
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until

pytestmark = needs_browser

MARKUP = '<img src=x onerror="document.title=1">'
FORMULA = '=HYPERLINK("x","Crème")'
SEGMENT = 'r&b <i>"#1"'
LONG_NAME = "Apple" * 40
LONG_ID = "9" * 64


@pytest.fixture
def browser(tmp_path):
    with open_browser(tmp_path) as browser:
        yield browser


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    """Only the stores in `SEGMENT` have uploaded, and only about apples. No store is in "closed" any more."""
    apple, bread = replace(OFFERS[0], name=LONG_NAME, value=100), OFFERS[1]
    offers = (apple, bread, Offer("markup", name=MARKUP), Offer("formula", name=FORMULA, is_paused=True))
    stores = {"001": "closed", "002": SEGMENT, "003": SEGMENT, LONG_ID: "x" * 64}
    with run_chain(tmp_path_factory.mktemp("dashboard") / "chain", offers=offers, stores=stores) as chain:
        chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n001,city\n"))
        upload_evidence(chain, "002", "003")
        wait_until(lambda: chain.admin.get_estimates(SEGMENT)[0].rank)
        yield chain


def open_dashboard(browser, chain, path="/dashboard", password=None):
    password = password or chain.run_command("token", "viewer").strip()
    browser.get(f"https://viewer:{password}@{urlsplit(chain.admin.config.replica_urls[0]).netloc}{path}")


def read_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def read_rows(browser, section_id):
    rows = browser.find_elements(By.CSS_SELECTOR, f"#{section_id} tbody tr")
    return [[cell.text for cell in row.find_elements(By.CSS_SELECTOR, "th, td")] for row in rows]


def refresh_page(browser):
    browser.execute_async_script("refreshPage().then(arguments[0])")


def download_file(browser, link_text, path):
    browser.find_element(By.ID, "offers").find_element(By.LINK_TEXT, link_text).click()
    wait_until(lambda: path.exists() and path.stat().st_size)
    return path.read_text(encoding="utf-8-sig")


def find_store(browser, store_id):
    browser.find_element(By.NAME, "search").clear()
    browser.find_element(By.NAME, "search").send_keys(store_id, Keys.ENTER)
    wait_until(lambda: urlencode({"search": store_id}) in browser.current_url)


@pytest.mark.slow
def test_manager_sees_the_leaders_their_history_and_the_exports(browser, chain, tmp_path):
    open_dashboard(browser, chain, password="wrong")
    assert LONG_NAME not in browser.page_source

    open_dashboard(browser, chain)
    assert LONG_NAME in read_text(browser, "leader") and "1 of 3 active offers" in read_text(browser, "leader")
    assert "too close to call" not in read_text(browser, "leader")
    assert "Not known until" in read_text(browser, "gain") and "Privacy hides" in read_text(browser, "gain")
    leaders = {row[0]: row[2] for row in read_rows(browser, "segments")}
    assert leaders == {"Whole chain": LONG_NAME, SEGMENT: LONG_NAME} | dict.fromkeys(
        ["city", "x" * 64], "no evidence yet"
    )
    wait_until(lambda: refresh_page(browser) or browser.find_elements(By.CSS_SELECTOR, "#history path"))

    browser.find_element(By.LINK_TEXT, SEGMENT).click()
    assert f"Offers in {SEGMENT}" in read_text(browser, "offers")
    best, _, markup, formula = read_rows(browser, "offers")
    assert best[:2] == ["1", f"{LONG_NAME}\napple"]
    assert "% to " in best[3]
    assert int(best[-1]) == chain.admin.get_status().merged_count
    assert (markup[1], markup[3]) == (f"{MARKUP}\nmarkup", "no evidence yet")
    assert formula[1] == f"{FORMULA}\nformula paused"
    assert not browser.find_elements(By.CSS_SELECTOR, "img, i, main script")

    rows = csv.DictReader(download_file(browser, "CSV", tmp_path / "estimates.csv").splitlines())
    assert {row["name"] for row in rows} == {LONG_NAME, "Bread", MARKUP, f"'{FORMULA}"}
    assert FORMULA in {row["name"] for row in json.loads(download_file(browser, "JSON", tmp_path / "estimates.json"))}


def test_operator_finds_stores_and_gets_errors_as_pages(browser, chain):
    open_dashboard(browser, chain)
    assert [row[-1] for row in read_rows(browser, "stores")] == ["2", "0", "0", "0", "2"]
    assert read_rows(browser, "budget")[-1][-1] == "4"
    assert read_rows(browser, "attention")[:2] == [["Silent for a day", "0"], ["Outdated offers", "2"]]
    browser.find_element(By.LINK_TEXT, "Outdated offers").click()
    states = {row[0]: row[-1] for row in read_rows(browser, "store-list")}
    assert states == dict.fromkeys(["001", LONG_ID], "never connected")
    browser.back()
    find_store(browser, "002")
    assert dict(read_rows(browser, "store-list")).items() >= {"segment": SEGMENT, "offers": "current"}.items()
    find_store(browser, MARKUP)
    assert "No store matches" in read_text(browser, "store-list") and not browser.find_elements(By.TAG_NAME, "img")
    find_store(browser, "003 ")
    assert read_text(browser, "store-list").startswith("Store 003")
    open_dashboard(browser, chain, f"/dashboard/stores?{urlencode({'store_id': MARKUP})}")
    assert f"store_id {MARKUP!r} is unknown" in read_text(browser, "error")
    titles = {"?segment=closed": "Not found", "/foo": "Not found", "/export/stores?format=xml": "Invalid"}
    for suffix, title in titles.items():
        path = f"/dashboard{suffix}"
        open_dashboard(browser, chain, path)
        assert read_text(browser, "error").startswith(title)


@pytest.mark.parametrize("width", [320, 800, 1280])
def test_long_names_leave_the_numbers_visible(browser, chain, width):
    metrics = {"width": width, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    list_overflows = """return [...document.querySelectorAll("td, th, p")]
        .filter(cell => cell.getBoundingClientRect().right
            > (cell.closest("section") ?? document.body).getBoundingClientRect().right)
        .map(cell => cell.innerText)"""
    for path in ("/dashboard/stores", f"/dashboard/stores?store_id={LONG_ID}", f"/dashboard?segment={'x' * 64}"):
        open_dashboard(browser, chain, path)
        assert browser.execute_script(list_overflows) == []
        assert browser.execute_script("return document.documentElement.scrollWidth") <= width
    assert "% to " in read_text(browser, "offers")


def test_phone_shows_whole_names_and_ids(browser, chain):
    metrics = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    open_dashboard(browser, chain)
    assert read_rows(browser, "offers")[0][1] == f"{LONG_NAME}\napple"
    list_clipped = """return [...document.querySelectorAll("bdi, .legend span")]
        .filter(name => name.clientWidth
            && Math.max(name.scrollHeight - name.clientHeight, name.scrollWidth - name.clientWidth) > 1)
        .map(name => name.innerText)"""
    wait_until(lambda: refresh_page(browser) or browser.find_elements(By.CSS_SELECTOR, "#history path"))
    assert browser.execute_script(list_clipped) == []


@pytest.mark.slow
def test_refresh_keeps_the_position_and_shows_the_replicas(browser, tmp_path):
    def wait_for_replica_states(is_expected):
        wait_until(
            lambda: refresh_page(browser) or is_expected([row[1] for row in read_rows(browser, "replicas")]),
            lambda: browser.find_element(By.TAG_NAME, "body").text[:1_000],
        )

    offers = tuple(Offer(f"offer-{index}") for index in range(60))
    with run_chain(tmp_path / "chain", 3, offers=offers) as chain:
        open_dashboard(browser, chain)
        wait_until(lambda: refresh_page(browser) or read_rows(browser, "campaigns"))  # Its row moves the offers down.
        browser.find_element(By.NAME, "search").send_keys("00")
        browser.execute_script("scrollTo(0, 900)")
        wait_for_replica_states(lambda states: sorted(states) == ["follower", "follower", "leader"])
        chain.cluster.kill_replica(2)
        wait_for_replica_states(lambda states: states[2] == "down" and states[chain.cluster.find_leader()] == "leader")
        assert browser.execute_script("return scrollY") == 900
        assert browser.find_element(By.NAME, "search").get_property("value") == "00"

        chain.cluster.kill_replica(1)
        wait_for_replica_states(lambda states: states == ["no quorum", "unknown", "unknown"])
        assert "may be out of date" in read_text(browser, "quorum")
        chain.cluster.kill_replica(0)
        refresh_page(browser)
        assert "refresh failed" in read_text(browser, "stale")
        chain.cluster.start_replica(0)
        wait_until(lambda: "waiting" in chain.run_command("status", exit_code=1))
        open_dashboard(browser, chain)
        assert "Not available" in browser.find_element(By.TAG_NAME, "body").text
        chain.cluster.start_replica(1)
        chain.cluster.start_replica(2)
        wait_for_replica_states(lambda states: sorted(states) == ["follower", "follower", "leader"])


def test_failing_estimator_shows_in_the_status_the_metrics_and_the_dashboard(browser, tmp_path):
    def kill_estimator():
        for child in psutil.Process(chain.cluster.get_pid(0)).children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if ESTIMATOR_NAME in child.cmdline():
                    child.kill()

    def read_metrics():
        headers = {"Authorization": f"Bearer {chain.run_command('token', 'metrics').strip()}"}
        return ReplicaClient(chain.deployment).send("GET", METRICS_PATH, None, headers)[1].decode()

    @contextlib.contextmanager
    def keep_killing_estimator():
        is_finished = threading.Event()
        thread = threading.Thread(target=wait_until, args=(lambda: kill_estimator() or is_finished.is_set(),))
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()

    with run_chain(tmp_path / "chain") as chain:
        with keep_killing_estimator():
            wait_until(lambda: chain.admin.get_status().estimator_state == "failing")
            assert "FAILING" in chain.run_command("status", exit_code=3)
            assert "fedbandit_estimator_running 0" in read_metrics()
            open_dashboard(browser, chain)
            assert "not being updated" in read_text(browser, "estimator")
        chain.run_command("status", "--wait", 100)
        assert "fedbandit_estimator_running 1" in read_metrics()
        refresh_page(browser)
        assert not read_text(browser, "estimator")


def test_segment_without_an_active_offer_does_not_claim_to_lack_evidence(browser, tmp_path):
    with run_chain(tmp_path / "chain", offers=(replace(OFFERS[0], segments=("city",)),)) as chain:
        open_dashboard(browser, chain)
        leaders = {row[0]: row[2] for row in read_rows(browser, "segments")}
        assert (leaders["city"], leaders["rural"]) == ("no evidence yet", "no active offer")
        chain.run_command("offers", "set-campaign", "--start", "2090-01-01", "--end", "2090-02-01", "--confirm")
        refresh_page(browser)
        assert "No offer is active" in read_text(browser, "leader")


def test_low_chance_of_the_leader_is_attributed_to_offers_without_evidence(browser, tmp_path):
    """With their value, the new offers beat the leader at any rate above 1e-9."""
    with run_chain(tmp_path / "chain", stores={"002": "city", "003": "city"}) as chain:
        upload_evidence(chain, "002", "003")
        wait_until(lambda: chain.admin.get_estimates("city")[0].rank)
        rows = "".join(f"new-{index},New {index},1000000000\n" for index in range(5))
        chain.run_command("offers", "import", chain.write_file("offers.csv", f"offer_id,name,value\n{rows}"))
        open_dashboard(browser, chain)
        expected = "counting the offers that have no evidence"
        wait_until(lambda: refresh_page(browser) or expected in read_text(browser, "leader"))
        assert "too close to call" not in read_text(browser, "leader")


@pytest.mark.slow
def test_finished_campaign_stays_selectable_after_the_next_begins_and_the_leader_dies(browser, tmp_path):
    def rank_campaign():
        text = chain.run_command("offers", "rank", "--chain", "--campaign", 1, "--format", "json")
        return [
            (row["rank"], row["offer_id"], row["rate"], row["rate_upper"], row["end_s"]) for row in json.loads(text)
        ]

    with run_chain(tmp_path / "chain", 3, stores={"002": "city", "003": "city"}) as chain:
        upload_evidence(chain, "002", "003")
        wait_until(lambda: chain.admin.get_estimates("city")[0].rank)
        chain.run_command("offers", "set-campaign", "--start", "2090-01-01", "--end", "2090-02-01", "--confirm")
        changed_s = chain.admin.get_status().time_s
        wait_until(lambda: chain.admin.get_status().estimates_time_s > changed_s)
        expected = rank_campaign()
        assert expected[0][:2] == (1, "apple")
        open_dashboard(browser, chain)
        assert "recorded results of campaign 1" in read_text(browser, "selection")

        chain.run_command("offers", "retire", "apple")
        chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n004,airport\n"))
        chain.run_command("offers", "set-campaign", "--start", "2020-01-01", "--end", "2090-02-01")
        chain.cluster.kill_replica(leader := chain.cluster.find_leader())
        wait_until(lambda: len(json.loads(chain.run_command("offers", "campaigns", "--format", "json"))) == 2)
        assert rank_campaign() == expected
        assert "apple" in chain.run_command("offers", "rank", "--daily", "--start", "2020-01-01")
        assert len(chain.run_command("offers", "campaigns", "--all-segments").splitlines()) == 4
        assert " UTC to " in chain.run_command("offers", "campaigns", "--time-zone", "local")

        chain.cluster.start_replica(leader)
        chain.run_command("status", "--wait", 100)
        open_dashboard(browser, chain)
        assert "apple" not in read_text(browser, "offers")
        browser.find_element(By.LINK_TEXT, "Campaign 1").click()
        browser.find_element(By.LINK_TEXT, "city").click()
        assert "apple retired" in read_rows(browser, "offers")[0][1]
        rows = csv.DictReader(download_file(browser, "CSV", tmp_path / "estimates.csv").splitlines())
        assert next(rows)["offer_id"] == "apple"
        open_dashboard(browser, chain, "/dashboard?first_day=2019-01-01&last_day=2019-01-02")
        assert "No result is recorded" in read_text(browser, "selection")
        for query in ("first_day=yesterday", "campaign=9"):
            open_dashboard(browser, chain, f"/dashboard?{query}")
            assert read_text(browser, "error")
