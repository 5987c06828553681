"""How `store.follow` treats a watch that etcd restarts when it installs the leader's database."""

import asyncio
from types import SimpleNamespace

import pytest
from aetcd import rpc
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.replication.checksums import DamagedDataError, add_checksum
from fedbandit.replication.etcd import store
from fedbandit.replication.log import read_until

LAST_VERSION = 9


def create_response(versions):
    """The entry with version `n` is at position `2 * n`."""
    events = [{"kv": {"version": item, "mod_revision": 2 * item, "value": add_checksum(b"")}} for item in versions]
    return rpc.WatchResponse(header={"revision": 2 * LAST_VERSION}, events=events)


def follow_responses(*responses):
    """Return the positions of the entries after the first, which the cursor has passed."""
    remaining = iter(responses)

    async def read_response():
        return next(remaining)

    client = SimpleNamespace(watch=lambda *_: SimpleNamespace(read=read_response, close=lambda: None))
    items = asyncio.run(read_until(store.follow(client, store.Cursor(2, 1)), 2 * LAST_VERSION))
    return [item.position for item in items]


@given(st.lists(st.integers(2, LAST_VERSION)))
def test_repeated_events_are_delivered_once(end_versions):
    responses = [create_response(range(2, end + 1)) for end in [*end_versions, LAST_VERSION]]
    assert follow_responses(*responses) == list(range(4, 2 * LAST_VERSION + 1, 2))


@pytest.mark.parametrize("compact_revision", [4, 8])
def test_compaction_of_delivered_entries_is_no_damage(compact_revision):
    cancellation = rpc.WatchResponse(canceled=True, compact_revision=compact_revision)
    responses = create_response([2, 3, 4]), cancellation, create_response(range(5, LAST_VERSION + 1))
    assert follow_responses(*responses) == list(range(4, 2 * LAST_VERSION + 1, 2))


@pytest.mark.parametrize(("field", "value"), [("version", 1), ("version", 4), ("mod_revision", 3)])
def test_new_entry_with_a_wrong_version_or_revision_is_damage(field, value):
    response = create_response(range(2, LAST_VERSION + 1))
    setattr(response.events[1].kv, field, value)
    with pytest.raises(DamagedDataError, match="after position 4"):
        follow_responses(response)
