import dataclasses
import os
import time

import pytest

from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Records, Section
from fedbandit.simulation.demo import campaign
from fedbandit.simulation.fleet import store
from fedbandit.simulation.fleet.counters import create_shared_counters
from fedbandit.simulation.fleet.messages import Start
from fedbandit.simulation.fleet.timings import LAUNCH_S, ActivityMeter
from tests.demo.test_campaign import CONFIG, OfflineTransport


def test_activity_excludes_the_activities_within_it():
    meter, start_s = ActivityMeter(), time.monotonic()
    meter.run_activity("steps", meter.run_activity, "disk", time.sleep, 0.2)
    duration_s, usage = time.monotonic() - start_s, meter.get_usage(0.0)
    assert usage.elapsed_s["disk"] >= 0.2
    assert 0 <= usage.elapsed_s["steps"] <= duration_s - usage.elapsed_s["disk"]
    assert usage.cpu_s["disk"] < 0.1


def test_timings_cover_every_decision_and_the_launchs_regret(tmp_path):
    workload, conditions = campaign.generate_peak_workload(1, 0), campaign.Conditions()
    workload = dataclasses.replace(workload, duration_s=2.0 * LAUNCH_S)
    (plan,) = campaign.build_store_plans(workload, [CONFIG], conditions)
    start_s = time.time()
    start = Start(500, start_s, start_s, workload.duration_s, campaign.build_catalogue(workload, start_s, conditions))
    arguments = (OfflineTransport(), create_shared_counters(1)[0], 0.0, os.getppid())
    history = store.SimulatedStore(plan, start, *arguments).run_campaign(tmp_path)

    timings, regrets = history.timings, history.decisions.regret_by_bucket
    assert sum(timings.decision_counts.values()) == history.decisions.checkout_count > 0
    assert timings.launch_regret == pytest.approx(regrets[: len(regrets) // 2])
    assert timings.milestones_s["closed"] >= timings.milestones_s["drained"] >= workload.duration_s
    assert [usage.process_cpu_s for usage in timings.usages] == sorted(usage.process_cpu_s for usage in timings.usages)
    assert len(timings.usages) == 3


@pytest.mark.parametrize(("is_synced", "expected_level"), [(Database.is_synced, 2), (False, 0)])
def test_only_a_simulated_database_skips_fsync(tmp_path, is_synced, expected_level):
    database, records = Database(tmp_path), Records()
    database.is_synced = is_synced
    records.put_section(Section.STORE_ID, "store")
    database.commit_records(records, is_durable=True)
    assert database._connection.execute("PRAGMA synchronous").fetchone() == (expected_level,)
    database.close()
