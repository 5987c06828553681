"""A change that would strand a quota, or exceed a cap, names that and needs confirmation."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.caps.consequences import list_cap_consequences
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.store_profile import StoreProfile
from tests.coordinator.harness import ADMIN_HASH, START_S
from tests.coordinator.test_grant_delivery import enrol_stores
from tests.coordinator.test_grants import Chain, restore_after_round

OFFER = Offer("tea", print_cap=1_000, start_s=START_S + DAY_S, end_s=START_S + 9 * DAY_S)
STORE_IDS = [f"deli-{index}" for index in range(20)]


def create_chain(offer, day_count=0):
    chain = Chain(offer)
    enrol_stores(chain, STORE_IDS, profiles=dict.fromkeys(STORE_IDS, StoreProfile(tags=("deli",))))
    for day in range(day_count + 1):
        chain.advance_time(DAY_S * (day > 0))
        for store_id in [*"abc", *STORE_IDS]:
            chain.download_quota(store_id)
        chain.grant_quotas()
    return chain


def describe_change(chain, change):
    """Return the message and whether it needs confirmation, or None."""
    change = changes.UpsertOffers((change,)) if isinstance(change, Offer) else change
    catalogue = plan_change(chain.state, change).catalogue or chain.state.catalogue
    consequences = list(list_cap_consequences(chain.state, change, catalogue))
    assert len(consequences) <= 1 and set(consequences) <= set(list_consequences(chain.state, change))
    return next(((each.message, each.needs_confirmation) for each in consequences), None)


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize(
    ("fields", "print_count", "needs_confirmation"),
    [
        ({"tags": (), "segments": ("city",)}, 800, True),
        ({"tags": (), "store_ids": tuple(STORE_IDS[:10])}, 400, True),
        ({"tags": (), "store_ids": tuple(STORE_IDS[1:])}, 40, False),
        ({"tags": ()}, 0, False),
        ({"store_ids": ("a",)}, 0, False),
    ],
)
def test_other_stores_for_a_granted_offer(fields, print_count, needs_confirmation, is_retired):
    chain = create_chain(offer := replace(OFFER, tags=("deli",)))
    if is_retired:
        chain.apply_change(changes.RetireOffers(("tea",)))
    message, is_refused = describe_change(chain, replace(offer, **fields)) or ("", False)
    assert is_refused == needs_confirmation
    assert message.startswith(f"Up to {print_count} prints of the print_cap of 1,000 of 'tea'") == bool(print_count)
    assert describe_change(chain, replace(offer, offer_id="tea-2", **fields)) is None


@pytest.mark.parametrize(
    "change",
    [
        changes.UpsertStores(tuple(changes.Enrolment(each, "city", None, None) for each in STORE_IDS[:5])),
        changes.UpsertStores(
            tuple(changes.Enrolment(each, "coast", None, None) for each in STORE_IDS[:5]),
            dict.fromkeys(STORE_IDS[:5], StoreProfile()),
        ),
        changes.SetHoldout(tuple(STORE_IDS[:5]), ("coffee",)),
    ],
)
def test_stores_that_leave_a_granted_offer(change):
    message, needs_confirmation = describe_change(
        create_chain(replace(OFFER, tags=("deli",), segments=("coast",))), change
    )
    assert message.startswith("Up to 200 prints") and needs_confirmation


@pytest.mark.parametrize(
    ("old_fields", "redemption_cap", "is_refused"),
    [({}, 9, True), ({"print_cap": None, "redemption_cap": 9}, 9, True), ({}, 100, False)],
)
def test_second_kind_of_cap(old_fields, redemption_cap, is_refused):
    chain = create_chain(replace(OFFER, **old_fields))
    catalogue = plan_change(
        chain.state, change := changes.UpsertOffers((replace(OFFER, redemption_cap=redemption_cap),))
    )
    refusals = [
        each for each in list_cap_consequences(chain.state, change, catalogue.catalogue) if each.needs_confirmation
    ]
    assert [each.message[:16] for each in refusals] == ["Up to 609 prints"] * is_refused


@pytest.mark.parametrize(
    ("day_count", "is_retired", "start_day", "needs_confirmation"),
    [(6, False, 1, False), (6, False, 8.5, True), (10, False, 1, True), (6, True, 1, False), (10, True, 1, True)],
)
def test_later_end_for_a_cap_that_is_wholly_granted(day_count, is_retired, start_day, needs_confirmation):
    chain = create_chain(OFFER, day_count)
    if is_retired:
        chain.apply_change(changes.RetireOffers(("tea",)))
    offer = replace(OFFER, start_s=START_S + start_day * DAY_S, end_s=START_S + 16 * DAY_S)
    message, is_refused = describe_change(chain, offer)
    assert "print_cap is wholly granted" in message and is_refused == needs_confirmation
    assert describe_change(chain, replace(offer, print_cap=2_000)) is None


def test_later_campaign_for_a_cap_that_is_wholly_granted():
    chain = create_chain(replace(OFFER, end_s=None), 1)
    chain.apply_change(changes.SetCampaign(START_S, START_S + 3 * DAY_S, True))
    chain.advance_time(3 * DAY_S)
    assert describe_change(chain, changes.SetCampaign(START_S, START_S + 9 * DAY_S, True))[1]


def test_print_cap_for_an_offer_that_retired_without_one():
    chain = create_chain(replace(OFFER, print_cap=None), 2)
    chain.apply_change(changes.RetireOffers(("tea",)))
    message, needs_confirmation = describe_change(chain, OFFER)
    assert "can exceed their print_cap: 'tea'" in message and not needs_confirmation


def test_offer_that_retired_between_a_restore_and_the_finalization():
    chain, _, resumption = restore_after_round()
    retirement = ApplyChange("retirement", ADMIN_HASH, changes.RetireOffers(("tea",)))
    chain.machine.apply_commands(chain.state.version.position + 1, [retirement], format_version=5)
    chain.apply_change(replace(resumption, forfeits_caps=True))
    chain.apply_change(changes.ConfirmCaps(resumption.epoch, includes_later_caps=True))
    message, needs_confirmation = describe_change(chain, OFFER)
    assert "can be granted twice: 'tea'" in message and needs_confirmation


@pytest.mark.parametrize("day_count", [0, 2])
def test_print_cap_for_a_listed_offer(day_count):
    message, needs_confirmation = describe_change(create_chain(replace(OFFER, print_cap=None), day_count), OFFER)
    assert "can exceed their new print_cap: 'tea'" in message and needs_confirmation == bool(day_count)
