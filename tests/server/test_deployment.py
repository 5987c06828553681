import secrets
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from msgspec.structs import replace

from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import FREE_PORT_RANGE, find_free_ports
from tests.coordinator.live import create_test_deployment


def test_unbound_ports_are_not_returned_twice():
    """Without the locks, 400 draws contain a duplicate with a probability above 0.99."""
    with ProcessPoolExecutor(2, get_context("spawn")) as executor:
        ports = set(executor.map(find_free_ports, [1] * 400))
    assert len(ports) == 400
    assert ports <= set(FREE_PORT_RANGE)


def test_default_worker_count_follows_the_cpu_quota(tmp_path, monkeypatch):
    config = load_replica_config(create_test_deployment(tmp_path).replica_config_paths[0])
    monkeypatch.setattr("os.sched_getaffinity", lambda pid: range(64))
    monkeypatch.setattr("fedbandit.server.config.count_available_cores", lambda: 2.5)
    assert replace(config, worker_count=None).get_worker_count() == 2


def test_free_ports_exclude_those_that_browsers_refuse(monkeypatch):
    candidates = iter([6_565, 6_000])
    choose = secrets.choice
    monkeypatch.setattr(secrets, "choice", lambda ports: next(candidates, None) or choose(ports))
    assert find_free_ports(3) not in (6_565, 6_000)
