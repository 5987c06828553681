"""The stored form of the settings."""

import contextlib
import random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import (
    ConfirmNewStores,
    Enrolment,
    RotateStoreTokens,
    SetBudgets,
    SetStoreToken,
    UpdateOffers,
    UpsertStores,
)
from fedbandit.coordinator.restore import settings_file
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings_file import decode_settings, encode_settings, encode_update
from fedbandit.coordinator.restore.settings_mirror import capture_update
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.store_changes import StoreChangeCursor
from fedbandit.protocol.errors import FedbanditError
from fedbandit.server.http import hash_token
from tests.coordinator.harness import InMemoryCoordinator
from tests.coordinator.test_late_settings import draw_change


def normalize_settings(settings):
    """No update deletes the entry of a token that is no longer valid, and nothing reads it."""
    keys = {
        each.hex()
        for account in settings.accounts
        for each in (account.token_hash, account.previous_token_hash)
        if each
    }
    epochs = {key: epoch for key, epoch in settings.write_epochs.get("rotated_token", {}).items() if key in keys}
    write_epochs = settings.write_epochs | {"rotated_token": epochs}
    return replace(settings, contacted_store_ids=sorted(settings.contacted_store_ids), write_epochs=write_epochs)


def decode_content(content):
    return normalize_settings(decode_settings(content, "chain", "the copy"))


def capture_all(state):
    return normalize_settings(capture_settings(state))


@pytest.mark.parametrize("seed", range(20))
def test_appended_updates_decode_to_the_current_settings(monkeypatch, seed):
    monkeypatch.setattr(settings_file, "STORES_PER_FRAME", 2)
    source, coordinator, cursor = random.Random(seed), InMemoryCoordinator(), StoreChangeCursor()
    if seed % 2:
        coordinator.restore_backup(coordinator.create_backup())
    state = coordinator.state
    assert cursor.read_store_ids(state) is None
    content = encode_settings(previous := capture_settings(state), "chain")
    for _ in range(20):
        for _ in range(source.randrange(3)):
            rotation = RotateStoreTokens({source.choice("ab"): source.randbytes(32)})
            coordinator.apply_change(rotation if source.random() < 0.2 else draw_change(source))
            account = source.choice(list(state.accounts.values()))
            tokens = {account.store_id: account.token_hash} if account.token_hash else {}
            coordinator.apply(Tick("replica", 1, state.time_ms, (account.store_id,), first_used_tokens=tokens))
        settings = capture_update(state, cursor.read_store_ids(state) or ())
        content, previous = content + encode_update(settings, previous, "chain"), settings
        assert not cursor.has_changes(state)
        assert decode_content(content) == capture_all(state)


@pytest.mark.parametrize("change", [SetStoreToken("0", None), UpdateOffers(("tea",), is_paused=True)])
def test_update_in_a_restored_chain_does_not_grow_with_the_other_stores(change):
    coordinator, cursor, store_ids = InMemoryCoordinator(), StoreChangeCursor(), tuple(map(str, range(1_000)))
    coordinator.restore_backup(coordinator.create_backup())
    coordinator.apply_change(UpsertStores(tuple(Enrolment(each, "city", bytes(32), 10**9) for each in store_ids)))
    coordinator.apply_change(RotateStoreTokens({each: hash_token(each) for each in store_ids}))
    coordinator.apply_change(SetBudgets(store_ids, 10**8, 0, 100))
    coordinator.apply_change(ConfirmNewStores(store_ids))
    previous = capture_settings(coordinator.state, cursor.read_store_ids(coordinator.state))
    coordinator.apply_change(change)
    settings = capture_update(coordinator.state, cursor.read_store_ids(coordinator.state))
    assert sum(map(len, settings.write_epochs.values())) < 10
    assert len(update := encode_update(settings, previous, "chain")) < 2_000
    assert decode_content(encode_settings(previous, "chain") + update) == capture_all(coordinator.state)


def create_updated_content():
    """Return the content, the size of its first update, and the settings after each of the two."""
    coordinator = InMemoryCoordinator()
    first = capture_settings(coordinator.state)
    coordinator.apply_change(SetStoreToken("a", None))
    content = encode_settings(first, "chain")
    update = encode_update(capture_settings(coordinator.state, ["a"]), first, "chain")
    return content + update, len(content), normalize_settings(first), capture_all(coordinator.state)


def test_truncated_or_damaged_update_is_ignored_unless_it_is_the_first():
    content, first_size, first, second = create_updated_content()
    assert decode_content(content) == second
    for offset in range(len(content)):
        for damaged in (content[:offset], content[:offset] + bytes([content[offset] ^ 4]) + content[offset + 1 :]):
            if offset < first_size:
                with pytest.raises(FedbanditError):
                    decode_content(damaged)
            else:
                assert decode_content(damaged) == first


@given(st.binary(max_size=40))
def test_any_suffix_is_ignored_or_refused(suffix):
    content, _, _, second = create_updated_content()
    assert decode_content(content + suffix) == second
    with contextlib.suppress(FedbanditError):
        decode_content(b"fedbandit settings 2\n" + suffix)
        pytest.fail("arbitrary bytes have decoded")
