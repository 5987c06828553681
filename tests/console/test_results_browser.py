"""Results over time and a holdout's measured gain, in headless Chromium against three replicas."""

import json
import random

import pytest
from selenium.webdriver.common.by import By

from fedbandit.admin.holdout import load_assignment
from fedbandit.coordinator.admin.formatting import format_gain
from fedbandit.coordinator.console import paths
from tests.admin.harness import run_chain
from tests.browser import needs_browser, open_browser
from tests.console.harness import create_user
from tests.console.test_browser import Window
from tests.waiting import wait_until

pytestmark = [needs_browser, pytest.mark.slow]

STORES = {f"{index:03}": "city" for index in range(40)}


def upload_totals(window, path):
    def try_upload():
        window.open_page(paths.HOLDOUT)
        window.browser.find_element(By.NAME, "file").send_keys(str(path))
        window.activate_control("Measure the gain")
        return window.list_elements("#upload")

    wait_until(try_upload)


def test_page_measures_the_gain_of_the_command_after_a_stop_and_on_another_replica(tmp_path):
    with run_chain(tmp_path / "chain", 3, stores=STORES) as chain, open_browser(tmp_path) as browser:
        window = Window(browser, chain)
        window.sign_in("eda", create_user(chain, "eda", "editor"))
        window.activate_control("Holdout")
        assert "No holdout is recorded" in window.read_text()
        traffic_path = chain.write_file("traffic.csv", "store,checkouts\n" + "".join(f"{key},900\n" for key in STORES))
        chain.run_command("holdout", "start", traffic_path, "--share", 0.25, "--existing-system")
        chain.run_command("holdout", "stop")
        holdout_ids, source = load_assignment(chain.directory / "holdout.json").holdout_ids, random.Random(0)
        rows = [f"{key};1000;{source.randint(90, 110) + 50 * (key not in holdout_ids)},50 €" for key in STORES]
        totals_path = chain.write_file("totals.csv", "\n".join(["Store;Checkouts;Value", *rows, "<b>;1;1,00 €"]))
        chain.run_command("holdout", "compare", totals_path, "--json", json_path := tmp_path / "result.json")
        expected = json.loads(json_path.read_text())

        window.replica_index = 2
        upload_totals(window, chain.write_file("invalid.csv", "store_id,checkouts,value\n001,-1,1\n"))
        assert "invalid.csv" in (text := window.read_text("#errors")) and "must be from 0" in text
        upload_totals(window, totals_path)
        text = window.read_text("#comparison")
        assert expected["gain"] == pytest.approx(0.5, abs=0.15) and "over the existing system" in text
        assert all(format_gain(expected[key], 1) in text for key in ("gain", "gain_lower", "gain_upper"))
        assert "1 stores that were not in the draw, such as '<b>'" in window.read_text("#warnings")
        assert "ran from" in window.read_text("#upload")

        window.activate_control("Over time")
        window.fill_fields(search="BREAD")
        window.activate_control("Show")
        assert "search=BREAD" in browser.current_url and "apple" not in window.read_text("#rates")
