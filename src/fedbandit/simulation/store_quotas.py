"""The quotas of a chain's stores: the tranches of the product's own planner, and each store's pacing, as arrays."""

import math

import numpy as np

from fedbandit.client.decisions.traffic import Traffic
from fedbandit.coordinator.caps.planning import plan_grants
from fedbandit.coordinator.caps.records import ClaimQuotas, GrantRound
from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.state.commands import Command, Tick
from fedbandit.coordinator.state.genesis import create_state
from fedbandit.coordinator.state.logged_time import to_milliseconds
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import pacing
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.limits import MAX_OUTCOME_WINDOW_S
from fedbandit.protocol.quotas import HOLDER_ID_BYTES, QuotaCursor
from fedbandit.simulation.engine import Settings, Step
from fedbandit.simulation.store_kernels import PaceArrays
from fedbandit.simulation.workload import Campaign

MAX_REPORT_INTERVAL_S, MIN_REPORT_COUNT = HOUR_S, 128
"""Stores report their rates, and the planner runs, at least so often in the shortest life of an offer."""
_TOKEN_HASH, _HOLDER_ID = bytes(32), bytes(HOLDER_ID_BYTES)


class Grants:
    """Arrays are by kind of cap, store and offer, for the `offers` that have a cap. Every store claims at the start.

    Attributes:
        quotas, shares: As each store last received them. The second is the granted share of the caps.
    """

    def __init__(self, campaign: Campaign, settings: Settings, rng: np.random.Generator) -> None:
        caps = np.array(campaign.caps)
        self.offers = np.flatnonzero(np.isfinite(caps).any(axis=0))
        self.start_s, self.end_s = np.maximum(campaign.offer_start_s[self.offers], 0), campaign.offer_end_s[self.offers]
        self._granted = np.where(np.isfinite(caps[:, None, self.offers]), 0.0, np.inf).repeat(campaign.store_count, 1)
        self._percents = np.zeros(len(self.offers))
        self.quotas, self.shares = self._granted.copy(), np.zeros(self._granted.shape[1:])
        self._is_outdated, self._has_connected = (
            np.zeros(campaign.store_count, bool),
            np.ones(campaign.store_count, bool),
        )
        self._checkout_counts = np.zeros(campaign.store_count, np.int64)
        self._traffic = {str(index): Traffic() for index in range(campaign.store_count)}
        lives_s = (self.end_s - self.start_s)[self.end_s > self.start_s]
        self._interval_s, self._due_s = float(lives_s.min(initial=np.inf)) / MIN_REPORT_COUNT, -math.inf
        suffix, window_s = rng.integers(2**63), min(settings.outcome_window_s, MAX_OUTCOME_WINDOW_S)
        offers = [
            Offer(
                f"{index}-{suffix}",  # It seeds the rounding of the quotas.
                start_s=start_s,
                end_s=end_s if start_s < end_s < math.inf else None,
                outcome_window_s=window_s,
                is_paused=end_s <= start_s,
                print_cap=None if print_cap == math.inf else int(print_cap),
                redemption_cap=None if redemption_cap == math.inf else int(redemption_cap),
            )
            for index, (start_s, end_s, print_cap, redemption_cap) in enumerate(
                np.column_stack([self.start_s, self.end_s, *caps[:, self.offers]]).tolist()
            )
        ]
        enrolments = [Enrolment(store_id, "all", _TOKEN_HASH, 1) for store_id in self._traffic]
        self._machine = CoordinatorMachine(
            create_state(
                time_s=0.0,
                admin_token_hash=_TOKEN_HASH,
                upload_interval_s=0.0,
                catalogue=Catalogue(tuple(offers)),
                enrolments=enrolments,
            )
        )

    def advance_time(self, step: Step) -> None:
        """Grant the tranches that are due, and deliver them. Call it before the step's first decision."""
        self._has_connected |= step.online
        if step.start_s >= self._due_s and ((self._percents < 100) & (step.start_s < self.end_s)).any():
            self._due_s = step.start_s + min(self._interval_s, MAX_REPORT_INTERVAL_S)
            self._report_rates(step.start_s)
            while commands := list(filter(None, plan_grants(self._machine.state))):
                self._machine.apply_commands(0, commands)
                self._add_round(*commands)
        stores = np.flatnonzero(self._is_outdated & step.online)
        self.quotas[:, stores], self.shares[stores] = self._granted[:, stores], self._percents / 100
        self._is_outdated[stores] = False
        self._checkout_counts += step.decision_count

    def _report_rates(self, now_s: float) -> None:
        claims: list[Command] = []
        store_ids, rows = [], zip(self._checkout_counts.tolist(), self._has_connected.tolist(), strict=True)
        for (store_id, traffic), (checkout_count, has_connected) in zip(self._traffic.items(), rows, strict=True):
            traffic.checkout_count = checkout_count
            traffic.update_rate(now_s)
            if has_connected:
                store_ids.append(store_id)
                claims.append(ClaimQuotas(store_id, _TOKEN_HASH, traffic.describe_holder(_HOLDER_ID), QuotaCursor()))
        self._machine.apply_commands(0, [Tick("replica", 1, to_milliseconds(now_s), tuple(store_ids)), *claims])
        self._has_connected[:] = False

    def _add_round(self, command: Command) -> None:
        assert isinstance(command, GrantRound), "nothing is reclaimed from stores that have all claimed"
        for row in command.round.rows:
            stores, index = command.round.list_stores(row), row["offer_number"]
            self._granted[:, stores, index] += command.round.compute_tranche_quotas(row, stores)
            self._percents[index] = row["percent"]
        self._is_outdated[:] = True


class PopulationQuotas:
    """What the decisions of a `StorePopulation` need to keep to `Grants`. Its members are the stores with a weight."""

    def __init__(self, campaign: Campaign, settings: Settings, weights: FloatArray, rng: np.random.Generator) -> None:
        self._grants, self._weights, self._stores = Grants(campaign, settings, rng), weights, np.flatnonzero(weights)
        self._indexes = np.full(campaign.offer_count, -1)
        self._indexes[self._grants.offers] = np.arange(len(self._grants.offers))
        shape = len(self._stores), len(self._grants.offers)
        self._print_counts, self._summary = np.zeros(shape), np.zeros((pacing.SUMMARY_ROW_COUNT, *shape))
        self._shared_counts = np.zeros(self._grants.shares.shape)
        """By store. They are public, so they include the planned decisions for ineligible customers."""
        self._shared_shares = np.zeros(len(self._grants.offers))
        self.view_rates = np.ones(campaign.offer_count)
        """By offer, in the latest view of any segment."""

    def advance_time(self, step: Step) -> None:
        grants = self._grants
        grants.advance_time(step)
        self._shared_shares = pacing.compute_shared_share(grants.start_s, grants.end_s, step.start_s)
        if len(self._stores) < len(self._weights):
            quotas = np.where(np.isfinite(grants.quotas[0]), grants.quotas[0], grants.quotas[1])
            step.customers.usage_scales[grants.offers] = quotas.sum(axis=0) / np.maximum(self._weights @ quotas, 1.0)

    def get_shared_limits(self, stores: IntArray, offers: IntArray) -> FloatArray:
        """Return the shared decisions that the reserves have left. The arguments broadcast."""
        indexes = self._indexes[offers]
        prints, redemptions = self._grants.quotas[:, stores, indexes]
        limits = pacing.count_shared_decisions(
            prints, redemptions, self.view_rates[offers], self._shared_shares[indexes]
        )
        return np.where(indexes < 0, np.inf, np.maximum(limits - self._shared_counts[stores, indexes], 0.0))

    def add_shared_decisions(self, stores: IntArray, offers: IntArray, planned: IntArray, shown: IntArray) -> None:
        is_capped = self._indexes[offers] >= 0
        cells = stores[is_capped], self._indexes[offers[is_capped]]
        np.add.at(self._shared_counts, cells, planned[is_capped])
        is_counted = is_capped & (self._weights[stores] > 0)
        cells = np.searchsorted(self._stores, stores[is_counted]), self._indexes[offers[is_counted]]
        np.add.at(self._print_counts, cells, shown[is_counted])

    def record_refresh(self, members: IntArray, offers: IntArray, summary: FloatArray) -> None:
        columns = np.flatnonzero(self._indexes[offers] >= 0)
        self._summary[:, members[:, None], self._indexes[offers[columns]]] = summary[..., columns]

    def create_arrays(self, offers: IntArray, now_s: float) -> PaceArrays:
        """Return the state for private decisions at `now_s`, in a table with the columns `offers`."""
        grants = self._grants
        prints, redemptions = grants.quotas[:, self._stores]
        schedule = pacing.Schedule.create(
            prints, redemptions, grants.start_s, grants.end_s, grants.shares[self._stores]
        )
        reserves = np.maximum(np.floor(self._shared_shares * schedule.prints) - self._shared_counts[self._stores], 0.0)
        return PaceArrays(
            self._indexes[offers],
            np.ascontiguousarray(schedule.prints),
            np.ascontiguousarray(schedule.prints - reserves),
            np.ascontiguousarray(schedule.redemptions),
            pacing.compute_time_share(schedule.end_s, schedule.duration_s, np.array(now_s)),
            np.ascontiguousarray(schedule.duration_s),
            self._print_counts,
            self._summary,
            pacing.PACING,
        )
