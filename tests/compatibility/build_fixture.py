"""Builds release-VERSION.tar.xz: everything that a release stores, and what that release read back from it.

Its version in commit ca9d3096 built the archives of 0.1.0 to 0.3.0. Run this one with the code of 0.4.0, in a checkout
of that commit after `make install`, with etcd 3.4 and GNU tar:

    PYTHONPATH=. .venv/bin/python THIS_FILE OUTPUT.tar.xz

The archive's keys and tokens protect nothing. Its certificates last a century, so that the tests do not expire.
"""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import msgspec
import numpy as np

from fedbandit import StoreClient, TerminalClient
from fedbandit.admin.client import AdminRefusedError
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND, create_aggregator_deployment
from fedbandit.client import timeline
from fedbandit.client.agent.server import AgentServer
from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.client.store_client import load_store_config
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW_DTYPE
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.replication import certificates
from fedbandit.replication.lifecycle import read_log_offline
from fedbandit.server.deployment import ClusterOptions
from fedbandit.server.local_cluster import LocalCluster
from tests.admin import harness
from tests.client.harness import FixedPlanner
from tests.waiting import wait_until

OFFERS = (
    *(Offer(offer_id, name=offer_id.title(), outcome_window_s=0.1) for offer_id in ("apple", "bread", "donut")),
    Offer("cheese", name="Käse", value=0.5, outcome_window_s=7 * 86_400),
)
STORES = {"001": "city", "002": "city", "003": "rural", "004": "rural"}
FLYER_PRINT_COUNT = 10
BOOT_ID = b"the boot in which the fixture was built"
SNAPSHOT_SETTING = "min_snapshot_interval_bytes = 1\n"
COMMAND_LOCK = threading.Lock()
"""click's test runner replaces the environment and standard output of the whole process."""


class Chain(harness.Chain):
    def __init__(self, directory, **options):
        options = DeploymentOptions(
            worker_count=1,
            catalogue=Catalogue(OFFERS),
            privacy=PrivacyConfig(epsilon=10.0),
            upload_interval_s=0,
            min_snapshot_interval_bytes=1,
            **options,
        )
        self.deployment, self.directory = create_deployment(directory, options, STORES), directory
        self.cluster = LocalCluster(self.deployment.replica_config_paths)

    def run_command(self, *arguments):
        with COMMAND_LOCK:
            return super().run_command(*arguments)


class EvenPlanner(FixedPlanner):
    """Divides the cost evenly between the count and the sum, and saves its plan as the product's planner does."""

    def dump(self):
        return encode_message((3, ["apple"], False, 10.0, [200], 20))

    def advance(self, status):
        seal = super().advance(status)
        return type(seal)(seal.offer_ids, 500_000_000, 500_000_000) if hasattr(seal, "offer_ids") else seal


class FailingTransport(HttpsTransport):
    failing_path = None

    def post(self, replica_url, path, *arguments, **options):
        if path == self.failing_path:
            raise TransportError("the link is down")
        return super().post(replica_url, path, *arguments, **options)


def serve_until(store, is_finished):
    """Apples are redeemed at a rate of 0.25."""
    while not is_finished(store.get_status()):
        for index in range(20):
            decision = store.select_offer(["apple"], f"customer-{time.time_ns()}")
            store.record_outcome(decision.decision_id, index % 4 == 0)
        time.sleep(0.05)


def upload_increment(chain, store_id):
    with StoreClient.open(chain.get_store_path(store_id), planner=EvenPlanner(200)) as store:
        sequence = store.get_status().acknowledged_sequence
        serve_until(store, lambda status: status.acknowledged_sequence > sequence)


def upload_increments(chain):
    """Return when the published estimates include them."""
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda store_id: upload_increment(chain, store_id), ("001", "002", "004")))
    time_s = chain.admin.get_status().time_s
    chain.run_command("stores", "include", "001")
    wait_until(lambda: (chain.admin.get_status().estimates_time_s or 0) >= time_s)


def restore_without_last_change(chain):
    """Restore a backup that lacks a change of the API. Return the only copy of the settings that has the change."""
    backup_path, configs = chain.directory / "first.backup", chain.cluster.configs
    with chain.cluster:
        upload_increments(chain)
        chain.run_command("backup", "create", backup_path)
        chain.admin.submit_change(UpsertOffers((Offer("late", name="Late", is_paused=True),)))
        time.sleep(5)
    late_copy = Path(configs[0].settings_path).read_bytes()
    for config in configs:
        Path(config.settings_path).unlink()
    shutil.rmtree(configs[0].replication.data_directory)
    changes_path = chain.directory / "changes.sqlite"
    chain.run_command("backup", "restore", backup_path, chain.cluster.config_paths[0], "--changes", changes_path)
    chain.cluster = LocalCluster(chain.cluster.config_paths)
    return late_copy


def stop_snapshots(cluster, late_copy=None):
    """Restart with the default interval, so that what follows stays in log records, the report of `late_copy` too."""
    time.sleep(20)
    for index, path in enumerate(cluster.config_paths):
        cluster.stop_replica(index)
        path.write_text(path.read_text().replace(SNAPSHOT_SETTING, ""))
        if late_copy and path == cluster.config_paths[-1]:
            Path(cluster.configs[index].settings_path).write_bytes(late_copy)
        cluster.start_replica(index)
    cluster.wait_until_ready()


def make_every_change(chain):
    chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n005,airport\n006,city\n"))
    chain.run_command("stores", "rotate-token", "005")
    chain.run_command("stores", "revoke-token", "006")
    chain.run_command("stores", "exclude", "005")
    chain.run_command("offers", "add", "tea", "--name", "Tea", "--value", "1.20", "--end", "2199-12-31")
    chain.run_command("offers", "add", "soap", "--name", "Soap", "--value", "2")
    chain.run_command("offers", "pause", "tea")
    chain.run_command("offers", "revalue", "tea", "1.50")
    chain.run_command("offers", "retire", "soap")
    chain.run_command("offers", "set-campaign", "--end", "2199-12-31")
    chain.run_command("token", "rotate")
    limits = ("--segments", "airport", "--max-view-age", "12h", "--prior-rate", "4%")
    chain.run_command("offers", "add", "gum", "--name", "Gum", "--value", "1", *limits)
    chain.run_command("stores", "set-budget", "005", "--epsilon", "2", "--renew-every-days", "30")
    chain.run_command(
        "stores", "import", chain.write_file("stores.csv", "id,segment\nh1,mall\nh2,mall\nh3,mall\nh4,mall\n")
    )
    traffic_path = chain.write_file("traffic.csv", "store_id,checkouts\nh1,10\nh2,20\nh3,30\nh4,40\n")
    chain.run_command("holdout", "start", traffic_path, "--share", "0.5")


def print_flyer(chain):
    """Store 007 exports its prints. Store 008 is killed, so its last events are only in its journal."""
    stores = "id,segment,time_zone,tags\n007,deli,Europe/Berlin,deli\n008,deli,Asia/Tokyo,deli;fuel\n"
    chain.run_command("stores", "import", chain.write_file("stores.csv", stores))
    chain.run_command("users", "add", "Maria", "--role", "editor")
    if len(chain.cluster.configs) > 1:  # Only the tests of this chain take turns with its ports.
        chain.run_command("gateways", "add", "east", "--host", "127.0.0.1", "--port", 1950, "--link-port", 1960)
    chain.run_command("offers", "set-level-lifts", 1, 2, 4)
    chain.run_command("offers", "resume-caps", "--forfeit")
    flyer = (
        "offer_id,name,value,tags,end,print_cap,redemption_cap,payload,brand\n"
        "ham,Ham,3,deli,,5000,,2 für 1,Acme\n"
        "oil,Oil,2,fuel,2199-01-01 local,,,,Acme\n"
        "jam,Jam,2,deli,,,5000,,\n"
    )
    chain.run_command("offers", "import", chain.write_file("flyer.csv", flyer))
    chain.run_command("offers", "confirm-caps", "ham", "jam", "--new", "--later")
    with StoreClient.open(chain.get_store_path("007")) as store, StoreClient.open(chain.get_store_path("008")):
        print_capped_offer(store)
        time.sleep(30)  # Further rounds of grants arrive.
    program = "import runpy, sys; runpy.run_path(sys.argv[1])['print_and_crash'](sys.argv[2])"
    subprocess.run([sys.executable, "-c", program, __file__, chain.get_store_path("008")], check=True)
    export = chain.run_command("coupons", "totals", chain.get_store_path("007"))
    chain.write_file("007-totals.csv", export)
    return {"print_count": FLYER_PRINT_COUNT, "redemption_count": FLYER_PRINT_COUNT // 2, "export": export}


def print_capped_offer(store):
    for index in range(FLYER_PRINT_COUNT):
        decision = wait_until(lambda: (each := store.select_offer(["ham"], match_levels={"ham": 2})).offer_id and each)
        store.record_outcome(decision.decision_id, index % 2 == 0)


def print_and_crash(config_path):
    timeline.read_boot_id = lambda: BOOT_ID
    print_capped_offer(StoreClient.open(config_path))
    time.sleep(1)
    os._exit(0)


def leave_pending_increment(chain, store_id, failing_path, best_offer_id):
    config, state_directory = load_store_config(chain.get_store_path(store_id))
    transport = FailingTransport(config)
    transport.failing_path = failing_path
    with StoreClient(config, state_directory, planner=EvenPlanner(200), transport=transport) as store:
        serve_until(store, lambda status: status.pending_sequence and status.unreleased_decision_count)
        for offer_id in ("bread", "donut", "cheese"):
            for index in range(1_000):
                is_redeemed = index % 20 < (16 if offer_id == best_offer_id else 1)
                store.record_outcome(store.select_offer([offer_id]).decision_id, is_redeemed)
        time.sleep(12)  # The store closes windows every 10 s.
        return describe_store(store)


def leave_unreleased_decisions(chain, store_id):
    with StoreClient.open(chain.get_store_path(store_id), planner=EvenPlanner(1_000)) as store:
        wait_until(lambda: store.get_status().view_version)
        serve_until(store, lambda status: status.unreleased_decision_count)
        return describe_store(store)


def describe_store(store):
    open_ids = [store.select_offer(["cheese"]).decision_id for _ in range(3)]
    recorded_id = store.select_offer(["cheese"]).decision_id
    store.record_outcome(recorded_id, True)
    return {"open_decision_ids": open_ids, "recorded_decision_id": recorded_id}


def read_store(chain, store_id):
    path = chain.get_store_path(store_id)
    with StoreClient.open(path, start_thread=False) as store:
        values = {"status": store.get_status(), "ranking": [offer.offer_id for offer in store.get_ranking()]}
    return values | {"audit": json.loads(chain.run_command("audit", path, "--json", "-"))}


def create_terminal(chain, store_id, state_path):
    with StoreClient.open(chain.get_store_path(store_id), start_thread=False) as store:
        with AgentServer(store, "127.0.0.1", 0, None, None) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            url = server.url
            with TerminalClient(url, state_path=state_path):
                pass
            server.shutdown()
        with TerminalClient(url, state_path=state_path) as terminal:
            decisions = [terminal.select_offer() for _ in range(3)]
            terminal.record_outcome(decisions[0].decision_id, True)
    return {"decisions": decisions, "queued_report_count": 4}


def read_chain(chain, backup_name):
    path = chain.directory / backup_name
    chain.run_command("backup", "create", path)
    state = decode_state(decode_backup(path.read_bytes(), path)[1])
    rows = np.frombuffer(bytes(state.evidence), EVIDENCE_ROW_DTYPE)
    return {
        "status": chain.admin.get_status(),
        "catalogue": chain.admin.get_catalogue(),
        "stores": chain.admin.get_stores(),
        "totals": chain.admin.get_totals().totals,
        "estimates": chain.admin.get_estimates(),
        "caps": chain.admin.get_caps(),
        "users": chain.admin.get_users(),
        "changes": chain.admin.get_changes(),
        "addresses": json.loads(chain.admin.send_request("/admin/v2/addresses")),
        "evidence": {name: rows[name].tolist() for name in rows.dtype.names},
    }


def check_log(cluster):
    for config in cluster.configs:
        snapshot, *entries = asyncio.run(read_log_offline(config.replication))
        assert snapshot.position > 0 and entries, config.name


def check_commands(config):
    _, *entries = asyncio.run(read_log_offline(config.replication))
    content = b"".join(entry.record for entry in entries)
    assert b"Late" in content and b"retire_offers" in content and b"unknown" in content


def build_chain(directory, aggregator_cluster=None, **options):
    chain = Chain(directory, **options)
    late_copy = restore_without_last_change(chain)
    with chain.cluster:
        wait_until(lambda: chain.admin.get_status().offer_count == len(OFFERS))
        chain.run_command("stores", "confirm-new", "003")
        upload_increments(chain)
        stop_snapshots(chain.cluster, late_copy)
        wait_until(lambda: chain.admin.get_status().offer_count == len(OFFERS) + 1)
        with contextlib.suppress(AdminRefusedError):
            chain.admin.submit_change(RetireOffers(("unknown",)))
        if aggregator_cluster:
            stop_snapshots(aggregator_cluster)
        expected = {"early": read_chain(chain, "early.backup")}
        make_every_change(chain)
        expected["flyer"] = print_flyer(chain)
        upload_increments(chain)
        if aggregator_cluster:
            aggregator_cluster.stop_replica(0)
        stores = {
            "001": leave_pending_increment(chain, "001", None if aggregator_cluster else UPLOAD_PATH, "bread"),
            "002": leave_pending_increment(chain, "002", RESERVE_PATH, "donut"),
            "003": leave_unreleased_decisions(chain, "003"),
        }
        time.sleep(20)  # The replicas log the last contacts.
        expected["final"] = read_chain(chain, "final.backup")
        expected["terminal"] = create_terminal(chain, "001", directory / "terminal.sqlite3")
        expected["stores"] = {store_id: item | read_store(chain, store_id) for store_id, item in stores.items()}
        expected["time_s"] = time.time()
    check_log(chain.cluster)
    check_commands(chain.cluster.configs[0])
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))


def build_archive(output_path):
    certificates.AUTHORITY_VALIDITY = certificates.CERTIFICATE_VALIDITY = timedelta(days=36_500)
    certificates.BACKDATING = timedelta(days=3_650)
    timeline.read_boot_id = lambda: BOOT_ID
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        options = ClusterOptions(replica_count=1, base_port=1930, worker_count=1, min_snapshot_interval_bytes=1)
        aggregator = create_aggregator_deployment(root / "aggregator", options)
        with LocalCluster(aggregator.replica_config_paths, AGGREGATOR_COMMAND) as cluster:
            options = {"replica_count": 1, "base_port": 1920, "aggregator": aggregator.link}
            builder = threading.Thread(target=build_chain, args=(root / "sqlite", cluster), kwargs=options, daemon=True)
            builder.start()
            build_chain(root / "etcd", replica_count=3, base_port=1910)
            builder.join()
        check_log(cluster)
        assert (root / "sqlite/expected.json").exists()
        options = [
            "--sparse",
            "--hole-detection=raw",
            "--owner=0",
            "--group=0",
            "--exclude=serve.log",
            "--exclude=*.tmp",
        ]
        subprocess.run(["tar", "-cJf", output_path, *options, "-C", root, "etcd", "sqlite", "aggregator"], check=True)


if __name__ == "__main__":
    build_archive(Path(sys.argv[1]).absolute())
