"""One replica grows to three. `run_load` checks that no increment is lost or counted twice."""

import functools
import random
import re
import shutil
import time

import pytest

from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.gateways import write_gateway
from fedbandit.admin.health import probe_replicas
from fedbandit.server.deployment import find_free_ports
from fedbandit.server.local_cluster import ClusterError
from tests.admin.harness import Chain, list_ledgers, run_chain, run_load, upload_evidence, wait_for_progress
from tests.waiting import wait_until


def add_replicas(chain):
    chain.run_command("replicas", "add", "--host", "127.0.0.1", "--host", "127.0.0.1", "--port", find_free_ports(6))
    chain.reload_replica_list()


def read_log(chain):
    return (chain.directory / "replica-1/serve.log").read_text()


def test_single_replica_serves_until_the_others_run_and_then_grows_without_a_new_epoch(tmp_path):
    with run_chain(tmp_path / "chain") as chain, run_load(chain) as stores:
        chain.run_command("offers", "pause", "bread")
        add_replicas(chain)
        add_replicas_again = ("replicas", "add", "--host", "127.0.0.1", "--host", "127.0.0.1")
        chain.run_command(*add_replicas_again, "--port", chain.cluster.configs[1].port)
        chain.cluster.start_replica(1)
        wait_until(lambda: "cannot grow yet: replica-3 is unreachable" in read_log(chain))
        wait_for_progress(stores)
        before, pid = chain.admin.get_status(), chain.cluster.get_pid(0)
        shutil.copytree(chain.directory / "replica-1/data", tmp_path / "old-disk")
        chain.cluster.start_replica(2)
        chain.run_command("status", "--wait", 120)
        wait_for_progress(stores)
        after = chain.admin.get_status()
        assert (after.epoch, chain.cluster.get_pid(0)) == (before.epoch, pid) and after.position > before.position

        chain.cluster.kill_replica(0)
        chain.run_command("offers", "resume", "bread")
        shutil.rmtree(chain.directory / "replica-1/data")
        shutil.move(tmp_path / "old-disk", chain.directory / "replica-1/data")
        chain.cluster.start_replica(0)
        chain.run_command("status", "--wait", 120)
        assert "paused" not in chain.run_command("offers", "list")


def test_previous_configuration_works_while_a_new_replica_lacks_its_data_directory(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        path = chain.cluster.config_paths[0]
        previous = path.read_text()
        add_replicas(chain)
        shutil.rmtree(chain.directory / "replica-3/data")
        chain.cluster.kill_replica(0)
        for index in range(3):
            chain.cluster.start_replica(index)
        wait_until(lambda: "replica-3 lacks the data directory" in read_log(chain))
        chain.cluster.kill_replica(0)
        path.write_text(previous)
        chain.cluster.start_replica(0)
        upload_evidence(chain, "001")


def test_rolled_back_disk_cannot_begin_the_replicated_log(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        cluster, data_directory = chain.cluster, chain.directory / "replica-1/data"
        cluster.pause_replica(0)
        shutil.copytree(data_directory, tmp_path / "old-disk")
        cluster.resume_replica(0)
        chain.run_command("offers", "pause", "bread")
        add_replicas(chain)
        cluster.kill_replica(0)
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / "old-disk", data_directory)
        for index in range(3):
            cluster.start_replica(index)
        with pytest.raises(ClusterError, match=r"data_directory is an old copy.*force-start"):
            cluster.wait_until_ready([0])
        for index in range(3):
            cluster.kill_replica(index)
        changes_path = chain.write_file("empty.sqlite", "")
        chain.run_command("replicas", "force-start", cluster.config_paths[0], "--changes", changes_path)
        for index in range(3):
            cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        assert "paused" in chain.run_command("offers", "list")


def test_growth_to_wrong_hosts_is_cancelled_and_repeated_but_a_finished_one_is_not(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        path = chain.cluster.config_paths[0]
        previous_text, previous_admin_config = path.read_text(), chain.admin.config
        assert "no growth" in chain.run_command("replicas", "cancel-growth", exit_code=1)
        for hosts in (("127.0.0.2", "127.0.0.3"), ("127.0.0.4", "127.0.0.5")):
            chain.run_command("replicas", "add", *(f"--host={host}" for host in hosts), "--port", find_free_ports(3))
        chain.run_command("replicas", "cancel-growth")
        assert (path.read_text(), chain.admin.config) == (previous_text, previous_admin_config)
        chain.run_command("status")

        add_replicas(chain)
        shutil.copytree(chain.directory, operator_directory := tmp_path / "operator")
        for index in (1, 2):
            chain.cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        assert "no growth" in chain.run_command("replicas", "cancel-growth", exit_code=1)
        assert "has grown" in chain.run_command(
            "replicas", "cancel-growth", "--config", operator_directory, exit_code=1
        )

        chain.cluster.kill_replica(0)
        path.write_text(previous_text)
        chain.cluster.start_replica(0)
        with pytest.raises(ClusterError, match="holds a replicated log"):
            chain.cluster.wait_until_ready([0])


def test_replica_on_a_loopback_address_does_not_grow_to_other_machines(tmp_path):
    chain = Chain(tmp_path / "chain", 1)
    output = chain.run_command("replicas", "add", "--host=b.test", "--host=c.test", exit_code=1)
    assert "b.test cannot reach" in output and not (chain.directory / "replica-2").exists()


@pytest.mark.slow
def test_restored_chain_keeps_its_epoch_and_can_be_restored_again(tmp_path):
    def restore_backup():
        path, backup_path = chain.cluster.config_paths[0], tmp_path / f"{len(indexes)}.backup"
        chain.run_command("backup", "create", backup_path)
        for index in indexes:
            chain.cluster.kill_replica(index)
        chain.run_command("backup", "restore", backup_path, path, "--changes", chain.directory / "changes.sqlite")
        for index in indexes:
            chain.cluster.start_replica(index)
        chain.cluster.wait_until_ready()
        return chain.admin.get_status().epoch

    with run_chain(tmp_path / "chain") as chain, run_load(chain) as stores:
        indexes = range(1)
        epoch = restore_backup()
        add_replicas(chain)
        indexes = range(3)
        for index in (1, 2):
            chain.cluster.start_replica(index)
        chain.cluster.wait_until_ready([1, 2, 0])
        wait_for_progress(stores)
        assert chain.admin.get_status().epoch == epoch < restore_backup()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_crashes_during_the_growth_leave_one_working_cluster(tmp_path, seed):
    source = random.Random(seed)
    with run_chain(tmp_path / "chain") as chain, run_load(chain):
        add_replicas(chain)
        merged_counts = {store_id: ledger[0] for store_id, ledger in list_ledgers(chain).items()}
        for index in (1, 2):
            chain.cluster.start_replica(index)
        wait_until(lambda: "is now replicated" in read_log(chain))
        for _ in range(3):
            time.sleep(source.expovariate(1.0) ** 2 / 2)
            indexes = source.sample(range(3), source.randint(1, 3))
            for index in indexes:
                chain.cluster.kill_replica(index)
            for index in indexes:
                chain.cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        assert all(ledger[0] >= merged_counts[store_id] for store_id, ledger in list_ledgers(chain).items())


def copy_operator_directory(chain, directory):
    """The documented steps leave no data directory on the operator's machine."""
    return shutil.copytree(chain.directory, directory, ignore=shutil.ignore_patterns("data"))


def test_first_replica_that_waits_says_so_and_serves_again_after_the_cancellation(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        add_replicas(chain)
        directory = copy_operator_directory(chain, tmp_path / "operator")
        cancel_growth = functools.partial(chain.run_command, "replicas", "cancel-growth", "--config", directory)
        chain.cluster.stop_replica(0)
        assert "may have grown" in cancel_growth(exit_code=1)
        for index in (0, 1):
            chain.cluster.start_replica(index)
        wait_until(lambda: all(report.is_running for report in probe_replicas(chain.admin)[:2]))
        assert re.search("waiting .* cannot grow yet: replica-", chain.run_command("status", exit_code=1))
        assert "stop the new replicas" in cancel_growth(exit_code=1)
        chain.cluster.stop_replica(1)
        cancel_growth()
        shutil.copy(directory / "replica-1/replica.toml", chain.cluster.config_paths[0])
        chain.run_command("status", "--wait", 120, "--config", directory)


def test_grown_cluster_is_not_cancelled_while_its_replicas_wait_or_the_first_is_an_old_image(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        cluster, replica_directory = chain.cluster, chain.directory / "replica-1"
        cluster.pause_replica(0)
        shutil.copytree(replica_directory, tmp_path / "image")
        cluster.resume_replica(0)
        add_replicas(chain)
        directory = copy_operator_directory(chain, tmp_path / "operator")
        cancel_growth = functools.partial(chain.run_command, "replicas", "cancel-growth", "--config", directory)
        for index in (1, 2):
            cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        for index in range(3):
            cluster.kill_replica(index)
        cluster.start_replica(0)
        wait_until(lambda: probe_replicas(chain.admin)[0].is_running)
        assert "may have grown" in cancel_growth(exit_code=1)

        shutil.copy(chain.directory / "changes.sqlite", directory)
        cluster.kill_replica(0)
        shutil.rmtree(replica_directory)
        shutil.move(tmp_path / "image", replica_directory)
        cluster.start_replica(0)
        cluster.wait_until_ready([0])
        assert "has grown" in cancel_growth(exit_code=1)
        assert (directory / "replica-3/replica.toml").exists()


def test_growth_completes_with_another_data_directory_and_a_corrected_address(tmp_path):
    chain = Chain(tmp_path / "chain", 1)
    path = chain.cluster.config_paths[0]
    path.write_text(path.read_text().replace('data_directory = "data"', 'data_directory = "log"'))
    path.with_name("data").rename(path.with_name("log"))
    with chain.cluster:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        add_replicas(chain)
        assert "`data` directory" in chain.run_command("replicas", "replace", "replica-3", "--port", find_free_ports(3))
        chain.reload_replica_list()
        arguments = (backup_path, chain.cluster.config_paths[1], "--changes", chain.directory / "changes.sqlite")
        assert "replica-1 is running" in chain.run_command("backup", "restore", *arguments, exit_code=1)
        for index in (1, 2):
            chain.cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)


def test_moved_replica_keeps_the_chosen_port_for_gateways(tmp_path):
    chain = Chain(tmp_path / "chain", 3, hosts=("127.0.0.1", "127.0.0.2", "127.0.0.3"))
    write_gateway(DeploymentDirectory(chain.deployment.admin_config_path), "west", "127.0.0.9", 8450, 30_000)
    chain.run_command("replicas", "replace", "replica-2", "--host", "127.0.0.4")
    chain.reload_replica_list()
    assert [config.gateway_port for config in chain.cluster.configs] == [30_000] * 3
