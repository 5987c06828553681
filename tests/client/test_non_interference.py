"""Apart from the noised values, nothing that leaves a store depends on an outcome, on eligibility or on a match level,
and so not on the use of a quota either.

A history is a public script (checkouts with customer keys and coupon counts, waits, link failures, catalogue changes,
holdouts, restarts, crashes, copies, renewals and upgrades) plus a secret for each checkout (eligibility, outcome,
the outcome's delay and match levels).
"""

import functools
import itertools
import shutil
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import msgspec
import numpy as np
import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from fedbandit import StoreClient
from fedbandit.client.budget.key_charges import KeyCharges
from fedbandit.client.quotas import balances
from fedbandit.coordinator.operator_changes.changes import SetHoldout, UpdateOffers
from fedbandit.learning.view.demand import FIRST_LEVEL_INDEX, Demand, get_slot_levels, is_anchor_slot
from fedbandit.learning.view.model import SegmentModel, encode_model
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.store_config import PrivacyConfig
from tests.client.harness import (
    BUDGET,
    CATALOGUE,
    OFFER_IDS,
    START_S,
    STORE_ID,
    Coordinator,
    ManualClock,
    Store,
    create_config,
    downgrade_records,
    limit_increment_cost,
)
from tests.client.holding_link import HoldingLink
from tests.client.test_event_journal import write_journal
from tests.faults import cap_bugs

CUSTOMER_KEYS = ("ann", "bob", "cy")
NEW_KEY = "new"
"""Stands for a key that is used once."""
CHECKOUTS_PER_ROUND = 24
PERIOD_DAYS = 2


class Secret(NamedTuple):
    eligible_offer_ids: frozenset | None
    redeemed: bool | None
    """None if the outcome is never reported."""
    delay_round_count: int
    match_levels: dict = {}  # noqa: RUF012


class Round(NamedTuple):
    customer_keys: list
    event: str
    duration_s: float
    coupon_count: int = 1
    has_private_checkouts: bool = False
    has_levels: bool = False


class Observation(NamedTuple):
    exchanges: list
    statuses: list
    values_before_noise: list
    slot_ids: list
    charges: list
    """The budget period and the cost of each vector in `values_before_noise`."""
    synced_counts: list


secrets = st.builds(
    Secret,
    st.sampled_from([None, None, *map(frozenset, [(), OFFER_IDS[:1], OFFER_IDS[1:]])]),
    st.sampled_from([True, False, None]),
    st.sampled_from([0, 0, 1, 3]),
    st.dictionaries(st.sampled_from(OFFER_IDS), st.integers(0, 7)),
)
secret_cycles = st.lists(secrets, min_size=1, max_size=7)
costs = st.sampled_from([BUDGET, BUDGET * 2 // 5])
rounds = st.builds(
    Round,
    st.lists(st.sampled_from([None, None, NEW_KEY, NEW_KEY, *CUSTOMER_KEYS]), min_size=1, max_size=5),
    st.sampled_from(
        [
            "none",
            "none",
            "crash",
            "replay",
            "restart",
            "reboot",
            "cut_link",
            "pause_offer",
            "copy",
            "renew",
            "upgrade",
            "holdout",
        ]
    ),
    st.sampled_from([0.2, 1.0, 10.0, 33.0]),
    st.sampled_from([1, 1, 3]),
    st.booleans(),
    st.booleans(),
)
UNDISTURBED_ROUNDS = [Round([*CUSTOMER_KEYS, None, *[NEW_KEY] * 4], "none", each) for each in (45, 5, 5, 5, 40, 5) * 2]
scripts = st.lists(rounds, min_size=2, max_size=6).map(lambda script: script + UNDISTURBED_ROUNDS)


def publish_anchors(coordinator):
    """Ask only for the two panels that keep their waits. One is longer than the outcome window."""
    ones = np.ones(len(OFFER_IDS))
    anchor = Demand(1.0, 1.0, 5, len(ones), 600.0, ones, 7.4 * ones, 45 * ones)
    idle = replace(anchor, panel_probability=0.0, final_probability=0.0)
    demands = idle, idle, anchor, replace(anchor, slot_exponent=4, wait_s=8 * ones)
    prior = create_default_prior(ones, np.nan * ones, coordinator.clock.true_s)
    coordinator.publish_estimates(encode_model(SegmentModel(np.arange(len(ones)), prior, demands, 30.0)))


def publish_level(level, coordinator):
    """Ask only for runs that name `level`."""
    ones = np.ones(len(OFFER_IDS))
    named = Demand(1.0, 1.0, 5, len(ones), 600.0, ones, 7.4 * ones, 8 * ones)
    idle = replace(named, panel_probability=0.0, final_probability=0.0)
    demands = *[idle] * (FIRST_LEVEL_INDEX + level), named
    prior = create_default_prior(ones, np.nan * ones, coordinator.clock.true_s)
    coordinator.publish_estimates(encode_model(SegmentModel(np.arange(len(ones)), prior, demands, 30.0)))


def observe_history(
    directory,
    script,
    get_secret,
    client_class=StoreClient,
    cost=BUDGET,
    publish=Coordinator.publish_demand,
    catalogue=CATALOGUE,
):
    """Run the default planner. The sampler returns constants, so that the views and the bytes are comparable."""
    values_before_noise, charges, period_index = [], [], 0

    def record_values(values, cost):
        values_before_noise.append(list(values))
        charges.append((period_index, cost))
        return [1] * len(values)

    coordinator = Coordinator(
        ManualClock(), catalogue=catalogue, upload_interval_s=0, renewal_ms=round(PERIOD_DAYS * DAY_S * 1000)
    )
    publish(coordinator)
    store = Store(
        coordinator,
        directory / "state",
        config=create_config(
            catalogue=catalogue, upload_interval_s=0, privacy=PrivacyConfig(epsilon=1.0, renew_every_days=PERIOD_DAYS)
        ),
        create_planner=lambda: None,
        sampler=record_values,
        client_class=limit_increment_cost(client_class, cost),
        link_class=HoldingLink,
    )
    statuses, outcomes, checkout_indexes, commits = [], [], itertools.count(), []
    for round_index, each_round in enumerate(script):
        customer_keys, event, duration_s, coupon_count, has_private_checkouts, has_levels = each_round
        store.link.is_down = event == "cut_link"
        coordinator.apply_change(UpdateOffers(("bread",), is_paused=event == "pause_offer"))
        coordinator.apply_change(SetHoldout((STORE_ID,) if event == "holdout" else ()))
        for customer_key in itertools.islice(itertools.cycle(customer_keys), CHECKOUTS_PER_ROUND):
            index = next(checkout_indexes)
            secret = get_secret(index, customer_key)
            key = f"card-{index}" if customer_key == NEW_KEY else customer_key
            arguments, is_private = (secret.eligible_offer_ids, key), has_private_checkouts and index % 3 == 0
            options = {"is_private": is_private} | ({"match_levels": secret.match_levels} if has_levels else {})
            if coupon_count == 1:
                references = [store.client.select_offer(*arguments, **options).decision_id]
            else:
                decisions = store.client.select_offers(coupon_count, *arguments, **options)
                references = [decision.coupon_code for decision in decisions]
            if secret.redeemed is not None:
                outcomes += [(round_index + secret.delay_round_count, each, secret.redeemed) for each in references]
        for due_index, reference, redeemed in outcomes:
            if due_index == round_index:
                store.client.record_outcome(reference, redeemed)
        if event == "replay":
            write_journal(store)
            store.restart_after_crash()
        store.run_for(duration_s)
        if event == "crash":
            store.restart_after_crash()
        elif event == "reboot":  # With a wall clock that restarts in the past.
            store.clock.monotonic_s, store.clock.wall_error_s = 0.0, store.clock.wall_error_s - 1e6
            store.restart_after_crash()
        elif event == "downtime":  # Too long for the store to believe its wall clock before the next view.
            store.reboot_machine(5 * DAY_S)
        elif event == "restart":
            store.client.close()
            store.start_client()
        elif event == "copy":
            store.client.close()
            shutil.copytree(store.directory.rename(directory / str(round_index)), store.directory)
            store.start_client()
        elif event == "upgrade":
            store.client.close()
            downgrade_records(store.directory)
            store.start_client()
        elif event == "renew":
            period_index += 1
            store.skip_time(PERIOD_DAYS * DAY_S)
        statuses.append(msgspec.structs.replace(store.status, late_redemption_count=0))
        commits.append(store.client.get_save_progress().synced_count)
    store.client.close()
    slot_ids = [increment.slot_id for increment in store.link.list_increments()]
    return Observation(store.link.exchanges, statuses, values_before_noise, slot_ids, charges, commits)


def compute_max_loss(one, other):
    """Return the largest privacy loss between two observations in any budget period, in nanoepsilon."""
    losses = Counter()
    for (period_index, cost), *vectors in zip(
        one.charges, one.values_before_noise, other.values_before_noise, strict=True
    ):
        distance = sum(abs(left - right) for left, right in zip(*vectors, strict=True))
        assert distance <= 1
        losses[period_index] += cost * distance
    return max(losses.values())


def cycle_secrets(cycle):
    return lambda index, customer_key: cycle[index % len(cycle)]


@settings(max_examples=25, phases=[Phase.generate])
@given(script=scripts, first=secret_cycles, second=secret_cycles, cost=costs)
def test_requests_times_and_status_do_not_depend_on_secrets(tmp_path_factory, script, first, second, cost):
    one, other = (
        observe_history(tmp_path_factory.mktemp("state"), script, cycle_secrets(cycle), cost=cost)
        for cycle in (first, second)
    )
    assert one.values_before_noise, "the script must lead to an upload"
    assert one.exchanges == other.exchanges
    assert one.statuses == other.statuses


@settings(max_examples=6, phases=[Phase.generate])
@given(script=scripts, first=secret_cycles, second=secret_cycles)
def test_members_of_the_long_wait_panels_and_stores_after_a_downtime_reveal_no_secrets(
    tmp_path_factory, script, first, second
):
    script = [*script, Round([NEW_KEY], "downtime", 10.0), *UNDISTURBED_ROUNDS]
    one, other = (
        observe_history(tmp_path_factory.mktemp("state"), script, cycle_secrets(cycle), publish=publish_anchors)
        for cycle in (first, second)
    )
    assert one.slot_ids and is_anchor_slot(np.array(one.slot_ids)).all()
    assert one.exchanges == other.exchanges
    assert one.statuses == other.statuses


@settings(max_examples=25, phases=[Phase.generate])
@given(
    script=scripts,
    cycle=secret_cycles,
    changed_cycle=secret_cycles,
    customer=st.sampled_from(CUSTOMER_KEYS) | st.integers(0, 5 * CHECKOUTS_PER_ROUND),
    cost=costs,
)
def test_one_customer_loses_at_most_epsilon_per_period(tmp_path_factory, script, cycle, changed_cycle, customer, cost):
    """`customer` is a key, all of whose visits change, or the index of one checkout."""

    def get_changed_secret(index, customer_key):
        return cycle_secrets(changed_cycle if customer in (index, customer_key) else cycle)(index, customer_key)

    one, other = (
        observe_history(tmp_path_factory.mktemp("state"), script, get_secret, cost=cost)
        for get_secret in (cycle_secrets(cycle), get_changed_secret)
    )
    assert compute_max_loss(one, other) <= BUDGET


@settings(max_examples=6, phases=[Phase.generate])
@given(script=scripts, cycle=secret_cycles, changed_cycle=secret_cycles, customer=st.sampled_from(CUSTOMER_KEYS))
def test_runs_that_name_a_level_reveal_levels_only_through_the_noised_values(
    tmp_path_factory, script, cycle, changed_cycle, customer
):
    def get_changed_secret(index, customer_key):
        return cycle_secrets(changed_cycle if customer == customer_key else cycle)(index, customer_key)

    script = [each._replace(has_levels=True) for each in script]
    one, neighbour, other = (
        observe_history(
            tmp_path_factory.mktemp("state"), script, get_secret, publish=functools.partial(publish_level, 0)
        )
        for get_secret in (cycle_secrets(cycle), get_changed_secret, cycle_secrets(changed_cycle))
    )
    assert one.slot_ids and not get_slot_levels(np.array(one.slot_ids)).any()
    assert one.exchanges == other.exchanges
    assert one.statuses == other.statuses
    assert compute_max_loss(one, neighbour) <= BUDGET


def observe_capped_history(directory, script, get_secret, cost=BUDGET * 2 // 5):
    """One history uses up a quota or a lease before the other. Tranches arrive, and reserves end, within the script."""
    offers = (
        Offer("apple", 0, value=5.0, print_cap=100),
        Offer("bread", 1, value=3.0, print_cap=400, end_s=START_S + 600),
        Offer("cheese", 2, redemption_cap=30, end_s=START_S + 3 * DAY_S),
    )
    holder_numbers = itertools.count()
    with mock.patch.object(
        balances, "secrets", mock.Mock(token_bytes=lambda size: next(holder_numbers).to_bytes(size))
    ):
        directory = Path(tempfile.mkdtemp(dir=directory))
        return observe_history(directory, script, get_secret, cost=cost, catalogue=Catalogue(offers))


@settings(max_examples=4, phases=[Phase.generate])
@given(script=scripts, cycle=secret_cycles, changed_cycle=secret_cycles, customer=st.sampled_from(CUSTOMER_KEYS))
def test_use_of_quotas_reaches_no_request_status_or_commit_and_no_other_customers_values(
    tmp_path_factory, script, cycle, changed_cycle, customer
):
    def get_changed_secret(index, customer_key):
        return cycle_secrets(changed_cycle if customer == customer_key else cycle)(index, customer_key)

    one, neighbour, other = (
        observe_capped_history(tmp_path_factory.getbasetemp(), [*UNDISTURBED_ROUNDS[:6], *script], get_secret)
        for get_secret in (cycle_secrets(cycle), get_changed_secret, cycle_secrets(changed_cycle))
    )
    assert one.values_before_noise, "the script must lead to an upload"
    assert one.exchanges == other.exchanges
    assert (one.statuses, one.synced_counts) == (other.statuses, other.synced_counts)
    assert compute_max_loss(one, neighbour) <= BUDGET


@pytest.mark.parametrize(
    "plant_leak", [cap_bugs.read_private_counter_for_shared_decisions, cap_bugs.refund_reserve_for_ineligible_customers]
)
def test_comparison_catches_a_reserve_that_depends_on_secrets(tmp_path, monkeypatch, plant_leak):
    def observe_exchanges(secret):
        return observe_capped_history(tmp_path, UNDISTURBED_ROUNDS, cycle_secrets([secret])).exchanges

    eligible, ineligible = (Secret(None, True, 0), Secret(frozenset({"bread"}), True, 0)), Secret(frozenset(), None, 0)
    assert list(map(observe_exchanges, eligible)) == [observe_exchanges(ineligible)] * 2
    plant_leak(monkeypatch)
    assert list(map(observe_exchanges, eligible)) != [observe_exchanges(ineligible)] * 2


@pytest.mark.parametrize(("named_level", "level"), [(0, 0), (0, 2), (7, 7), (7, 0), (0, None)])
def test_run_counts_only_the_customers_with_its_level(tmp_path, named_level, level):
    script = [each._replace(has_levels=level is not None) for each in UNDISTURBED_ROUNDS]
    secret, publish = (
        Secret(None, True, 0, dict.fromkeys(OFFER_IDS, level)),
        functools.partial(publish_level, named_level),
    )
    seen = observe_history(tmp_path, script, cycle_secrets([secret]), publish=publish)
    assert set(get_slot_levels(np.array(seen.slot_ids, int))) == (set() if level is None else {named_level})
    assert any(map(any, seen.values_before_noise)) == (level == named_level)


@pytest.mark.parametrize("aggregator_key", [None, "09" + "00" * 31])
def test_store_that_masks_its_increments_serves_no_run_that_names_a_level(tmp_path, aggregator_key):
    coordinator, privacy = Coordinator(ManualClock()), PrivacyConfig(epsilon=1.0, aggregator_key=aggregator_key)
    publish_level(0, coordinator)
    store = Store(coordinator, tmp_path, config=create_config(privacy=privacy), create_planner=lambda: None)
    for _ in range(5):
        store.serve_customers(10, match_levels={})
        store.run_for(5)
    assert (store.status.shared_decision_count > 0) == (aggregator_key is None)


def test_loss_catches_a_client_that_forgets_the_keys_of_earlier_increments(tmp_path, monkeypatch):
    def observe_regular(redeemed):
        def get_secret(index, customer_key):
            return Secret(None, redeemed and customer_key == "ann", 0)

        return observe_history(Path(tempfile.mkdtemp(dir=tmp_path)), UNDISTURBED_ROUNDS, get_secret)

    assert 0.9 * BUDGET < compute_max_loss(observe_regular(False), observe_regular(True)) <= BUDGET
    monkeypatch.setattr(KeyCharges, "charge_keys", lambda *arguments: None)
    assert compute_max_loss(observe_regular(False), observe_regular(True)) > BUDGET


def test_comparison_catches_a_client_that_skips_checkouts_without_an_eligible_offer(tmp_path):
    class SkippingClient(StoreClient):
        def select_offer(self, eligible_offer_ids=None, customer_key=None, is_private=False):
            if eligible_offer_ids != frozenset():
                self.last_decision = super().select_offer(eligible_offer_ids, customer_key)
            return self.last_decision

    eligible, ineligible = Secret(None, True, 0), Secret(frozenset(), None, 0)
    one = observe_history(tmp_path / "one", UNDISTURBED_ROUNDS, cycle_secrets([eligible]), SkippingClient)
    other = observe_history(
        tmp_path / "other", UNDISTURBED_ROUNDS, cycle_secrets([eligible] * 20 + [ineligible]), SkippingClient
    )
    assert one.exchanges != other.exchanges
