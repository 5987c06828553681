"""An offer's grants and caps count although the catalogue, or the whole state, no longer lists it."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state import archiving
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.protocol.errors import InputError
from tests.coordinator.test_archiving import run_pass
from tests.coordinator.test_grant_suspension import confirm_caps, forfeit_after_restore
from tests.coordinator.test_grants import TEA, Chain, restore_after_round

REMOVALS = [
    RetireOffers(("tea",)),
    UpsertOffers((), retires_others=True),
    UpsertOffers((replace(TEA, print_cap=None, redemption_cap=None),)),
    UpsertOffers((replace(TEA, print_cap=10, redemption_cap=10),)),
]


@pytest.mark.parametrize("is_resumed_first", [False, True])
@pytest.mark.parametrize("removal", REMOVALS)
def test_forfeit_counts_a_cap_that_left_the_catalogue_after_the_restore(removal, is_resumed_first):
    chain, _, resumption = restore_after_round()
    if is_resumed_first:
        chain.apply_change(resumption)
    chain.apply_change(removal)
    chain.apply_change(replace(resumption, forfeits_caps=True))
    confirm_caps(chain, includes_later_caps=True)
    chain.upsert_offer(TEA)
    chain.download_quotas()
    chain.grant_quotas()
    assert chain.download_quotas() == [(0, 0)] * 3 and chain.granted_counts == (1_000, 100)


def test_later_caps_do_not_cover_a_repeated_raise_that_was_retired():
    chain, _ = forfeit_after_restore()
    chain.upsert_offer(replace(TEA, print_cap=2_000))
    chain.apply_change(RetireOffers(("tea",)))
    confirm_caps(chain, includes_later_caps=True)
    assert chain.granted_counts == (2_000, 100)


def test_suspended_cap_cannot_be_lowered_through_a_retirement():
    chain, _, _ = restore_after_round()
    chain.apply_change(RetireOffers(("tea",)))
    check_new_change(chain.state, UpsertOffers((TEA,)))
    with pytest.raises(InputError, match="print_cap 1,000 cannot be lowered to 20"):
        check_new_change(chain.state, UpsertOffers((replace(TEA, print_cap=20),)))


@pytest.mark.parametrize("is_restored", [False, True])
def test_grants_of_an_offer_that_is_archived_early_count_for_90_days(monkeypatch, is_restored):
    monkeypatch.setattr(archiving, "MAX_RETIRED_COUNT", 0)
    chain = Chain(replace(TEA, print_cap=None, redemption_cap=None))
    chain.apply_change(RetireOffers(("tea",)))
    run_pass(chain, 1)
    backup = chain.create_backup()
    chain.upsert_offer(TEA)
    chain.download_quotas()
    chain.grant_quotas()
    chain.apply_change(RetireOffers(("tea",)))
    run_pass(chain, 1)
    assert "tea" not in chain.state.offer_numbers
    if is_restored:
        copy = capture_settings(chain.state)
        chain.restore_backup(backup)
        chain.apply(ReportSettings("replica", 1, copy))
    run_pass(chain)
    run_pass(chain, 88)
    assert chain.granted_counts == (800, 80)
    run_pass(chain, 3)
    assert not (chain.state.offer_grants or chain.state.cap_histories or chain.state.offer_archive.grant_expiries_ms)
