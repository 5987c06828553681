"""A log of 0.2.0 to 0.4.0 replays to the state that its release reached, with restores and refused commands too."""

import lzma
from collections import defaultdict
from pathlib import Path

import msgspec
import pytest

from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from tests.compatibility.state_description import describe_state, remove_new_fields


def load_logs(version):
    return msgspec.msgpack.decode(lzma.decompress(Path(__file__).with_name(f"logs-{version}.msgpack.xz").read_bytes()))


def group_logs():
    """Return the logs by a name: their index for 0.2.0, and the test that wrote them for later releases."""
    groups = defaultdict(list)
    for index, log in enumerate(load_logs("0.2.0")):
        groups[f"0.2.0-{index}"].append(log | {"batches": [(*batch, 3) for batch in log["batches"]]})
    for version in ("0.3.0", "0.4.0"):
        for log in load_logs(version):
            groups[f"{version}-{log['name']}"].append(log)
    return groups


LOGS = group_logs()
UNSAVED_NAMES = {"changed_store_ids"}
"""A snapshot omits them, and only this replay passes through snapshots."""


@pytest.mark.parametrize("group_name", LOGS)
def test_released_log_replays_to_the_released_state(group_name):
    for log in LOGS[group_name]:
        machine = CoordinatorMachine(decode_state(log["genesis"]))
        for position, encoded_commands, format_version in log["batches"]:
            machine.apply_batch(position, encoded_commands, format_version)
            if position % 50 == 0:
                machine = CoordinatorMachine(decode_state(encode_state(machine.state)))
        state = machine.state
        contacts = {} if group_name.startswith("0.4.0") else state.contacts
        for (
            store_id,
            contact,
        ) in contacts.items():  # Since 0.4.0, a change of the offers does not clear each store's tag.
            state.contacts[store_id] = msgspec.structs.replace(contact, catalogue_tag=state.get_catalogue_tag(store_id))
        actual = remove_new_fields(describe_state(machine.state, view_rows), log["state"])
        for name, expected in log["state"].items():
            assert name in UNSAVED_NAMES or actual[name] == expected, name
