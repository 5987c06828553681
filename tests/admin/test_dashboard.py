"""The dashboard and its exports in headless Chromium."""

import csv
import json
import os
import shutil
from urllib.parse import urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By

from fedbandit.protocol.catalogue import Offer
from tests.admin.harness import OFFERS, run_chain, upload_increments
from tests.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("chromedriver") is None, reason="needs chromium and chromium-driver")

MARKUP = '<img src=x onerror="document.title=1">'
FORMULA = '=HYPERLINK("x","Crème")'
SEGMENT = 'r&b <i>"#1"'
BROWSER_ARGUMENTS = (
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True
    for argument in (*BROWSER_ARGUMENTS, *(["--no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(argument)
    options.add_experimental_option("prefs", {"download.default_directory": str(tmp_path)})
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as browser:
        yield browser


def read_rows(browser, section_id):
    rows = browser.find_elements(By.CSS_SELECTOR, f"#{section_id} tbody tr")
    return [[cell.text for cell in row.find_elements(By.CSS_SELECTOR, "th, td")] for row in rows]


def download_file(browser, link_text, path):
    browser.find_element(By.ID, "offers").find_element(By.LINK_TEXT, link_text).click()
    wait_until(lambda: path.exists() and path.stat().st_size)
    return path.read_text(encoding="utf-8-sig")


def test_dashboard(browser, tmp_path):
    offers = (*OFFERS, Offer("markup", name=MARKUP), Offer("formula", name=FORMULA, is_paused=True))
    with run_chain(tmp_path / "chain", 3, offers=offers, stores={"001": "city", "002": SEGMENT}) as chain:
        with chain.open_store("002") as store:
            upload_increments(store)
        wait_until(lambda: chain.admin.get_estimates(SEGMENT)[0].rank and chain.admin.get_store("002").last_contact_s)
        address = urlsplit(chain.admin.config.replica_urls[0]).netloc
        browser.get(f"https://admin:wrong@{address}/dashboard")
        assert "Apple" not in browser.page_source

        browser.get(f"https://admin:{chain.admin.config.token}@{address}/dashboard")
        assert read_rows(browser, "offers")[0][-1] == "0"
        browser.find_element(By.LINK_TEXT, SEGMENT).click()
        assert f"Offers in {SEGMENT}" in browser.find_element(By.ID, "offers").text
        best, _, markup, formula = read_rows(browser, "offers")
        assert best[:2] == ["1", "Apple apple"]
        assert "% to " in best[3]
        assert int(best[-1]) == chain.admin.get_status().merged_count
        assert (markup[1], markup[3]) == (f"{MARKUP} markup", "no evidence yet")
        assert formula[:2] == ["paused", f"{FORMULA} formula"]
        assert not browser.find_elements(By.CSS_SELECTOR, "img, i, script, form")
        assert [row[-1] for row in read_rows(browser, "stores")] == ["1", "0", "0", "0", "1"]
        assert read_rows(browser, "budget")[-1][-1] == "2"

        rows = csv.DictReader(download_file(browser, "CSV", tmp_path / "estimates.csv").splitlines())
        assert {row["name"] for row in rows} == {"Apple", "Bread", MARKUP, f"'{FORMULA}"}
        assert FORMULA in {
            row["name"] for row in json.loads(download_file(browser, "JSON", tmp_path / "estimates.json"))
        }

        def wait_for_replica_states(expected):
            wait_until(lambda: browser.refresh() or [row[1] for row in read_rows(browser, "replicas")] == expected)

        wait_for_replica_states(["healthy", "healthy", "healthy"])
        chain.cluster.kill_replica(2)
        wait_for_replica_states(["healthy", "healthy", "down"])
        chain.cluster.kill_replica(1)
        wait_for_replica_states(["no quorum", "unknown", "unknown"])
        assert "may be out of date" in browser.find_element(By.CSS_SELECTOR, "[role=alert]").text
