"""A log of release 0.2.0 replays to the state that the release reached, also where it holds refused commands."""

import lzma
from pathlib import Path

import msgspec
import pytest

from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from tests.compatibility.state_description import describe_state

EPOCHS = msgspec.msgpack.decode(lzma.decompress(Path(__file__).with_name("logs-0.2.0.msgpack.xz").read_bytes()))


def is_struct(values):
    """A struct, unlike a collection, has `values` of several types."""
    return len(set(map(type, values))) > 1


def remove_new_fields(value, released):
    """A later release may append fields to a struct. Collections, such as the accounts, must keep their size."""
    if isinstance(value, dict) and isinstance(released, dict):
        keys = value.keys() & released.keys() if is_struct(value.values()) else value
        return {key: remove_new_fields(value[key], released.get(key)) for key in keys}
    if isinstance(value, list) and isinstance(released, list) and (len(value) == len(released) or is_struct(value)):
        return list(map(remove_new_fields, value, released))
    return value


@pytest.mark.parametrize("index", range(len(EPOCHS)))
def test_released_log_replays_to_the_released_state(index):
    epoch = EPOCHS[index]
    machine = CoordinatorMachine(decode_state(epoch["genesis"]))
    for position, encoded_commands in epoch["batches"]:
        machine.apply_batch(position, encoded_commands)
        if position % 50 == 0:
            machine = CoordinatorMachine(decode_state(encode_state(machine.state)))
    actual = remove_new_fields(describe_state(machine.state, view_rows), epoch["state"])
    for name, expected in epoch["state"].items():
        assert actual[name] == expected, name
