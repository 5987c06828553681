"""A print cap through restores that lose offers, raises and stores, counted from the decisions of real clients."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.protocol.clock import DAY_S
from tests.client.harness import START_S
from tests.client.test_caps import CAPPED, Chain, create_enrolment, restore_coordinator
from tests.expected_failures import guard_setup

OFFER = replace(CAPPED, print_cap=30)


def print_quotas(chain):
    for _ in range(2):
        chain.synchronize_stores()
    chain.serve_all(12, eligible_offer_ids=["apple"])
    return chain.print_count


def lose_history(tmp_path, loss):
    """Return a chain that has printed its cap of 30 and then forfeited its caps, and its backup without `loss`."""
    chain = Chain(tmp_path, replace(OFFER, print_cap=10 if loss in ("raise", "retirement") else None))
    coordinator = chain.coordinator
    if chain.offer.has_cap:
        assert print_quotas(chain) == 10
    if loss in ("offer", "retirement", "store"):
        coordinator.apply_change(changes.RetireOffers(("apple",)))
    backup = coordinator.create_backup()
    enrolment = changes.UpsertStores((create_enrolment("late"),))
    if loss == "store":
        coordinator.apply_change(enrolment)
        chain.start_store("late")
    chain.change_offer(print_cap=30, store_ids=("late",) if loss == "store" else ())
    assert print_quotas(chain) == 30
    coordinator.restore_backup(backup)
    coordinator.apply_change(changes.ResumeGrants(coordinator.machine.state.version.epoch, forfeits_caps=True))
    if loss == "store":
        coordinator.apply_change(enrolment)
    return chain, backup


def confirm_caps(chain, **fields):
    chain.coordinator.apply_change(changes.ConfirmCaps(chain.coordinator.machine.state.version.epoch, **fields))


@pytest.mark.parametrize("loss", ["offer", "cap", "raise", "retirement", "store"])
def test_lost_change_that_is_repeated_after_the_forfeit_is_not_granted_again(tmp_path, loss):
    chain, _ = lose_history(tmp_path, loss)
    chain.change_offer()
    assert print_quotas(chain) == 30
    confirm_caps(chain, repeated_offer_ids=("apple",))
    assert print_quotas(chain) == 30
    chain.change_offer(print_cap=33)
    assert print_quotas(chain) == 33


def test_later_dates_do_not_prove_that_an_offer_is_new(tmp_path):
    chain, _ = lose_history(tmp_path, "offer")
    chain.change_offer(start_s=START_S + 7 * DAY_S)
    chain.synchronize_stores(7 * DAY_S)
    assert print_quotas(chain) == 30


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_restore_with_current_settings_keeps_an_earlier_loss_and_its_confirmations(tmp_path, is_confirmed):
    chain, backup = lose_history(tmp_path, "offer")
    chain.synchronize_stores(60.0)
    if is_confirmed:
        chain.change_offer()
        confirm_caps(chain, repeated_offer_ids=("apple",))
    restore_coordinator(chain, backup, keeps_settings=True)
    chain.change_offer(print_cap=33)
    assert print_quotas(chain) == (33 if is_confirmed else 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore serves only the rounds of its backup")
def test_unfetched_quota_from_after_the_backup_is_printed_after_a_restore(tmp_path):
    with guard_setup():
        chain = Chain(tmp_path, replace(OFFER, is_paused=True))
        backup = chain.coordinator.create_backup()
        chain.change_offer(is_paused=False)
        chain.coordinator.grant_quotas()
        restore_coordinator(chain, backup, keeps_settings=True)
        print_count = print_quotas(chain)
    assert print_count == 30
