"""Both parties as real processes, set up with the commands that operators use."""

import contextlib
import json
import subprocess

import pytest
from msgspec.structs import replace

from fedbandit.admin.client import AdminClient
from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND, create_aggregator_deployment
from fedbandit.client.http.transport import HttpsTransport
from fedbandit.coordinator.admin.tokens import derive_token
from fedbandit.privacy.masking import create_mask
from fedbandit.protocol.aggregation import BATCH_PATH, AggregatorLink, BatchRequest
from fedbandit.protocol.codec import encode_message, load_toml
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.server.deployment import ClusterOptions, find_free_ports, find_replica_configs
from fedbandit.server.http import hash_token
from fedbandit.server.local_cluster import FEDBANDIT_COMMAND, LocalCluster
from tests.coordinator.harness import seal_increment
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.waiting import wait_until


def run_command(*arguments):
    return subprocess.run([*FEDBANDIT_COMMAND, *map(str, arguments)], capture_output=True, text=True)


def create_aggregator(directory):
    result = run_command("aggregator", "init", directory, "--replicas", 1, "--port", find_free_ports(3))
    assert result.returncode == 0, result.stderr
    return load_toml(directory / "link.toml", AggregatorLink)


def test_merges_wait_for_the_aggregator_and_then_complete(tmp_path):
    link, deployment = create_aggregator(tmp_path / "aggregator"), create_test_deployment(tmp_path / "chain")
    connect = ("aggregator", "connect", tmp_path / "aggregator/link.toml", "--config", deployment.admin_config_path)
    assert run_command(*connect).returncode == 0
    with LocalCluster(deployment.replica_config_paths):
        client, admin = ReplicaClient(deployment), AdminClient(deployment.admin_config)
        sealed = seal_increment("store-0", 1, cost=900_000_000, mask=create_mask(link.public_key))
        assert client.exchange(sealed).code is RefusalCode.PENDING
        assert client.download("store-0").ledger.merged_count == 0
        assert admin.get_status().pending_count == 1
        scraper = AdminClient(replace(admin.config, token=derive_token(hash_token(admin.config.token), "metrics")))
        chain_status_command = ("status", "--config", deployment.admin_config_path)
        assert "has not read the aggregator's batches" in run_command(*chain_status_command).stdout
        assert b"fedbandit_replaying_batches 1" in scraper.send_request("/metrics")
        status_command = ("aggregator", "status", tmp_path / "aggregator/link.toml", "--wait")
        result = run_command(*status_command, 0)
        assert (result.returncode, result.stdout.splitlines()[1].split()[2]) == (1, "down")
        with LocalCluster(find_replica_configs(tmp_path / "aggregator"), AGGREGATOR_COMMAND):
            wait_until(lambda: not isinstance(client.upload(sealed), Refusal))
            result = run_command(*status_command, 60)
            assert (result.returncode, result.stdout.splitlines()[1].split()[1:3]) == (0, ["replica-1", "leader"])
            assert "Batches answered: 1, with 1 increments" in result.stdout
            store_transport = HttpsTransport(replace(link, token=deployment.store_configs["store-0"].token))
            request = encode_message(BatchRequest(1))
            assert store_transport.post(link.replica_urls[0], BATCH_PATH, request, 30, lambda: None)[0] == 401
            assert HttpsTransport(link).post(link.replica_urls[0], BATCH_PATH, b"\xc1", 30, lambda: None)[0] == 400
        (totals,) = admin.get_totals().totals
        assert b"fedbandit_replaying_batches 0" in scraper.send_request("/metrics")
    assert (totals.increment_count, totals.decision_count) == (1, 12)
    assert totals.noised_sum == pytest.approx(3, abs=80)


def test_status_shows_the_members_and_refuses_a_wrong_token(tmp_path):
    deployment = create_aggregator_deployment(tmp_path / "aggregator", ClusterOptions(worker_count=1))
    link_path, json_path = tmp_path / "aggregator/link.toml", tmp_path / "status.json"
    with LocalCluster(deployment.replica_config_paths, AGGREGATOR_COMMAND) as cluster:
        assert run_command("aggregator", "status", link_path, "--wait", 60).returncode == 0
        cluster.kill_replica(0)
        wait_until(lambda: run_command("aggregator", "status", link_path, "--json", json_path).returncode == 3)
        status = json.loads(json_path.read_text())
        assert [each["status"] and each["status"]["name"] for each in status["replicas"]] == [
            None,
            "replica-2",
            "replica-3",
        ]
        assert status["batches"] == {"batch_count": 0, "increment_count": 0}
        link_path.write_text(link_path.read_text().replace(deployment.link.token, "0" * 48))
        result = run_command("aggregator", "status", link_path)
    assert result.returncode == 1
    assert "does not accept the token in link.toml" in result.stdout + result.stderr


def test_init_pins_the_key_in_each_store_and_connect_keeps_the_memo_key(tmp_path):
    link = create_aggregator(tmp_path / "first")
    (tmp_path / "stores.csv").write_text("store_id,segment\ns1,city\n")
    chain = tmp_path / "chain"
    run_command("init", chain, "--stores", tmp_path / "stores.csv", "--aggregator", tmp_path / "first/link.toml")
    assert load_toml(chain / "stores/s1/store.toml", StoreConfig).privacy.aggregator_key == link.public_key
    before = (chain / "replica-1/replica.toml").read_bytes()
    result = run_command("aggregator", "connect", tmp_path / "first/link.toml", "--config", chain / "admin.toml")
    assert result.returncode == 0
    assert (chain / "replica-1/replica.toml").read_bytes() == before


@pytest.mark.parametrize("is_memo_key_lost", [False, True])
@pytest.mark.slow
def test_connect_replaces_an_unused_aggregator_and_a_used_one_only_on_request(tmp_path, is_memo_key_lost):
    links = {name: create_aggregator(tmp_path / name) for name in ("unused", "lost", "new")}
    deployment = create_test_deployment(tmp_path / "chain")
    client, replica_path = ReplicaClient(deployment), deployment.replica_config_paths[0]

    def connect_chain(name, *options):
        link_path = tmp_path / name / "link.toml"
        return run_command("aggregator", "connect", link_path, "--config", deployment.admin_config_path, *options)

    def merge_increment(store_id, name):
        sealed = seal_increment(store_id, 1, cost=900_000_000, mask=create_mask(links[name].public_key))
        with LocalCluster(find_replica_configs(tmp_path / name), AGGREGATOR_COMMAND):
            wait_until(lambda: not isinstance(client.exchange(sealed), Refusal))

    initial_configs = {path: path.read_bytes() for path in deployment.replica_config_paths}
    assert connect_chain("unused").returncode == 0
    with LocalCluster(deployment.replica_config_paths):
        assert connect_chain("lost").returncode == 0
    with LocalCluster(deployment.replica_config_paths):
        merge_increment("store-0", "lost")
        before, result = replica_path.read_bytes(), connect_chain("new")
        assert (result.returncode, replica_path.read_bytes()) == (1, before)
        assert "cannot change to another" in result.stderr
        with contextlib.ExitStack() as stack:
            if is_memo_key_lost:
                for path, content in initial_configs.items():
                    path.write_bytes(content)
                stack.enter_context(LocalCluster(find_replica_configs(tmp_path / "new"), AGGREGATOR_COMMAND))
            assert connect_chain("new", "--replace").returncode == 0
    with LocalCluster(deployment.replica_config_paths):
        merge_increment("store-1", "new")
        assert AdminClient(deployment.admin_config).get_status().merged_count == 2
