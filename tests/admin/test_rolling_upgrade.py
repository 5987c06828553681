"""A rolling upgrade to a later build. `run_load` checks that no increment is lost or counted twice."""

import pytest

from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.health import combine_gateways, probe_replicas
from fedbandit.protocol.version import VERSION
from fedbandit.replication.state_machine import FORMAT_VERSION
from fedbandit.server.local_cluster import GATEWAY_COMMAND, SERVE_COMMAND, ClusterError
from tests.admin.harness import run_chain, run_load, wait_for_progress
from tests.admin.next_build import NEXT_CLUSTER_VERSION, NEXT_VERSION, NextBuild
from tests.gateway.harness import run_gateways
from tests.waiting import wait_until


def install_release(servers, command, indexes):
    servers.command = command
    for index in indexes:
        servers.stop_replica(index)
        servers.start_replica(index)
        servers.wait_until_ready([index])


def check_refused_start(cluster, index):
    cluster.kill_replica(index)
    cluster.command = SERVE_COMMAND
    cluster.start_replica(index)
    with pytest.raises(ClusterError, match=rf"{NEXT_CLUSTER_VERSION}.* but version {VERSION} .*install th"):
        cluster.wait_until_ready([index])
    cluster.kill_replica(index)


@pytest.mark.slow
def test_mixed_cluster_rolls_back_and_forward_and_finalizes_under_load(tmp_path):
    build = NextBuild(tmp_path / "build")
    with (
        run_chain(tmp_path / "chain", 3, min_snapshot_interval_bytes=1) as chain,
        run_gateways(chain.deployment) as gateways,
        run_load(chain) as stores,
    ):
        cluster, admin_path, next_command = (
            chain.cluster,
            chain.deployment.admin_config_path,
            build.get_command("serve"),
        )
        install_release(cluster, next_command, [0, 1])
        chain.run_command("status", "--wait", 120)
        assert f"replica-3 runs {VERSION}" in chain.run_command("upgrade", "finalize", exit_code=1)
        cluster.kill_replica(2)  # Only the new build is left to lead, and to write snapshots.
        assert "run `fedbandit upgrade finalize`" in build.rename_offer(admin_path, "apple", "Pear")
        chain.run_command("offers", "pause", "bread")
        wait_for_progress(stores)
        assert "does not serve" in chain.run_command("upgrade", "finalize", exit_code=1)
        cluster.start_replica(2)
        chain.run_command("status", "--wait", 120)

        install_release(cluster, SERVE_COMMAND, range(3))
        wait_for_progress(stores)
        output = chain.run_command("status", "--wait", 120)
        assert NEXT_VERSION not in output and f"cluster {FORMAT_VERSION}; stores {VERSION}: 3" in output

        install_release(cluster, next_command, range(3))
        assert "upgrade finalize" in chain.run_command("status", "--wait", 120)
        assert f"runs {VERSION}" in chain.run_command("upgrade", "finalize", exit_code=1)
        install_release(gateways, build.get_command(GATEWAY_COMMAND[-1]), [0])
        chain.run_command("status", "--wait", 120)
        wait_until(lambda: all(each.version == NEXT_VERSION for each in combine_gateways(probe_replicas(chain.admin))))
        assert "would rise" in chain.run_command("upgrade", "finalize", "--dry-run")
        assert f"rose from {FORMAT_VERSION} to {NEXT_CLUSTER_VERSION}" in chain.run_command("upgrade", "finalize")
        assert build.rename_offer(admin_path, "apple", "Pear") == ""
        assert "Pear" in chain.run_command("offers", "list")
        check_refused_start(cluster, cluster.find_leader())


def test_finalization_is_refused_if_the_operators_file_omits_a_replica(tmp_path):
    build = NextBuild(tmp_path / "build")
    with run_chain(tmp_path / "chain", 3) as chain:
        install_release(chain.cluster, build.get_command("serve"), [0])
        url = chain.admin.config.replica_urls[0]
        DeploymentDirectory(chain.deployment.admin_config_path).update_admin_config(replica_urls=(url, url, url))
        assert "reaches 1 of the 3 replicas" in chain.run_command("upgrade", "finalize", exit_code=1)
        assert chain.admin.get_status().cluster_version == FORMAT_VERSION


def test_single_replica_of_the_previous_release_refuses_a_finalized_log(tmp_path):
    build = NextBuild(tmp_path / "build")
    with run_chain(tmp_path / "chain") as chain:
        assert "already" in chain.run_command("upgrade", "finalize")
        install_release(chain.cluster, build.get_command("serve"), [0])
        chain.run_command("upgrade", "finalize")
        check_refused_start(chain.cluster, 0)
        chain.cluster.command = build.get_command("serve")
        chain.cluster.start_replica(0)
        chain.cluster.wait_until_ready()
        assert chain.admin.get_status().cluster_version == NEXT_CLUSTER_VERSION
