"""A command with a field or a tag of a later release is never applied in part."""

import copy

import msgspec
import pytest

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import (
    ApplyChange,
    EstimationBasis,
    PublishEstimates,
    ReportSettings,
    SegmentEstimates,
    Tick,
)
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.replication.state_machine import FORMAT_VERSION
from tests.coordinator.harness import ADMIN_HASH, InMemoryCoordinator


def list_struct_paths(value, encoded, path=()):
    """Yield the path in `encoded` of each struct in `value`, with the struct."""
    if isinstance(value, msgspec.Struct):
        yield path, value
        config = value.__struct_config__
        for index, field in enumerate(msgspec.structs.fields(value), config.tag is not None):
            key = index if config.array_like else field.encode_name
            if key in (range(len(encoded)) if config.array_like else encoded):
                yield from list_struct_paths(getattr(value, field.name), encoded[key], (*path, key))
    elif isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from list_struct_paths(item, encoded[key], (*path, key))


def test_unknown_field_of_any_struct_stops_the_whole_batch():
    coordinator = InMemoryCoordinator()
    commands = [
        Tick("replica", 1, coordinator.state.time_ms + 1),
        ApplyChange("id", ADMIN_HASH, changes.UpsertOffers((Offer("jam"),))),
        ReportSettings("replica", 1, capture_settings(coordinator.state)),
    ]
    before, encoded, names = coordinator.create_backup(), msgspec.msgpack.decode(encode_message(commands)), set()
    for path, struct in list_struct_paths(commands, encoded):
        target = batch = copy.deepcopy(encoded)
        for key in path:
            target = target[key]
        if isinstance(target, dict):
            target["later"] = 1
        else:
            target[:] = [*target[: struct.__struct_config__.tag is not None], *msgspec.structs.astuple(struct), 1]
        with pytest.raises(ProtocolError, match="cannot apply whole"):
            coordinator.machine.apply_batch(99, encode_message(batch))
        names.add(type(struct).__name__)
    assert {"Tick", "Offer", "Account", "Settings"} <= names and coordinator.create_backup() == before


def test_unknown_field_of_a_dataclass_stops_the_whole_batch():
    command = PublishEstimates(0, EstimationBasis(), (SegmentEstimates("city", b""),))
    batch = msgspec.msgpack.decode(encode_message([command]))
    batch[0][3][0][2]["later"] = 1
    with pytest.raises(ProtocolError, match="CohortRule has the unknown field 'later'"):
        InMemoryCoordinator().apply(*batch)


def test_unknown_tag_stops_the_whole_batch():
    coordinator = InMemoryCoordinator()
    before = coordinator.create_backup()
    with pytest.raises(ProtocolError, match="install the release"):
        coordinator.apply(Tick("replica", 1, coordinator.state.time_ms + 1), [9_999])
    assert coordinator.create_backup() == before


def test_command_without_its_optional_fields_applies():
    coordinator = InMemoryCoordinator()
    expected_ms = coordinator.state.time_ms + 1
    coordinator.apply([Tick.__struct_config__.tag, "replica", 1, expected_ms])
    assert coordinator.state.time_ms == expected_ms


def test_replica_refuses_to_finalize_a_version_that_it_lacks():
    with pytest.raises(InputError, match=f"this replica supports {FORMAT_VERSION}"):
        check_new_change(InMemoryCoordinator().state, changes.FinalizeUpgrade(FORMAT_VERSION + 1))
