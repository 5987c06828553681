"""The replacement of a replica's log by the genesis of a new epoch."""

import asyncio
import contextlib
import itertools
import os
from unittest import mock

import pytest

from fedbandit.replication.lifecycle import initialize_data_directory, read_log_offline
from tests.replication.cluster import Deployment


@contextlib.contextmanager
def interrupt_call(name, call_index):
    function, indexes = getattr(os, name), itertools.count()

    def call_function(*arguments):
        if next(indexes) == call_index:
            raise KeyboardInterrupt
        return function(*arguments)

    with mock.patch.object(os, name, call_function), contextlib.suppress(KeyboardInterrupt):
        yield


@pytest.mark.parametrize("name", ["fsync", "rename"])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_interruption_leaves_the_previous_log_or_the_new_one(tmp_path, replica_count, name):
    configuration, states = Deployment(tmp_path, replica_count).get_configuration("a"), []
    for index in range(15):
        initialize_data_directory(configuration, b"previous", epoch=2 * index + 1, force=True)
        with interrupt_call(name, index):
            initialize_data_directory(configuration, b"new", epoch=2 * index + 2, force=True)
        states += [snapshot.state for snapshot in asyncio.run(read_log_offline(configuration))]
    assert [state for state, _ in itertools.groupby(states)] == [b"previous", b"new"]
