"""The sharing policy: which checkouts become shared decisions, and when an increment is sealed.

It does no I/O and holds the state of any number of stores: the client runs it for one, and the simulator for all.

Invariant: it is told only public information: views, times, counts of checkouts and of shared decisions, and budgets.
"""

from collections.abc import Sequence

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray, Number
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.demand import MAX_DEMAND_COUNT, MAX_RUN_COUNT, Demand, KeyArray
from fedbandit.protocol.clock import DAY_S, HOUR_S

NO_OFFER = -1
# These limits hold whatever the view says.
SHARED_DECISION_BURST = 3000.0
MAX_SHARED_FRACTION = 0.1
MAX_PLAN_DECISION_COUNT = 50_000
MAX_VIEW_AGE_S = 2 * HOUR_S
MAX_SEAL_DELAY_S = 120.0
MAX_KEYLESS_SPAN_S = 12 * HOUR_S
"""Of the keyless decisions in one increment. The privacy guarantee for daily visitors depends on it."""
MAX_PLAN_S = 0.8 * DAY_S
"""A plan that starts in the morning does not take a few more decisions after the night, which would delay its seal."""
MIN_RUN_SHARE = 0.2
"""Of the requested length. A capped offer's reserve must allow this much, or the run would be mostly noise."""
LEVEL_COUNT_COST_SHARE = 0.2
"""Few customers have a high match level, so the count of a run that names it needs more of the budget."""
RATE_MEMORY_S = HOUR_S
MIN_DEADLINE_S = 30.0
MIN_OBSERVED_CHECKOUT_COUNT = 5
"""A plan's size and kind depend on the rate of checkouts and on their share with a key."""
MIN_KEYLESS_CHECKOUT_COUNT = 20
"""After a restart, this many checkouts show whether keyed ones can complete a plan."""


class SharingPolicy:
    """A plan is the runs of one increment. `stores` holds distinct indexes, and other arguments follow it.

    Attributes:
        offers: By store and run, the offer's number, or `NO_OFFER`.
        run_lengths: By store and run, the shared decisions that the plan asks for. Runs are served in turn.
        start_s, mean_s, last_s: The start of the plan, and the mean and the latest time of its decisions.
        wait_s: The age that its decisions should have at the seal.
        seal_s: The time from which a complete plan may be sealed, or infinity.
    """

    def __init__(self, store_keys: KeyArray) -> None:
        self._store_keys = store_keys
        count = len(store_keys)
        self.offers = np.full((count, MAX_RUN_COUNT), NO_OFFER)
        self.run_lengths = np.zeros((count, MAX_RUN_COUNT), np.int64)
        self.remaining_count = np.zeros(count, np.int64)
        self._max_first_lengths = np.full(count, np.inf)
        self.slot_id = np.zeros(count, np.int64)
        self.panel_slot_ids = np.zeros((count, MAX_DEMAND_COUNT), np.int64)
        """By demand, the last slot in which the store was on the panel."""
        self.measured_offers = np.full((count, MAX_DEMAND_COUNT, MAX_RUN_COUNT), NO_OFFER)
        """By demand, the offers of the store's plans in that slot."""
        self.start_s, self.mean_s, self.last_s, self.deadline_s, self.wait_s = np.zeros((5, count))
        self.seal_s = np.full(count, np.inf)
        self.allowance = np.full(count, SHARED_DECISION_BURST)
        self.checkout_count = np.zeros(count)
        self.traffic = np.zeros((4, count))
        """Exponentially weighted: checkouts, seconds, checkouts with a key, and checkouts with an unspent key."""

    @property
    def has_plan(self) -> BoolArray:
        return np.asarray(self.offers[:, 0] != NO_OFFER)

    def add_checkouts(
        self,
        stores: IntArray,
        counts: FloatArray,
        keyed_counts: FloatArray,
        unspent_counts: FloatArray,
        duration_s: float,
    ) -> None:
        """Call it for stores with a checkout in the last `duration_s`, so that rates refer to opening hours."""
        retention = np.exp(-duration_s / RATE_MEMORY_S)
        added = np.array([counts, np.full(len(stores), duration_s), keyed_counts, unspent_counts])
        self.checkout_count[stores] += counts
        self.traffic[:, stores] = retention * self.traffic[:, stores] + added
        self.allowance[stores] = np.minimum(
            self.allowance[stores] + MAX_SHARED_FRACTION * counts, SHARED_DECISION_BURST
        )

    def start_plans(
        self,
        stores: IntArray,
        demands: Sequence[Demand],
        offer_numbers: IntArray,
        has_keyless_budget: BoolArray,
        now_s: float,
        limits: FloatArray | None = None,
    ) -> IntArray:
        """Start a plan at each of `stores` that is on a panel, and return those. None of `stores` may have a plan.

        The arrays of `demands` follow `offer_numbers`, which are the offers that the stores can serve now. `limits`
        are by store and offer: the shared decisions that the reserve of a capped offer has left.
        """
        checkouts, duration_s, keyed, unspent = self.traffic[:, stores]
        unspent_share = (unspent + 0.5) / (checkouts + 1.0)
        is_final = self._lacks_unspent_keys(stores)
        usable_share = np.minimum(unspent_share + has_keyless_budget * (1 - keyed / np.maximum(checkouts, 1)), 1)
        rates = usable_share * (checkouts + 1) / (duration_s + 1)
        depletion = np.maximum(np.log((keyed + 1) / (unspent + 1)), 1e-9)
        can_start = (self.allowance[stores] > 0) & (has_keyless_budget | ~is_final)
        can_start &= self.checkout_count[stores] >= MIN_OBSERVED_CHECKOUT_COUNT
        anchor_indexes = range(lottery.FIRST_ANCHOR_INDEX, lottery.FIRST_LEVEL_INDEX)
        for index, demand in sorted(enumerate(demands), key=lambda item: item[0] not in anchor_indexes):
            if not demand.is_open(now_s):
                continue
            slot_ids = demand.get_slot_ids(self._store_keys[stores], now_s, index)
            probability = np.where(is_final, demand.final_probability, demand.panel_probability)
            # A store that is ahead of the schedule thins its panel. If all refused, some offers would get no evidence.
            allowed_depletion = -np.log(max(demand.min_unspent_share, 1e-300))
            probability *= np.where(has_keyless_budget, 1.0, np.minimum(allowed_depletion / depletion, 1.0) ** 2)
            is_drawn = can_start & (lottery.draw_panel_numbers(self._store_keys[stores], slot_ids) < probability)
            if is_drawn.any() and (demand.weight > 0).any():
                members = stores[is_drawn]
                self.measured_offers[members[slot_ids[is_drawn] != self.panel_slot_ids[members, index]], index] = (
                    NO_OFFER
                )
                self.slot_id[members] = self.panel_slot_ids[members, index] = slot_ids[is_drawn]
                max_lengths = (
                    np.full((len(members), len(offer_numbers)), np.inf) if limits is None else limits[is_drawn]
                )
                supply = rates[is_drawn], is_final[is_drawn], max_lengths
                self._choose_runs(members, index, demand, offer_numbers, *supply, now_s)
                can_start &= self.remaining_count[stores] == 0
        return stores[self.remaining_count[stores] > 0]

    def find_next_draw_s(self, store: int, demands: Sequence[Demand], now_s: float) -> float:
        """Return a time before which `start_plans` starts no plan at `store` with `demands`."""
        keys, next_s = self._store_keys[store : store + 1], np.inf
        for index, demand in enumerate(demands):
            if not (probability := max(demand.panel_probability, demand.final_probability)):
                continue
            slot_ids = demand.get_slot_ids(keys, now_s, index)
            measured_count = np.count_nonzero(self.measured_offers[store, index] != NO_OFFER)
            is_done = slot_ids[0] == self.panel_slot_ids[store, index] and measured_count >= demand.slot_run_count
            if demand.is_open(now_s) and not is_done and lottery.draw_panel_numbers(keys, slot_ids)[0] < probability:
                return now_s
            next_s = min(next_s, float(demand.get_next_draw_s(keys, now_s)[0]))
        return next_s

    def _lacks_unspent_keys(self, stores: IntArray) -> BoolArray:
        checkouts, _, _, unspent = self.traffic[:, stores]
        return np.asarray(unspent < constants.MIN_UNSPENT_SHARE * checkouts)

    def _choose_runs(
        self,
        stores: IntArray,
        index: int,
        demand: Demand,
        offer_numbers: IntArray,
        rates: FloatArray,
        is_final: BoolArray,
        max_lengths: FloatArray,
        now_s: float,
    ) -> None:
        """`rates` are the checkouts per second that can contribute."""
        measured, keys, slot_ids = self.measured_offers[stores, index], self._store_keys[stores], self.slot_id[stores]
        draws = lottery.draw_offer_numbers(keys[:, None], slot_ids[:, None], offer_numbers)
        measured_count = (measured != NO_OFFER).sum(axis=1)
        is_open = (demand.weight > 0) & (measured[:, : measured_count.max(), None] != offer_numbers).all(axis=1)
        is_open &= max_lengths >= MIN_RUN_SHARE * demand.run_length
        order = np.argsort(np.where(is_open, draws / np.maximum(demand.weight, 1e-9), np.inf))[:, :MAX_RUN_COUNT]
        max_lengths = np.take_along_axis(max_lengths, order, 1)
        lengths = np.minimum(np.ceil(demand.run_length[order]), max_lengths).astype(np.int64)
        self._max_first_lengths[stores] = max_lengths[:, 0]
        final_duration_s = min(constants.FINAL_DURATION_FACTOR * demand.plan_duration_s, MAX_KEYLESS_SPAN_S)
        duration_s = np.where(is_final, final_duration_s, demand.plan_duration_s)
        capacity = np.minimum(rates * duration_s, MAX_PLAN_DECISION_COUNT)
        position = np.arange(order.shape[1])
        is_planned = (position == 0) | (lengths.cumsum(axis=1) - lengths / 2 <= capacity[:, None])
        is_planned &= np.take_along_axis(is_open, order, 1) & (
            position < demand.slot_run_count - measured_count[:, None]
        )

        rows, runs = np.nonzero(is_planned)
        numbers = offer_numbers[order[rows, runs]]
        self.offers[stores[rows], runs] = self.measured_offers[stores[rows], index, measured_count[rows] + runs] = (
            numbers
        )
        self.run_lengths[stores[rows], runs] = lengths[rows, runs]
        self.remaining_count[stores] = (lengths * is_planned).sum(axis=1)
        self.start_s[stores] = self.mean_s[stores] = self.last_s[stores] = now_s
        max_duration_s = np.maximum(MAX_PLAN_S, duration_s)
        plan_s = self.remaining_count[stores] / rates
        self.deadline_s[stores] = now_s + np.clip(constants.PLAN_OVERRUN * plan_s, MIN_DEADLINE_S, max_duration_s)
        self.wait_s[stores] = self._compute_waits_s(stores, (demand.wait_s[order] * is_planned).max(axis=1))

    def _compute_waits_s(self, stores: IntArray, typical_s: FloatArray) -> FloatArray:
        """Waits vary between stores, so that the chain can learn the delays."""
        draws = lottery.draw_wait_numbers(self._store_keys[stores], self.slot_id[stores])
        wait_s = typical_s * constants.WAIT_SPREAD ** (2 * draws - 1)
        return np.minimum(np.where(lottery.is_anchor_slot(self.slot_id[stores]), typical_s, wait_s), lottery.MAX_WAIT_S)

    def update_waits(self, stores: IntArray, demands: Sequence[Demand], offer_numbers: IntArray, now_s: float) -> None:
        """Give the plans of `stores` the waits of a newer view. `offer_numbers` is ascending.

        Once the first increments of a panel have shown that redemptions are late, the others wait for them, and a
        run that is now far too short continues.
        """
        if demands and len(offer_numbers):
            stores = stores[~lottery.is_anchor_slot(self.slot_id[stores])]
            offers = self.offers[stores]
            indexes = np.searchsorted(offer_numbers[:-1], offers)
            is_known = offer_numbers[indexes] == offers
            demand_indexes = (self.panel_slot_ids[stores, : len(demands)] == self.slot_id[stores, None]).argmax(axis=1)
            waits_s = np.array([demand.wait_s for demand in demands])[demand_indexes[:, None], indexes]
            wait_s = self._compute_waits_s(stores, (waits_s * is_known).max(axis=1))
            # An offer that has ended is in no view, but its redemptions are still due.
            lacks_offer = (~is_known & (self.run_lengths[stores] > 0)).any(axis=1)
            self.wait_s[stores] = np.maximum(wait_s, self.wait_s[stores] * lacks_offer)
            lengths = np.array([demand.run_length for demand in demands])[demand_indexes, indexes[:, 0]]
            lengths = np.minimum(lengths, self._max_first_lengths[stores])
            end_s = self.start_s[stores] + np.array([demand.plan_duration_s for demand in demands])[demand_indexes]
            is_extended = is_known[:, 0] & (lengths > 2 * self.run_lengths[stores, 0]) & (now_s < end_s)
            probabilities = np.array([demand.panel_probability for demand in demands])[demand_indexes]
            is_extended &= lottery.draw_panel_numbers(self._store_keys[stores], self.slot_id[stores]) < probabilities
            self._extend_first_runs(stores[is_extended], lengths[is_extended], end_s[is_extended])
            seal_s = self.seal_s[stores]
            self.seal_s[stores] = np.where(
                np.isfinite(seal_s), np.maximum(self._compute_seal_s(stores), np.minimum(seal_s, now_s)), np.inf
            )

    def _extend_first_runs(self, stores: IntArray, lengths: FloatArray, end_s: FloatArray) -> None:
        added_counts = np.ceil(lengths).astype(np.int64) - self.run_lengths[stores, 0]
        self.run_lengths[stores, 0] += added_counts
        self.remaining_count[stores] += added_counts
        self.deadline_s[stores] = np.maximum(self.deadline_s[stores], end_s)

    def _compute_seal_s(self, stores: IntArray) -> FloatArray:
        """Early decisions have waited already, but an anchor's last one also gets the whole wait."""
        mean_s, wait_s = self.mean_s[stores], self.wait_s[stores]
        end_s = np.where(self.remaining_count[stores] > 0, self.deadline_s[stores], self.last_s[stores])
        is_anchor = lottery.is_anchor_slot(self.slot_id[stores])
        return np.where(is_anchor, end_s + wait_s, mean_s + np.hypot(end_s - mean_s, wait_s))

    def count_served(self, stores: IntArray) -> IntArray:
        """Return the shared decisions so far by store and run. All runs advance in proportion to their lengths."""
        ends = self.run_lengths[stores].cumsum(axis=1)
        total = np.maximum(ends[:, -1:], 1)
        return np.asarray(np.diff(ends * (total - self.remaining_count[stores, None]) // total, axis=1, prepend=0))

    def add_shared_decisions(self, stores: IntArray, counts: IntArray, time_s: FloatArray) -> None:
        """Record `counts` more shared decisions, the last of them at `time_s`."""
        self.remaining_count[stores] -= counts
        self.allowance[stores] -= counts
        share = counts / np.maximum(self.run_lengths[stores].sum(axis=1) - self.remaining_count[stores], 1)
        previous_s = np.maximum(self.last_s[stores], time_s - HOUR_S)  # The store may have been closed since.
        last_s = self.last_s[stores] = np.maximum(self.last_s[stores], time_s)
        self.mean_s[stores] += share * ((previous_s + last_s) / 2 - self.mean_s[stores])
        self.seal_s[stores] = self._compute_seal_s(stores)

    def stop_keyless_plans(self, stores: IntArray, last_decision_s: FloatArray) -> None:
        """The increments of `stores` take no more keyless decisions. Cut off the plans that keys cannot complete."""
        is_stopped = self._lacks_unspent_keys(stores) & (self.checkout_count[stores] >= MIN_KEYLESS_CHECKOUT_COUNT)
        stores = stores[is_stopped]
        self.deadline_s[stores] = np.minimum(self.deadline_s[stores], last_decision_s[is_stopped])
        self.seal_s[stores] = self._compute_seal_s(stores)

    def is_serving(self, now_s: float) -> BoolArray:
        """Return, by store, whether its next checkout that can contribute is a shared decision."""
        return (self.remaining_count > 0) & (now_s < self.deadline_s)

    def is_due(self, now_s: float) -> BoolArray:
        """Return, by store, whether its plan is over. It is sealed if it has a shared decision."""
        return self.has_plan & (now_s >= np.where(np.isfinite(self.seal_s), self.seal_s, self.deadline_s))

    def end_plans(self, stores: IntArray) -> None:
        self.offers[stores], self.run_lengths[stores] = NO_OFFER, 0
        self.remaining_count[stores], self.seal_s[stores] = 0, np.inf


def may_start_plan(view_age_s: Number, seal_delay_s: Number) -> BoolArray:
    """The demand must be recent, and the next upload allowed soon. The evidence would be late otherwise."""
    return np.asarray((view_age_s <= MAX_VIEW_AGE_S) & (seal_delay_s <= MAX_SEAL_DELAY_S))


def split_cost(cost: int, names_level: bool = False) -> tuple[int, int]:
    """Return the parts of an increment's `cost` that noise its counts and its sums."""
    count_cost = max(1, int((LEVEL_COUNT_COST_SHARE if names_level else constants.COUNT_COST_SHARE) * cost))
    return count_cost, cost - count_cost
