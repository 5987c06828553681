"""Recalls and the loss of a replica, with the large chain's flyer: `python -m benchmarks.propagation.flyer`."""

import bisect
import math
import multiprocessing
import os
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

from benchmarks.hard_case.run import HardCase, Settings, start_hard_case
from benchmarks.hard_case.summary import summarize_generator
from benchmarks.large_chain.workload import COUNT, POSITIVE, Workload, add_workload_options
from benchmarks.propagation.changes import Change, list_reconnections_s, submit_changes
from benchmarks.propagation.probe import PROBE_INTERVAL_S, find_longest_gap_s, run_uploads
from benchmarks.propagation.stores import SAMPLE_INTERVAL_S, WatchResult
from fedbandit.cli.output import json_option, write_json
from fedbandit.protocol.clock import Clock
from fedbandit.server.https import raise_file_limit

SECOND_DELAY_S = 0.3
PROBE_LEAD_S = 1.0
GAP_PERIOD_S = 2.5
"""From a recall's submission. It covers the notices and the holds that follow them."""
PROBE_DURATION_S = PROBE_LEAD_S + SECOND_DELAY_S + GAP_PERIOD_S
MODEL_REPLY_SHARE = 0.01
MAX_MODEL_WAIT_S = 5.0
RECONNECTION_S = 10.0
QUANTILES = 0.0, 0.5, 0.9, 0.99, 1.0


def run_recalls(case: HardCase, names: Sequence[str]) -> tuple[dict[str, Change], list[tuple[float, float]]]:
    """Return the changes, and the uploads beside them. Those have their own process, which no other work delays."""

    def count_model_replies() -> float:
        return case.get_count("200") - case.get_count("recall_count")

    duration_s = PROBE_DURATION_S + MAX_MODEL_WAIT_S * ("in_model" in names)
    load = case.build_storm(int(duration_s / PROBE_INTERVAL_S), 0.0)
    case.wait_until_quiet()
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(1, context, os.sched_setaffinity, (0, case.storm_cpus)) as executor:
        start_s = time.time() + PROBE_LEAD_S
        min_count = count_model_replies() + MODEL_REPLY_SHARE * case.settings.hold_count
        uploads = executor.submit(run_uploads, load.replica_urls, load.ca_certificate, load.exchanges, math.inf)
        changes = submit_changes(case.chain, [start_s, start_s + SECOND_DELAY_S][: 1 + ("second" in names)])
        if "in_model" in names:  # A new model follows each change.
            while count_model_replies() < min_count and time.time() < start_s + MAX_MODEL_WAIT_S:
                time.sleep(SAMPLE_INTERVAL_S)
            changes += submit_changes(case.chain, [0.0])
        return dict(zip(names, changes, strict=True)), uploads.result()


def list_arrivals_s(holds: WatchResult, change_count: int) -> np.ndarray:
    """Return when each store first had a catalogue with that many changes."""
    return np.array(
        [
            [*each.catalogue_arrivals_s, math.inf][bisect.bisect_left(each.change_counts, change_count)]
            for each in holds.stores
        ]
    )


def summarize_period(case: HardCase, start_s: float, delays_s: np.ndarray) -> dict[str, object]:
    """The machines' figures are for the time until 90% of the stores have finished."""
    quantiles_s = np.quantile(delays_s, QUANTILES, method="higher")
    end_s = start_s + np.clip(quantiles_s[2], 0.1, RECONNECTION_S).item()
    servers, generator = case.recordings["servers"].summarize_period(start_s, end_s), case.holds
    return {
        "first_half_90_99_all_s": quantiles_s.round(2).tolist(),
        "idle": servers["cpu_shares"]["idle"],
        "cores": {role: round(cores, 1) for role, cores in servers["cores_by_role"].items() if cores >= 0.1},
        "generator_lag_s": round(summarize_generator(generator, start_s, end_s)["max_lag_s"], 2),
        "models": sum(start_s - 1 < each < end_s for store in generator.stores for each in store.model_arrivals_s),
    }


@click.command(context_settings={"show_default": True})
@add_workload_options
@click.option("--cores", "cores_per_replica", type=POSITIVE, default=5, help="Per replica.")
@click.option("--gateways", "gateway_count", type=COUNT, default=0, help="On the replicas' cores.")
@click.option("--recalls", "recall_count", type=COUNT, default=1, help="Single ones, before the pairs.")
@click.option("--kill/--no-kill", "kills_leader", default=True)
@json_option
def main(
    cores_per_replica: int, gateway_count: int, recall_count: int, kills_leader: bool, json_path: Path | None, **sizes
) -> None:
    """Time recalls: alone, 0.3 s after another, and while a new model spreads. Then kill the leader.

    A store has a reply when that reaches its socket. The generator's lag delays only the stores' next requests.
    `models` counts those that stores received meanwhile.
    """
    raise_file_limit()
    workload = Workload(clock=Clock(1.0, time.time()), **sizes)
    settings = Settings(workload.store_count, 3, cores_per_replica, 0, None, gateway_count, None, True)
    with start_hard_case(workload, settings) as case:
        series = [*[["recall"]] * recall_count, ["recall", "second"], ["recall", "in_model"]]
        recalls = [run_recalls(case, names) for names in series]
        case.wait_until_quiet()
        if kills_leader:
            leader, fault_s = case.cluster.find_leader(), time.time()
            case.cluster.kill_replica(leader)
            time.sleep(RECONNECTION_S)
    figures, change_count = [], max(store.change_counts[-1] for store in case.holds.stores) - sum(map(len, series))
    for changes, uploads in recalls:
        for name, (submitted_s, acknowledged_s) in changes.items():
            delays_s = list_arrivals_s(case.holds, change_count := change_count + 1) - acknowledged_s
            gap_s = find_longest_gap_s(uploads, submitted_s, submitted_s + GAP_PERIOD_S) or math.nan
            figures.append(
                {name: round(acknowledged_s - submitted_s, 2), "gap_s": round(gap_s, 2)}
                | summarize_period(case, acknowledged_s, delays_s)
            )
    if kills_leader and len(delays_s := list_reconnections_s(case.holds, fault_s) - fault_s):
        figures.append({"reconnected": len(delays_s)} | summarize_period(case, fault_s, delays_s))
    click.echo("\n".join(str(each).replace("'", "") for each in [*figures, dict(case.holds.event_counts)]))
    write_json(json_path, {"figures": figures, "event_counts": case.holds.event_counts})


if __name__ == "__main__":
    main()
