from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from fedbandit.server.deployment import FREE_PORT_RANGE, find_free_ports


def test_unbound_ports_are_not_returned_twice():
    """Without the locks, 400 draws contain a duplicate with a probability above 0.99."""
    with ProcessPoolExecutor(2, get_context("spawn")) as executor:
        ports = set(executor.map(find_free_ports, [1] * 400))
    assert len(ports) == 400
    assert ports <= set(FREE_PORT_RANGE)
