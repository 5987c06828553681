"""After the growth, the first replica's whole machine returns to an earlier image, with its single replica.toml."""

import shutil

import pytest

from fedbandit.admin.health import probe_replicas
from tests.admin.harness import run_chain
from tests.admin.test_growth import add_replicas

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    image_directory = tmp_path_factory.mktemp("image") / "replica-1"
    with run_chain(tmp_path_factory.mktemp("rollback") / "chain") as chain:
        cluster, directory = chain.cluster, chain.directory / "replica-1"
        cluster.pause_replica(0)
        shutil.copytree(directory, image_directory)
        cluster.resume_replica(0)
        add_replicas(chain)
        for index in (1, 2):
            cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        cluster.kill_replica(0)
        shutil.rmtree(directory)
        shutil.move(image_directory, directory)
        cluster.start_replica(0)
        cluster.wait_until_ready()
        yield chain


def test_status_fails_and_names_the_replica(chain):
    assert "replica-1 serves alone" in chain.run_command("status", exit_code=1)


@pytest.mark.xfail(raises=AssertionError, reason="a single replica has no control port on which the others reach it")
def test_replica_does_not_serve(chain):
    assert not probe_replicas(chain.admin)[0].is_available
