import contextlib
import os

import pytest

from fedbandit.server.overload import (
    BACKLOG,
    MAX_BUSY_CONNECTION_COUNT,
    OVERLOAD_BACKLOG,
    SAMPLED_DESCRIPTORS,
    choose_backlog,
    estimate_descriptor_count,
)


@pytest.mark.parametrize(
    ("cpu_fraction", "connection_count", "expected_backlog"),
    [
        (1.0, MAX_BUSY_CONNECTION_COUNT + 1, OVERLOAD_BACKLOG),
        (1.0, MAX_BUSY_CONNECTION_COUNT, BACKLOG),
        (0.01, 10 * MAX_BUSY_CONNECTION_COUNT, BACKLOG),
    ],
    ids=["overloaded", "busy", "stalled-connections"],
)
def test_backlog_is_short_only_when_busy_with_many_connections(cpu_fraction, connection_count, expected_backlog):
    assert choose_backlog(cpu_fraction, connection_count) == expected_backlog


def test_descriptor_estimate_follows_the_open_files():
    initial_count = estimate_descriptor_count()
    with contextlib.ExitStack() as stack:
        for _ in range(640):
            stack.enter_context(open(os.devnull))
        assert estimate_descriptor_count() - initial_count == pytest.approx(640, abs=2 * SAMPLED_DESCRIPTORS.step)
