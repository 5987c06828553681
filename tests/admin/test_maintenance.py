"""The documented maintenance procedures, under load. `run_load` checks that no increment is lost or counted twice."""

import json

from click.testing import CliRunner

from fedbandit.cli.main import main
from fedbandit.server.deployment import find_free_ports
from tests.admin.harness import run_chain, run_load, wait_for_progress


def test_replace_a_replica_and_grow_to_five(tmp_path):
    with run_chain(tmp_path / "chain", 3) as chain, run_load(chain) as stores:
        chain.cluster.kill_replica(1)
        assert "down" in chain.run_command("status", exit_code=3)
        chain.run_command("replicas", "replace", "replica-2")
        chain.cluster.start_replica(1)
        chain.run_command("status", "--wait", 120)

        chain.cluster.kill_replica(2)
        chain.run_command("replicas", "replace", "replica-3", "--port", find_free_ports(3))
        chain.reload_replica_list()
        chain.cluster.start_replica(2)
        chain.run_command("status", "--wait", 120)
        wait_for_progress(stores)

        chain.run_command("replicas", "add", "--host", "127.0.0.1", "--host", "127.0.0.1", "--port", find_free_ports(6))
        chain.reload_replica_list()
        for index in (3, 4):
            chain.cluster.start_replica(index)
        chain.run_command("status", "--wait", 120, "--json", tmp_path / "status.json")
        assert len(json.loads((tmp_path / "status.json").read_text())["replicas"]) == 5
        for index in (1, 2):  # Five replicas survive the loss of two.
            chain.cluster.kill_replica(index)


def test_authority_rotation_with_rolling_restarts_cuts_off_no_store(tmp_path):
    with run_chain(tmp_path / "chain", 3) as chain, run_load(chain) as stores:
        old_client = chain.admin
        chain.run_command("certificates", "rotate-authority")
        assert "restart it first" in chain.run_command("certificates", "finish-rotation", exit_code=1)
        chain.restart_replicas(range(3))
        wait_for_progress(stores)
        chain.run_command("certificates", "finish-rotation")
        chain.restart_replicas(range(3))
        assert old_client.config.ca_certificate not in chain.admin.config.ca_certificate
        assert old_client.get_status().epoch == chain.admin.get_status().epoch == 1


def test_second_replica_on_a_host_needs_an_explicit_port(tmp_path):
    def run_command(*arguments):
        return CliRunner().invoke(main, [*arguments, "--config", str(tmp_path)])

    CliRunner().invoke(main, ["init", str(tmp_path), "--host=a.test", "--host=b.test", "--host=c.test"])
    assert "already runs replica-1" in run_command("replicas", "add", "--host=d.test", "--host=A.test").output
    assert "already runs replica-4" in run_command("replicas", "add", "--host=d.test", "--host=d.test").output
    assert "already runs replica-2" in run_command("replicas", "replace", "replica-1", "--host=b.test").output
    assert not (tmp_path / "replica-4").exists()
    assert run_command("replicas", "add", "--host=d.test", "--host=a.test", "--port=9000").exit_code == 0
