"""A change of the stores' URLs names the stores that are offline."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.address_consequences import OFFLINE_MS
from fedbandit.coordinator.operator_changes.changes import SetGateway, SetStoreUrls
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.state.commands import Tick
from tests.coordinator.harness import InMemoryCoordinator


@pytest.mark.parametrize("change", [SetStoreUrls(("https://new",)), SetStoreUrls(()), SetGateway("west", None)])
def test_offline_store_is_named_and_needs_no_confirmation(change):
    state = (coordinator := InMemoryCoordinator()).state
    coordinator.apply(Tick("replica", 1, state.time_ms, ("a",)))
    assert not list_consequences(state, change)
    state.contacts["a"] = replace(state.contacts["a"], time_ms=state.time_ms - OFFLINE_MS - 1)
    (consequence,) = list_consequences(state, change)
    assert "return: 'a'. " in consequence.message and not consequence.needs_confirmation
