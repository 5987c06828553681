"""`fedbandit time correct` against replicas whose clocks are wrong."""

import re
import time

import pytest

from fedbandit.coordinator.operator_changes.changes import SetTime
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.refusals import RefusedError
from tests.admin.harness import OFFERS, run_chain, run_load, upload_increments, wait_for_sync
from tests.waiting import wait_until


def set_clock_error(chain, indexes, error_s):
    """A scale near 1 from the origin 0 shifts a replica's clock, and hardly changes its rate."""
    for index in indexes:
        path = chain.cluster.config_paths[index]
        text = re.sub(r"clock_scale = .*\n", "", path.read_text())
        path.write_text(f"clock_scale = {1 + error_s / time.time()!r}\n{text}")
    chain.restart_replicas(indexes)


def get_lead_s(chain):
    return chain.admin.get_status().time_s - time.time()


def create_offers():
    return (*OFFERS, Offer("dates", name="Dates", end_s=time.time() + HOUR_S))


def is_dated_offer_served(store):
    return store.select_offer(["dates"], is_private=True).offer_id == "dates"


def test_offers_return_after_a_single_replica_ran_with_its_clock_ahead(tmp_path):
    with run_chain(tmp_path, offers=create_offers()) as chain, chain.open_store("001") as store:
        assert "Warning" not in chain.run_command("status")
        set_clock_error(chain, [0], 3 * DAY_S)
        wait_for_sync(store, lambda _: not is_dated_offer_served(store))
        upload_increments(store)
        assert "replica-1 is 3 d ahead of" in chain.run_command("time", "correct", exit_code=1)
        with pytest.raises(RefusedError, match="differs from this replica's clock"):
            chain.admin.submit_change(SetTime(time.time()))

        set_clock_error(chain, [0], 0)
        upload_increments(store)
        assert "offers start and end, is 3 d ahead of" in chain.run_command("status")
        assert "would move back by 3 d" in chain.run_command("time", "correct", "--dry-run")
        assert get_lead_s(chain) > DAY_S and not is_dated_offer_served(store)
        assert "moved back by 3 d" in chain.run_command("time", "correct")
        wait_until(lambda: is_dated_offer_served(store))
        upload_increments(store, 2)
        wait_until(lambda: abs((chain.admin.get_status().estimates_time_s or 0) - time.time()) < 60)
        chain.restart_replicas([0])
        assert abs(get_lead_s(chain)) < 10 and "Warning" not in chain.run_command("status")


@pytest.mark.slow
def test_three_replicas_keep_a_correction_under_load_although_one_clock_stays_ahead(tmp_path):
    with run_chain(tmp_path, 3, offers=create_offers()) as chain, run_load(chain) as stores:
        set_clock_error(chain, [0, 1], 3 * DAY_S)
        wait_until(lambda: not any(map(is_dated_offer_served, stores.values())))
        assert "would undo it" in chain.run_command("time", "correct", exit_code=1)
        set_clock_error(chain, [1], 0)
        assert "moved back by 3 d" in chain.run_command("time", "correct")
        wait_until(lambda: all(map(is_dated_offer_served, stores.values())))
        chain.restart_replicas([2, 1, 0])
        output = chain.run_command("status", "--wait", 30)
        assert "replica-1 is 3 d ahead of" in output and "Warning: logged time" not in output
        assert all(map(is_dated_offer_served, stores.values()))
