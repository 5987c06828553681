"""The operator's commands for gateways, on real replicas, gateways and stores."""

import contextlib
import json
import re
import shlex
import shutil
import signal
import ssl
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.gateways import fetch_addresses, write_gateway
from fedbandit.coordinator.admin.schema import METRICS_PATH
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.version import VERSION
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import find_free_ports
from fedbandit.server.gateway.config import load_gateway_config
from fedbandit.server.local_cluster import LocalGateways
from tests.admin.harness import Chain, run_chain, run_load, upload_increments, wait_for_progress
from tests.gateway.harness import create_gateway_client, open_store_at, request_once, run_gateways
from tests.waiting import wait_until

OPERATIONS_PATH = Path(__file__).parents[2] / "docs" / "operations.md"


def read_documented_commands():
    """Return the lines of each block of the section on gateways, without comments."""
    section = OPERATIONS_PATH.read_text().split("## Add and remove gateways\n")[1].split("\n## ")[0]
    blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    return [[shlex.split(line, comments=True) for line in block.splitlines()] for block in blocks]


@pytest.mark.slow
def test_documented_procedure_adds_and_removes_a_gateway_under_load(tmp_path):
    """The host and the ports become local ones. `rsync` and `systemctl` become a copy and a process."""

    def run_commands(commands):
        for program, *arguments in commands:
            if program == "fedbandit":
                local_options = ["--host", "127.0.0.1", "--port", port, "--link-port", port + 1]
                chain.run_command(*arguments, *(local_options if "add" in arguments else ()))
            elif program == "rsync":
                shutil.copytree(chain.directory / arguments[-2], host_directory)
            elif program == "ssh" and "enable" in arguments:
                gateways.append(
                    stack.enter_context(contextlib.closing(LocalGateways([host_directory / "gateway.toml"])))
                )
                gateways[0].start_replica(0)
            elif program == "ssh" and "disable" in arguments:
                gateways[0].stop_replica(0)
            else:  # The replicas run in the deployment directory.
                assert (program, *arguments) == ("copy", "1;", "copy", "2;", "copy", "3")

    def count_held_downloads():
        chain.run_command("gateways", "list", "--json", tmp_path / "list.json")
        return sum(each["held_count"] for each in json.loads((tmp_path / "list.json").read_text()))

    addition, removal = read_documented_commands()
    port, host_directory, gateways = find_free_ports(2), tmp_path / "host", []
    with run_chain(tmp_path / "chain") as chain, contextlib.ExitStack() as stack, run_load(chain) as stores:
        run_commands(addition)
        assert re.search(rf"https://127.0.0.1:{port} +west +connected +{VERSION}", chain.run_command("status"))
        wait_until(count_held_downloads)
        wait_for_progress(stores)
        run_commands(removal)
        assert "west" not in chain.run_command("status") and not (chain.directory / "gateways" / "west").exists()


@pytest.mark.slow
def test_restore_keeps_a_gateway_and_a_revocation_that_the_backup_lacks(tmp_path):
    with run_chain(tmp_path / "chain") as chain, run_gateways(chain.deployment, 2) as gateways:
        kept_url, revoked_client = gateways.configs[0].url, create_gateway_client(chain.deployment, gateways, 1)
        revoked_log = gateways.config_paths[1].with_name("serve.log").open()
        chain.run_command("backup", "create", tmp_path / "backup")
        with revoked_log, open_store_at(chain, "001", kept_url) as store:
            upload_increments(store, 2)
            chain.run_command("gateways", "remove", "gateway-2")
            wait_until(lambda: request_once(revoked_client, "GET", "/readyz")[0] == 503)
            chain.cluster.kill_replica(0)
            (path,), changes_path = chain.cluster.config_paths, chain.write_file("empty.sqlite", "")
            shutil.rmtree(path.with_name("data"))
            chain.run_command("backup", "restore", tmp_path / "backup", path, "--changes", changes_path)
            wait_until(lambda: "cannot use" in (text := revoked_log.read()) and "revoked" not in text.splitlines()[-1])
            chain.cluster.start_replica(0)
            upload_increments(store)
            wait_until(lambda: chain.admin.get_store("001").merged_count == store.get_status().acknowledged_sequence)
            wait_until(lambda: "unknown or revoked" in revoked_log.read())
        assert request_once(revoked_client, "GET", "/readyz")[0] == 503
        assert fetch_addresses(chain.admin).gateway_urls == {"gateway-1": kept_url}


def test_status_and_metrics_show_a_gateway_that_is_down(tmp_path):
    def read_metrics():
        config = replace(chain.admin.config, token=chain.run_command("token", "metrics").strip())
        return AdminClient(config).send_request(METRICS_PATH).decode()

    with run_chain(tmp_path) as chain, run_gateways(chain.deployment) as gateways:
        assert f'fedbandit_gateway_info{{gateway="gateway-1",version="{VERSION}"}} 1.0' in read_metrics()
        assert "exists" in chain.run_command("gateways", "add", "gateway-1", "--host", "127.0.0.1", exit_code=1)
        (path,), port = gateways.config_paths, gateways.configs[0].port
        chain.run_command("gateways", "add", "gateway-1", "--host", "127.0.0.1", "--port", port)
        assert load_gateway_config(path) == gateways.configs[0]
        assert "is unknown" in chain.run_command("gateways", "remove", "other", exit_code=1)
        assert "letters" in chain.run_command("gateways", "remove", "../replica-1", exit_code=1)
        gateways._signal_processes(0, signal.SIGKILL)
        wait_until(lambda: 'fedbandit_gateway_workers{gateway="gateway-1"} 0.0' in read_metrics())
        assert re.search("gateway-1 +down", chain.run_command("status", exit_code=3))


def test_gateway_directory_follows_replicas_and_certificates(tmp_path):
    chain = Chain(tmp_path, replica_count=3)
    directory = DeploymentDirectory(chain.deployment.admin_config_path)
    path, _ = write_gateway(directory, "west", "west.example.com", 443)
    with pytest.raises(InputError, match="the gateway west already uses port 443"):
        write_gateway(directory, "east", "west.example.com", 443)
    chain.run_command("replicas", "replace", "replica-2", "--host", "new.example.com")
    chain.run_command("certificates", "set-public-names", "lb.example.com")
    replicas = map(load_replica_config, chain.deployment.replica_config_paths)
    expected_addresses = {f"{each.host}:{each.port + 100}" for each in replicas}
    assert set(map(str, (config := load_gateway_config(path)).replicas)) == expected_addresses
    assert b"lb.example.com" in ssl.PEM_cert_to_DER_cert(Path(config.certificate_path).read_text())
    assert {each.name for each in path.parent.iterdir()} == {"gateway.toml", "ca.crt", "server.crt", "server.key"}


@pytest.mark.slow
def test_rotation_of_the_authority_is_not_finished_while_a_gateway_has_its_previous_certificate(tmp_path):
    with run_chain(tmp_path) as chain, run_gateways(chain.deployment) as gateways:
        time.sleep(1)  # Certificates expire on whole seconds.
        chain.run_command("certificates", "rotate-authority")
        chain.restart_replicas([0])
        chain.run_command("status", "--wait", 120)
        assert "gateway-1" in chain.run_command("certificates", "finish-rotation", exit_code=1)
        gateways.stop_replica(0)
        gateways.start_replica(0)
        gateways.wait_until_ready()
        chain.run_command("certificates", "finish-rotation")
        chain.run_command("stores", "write-configs")
        with open_store_at(chain, "001", gateways.configs[0].url) as store:
            upload_increments(store)
