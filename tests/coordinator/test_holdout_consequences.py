"""No change makes a holdout's stores print nothing without saying so."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.operator_changes.changes import SetHoldout, UpsertOffers
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.state.commands import Tick
from fedbandit.protocol.catalogue import Offer
from tests.coordinator.harness import InMemoryCoordinator

CAP = UpsertOffers((Offer("tea", print_cap=100),))
FIXED_HOLDOUT = SetHoldout(("a",), ("tea",))


def list_confirmations(client_version, *changes):
    """Return whether each of the last change's consequences for the holdout needs confirmation."""
    coordinator = InMemoryCoordinator()
    state = coordinator.state
    coordinator.apply(Tick("replica", 1, state.time_ms, ("a",)))
    state.contacts["a"] = replace(state.contacts["a"], client_version=client_version)
    for change in changes[:-1]:
        coordinator.apply_change(change)
    return [each.needs_confirmation for each in list_consequences(state, changes[-1]) if "holdout" in each.message]


@pytest.mark.parametrize("changes", [(CAP, FIXED_HOLDOUT), (FIXED_HOLDOUT, CAP)])
@pytest.mark.parametrize(("client_version", "expected"), [("0.4.0", [True]), ("0.5.0", [False]), ("0.10.0", [False])])
def test_cap_on_a_fixed_offer_needs_confirmation_if_a_store_would_print_nothing(changes, client_version, expected):
    assert list_confirmations(client_version, *changes) == expected


@pytest.mark.parametrize(
    ("limit", "is_served"),
    [({"tags": ("bakery",)}, False), ({"store_ids": ("b",)}, False), ({"store_ids": ("a",)}, True)],
)
def test_fixed_offer_that_a_store_of_the_holdout_does_not_serve_is_named(limit, is_served):
    change = UpsertOffers((Offer("tea", **limit),))
    assert list_confirmations("0.5.0", change, FIXED_HOLDOUT) == ([] if is_served else [True])
    assert list_confirmations("0.5.0", FIXED_HOLDOUT, change) == ([] if is_served else [False])


def test_cap_on_another_offer_has_no_consequence():
    assert list_confirmations("0.4.0", CAP, SetHoldout(("a",), ("coffee",))) == []


@pytest.mark.parametrize(("client_version", "expected"), [("0.3.0", [True]), (None, [False]), ("0.4.0", [])])
def test_existing_system_needs_stores_that_know_the_flag(client_version, expected):
    change = SetHoldout(("a",), (), HoldoutDesign(0.0, uses_existing_system=True))
    assert list_confirmations(client_version, change) == expected
