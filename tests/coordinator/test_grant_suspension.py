"""The offers that get no grants after a restore, and the operator's confirmations."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.caps.report import build_caps_report
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import ConfirmCaps, UpsertOffers
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings_file import decode_settings, encode_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.quotas import QuotaCursor
from tests.coordinator.test_grant_recipients import restore_again
from tests.coordinator.test_grants import TEA, Chain, restore_after_round

COFFEE = replace(TEA, offer_id="coffee")


def forfeit_after_restore():
    chain, _, resumption = restore_after_round()
    chain.apply_change(replace(resumption, forfeits_caps=True))
    return chain, resumption


def confirm_caps(chain, **fields):
    change = ConfirmCaps(build_caps_report(chain.state).loss_epoch, **fields)
    check_new_change(chain.state, change)
    return chain.apply_change(change)


def grant_coffee(chain, offer=COFFEE):
    chain.upsert_offer(offer)
    chain.download_quotas()
    chain.grant_quotas()
    return chain.state.offer_grants.get("coffee", (0,))[0]


def test_new_offer_can_be_confirmed_while_the_others_wait_and_survives_their_forfeit():
    chain, _, resumption = restore_after_round()
    assert grant_coffee(chain) == 0
    assert build_caps_report(chain.state).waiting_offer_ids == ["tea", "coffee"]
    confirm_caps(chain, new_offer_ids=("coffee",))
    assert grant_coffee(chain) == 800 and "tea" not in chain.state.offer_grants
    assert build_caps_report(chain.state).waiting_offer_ids == ["tea"]
    chain.apply_change(replace(resumption, forfeits_caps=True))
    assert (chain.granted_counts[0], grant_coffee(chain)) == (1_000, 800)
    assert not build_caps_report(chain.state).waiting_offer_ids


def test_ended_offer_does_not_wait():
    chain, _, _ = restore_after_round()
    chain.advance_time(9 * DAY_S)
    assert not build_caps_report(chain.state).waiting_offer_ids


def test_later_caps_are_confirmed_only_once_no_offer_waits():
    chain, _ = forfeit_after_restore()
    chain.upsert_offer(replace(TEA, print_cap=2_000))
    with pytest.raises(InputError, match="'tea' waits for grants"):
        confirm_caps(chain, includes_later_caps=True)
    confirm_caps(chain, repeated_offer_ids=("tea",), includes_later_caps=True)
    assert (grant_coffee(chain), chain.granted_counts[0]) == (800, 2_000)
    settings = decode_settings(encode_settings(capture_settings(chain.state), "cluster"), "cluster", "copy")
    for copy in (settings, decode_state(encode_state(chain.state))):
        assert copy.cap_confirmations == chain.state.cap_confirmations


def test_later_caps_do_not_cover_a_repeated_offer_that_has_ended_and_can_be_extended():
    chain, _ = forfeit_after_restore()
    chain.upsert_offer(COFFEE)
    chain.advance_time(9 * DAY_S)
    with pytest.raises(InputError, match=r"\['coffee'\] have ended without a confirmation"):
        confirm_caps(chain, includes_later_caps=True)
    confirm_caps(chain, repeated_offer_ids=("coffee",), includes_later_caps=True)
    assert grant_coffee(chain, replace(COFFEE, end_s=None)) == COFFEE.print_cap
    assert chain.state.quotas.round_count == 0


@pytest.mark.parametrize("fields", [{"new_offer_ids": ("coffee",)}, {"includes_later_caps": True}])
def test_confirmation_says_nothing_about_a_later_restore(fields):
    chain, resumption = forfeit_after_restore()
    chain.upsert_offer(COFFEE if "new_offer_ids" in fields else TEA)
    chain.apply_change(restore_again(chain, chain.create_backup()))
    confirm_caps(chain, **fields)
    chain.download_quota("a", cursor=QuotaCursor(resumption.epoch, 1))
    assert grant_coffee(chain) == 0
    with pytest.raises(InputError, match=f"loss_epoch is {resumption.epoch}; expected"):
        check_new_change(chain.state, ConfirmCaps(resumption.epoch, ("coffee",)))


def test_round_that_was_planned_before_a_suspension_is_not_applied():
    chain, _, resumption = restore_after_round()
    chain.apply_change(resumption)
    chain.download_quota("b")
    (planned,) = chain.plan_commands()
    chain.download_quota("a", cursor=QuotaCursor(1, 1))
    chain.apply(planned)
    assert not chain.state.offer_grants


def test_invalid_confirmations_are_refused():
    with pytest.raises(InputError, match="nothing to confirm"):
        confirm_caps(Chain(), new_offer_ids=("tea",))
    chain, _, _ = restore_after_round()
    with pytest.raises(InputError, match="only after `fedbandit offers resume-caps`"):
        confirm_caps(chain, includes_later_caps=True)
    with pytest.raises(InputError, match="'tea' is named as both"):
        confirm_caps(chain, new_offer_ids=("tea",), repeated_offer_ids=("tea",))
    assert confirm_caps(chain, new_offer_ids=("tee",)) == "offer_id 'tee' is unknown"


@pytest.mark.parametrize("name", ["print_cap", "redemption_cap"])
def test_cap_cannot_be_lowered_until_the_earlier_grants_are_known(name):
    chain, copy, resumption = restore_after_round()
    lowering = UpsertOffers((replace(TEA, **{name: getattr(TEA, name) - 1}),))
    with pytest.raises(InputError, match=f"'tea': {name} .* cannot be lowered .* resume-caps"):
        check_new_change(chain.state, lowering)
    check_new_change(chain.state, UpsertOffers((replace(TEA, **{name: 5_000}),)))
    chain.apply(ReportSettings("replica", 1, copy))
    chain.apply_change(resumption)
    check_new_change(chain.state, lowering)
