"""What the audit trail records, omits and retains."""

import asyncio
import base64
import dataclasses
import random
from typing import get_args

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.audit import differences, reports, trail
from fedbandit.coordinator.audit.differences import REDACTED, Difference, Origin
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.operator_commands import Plan
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings_file import decode_settings, encode_settings, encode_update
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.protocol import limits
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.refusals import RefusedError
from fedbandit.server.http import hash_token
from tests.console.harness import add_user, list_entries, submit_change
from tests.coordinator.harness import ADMIN_HASH, START_S, InMemoryCoordinator
from tests.coordinator.test_restore_histories import draw_change

ORIGIN = Origin(changes.ChangePosition(1, 1), "id", "eda", "api")


def describe_last_change(coordinator):
    return list(map(reports.describe_difference, list_entries(coordinator.state)[-1].differences))


def select_entries(coordinator, **filters):
    return asyncio.run(reports.select_entries(coordinator.state.audit_trail, reports.AuditQuery(**filters)))


def test_entry_has_the_user_the_time_and_both_values():
    coordinator = InMemoryCoordinator()
    add_user(coordinator, "eda", "editor")
    assert describe_last_change(coordinator) == ["user eda added: role editor, token_hash (secret)"]
    coordinator.advance_time(60)
    offers = (Offer("tea", value=2.5, end_s=2e9), Offer("cocoa"), Offer("juice", name="Juice"))
    submit_change(coordinator, changes.UpsertOffers(offers, retires_others=True), "eda", interface="page")
    entry = list_entries(coordinator.state)[-1]
    assert (entry.user, entry.time_s, entry.interface, entry.action) == ("eda", START_S + 60, "page", "upsert_offers")
    assert describe_last_change(coordinator) == [
        "offer tea: value 1.0 -> 2.5, end_s none -> 2033-05-18T03:33:20Z",
        "offer coffee removed: value 1.0",
        "offer juice added: name Juice, value 1.0",
    ]
    submit_change(coordinator, changes.SetStoreToken("a", None))
    assert describe_last_change(coordinator) == ["store a: token_hash (secret) -> none"]
    submit_change(coordinator, changes.SetExcluded("a", False))
    assert describe_last_change(coordinator) == ["request: store_id a, is_excluded false"]


def test_only_a_change_that_takes_effect_is_recorded_and_only_once():
    coordinator = InMemoryCoordinator()
    base, change = coordinator.state.change_position, changes.UpdateOffers(("tea",), value=2.0)
    coordinator.apply(*[ApplyChange("first", ADMIN_HASH, change)] * 2)
    coordinator.apply(ApplyChange("conflict", ADMIN_HASH, change, base_position=base))
    coordinator.apply(ApplyChange("invalid", ADMIN_HASH, changes.RetireOffers(("unknown",))))
    with pytest.raises(RefusedError):
        submit_change(coordinator, change, "stranger")
    assert [entry.command_id for entry in coordinator.state.audit_trail] == ["first"]


def test_log_of_an_earlier_release_adds_no_entry():
    coordinator = InMemoryCoordinator()
    coordinator.machine.apply_batch(
        1, encode_message([ApplyChange("id", ADMIN_HASH, changes.RetireOffers(("tea",)))]), 4
    )
    assert (len(coordinator.state.catalogue.offers), coordinator.state.audit_trail) == (2, ())


def test_every_field_of_a_plan_has_an_old_value():
    state = InMemoryCoordinator().state
    names = {field.name for field in dataclasses.fields(Plan)} - {"summary", "aggregator_keys"}
    assert names <= set(state.__struct_fields__), "give each field of Plan the name of the state's field"


def test_new_kind_of_change_is_recorded_without_its_secrets():
    class Printer(msgspec.Struct):
        host: str
        digest: bytes
        api_token: str

    @dataclasses.dataclass
    class NewPlan:
        accounts: tuple
        printers: dict

    state_type = dataclasses.make_dataclass("State", ["time_ms", "log_format_version", "printers"])
    state = state_type(0, 6, {"p": Printer("a", b"1", "x")})
    plan = NewPlan((), {"p": Printer("b", b"2", "y")})
    entry = reports.convert_entry(differences.build_entry(state, changes.RevokePreviousTokens(), plan, ORIGIN))
    secrets = {"digest": REDACTED, "api_token": REDACTED}
    assert entry.differences == [Difference("printer", "p", {"host": "a", **secrets}, {"host": "b", **secrets})]


@pytest.mark.parametrize("seed", range(5))
def test_random_changes_are_recorded_one_to_one_and_without_a_hash(seed):
    coordinator, source, token_hashes = InMemoryCoordinator(), random.Random(seed), set()
    for index in range(300):
        state, old = coordinator.state, capture_settings(coordinator.state)
        coordinator.apply(ApplyChange(str(index), state.admin_token_hash, draw_change(source), True))
        token_hashes |= {state.admin_token_hash, *(each.token_hash for each in state.accounts.values())} - {None}
        if str(index) in state.change_receipts:
            entry = reports.convert_entry(state.audit_trail[-1])
            changed_ids = {each.store_id for each in set(state.accounts.values()) - set(old.accounts)}
            assert {each.id for each in entry.differences if each.kind == "store"} == changed_ids
            changed_ids = {each.offer_id for each in set(state.catalogue.offers) ^ set(old.catalogue.offers)}
            assert {each.id for each in entry.differences if each.kind == "offer"} == changed_ids
    assert [entry.command_id for entry in state.audit_trail] == list(state.change_receipts)
    assert len({entry.action for entry in state.audit_trail}) > len(get_args(changes.Change)) / 2
    content = encode_message(state.audit_trail)
    assert not any(
        form in content for each in token_hashes for form in (each, base64.b64encode(each), each.hex().encode())
    )


def test_largest_change_of_stores_lists_the_first_and_counts_the_others():
    coordinator, store_count = InMemoryCoordinator(), limits.MAX_STORES_PER_CHANGE
    stores = (changes.Enrolment(f"s{index}", "city", hash_token(f"s{index}"), 10**9) for index in range(store_count))
    submit_change(coordinator, changes.UpsertStores(tuple(stores)))
    (entry,) = list_entries(coordinator.state)
    assert (len(entry.differences), entry.omitted_count) == (1_000, store_count - 1_000)
    assert len(encode_message(coordinator.state.audit_trail)) < 200_000


def test_retention_drops_old_details_and_then_old_entries(monkeypatch):
    monkeypatch.setattr(trail, "MAX_ENTRY_COUNT", 6)
    monkeypatch.setattr(trail, "MAX_OVERFLOW_BYTES", 5_000)
    coordinator = InMemoryCoordinator()
    previous = capture_settings(coordinator.state)
    content = encode_settings(previous, "id")
    for value in range(1, 10):
        offers = tuple(Offer(f"offer-{index}", value=value) for index in range(1 if value == 9 else 40))
        submit_change(coordinator, changes.UpsertOffers(offers))
        content += encode_update(settings := capture_settings(coordinator.state), previous, "id")
        previous = settings
    entries = list_entries(coordinator.state)
    assert [entry.differences[0].new["value"] for entry in entries] == [4, 5, 6, 7, 8, 9]
    assert [bool(entry.omitted_count) for entry in entries] == [True, True, True, False, False, False]
    assert {len(entry.differences) + entry.omitted_count for entry in entries[:-1]} == {40}
    assert decode_settings(content, "id", "the copy").audit_trail == coordinator.state.audit_trail
    assert len(content) < 2 * len(encode_settings(previous, "id")) + 9 * 6_000


def test_filters_select_entries():
    coordinator = InMemoryCoordinator()
    add_user(coordinator, "eda", "editor")
    for offer_id in ("tea", "coffee", "tea"):
        coordinator.advance_time(100)
        submit_change(coordinator, changes.UpdateOffers((offer_id,), value=coordinator.time_s), "eda")
    expected_numbers = [
        ({}, [4, 5, 6, 7]),
        ({"user": "(admin token)"}, [4]),
        ({"action": "update_offers", "limit": 2}, [6, 7]),
        ({"id": "tea"}, [5, 7]),
        ({"id": "te"}, []),
        ({"start_s": START_S + 100, "end_s": START_S + 300}, [5, 6]),
        ({"before_epoch": 1, "before_number": 6}, [4, 5]),
    ]
    for filters, expected in expected_numbers:
        assert [entry.number for entry in select_entries(coordinator, **filters)] == expected, filters


@given(name=st.text(max_size=30) | st.just('","id":"tea","old":'), offer_id=st.text('ab"\\,\u2028\x85', min_size=1))
def test_any_text_stays_text(name, offer_id):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(changes.UpsertOffers((Offer(offer_id[:64], name=f"x{name}"),)))
    (entry,) = select_entries(coordinator, id=offer_id[:64])
    assert reports.convert_entry(entry, offer_id[:64]).differences[0].new["name"] == f"x{name}"
    assert not select_entries(coordinator, id="tea")
