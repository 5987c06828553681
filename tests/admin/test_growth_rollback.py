"""After the growth, the first replica's whole machine returns to an earlier image, with its single replica.toml."""

import shutil
import socket
from contextlib import suppress

import pytest

from fedbandit.admin.health import probe_replicas
from fedbandit.server.local_cluster import ClusterError
from tests.admin.harness import run_chain
from tests.admin.test_growth import add_replicas
from tests.expected_failures import guard_setup
from tests.waiting import wait_until


def grow_cluster(chain, image_directory):
    """Take an image of the single replica first."""
    chain.cluster.pause_replica(0)
    shutil.copytree(chain.directory / "replica-1", image_directory)
    chain.cluster.resume_replica(0)
    add_replicas(chain)
    for index in (1, 2):
        chain.cluster.start_replica(index)
    chain.run_command("status", "--wait", 120)


@pytest.mark.slow
def test_replica_does_not_serve_until_it_lists_the_others(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        cluster, directory = chain.cluster, chain.directory / "replica-1"
        grow_cluster(chain, tmp_path / "image")
        chain.run_command("offers", "pause", "bread")
        cluster.kill_replica(0)
        grown_text = cluster.config_paths[0].read_text()
        shutil.rmtree(directory)
        shutil.move(tmp_path / "image", directory)
        cluster.start_replica(0)
        wait_until(lambda: "is from before the growth" in (directory / "serve.log").read_text())
        cluster.kill_replica(0)
        cluster.start_replica(0)
        with pytest.raises(ClusterError, match="is from before the growth"):
            cluster.wait_until_ready([0])
        assert not probe_replicas(chain.admin)[0].is_available

        cluster.kill_replica(0)
        cluster.config_paths[0].write_text(grown_text)
        cluster.start_replica(0)
        chain.run_command("status", "--wait", 120)
        assert chain.admin.get_catalogue().offers[1].is_paused


@pytest.mark.slow
def test_status_fails_and_names_the_replica(tmp_path):
    """Another socket has the image's control port, so its peers cannot stop it, as behind a firewall."""
    with run_chain(tmp_path / "chain") as chain:
        cluster, directory = chain.cluster, chain.directory / "replica-1"
        grow_cluster(chain, tmp_path / "image")
        cluster.kill_replica(0)
        shutil.rmtree(directory)
        shutil.move(tmp_path / "image", directory)
        member = cluster.configs[0].replication.local_member
        with socket.create_server((member.host, member.control_port)):
            cluster.start_replica(0)
            cluster.wait_until_ready()
            assert "replica-1 serves alone" in chain.run_command("status", "--wait", 120, exit_code=1)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a request from a peer stops the single replica")
def test_image_from_before_the_growth_does_not_serve_while_its_peers_are_down(tmp_path):
    with guard_setup(), run_chain(tmp_path / "chain") as chain:
        cluster, directory = chain.cluster, chain.directory / "replica-1"
        grow_cluster(chain, tmp_path / "image")
        for index in range(3):
            cluster.kill_replica(index)
        shutil.rmtree(directory)
        shutil.move(tmp_path / "image", directory)
        cluster.start_replica(0)
        with suppress(ClusterError):
            cluster.wait_until_ready([0])
        is_available = probe_replicas(chain.admin)[0].is_available
    assert not is_available


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a store's later witness reveals the rollback")
def test_single_replica_on_an_old_disk_does_not_undo_a_pause(tmp_path):
    with guard_setup(), run_chain(tmp_path / "chain") as chain:
        cluster, directory = chain.cluster, chain.directory / "replica-1"
        cluster.stop_replica(0)
        shutil.copytree(directory, tmp_path / "image")
        cluster.start_replica(0)
        cluster.wait_until_ready()
        chain.run_command("offers", "pause", "bread")
        cluster.stop_replica(0)
        shutil.rmtree(directory)
        shutil.move(tmp_path / "image", directory)
        cluster.start_replica(0)
        with suppress(ClusterError):
            cluster.wait_until_ready()
        offers = chain.admin.get_catalogue().offers if probe_replicas(chain.admin)[0].is_available else ()
    assert "bread" not in [offer.offer_id for offer in offers if not offer.is_paused]
