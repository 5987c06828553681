"""Plans shared decisions and triggers uploads, for a batch of stores.

Invariant: every input is public (views, times, counts of checkouts and of shared decisions, the budget, the planner's
own random numbers), so no output depends on an outcome. Whatever the views say, a store's shared decisions never
exceed `SHARED_DECISION_BURST + MAX_SHARED_FRACTION * checkouts`.

A plan is a list of offers, served in turn, and yields at most one increment: idle -> serving -> maturing -> sealed or
discarded. A busy store gets further down its list than a quiet one before the trigger fires.
"""

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray
from fedbandit.learning.model import MAX_DOWNLOAD_INTERVAL_S, Demand
from fedbandit.protocol.clock import DAY_S

MAX_PLAN_OFFER_COUNT = 32
NO_OFFER = -1
MAX_SHARED_FRACTION = 0.1  # Of a store's checkouts, in the long run.
SHARED_DECISION_BURST = 3_000.0  # The capacity of the token bucket that enforces that fraction.
DEMAND_LIFETIME_S = 3 * MAX_DOWNLOAD_INTERVAL_S  # An older view starts no plan.
COUNT_COST_SHARE = 0.08  # Of an increment's cost.
MIN_COST_FRACTION = 0.4  # A store takes part only if it has this fraction of the demanded cost left.
MIN_PLAN_FILL = 0.6  # A plan with nothing left to serve is sealed from this fraction of the trigger's run count.
MAX_TRIGGER_GROWTH = 2.0  # Since a plan's start. A trigger that rose as fast as the plan advances would never fire.
HOLD_JITTER = 0.2  # The largest relative deviation from the demand's `hold_s`.
RETENTION = 1.6  # The factor by which the demand may fall before plans in progress are thinned.
RETAINED_MISSING_SHARE = 0.3  # A plan with less than this left to do is never thinned.
TRAFFIC_MEMORY_COUNT = 100.0  # The checkout rate's history decays by a factor of e in this many checkouts,
TRAFFIC_MEMORY_S = 1_800.0  # and by another in this time.
DOWNLOAD_JITTER = 0.3  # The largest relative deviation from the suggested interval.
MAX_DOWNLOADS_PER_DAY = 230.0  # The refill rate of the downloads' token bucket.
DOWNLOAD_BURST = 70.0  # Its capacity.
SLOW_INTERVAL_S = 120.0  # A `min_download_interval_s` of at least this is a slow interval.
MAX_START_LAG_SHARE = 0.15  # Of a slow interval: the longest time from an offer's start until its reserved download.
FRESH_SHARE = 0.2  # Of a slow interval: the age up to which a view is fresh, whatever interval it suggests.


class Planner:
    """Offers are indexes into the arrays of each `Demand`. Plans are arrays indexed by (store, slot)."""

    def __init__(
        self, store_count: int, random_source: np.random.Generator, min_download_interval_s: float = 0.0
    ) -> None:
        self._random_source, self._min_download_interval_s = random_source, min_download_interval_s
        self._slow_interval_s = min_download_interval_s if min_download_interval_s >= SLOW_INTERVAL_S else 0.0
        shape = (store_count, MAX_PLAN_OFFER_COUNT)
        self.offers = np.full(shape, NO_OFFER, dtype=np.intp)
        self.shared_counts = np.zeros(shape, dtype=np.int64)
        self.has_plan = np.zeros(store_count, dtype=np.bool_)
        self.is_maturing = np.zeros(store_count, dtype=np.bool_)
        self.shared_allowance = np.full(store_count, SHARED_DECISION_BURST)
        self._run_length = np.zeros(shape, dtype=np.int64)
        self._inclusion_key = np.zeros(shape)
        self._is_included = np.zeros(shape, dtype=np.bool_)
        self._deadline_s = np.zeros(shape)
        self._recent_checkout_count = np.zeros(store_count)
        self._recent_duration_s = np.zeros(store_count)
        self._retention_key = np.zeros(store_count)
        self._shared_fraction = np.zeros(store_count)
        self._min_run_count = np.ones(store_count)
        self._max_trigger_count = np.full(store_count, np.inf)
        self._hold_s = np.zeros(store_count)
        self._plan_age_s = np.zeros(store_count)
        self._demands = np.full(store_count, None, dtype=object)
        self._start_probability = np.zeros(store_count)
        self._increment_cost = np.full(store_count, 2, dtype=np.int64)
        self._download_interval_s = np.full(store_count, MAX_DOWNLOAD_INTERVAL_S)
        self._download_debt_s = np.zeros(store_count)

    def set_demand(self, stores: IndexArray, demand: Demand, download_interval_s: float) -> None:
        self._demands[stores] = demand
        self._start_probability[stores] = demand.start_probability
        self._shared_fraction[stores] = demand.shared_fraction
        self._min_run_count[stores] = demand.min_run_count
        self._increment_cost[stores] = max(demand.increment_cost, 2)
        self._download_interval_s[stores] = download_interval_s
        self._set_targets(stores[self.has_plan[stores]], demand)

    def limit_plans(self, stores: IndexArray, cost: int, *, is_closed: bool) -> None:
        """Replace the demanded cost. A closed plan serves no more decisions."""
        self._increment_cost[stores] = cost
        if is_closed:
            self._deadline_s[stores] = 0

    def add_checkouts(
        self,
        checkout_counts: IntArray,
        elapsed_s: float,
        view_age_s: FloatArray,
        budget_left: IntArray,
        is_active: BoolArray,
    ) -> IntArray:
        """Start plans, and return how many of each store's checkouts came while it had a plan."""
        self.shared_allowance += MAX_SHARED_FRACTION * checkout_counts
        self._plan_age_s += elapsed_s * self.has_plan
        retention = np.exp(-checkout_counts / TRAFFIC_MEMORY_COUNT - elapsed_s / TRAFFIC_MEMORY_S)
        self._recent_checkout_count = retention * self._recent_checkout_count + checkout_counts
        self._recent_duration_s = retention * self._recent_duration_s + elapsed_s
        may_start = ~self.has_plan & (view_age_s < DEMAND_LIFETIME_S) & self._has_budget(budget_left)
        if self._slow_interval_s:  # A plan from an older view could not be sealed before the next download.
            may_start &= view_age_s <= self._get_max_view_age_s()
        stores = np.flatnonzero(may_start & (checkout_counts > 0) & (self._start_probability > 0))
        wait_counts = np.floor(self._random_source.standard_exponential(len(stores)) / self._start_probability[stores])
        is_starting = wait_counts < checkout_counts[stores]
        for store in stores[is_starting]:
            self._start_plan(store, is_active)
        planned_counts = checkout_counts.copy()
        planned_counts[stores[is_starting]] -= wait_counts[is_starting].astype(np.int64)
        np.minimum(self.shared_allowance, SHARED_DECISION_BURST, out=self.shared_allowance)
        return planned_counts * self.has_plan

    def allocate_decisions(self, stores: IndexArray, checkout_counts: IntArray, is_active: BoolArray) -> IntArray:
        """Return, by slot, the shared decisions among the next `checkout_counts` checkouts of `stores`."""
        is_served = self._find_servable_slots(stores, is_active) & ~self.is_maturing[stores, None]
        missing = np.maximum(self._run_length[stores] - self.shared_counts[stores], 0) * is_served
        limit = np.clip(self.shared_allowance[stores], 0, checkout_counts).astype(np.int64)
        cumulative: IntArray = np.minimum(missing.cumsum(axis=1), limit[:, None])
        return np.diff(cumulative, axis=1, prepend=0)

    def add_shared_decisions(self, stores: IndexArray, counts: IntArray) -> None:
        self.shared_counts[stores] += counts
        self.shared_allowance[stores] -= counts.sum(axis=1)

    def evaluate_triggers(
        self,
        is_mature: BoolArray,
        may_upload: BoolArray,
        view_age_s: FloatArray,
        budget_left: IntArray,
        is_active: BoolArray,
    ) -> tuple[IndexArray, IndexArray]:
        """Return the stores that seal now and those that discard their evidence. The caller ends both their plans."""
        stores = np.flatnonzero(self.has_plan)
        run_count = self._count_runs(stores, is_active)
        progress = run_count / np.minimum(self._min_run_count[stores], self._max_trigger_count[stores])
        is_exhausted = ~self._find_servable_slots(stores, is_active).any(axis=1)
        is_complete = is_exhausted | (progress >= 1) & (self._plan_age_s[stores] >= self._hold_s[stores])
        is_useful = ~is_exhausted | (progress >= MIN_PLAN_FILL)
        is_useful &= self._has_budget(budget_left)[stores] & self._find_retained_plans(stores, progress)
        is_fresh = view_age_s[stores] <= self._get_max_view_age_s()[stores]
        is_ready = is_useful & is_fresh & may_upload[stores]
        self.is_maturing[stores[is_ready & is_complete]] = True
        return stores[is_ready & self.is_maturing[stores] & is_mature[stores]], stores[~is_useful]

    def choose_costs(self, stores: IndexArray, budget_left: IntArray) -> tuple[IntArray, IntArray]:
        """Return the count cost and the sum cost. Decision counts are public, so the counts need little budget."""
        cost = np.minimum(self._increment_cost[stores], budget_left[stores])
        count_cost = np.ceil(COUNT_COST_SHARE * cost).astype(np.int64)
        return count_cost, cost - count_cost

    def end_plans(self, stores: IndexArray) -> None:
        self.offers[stores] = NO_OFFER
        self.shared_counts[stores] = self._run_length[stores] = 0
        self._inclusion_key[stores] = self._plan_age_s[stores] = 0
        self.has_plan[stores] = self.is_maturing[stores] = False

    def draw_download_delays_s(self, stores: IndexArray, until_start_s: FloatArray | float) -> FloatArray:
        """Return the time until the next download: the suggested interval with jitter, within a token bucket.

        A store with a slow interval reserves a download for shortly after the next offer starts, in `until_start_s`.
        """
        token_s = DAY_S / MAX_DOWNLOADS_PER_DAY
        jitter = self._random_source.uniform(1 - DOWNLOAD_JITTER, 1 + DOWNLOAD_JITTER, len(stores))
        debt_s = self._download_debt_s[stores] + token_s
        min_delay_s = np.maximum(debt_s - DOWNLOAD_BURST * token_s, self._min_download_interval_s)
        delay_s: FloatArray = np.maximum(self._download_interval_s[stores] * jitter, min_delay_s)
        if min_interval_s := self._slow_interval_s:
            reserved_s = until_start_s + self.draw_start_lags_s(len(stores))
            is_next = (min_delay_s <= reserved_s) & (reserved_s < delay_s + min_interval_s)
            delay_s = np.where(is_next, reserved_s, delay_s)
        self._download_debt_s[stores] = np.maximum(debt_s - delay_s, 0)
        return delay_s

    def draw_start_lags_s(self, count: int) -> FloatArray:
        """Return times from an offer's start until a download. Later downloads include the first stores' evidence."""
        return self._slow_interval_s * MAX_START_LAG_SHARE * self._random_source.random(count)

    def _get_max_view_age_s(self) -> FloatArray:
        """Return the age up to which a view may trigger an upload."""
        age_s: FloatArray = np.maximum(2 * self._download_interval_s, FRESH_SHARE * self._slow_interval_s)
        return age_s

    def _count_runs(self, stores: IndexArray, is_active: BoolArray) -> FloatArray:
        """Return the runs of demanded offers that each plan holds. An incomplete run counts as a fraction."""
        run_length = self._run_length[stores] * self._find_active_slots(stores, is_active)
        runs: FloatArray = np.minimum(self.shared_counts[stores], run_length) / np.maximum(run_length, 1)
        return np.asarray(runs.sum(axis=1))

    def _find_retained_plans(self, stores: IndexArray, progress: FloatArray) -> BoolArray:
        """When the demand falls, thin the plans in progress to match it. The furthest advanced ones stay."""
        excess = np.maximum(1 - progress / (1 - RETAINED_MISSING_SHARE), 0)
        is_retained: BoolArray = self._retention_key[stores] * excess**2 <= RETENTION * self._shared_fraction[stores]
        return is_retained

    def _find_active_slots(self, stores: IndexArray, is_active: BoolArray) -> BoolArray:
        """An empty slot holds `NO_OFFER`, which indexes the appended entry."""
        is_active_slot: BoolArray = np.append(is_active, False)[self.offers[stores]]
        return is_active_slot

    def _find_servable_slots(self, stores: IndexArray, is_active: BoolArray) -> BoolArray:
        missing_count = self._run_length[stores] - self.shared_counts[stores]
        is_in_time = missing_count <= self._get_checkouts_per_s(stores)[:, None] * self._deadline_s[stores]
        is_servable: BoolArray = (missing_count > 0) & is_in_time & self._find_active_slots(stores, is_active)
        is_servable &= self._is_included[stores] | (self.shared_counts[stores] > 0)
        return is_servable

    def _get_checkouts_per_s(self, stores: IndexArray) -> FloatArray:
        return (self._recent_checkout_count[stores] + 1) / (self._recent_duration_s[stores] + 1)

    def _has_budget(self, budget_left: IntArray) -> BoolArray:
        return (budget_left >= MIN_COST_FRACTION * self._increment_cost) & (budget_left >= 2)

    def _start_plan(self, store: np.intp, is_active: BoolArray) -> None:
        """Sequential Poisson sampling: any prefix of the plan is a sample in proportion to the weights."""
        demand: Demand = self._demands[store]
        stores = np.array([store])
        candidates = np.flatnonzero(demand.weight * is_active)
        random_keys = self._random_source.random(len(candidates))
        order = np.argsort(random_keys / demand.weight[candidates])[:MAX_PLAN_OFFER_COUNT]
        offers, random_keys = candidates[order], random_keys[order]
        random_keys[: int(demand.min_run_count)] = 0
        is_in_time = demand.run_length[offers] <= self._get_checkouts_per_s(stores) * demand.deadline_s[offers]
        is_kept = is_in_time & (random_keys < demand.weight[offers])
        offer_count = int(is_kept.sum())
        if offer_count >= MIN_PLAN_FILL * demand.min_run_count:
            self.offers[store, :offer_count] = offers[is_kept]
            self._inclusion_key[store, :offer_count] = random_keys[is_kept]
            self.has_plan[store] = True
            self._max_trigger_count[store] = (
                MAX_TRIGGER_GROWTH * demand.min_run_count if demand.limits_trigger else np.inf
            )
            # The jitter keeps plans that start together from uploading together.
            self._hold_s[store] = demand.hold_s * self._random_source.uniform(1 - HOLD_JITTER, 1 + HOLD_JITTER)
            self._retention_key[store] = self._random_source.random() * self._shared_fraction[store]
            self._set_targets(stores, demand)

    def _set_targets(self, stores: IndexArray, demand: Demand) -> None:
        offers = self.offers[stores]
        self._hold_s[stores] = np.minimum(self._hold_s[stores], (1 + HOLD_JITTER) * demand.hold_s)
        self._run_length[stores] = np.append(demand.run_length, 0)[offers]
        self._deadline_s[stores] = np.append(demand.deadline_s, 0)[offers]
        self._is_included[stores] = self._inclusion_key[stores] <= np.append(demand.weight, 0)[offers]
