"""Which stores share a tranche, and which changes would leave an offer without any."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings, Tick
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.quotas import QuotaCursor
from tests.coordinator.harness import START_S
from tests.coordinator.test_grants import TEA, Chain, restore_after_round

UNDATED = Offer("tea", print_cap=900)
WEEK_S = 7 * DAY_S


def list_print_quotas(chain):
    return [prints for prints, _ in chain.download_quotas()]


@pytest.mark.parametrize(("closed_s", "online_ids"), [(2.6 * DAY_S, "ab"), (4 * DAY_S, "a"), (40 * DAY_S, "")])
def test_stores_that_close_together_keep_their_part(closed_s, online_ids):
    chain = Chain(replace(UNDATED, is_paused=True))
    chain.download_quotas()
    chain.advance_time(closed_s)
    for store_id in online_ids:
        chain.download_quota(store_id)
    chain.upsert_offer(UNDATED)
    chain.grant_quotas()
    chain.download_quota("a")
    chain.grant_quotas()
    assert list_print_quotas(chain) == [300, 300, 300]


def test_majority_that_stays_silent_for_weeks_gets_nothing():
    chain = Chain(replace(UNDATED, is_paused=True))
    chain.download_quotas()
    chain.advance_time(3 * WEEK_S)
    chain.download_quota("a")
    chain.upsert_offer(UNDATED)
    chain.grant_quotas()
    assert list_print_quotas(chain) == [900, 0, 0]


def test_first_store_does_not_get_the_whole_cap_after_the_end_of_the_campaign():
    chain = Chain(UNDATED)
    chain.apply_change(changes.SetCampaign(START_S, START_S + DAY_S, False))
    chain.advance_time(2 * DAY_S)
    for store_id in "abc":
        chain.download_quota(store_id)
        chain.grant_quotas()
    assert list_print_quotas(chain) == [300, 300, 300]


def test_first_store_after_a_restore_does_not_get_the_whole_last_tranche():
    chain, copy, resumption = restore_after_round()
    chain.apply(ReportSettings("replica", 1, copy))
    chain.advance_time(4 * DAY_S)
    chain.apply_change(resumption)
    chain.download_quota("a")
    chain.grant_quotas()
    chain.advance_time(8 * HOUR_S)
    assert all(66 <= count <= 67 for count in list_print_quotas(chain))


@pytest.mark.parametrize(
    ("fixed_offer", "expected_counts"),
    [
        (UNDATED, [300, 300, 300]),
        (Offer("coffee"), [450, 450, 0]),
        (Offer("coffee", end_s=START_S + DAY_S), [300, 300, 300]),
        (Offer("coffee", store_ids=("a",)), [300, 300, 300]),
    ],
)
def test_holdout_gets_a_quota_only_if_it_can_serve_the_offer(fixed_offer, expected_counts):
    chain = Chain(UNDATED)
    chain.upsert_offer(fixed_offer)
    chain.apply_change(changes.SetHoldout(("c",), (fixed_offer.offer_id,)))
    chain.download_quotas()
    chain.grant_quotas()
    assert list_print_quotas(chain) == expected_counts


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize("names", [("start_s", "end_s"), ("local_start_s", "local_end_s")])
def test_later_period_with_a_cap_that_is_wholly_granted_is_refused(names, is_retired):
    def create_offer(start_week, end_week, **fields):
        times_s = START_S + start_week * WEEK_S, START_S + end_week * WEEK_S
        return replace(UNDATED, **dict(zip(names, times_s, strict=True)), **fields)

    def check_offer(offer):
        check_new_change(chain.state, changes.UpsertOffers((offer,)))

    chain = Chain(create_offer(0, 1))
    for duration_s in (0, 6 * DAY_S):
        check_offer(create_offer(1, 2))
        chain.advance_time(duration_s)
        chain.download_quotas()
        chain.grant_quotas()
    if is_retired:
        chain.apply_change(changes.RetireOffers(("tea",)))
    for offer in (create_offer(0, 1), create_offer(0, 2), create_offer(1, 2, print_cap=1_800)):
        check_offer(offer)
    with pytest.raises(InputError, match=r"'tea': its print_cap of 900 .* new offer_id"):
        check_offer(create_offer(1, 2))


def restore_again(chain, backup):
    copy = capture_settings(chain.state)
    chain.restore_backup(backup)
    chain.apply(Tick("replica", 1, chain.time_s * 1000), ReportSettings("replica", 1, copy))
    return changes.ResumeGrants(chain.state.version.epoch)


@pytest.mark.parametrize("first_copy", ["lost", "old", "current"])
def test_copy_from_a_suspended_epoch_counts_only_as_the_one_that_it_replaced(first_copy):
    chain = Chain(TEA)
    backup, old_copy = chain.create_backup(), capture_settings(chain.state)
    chain.download_quotas()
    chain.grant_quotas()
    copy = {"lost": None, "old": old_copy, "current": capture_settings(chain.state)}[first_copy]
    chain.restore_backup(backup)
    if copy is not None:
        chain.apply(ReportSettings("replica", 1, copy))
        revision = chain.state.settings_revision
        chain.download_quota("a", cursor=QuotaCursor(1, 1))
        assert first_copy == "current" or chain.state.settings_revision > revision
    resumption = restore_again(chain, backup)
    if first_copy == "current":
        check_new_change(chain.state, resumption)
    else:
        with pytest.raises(InputError, match="only 0 of 1 replicas"):
            check_new_change(chain.state, resumption)


def test_forfeit_is_refused_without_a_restore():
    with pytest.raises(InputError, match="never been restored"):
        check_new_change(Chain().state, changes.ResumeGrants(1, forfeits_caps=True))
