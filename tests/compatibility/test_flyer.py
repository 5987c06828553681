"""The quotas, totals and journaled events that stores of release 0.4.0 saved."""

import csv
import io

import pytest
from click.testing import CliRunner

from fedbandit.cli.main import main
from tests.admin.harness import wait_for_sync
from tests.client.harness import Coordinator, FakeLink, ManualClock, SnapshotClient

pytestmark = pytest.mark.parametrize("release_version", ["0.4.0"])
STEP_COUNT = 200
STORE_IDS = ("007", "008")
"""The first was closed, and the second killed."""


def export_totals(*arguments):
    result = CliRunner().invoke(main, ["coupons", "totals", *map(str, arguments)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def sum_totals(*paths):
    rows = csv.DictReader(io.StringIO(export_totals(*paths, "--by", "offer_id")))
    return {offer_id: tuple(map(int, counts)) for offer_id, *counts in (row.values() for row in rows)}


def use_quota(chain, store_id):
    """Return the number of prints of an offline store until the campaign's end, over which it paces its quota."""
    clock, print_count = ManualClock(), 0
    clock.true_s = chain.clock.get_time_s()
    step_s = (chain.expected["final"]["catalogue"]["campaign_end_s"] - clock.true_s) / STEP_COUNT
    options = {"clock": clock, "transport": FakeLink(Coordinator(clock), is_down=True), "start_thread": False}
    with SnapshotClient.open(chain.get_store_path(store_id), **options) as store:
        for _ in range(STEP_COUNT):
            for _ in range(3):
                store.run_step()
                print_count += store.select_offer(["ham"]).offer_id is not None
            clock.advance_time(step_s)
    return print_count


def test_old_and_new_exports_of_a_store_count_each_event_once(released_files):
    chain, flyer = released_files, released_files.expected["flyer"]
    expected = {"ham": (flyer["print_count"], flyer["redemption_count"])}
    old_path = chain.directory / "007-totals.csv"
    assert sum_totals(old_path) == expected
    for store_id in STORE_IDS:
        chain.open_store(store_id, start_thread=False).close()
        assert sum_totals(chain.get_store_path(store_id)) == expected
    with chain.open_store("007", start_thread=False) as store:
        store.run_step()
        assert store.select_offer(["ham"]).payload == "2 für 1"
    new_path = chain.write_file("new.csv", export_totals(chain.get_store_path("007")))
    assert sum_totals(old_path, new_path) == {"ham": (flyer["print_count"] + 1, flyer["redemption_count"])}


@pytest.mark.parametrize("released_files", ["etcd"], indirect=True)
def test_stores_keep_their_unused_quotas_and_get_none_twice(released_chain):
    chain, print_count = released_chain, 2 * released_chain.expected["flyer"]["print_count"]
    with chain.cluster:
        for store_id in STORE_IDS:
            with chain.open_store(store_id) as store:
                version = store.get_status().view_version
                wait_for_sync(store, lambda status, old=version: status.view_version > old)
        (granted_count,) = (each.granted_print_count for each in chain.admin.get_caps().offers if each.print_cap)
    counts = [use_quota(chain, store_id) for store_id in STORE_IDS]
    assert counts[0] >= 90 and counts[1] >= 40  # As release 0.4.0 prints. The kill forfeited a lease of 50.
    assert print_count + sum(counts) <= granted_count - 50
