import pytest

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import (
    ChangeSummary,
    Enrolment,
    RotateStoreTokens,
    SetStoreToken,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.uploads import authenticate_store
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.limits import MAX_SEGMENT_COUNT
from fedbandit.server.http import hash_token
from tests.coordinator.harness import BUDGET, InMemoryCoordinator, seal_increment

NEW_STORE = Enrolment("d", "coast", hash_token("d"), BUDGET)


@pytest.fixture
def coordinator():
    coordinator = InMemoryCoordinator()
    coordinator.exchange(seal_increment("a", 1))
    return coordinator


def get_offers(coordinator):
    return {offer.offer_id: offer for offer in coordinator.state.catalogue.offers}


def test_upsert_is_repeatable_and_keeps_the_ledger(coordinator):
    change = UpsertStores((NEW_STORE, Enrolment("a", "coast", None, None), Enrolment("b", "city", None, BUDGET)))
    assert coordinator.apply_change(change) == ChangeSummary(added_count=1, updated_count=1, unchanged_count=1)
    assert coordinator.apply_change(change) == ChangeSummary(unchanged_count=3)
    assert coordinator.download("a").ledger.lifetime_cost == 100


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        (UpsertStores((NEW_STORE, NEW_STORE)), "'d' appears 2 times"),
        (UpsertStores((NEW_STORE, Enrolment("e", "city", None, None))), "'e' is new"),
        (
            UpsertStores(tuple(Enrolment(f"s{i}", f"g{i}", bytes(32), 1) for i in range(MAX_SEGMENT_COUNT))),
            "258 segments",
        ),
        (UpsertOffers((Offer("x"), Offer("x"))), "'x' appears 2 times"),
        (changes.UpdateOffers(("tea", "x"), is_paused=True), "'x' is unknown"),
        (changes.RetireOffers(("tea", "x")), "'x' is unknown"),
        (changes.SetExcluded("x", True), "'x' is unknown"),
        (changes.SetCampaign(5, 5), "not after"),
    ],
)
def test_invalid_change_changes_nothing(coordinator, change, expected_message):
    state = coordinator.state
    before = dict(state.accounts), list(state.segments), state.catalogue, dict(state.offer_numbers)
    assert expected_message in coordinator.apply_change(change)
    assert (state.accounts, list(state.segments), state.catalogue, state.offer_numbers) == before


def test_repeated_command_id_does_not_undo_a_later_change(coordinator):
    pause = changes.UpdateOffers(("tea",), is_paused=True)
    first_summary = coordinator.apply_change(pause, "pause")
    coordinator.apply_change(changes.UpdateOffers(("tea",), is_paused=False, value=2.5))
    assert coordinator.apply_change(pause, "pause") == first_summary
    assert get_offers(coordinator)["tea"] == Offer("tea", value=2.5)


def test_offer_numbers_survive_retirement(coordinator):
    summary = coordinator.apply_change(UpsertOffers((Offer("cocoa"), Offer("juice")), retires_others=True))
    assert summary == ChangeSummary(added_count=1, retired_count=2, unchanged_count=1)
    coordinator.apply_change(UpsertOffers((Offer("coffee", number=9),)))
    numbers = {offer_id: offer.number for offer_id, offer in get_offers(coordinator).items()}
    assert numbers == {"coffee": 1, "cocoa": 2, "juice": 3}


def test_rotated_admin_token_is_refused_when_applied(coordinator):
    coordinator.apply_change(changes.SetAdminToken(hash_token("rotated")))
    assert coordinator.apply_change(changes.SetExcluded("a", True)) is None
    assert not coordinator.state.accounts["a"].is_excluded


def test_previous_token_ends_with_its_first_use_or_a_revocation():
    def rotate_tokens(token):
        coordinator.apply_change(RotateStoreTokens(dict.fromkeys("ab", hash_token(token))))

    def report_use(token):
        coordinator.apply(Tick("replica", 1, 0, first_used_tokens={"a": hash_token(token)}))

    def list_valid_tokens(store_id):
        tokens = (store_id, "first", "second")
        return [token for token in tokens if authenticate_store(coordinator.state, store_id, hash_token(token))]

    coordinator = InMemoryCoordinator()
    rotate_tokens("first")
    rotate_tokens("second")
    report_use("first")
    coordinator.restore_backup(coordinator.create_backup())
    assert list_valid_tokens("a") == ["a", "second"]
    report_use("second")
    coordinator.apply_change(SetStoreToken("b", None))
    rotate_tokens("second")
    assert (list_valid_tokens("a"), list_valid_tokens("b")) == (["second"], [])
