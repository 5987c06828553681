"""python -m tests.faults.upgrade: upgrades the replicas and then the stores from release 0.1.0, under load.

The release's own harness runs the stores until they are killed for their upgrade. Its history has another wire format,
so a child process reduces it to uploads and decisions. The final totals are compared as integers.

Under distributed privacy, the aggregator is upgraded first.
"""

import bisect
import contextlib
import json
import logging
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import click
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.deployment import ADMIN_FILE_NAME
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.server.deployment import find_replica_configs
from fedbandit.simulation.cohort_audit import CohortAudit, audit_cohorts, read_cohorts
from tests.faults import chain, events, sandbox
from tests.faults.checkers import find_violations
from tests.faults.checkers.privacy import compute_cost_limit
from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.history import group_by, load_history
from tests.faults.run import LOAD_FAULT_NAMES, RunOptions, inject_faults, start_stores
from tests.faults.schedule import RECOVERY_TIMEOUT_S
from tests.faults.store_process import Load
from tests.faults.waiting import wait_until

LOAD_PROGRAM = """
from fedbandit.protocol.errors import ProtocolError
from tests.faults import operator_faults
from tests.faults.remote.__main__ import main
operator_faults.UnavailableError = (operator_faults.UnavailableError, ProtocolError)
main()
"""
"""The release's operator cannot read an upgraded replica's status, so its later changes count as unconfirmed."""
EXPORT_PROGRAM = """
import json, pathlib, sys
from tests.faults.events import OfferChanged
from tests.faults.history import load_history
history = load_history(pathlib.Path(sys.argv[1]))
json.dump({
    "stores": [[s.store_id, s.segment, s.store_epsilon, s.coordinator_epsilon] for s in history.stores.values()],
    "uploads": [
        [r.uploads[0].request.sealed_bytes.hex(), min((u.received_s for u in r.acknowledged_uploads), default=None)]
        for r in history.releases.values()
    ],
    "decisions": [[p.header.store_id, d.view_version or [0, 0]] for p in history.processes for d in p.decisions],
    "changes": [[c.time_s, c.start_s, c.offer_id, c.value, c.is_confirmed] for c in history.get_events(OfferChanged)],
    "errors": [error.error for process in history.processes for error in process.errors],
}, sys.stdout)
"""
"""Runs in either version."""
WHOLE_HISTORY_CHECKERS = (
    "check_totals",
    "check_cohort_totals",
    "check_cohorts_are_noised_sums",
    "check_view_age",
    "check_exhaustion_is_reported",
)
"""These need every earlier exchange of a store, so they cannot check the history after the upgrade alone."""


def start_python(checkout: Path, *arguments, **options) -> subprocess.Popen:
    environment = os.environ | {"PYTHONPATH": str(checkout / "src")}
    return subprocess.Popen([sys.executable, *map(str, arguments)], cwd=checkout, env=environment, **options)


@contextlib.contextmanager
def run_replicas(checkout: Path, deployment_directory: Path, *command: str) -> Iterator[None]:
    paths = find_replica_configs(deployment_directory)
    with (deployment_directory / "serve.log").open("ab") as log:
        processes = [start_python(checkout, "-m", "fedbandit", *command, "serve", path, stderr=log) for path in paths]
    yield
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def export_history(checkout: Path, directory: Path) -> dict:
    return json.loads(start_python(checkout, "-c", EXPORT_PROGRAM, directory, stdout=subprocess.PIPE).communicate()[0])


def decode_increments(*histories: dict) -> dict[str, Increment]:
    payloads = (payload for history in histories for payload, _ in history["uploads"])
    return {payload: decode_message(bytes.fromhex(payload), Increment) for payload in payloads}


def audit_batches(deployment_directory: Path, increments: dict[str, Increment]) -> CohortAudit:
    """Open every batch of both versions."""
    connection = chain.load_coordinator_config(deployment_directory).aggregator
    if connection is None:
        return CohortAudit()
    key = X25519PrivateKey.from_private_bytes((deployment_directory / chain.AGGREGATOR_KEY_FILE_NAME).read_bytes())
    sealed = {compute_digest(bytes.fromhex(payload)): increment for payload, increment in increments.items()}
    return audit_cohorts(list(read_cohorts(connection)), sealed, key)


def check_upgrade(before: dict, after: dict, admin: AdminClient, unmasked: dict[bytes, Increment]) -> Iterator[str]:
    """`unmasked` holds, by digest, what each increment in the aggregator's batches adds to the totals."""
    yield from before["errors"]
    for store_id, rows in group_by(before["decisions"] + after["decisions"], lambda row: row[0]).items():
        if rows != sorted(rows):
            yield f"the view version of {store_id} decreased"
    uploads = before["uploads"] + after["uploads"]
    acknowledged = {payload for payload, time_s in uploads if time_s}
    increments = decode_increments(before, after)
    payloads_by_store = group_by(increments, lambda payload: increments[payload].store_id)
    expected = defaultdict(Counter)
    for store_id, segment, *epsilons in before["stores"]:
        payloads, merged_sequence = payloads_by_store[store_id], admin.get_store(store_id).merged_sequence
        if len({increments[payload].sequence for payload in payloads}) < len(payloads):
            yield f"{store_id} released two payloads with one sequence number"
        if sum(increments[payload].cost for payload in payloads) > compute_cost_limit(min(epsilons)):
            yield f"{store_id} exceeded its budget"
        for payload in payloads:
            if payload in acknowledged or increments[payload].sequence <= merged_sequence:
                increment = increments[payload]
                if increment.envelope and not (increment := unmasked.get(compute_digest(bytes.fromhex(payload)))):
                    yield f"no batch holds the merged increment {increments[payload].sequence} of {store_id}"
                    continue
                for offer_id, *values in increment.list_rows():
                    expected[segment, offer_id].update(dict(enumerate(values)))
    for row in admin.get_totals().totals:
        values = [row.increment_count, row.decision_count, row.noised_count, row.noised_sum]
        if values != (sums := list(expected.pop((row.segment, row.offer_id), {}).values())):
            yield f"{row} differs from the uploads' sums {sums}"
    yield from (f"the totals lack {key}" for key in expected)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("release_checkout", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--stores", "store_count", default=33)
@click.option("--seed", default=0, help="Determines the store and link faults.")
@click.option(
    "--duration",
    "duration_s",
    default=30.0,
    help="Seconds before, between and after the upgrades of coordinator and stores.",
)
@click.option("--privacy", "privacy_mode", type=click.Choice(["local", "distributed"]), default="local")
def main(release_checkout: Path, store_count: int, seed: int, duration_s: float, privacy_mode: str) -> None:
    sandbox.enter_sandbox()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    directory = Path(tempfile.mkdtemp(prefix="fedbandit-upgrade-"))
    logging.info("files in %s", directory)
    deployment, state, old_history, new_history = (directory / name for name in ("chain", "state", "before", "after"))
    harness = (release_checkout, "-c", LOAD_PROGRAM)
    is_distributed = privacy_mode == "distributed"
    hosts = [*["--host", "127.0.0.1"] * 3, *["--aggregator-host", "127.0.0.1"] * 3 * is_distributed]
    start_python(*harness, "init", deployment, "--stores", store_count, *hosts).wait()

    def run_aggregator(checkout: Path):
        if not is_distributed:
            return contextlib.nullcontext()
        return run_replicas(checkout, Path(f"{deployment}-aggregator"), "aggregator")

    with contextlib.ExitStack() as stack:
        with run_replicas(release_checkout, deployment):
            with run_aggregator(release_checkout):
                options = ("--stores", store_count, "--seed", seed, "--duration", 10 * duration_s)
                old_load = start_python(*harness, "load", deployment, state, old_history, *options, process_group=0)
                time.sleep(duration_s / 2)
            aggregator_upgrade_s = time.time()
            stack.enter_context(run_aggregator(REPOSITORY_DIRECTORY))
            time.sleep(duration_s / 2)
        upgrade_s = time.time()
        stack.enter_context(run_replicas(REPOSITORY_DIRECTORY, deployment))
        time.sleep(duration_s)
        if old_load.poll() is not None:
            raise click.ClickException(f"the release's load ended early, with exit code {old_load.returncode}")
        os.killpg(old_load.pid, signal.SIGKILL)
        before = export_history(release_checkout, old_history)
        stores = [events.StoreEnrolled(0, *row) for row in before["stores"]]
        load = Load(chain.load_coordinator_config(deployment).clock, must_survive_power_loss=True)
        with start_stores(deployment, stores, load, state, new_history) as system:
            inject_faults(system, RunOptions(seed=seed + 1, duration_s=duration_s, fault_names=LOAD_FAULT_NAMES))
        time.sleep(1)  # Uploads in flight commit or fail.
        admin = AdminClient.open(deployment / ADMIN_FILE_NAME)
        wait_until(lambda: admin.get_status().pending_count == 0, RECOVERY_TIMEOUT_S)
        after = export_history(REPOSITORY_DIRECTORY, new_history)
        increments = decode_increments(before, after)
        audit = audit_batches(deployment, increments)
        violations = [*audit.violations, *check_upgrade(before, after, admin, audit.contributions)]
    history = load_history(new_history)
    for row in before["changes"]:
        history.add_harness_event(events.OfferChanged(*row))
    violations += [each for each in find_violations(history) if each.checker not in WHOLE_HISTORY_CHECKERS]
    payloads = {payload for payload, increment in increments.items() if bool(increment.envelope) == is_distributed}
    times_s = [time_s for payload, time_s in before["uploads"] if time_s and payload in payloads]
    phases = Counter(bisect.bisect([aggregator_upgrade_s, upgrade_s], time_s) for time_s in times_s)
    counts = [*(phases[index] for index in range(3)), sum(payload in payloads for payload, _ in after["uploads"])]
    print(
        *violations, f"{privacy_mode} increments in each phase: {counts}, violation_count {len(violations)}", sep="\n"
    )
    sys.exit(bool(violations) or not all(counts))


if __name__ == "__main__":
    main()
