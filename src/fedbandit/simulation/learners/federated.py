"""`federated`: the client's sharing policy and learner and the coordinator's estimator, joined by simulated links.

Stores and coordinator interact at the start of each step. An increment counts once its seal, its transfer and the
estimator's run all lie in the past, and a store gets the resulting view with its next download.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.estimation.evidence import create_evidence_table
from fedbandit.learning.store.downloads import DOWNLOAD_BURST, MAX_DOWNLOADS_PER_DAY
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S, SharingPolicy, may_start_plan, split_cost
from fedbandit.learning.view.demand import FIRST_LEVEL_INDEX, get_slot_levels
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S, SegmentModel
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S
from fedbandit.simulation.coordinator_model import CoordinatorModel
from fedbandit.simulation.customers import CustomerPools
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.redemption_queue import draw_delays_s
from fedbandit.simulation.workload import Campaign

REQUEST_BYTES = 4_000
"""A request and its reply on a new TLS connection, without the view."""
REQUEST_ROUND_TRIPS = 3
RETRY_DELAY_S = 2.0
ESTIMATOR_LATENCY_S = 1.5
ESTIMATE_INTERVAL_SHARE = 0.15
SLOW_ESTIMATE_INTERVAL_SHARE = 0.06
"""Of the time from a demand to its evidence. The second applies to a large model, once it gives over an hour."""
LARGE_CELL_COUNT = 10_000
"""Segments times active offers. Rarer estimates probably raise the regret, so smaller models do without them."""


class FederatedLearner(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._campaign, self._settings = campaign, settings
        store_count = campaign.store_count
        self._rng = np.random.default_rng([settings.seed, 2])
        self.population = StorePopulation(campaign, settings)
        self.coordinator = CoordinatorModel(campaign, settings, self._rng)
        self._policy = SharingPolicy(self.coordinator.store_keys)
        self._pools = CustomerPools(np.zeros(store_count), 0.0)
        self._has_keyless_budget = np.ones(store_count, bool)
        self._budget_end_s = 0.0

        self._view_time_s = np.full(store_count, -np.inf)
        self._view_number = np.zeros(store_count, np.int64)
        self._views: dict[int, SegmentModel] = {}
        self._next_download_s, self._next_estimate_s = np.zeros(store_count), 0.0

        self._contributions = np.zeros((3, *self._policy.offers.shape), np.int64)
        """By store and run: the shared decisions, those with an eligible customer, and their redemptions."""
        self._keyless_count = np.zeros(store_count)
        self._evidence_span_s = np.zeros((2, store_count))
        self._pending = create_evidence_table()
        self._arrival_s = np.full(store_count, np.inf)
        self._earliest_seal_s = np.zeros(store_count)

        self._checkout_count, self._first_checkout_s = np.zeros(store_count), np.full(store_count, np.inf)
        self._shared_count = 0
        self._upload_count = np.zeros(store_count, np.int64)
        self._daily_bytes = np.zeros((int(campaign.duration_s // DAY_S) + 1, store_count))
        self._download_allowance = np.full_like(self._daily_bytes, DOWNLOAD_BURST + MAX_DOWNLOADS_PER_DAY)

    def run_step(self, step: Step) -> None:
        if step.start_s >= self._budget_end_s:
            self._pools = CustomerPools(step.checkouts_per_day, self._settings.keyed_share)
            self._has_keyless_budget[:] = True
            self._budget_end_s += (self._settings.renew_every_days or np.inf) * DAY_S
        self._pools.replace_customers(step.end_s - step.start_s)
        self._seal_increments(step)
        acknowledged = self._upload_increments(step)
        self._update_models(step)
        self._download_views(step, acknowledged)
        self._make_shared_decisions(step)
        self.population.run_private_decisions(step)

    def get_statistics(self) -> dict[str, float]:
        return {
            "uploads_per_store": float(self._upload_count.mean()),
            "max_uploads_per_store": float(self._upload_count.max()),
            "unspent_customer_percent": 100
            * float(self._pools.get_unspent_share(np.arange(len(self._upload_count))).mean()),
            "keyless_budget_left_percent": 100 * float(self._has_keyless_budget.mean()),
            "shared_decision_percent": 100 * self._shared_count / max(self._checkout_count.sum(), 1),
            "max_megabytes_per_store_day": float(self._daily_bytes.max()) / 1e6,
        }

    def _seal_increments(self, step: Step) -> None:
        policy, now_s = self._policy, step.start_s
        ended = np.flatnonzero(policy.is_due(now_s) & (self._earliest_seal_s <= now_s) & step.online)
        stores = ended[self._contributions[0, ended].any(axis=1)]
        seal_s = np.maximum(policy.seal_s, self._earliest_seal_s)
        self._upload_count[stores] += 1
        self._has_keyless_budget[stores] &= self._keyless_count[stores] == 0
        transfer_s = step.get_transfer_s(stores, REQUEST_ROUND_TRIPS + 1, 2 * REQUEST_BYTES)
        self._arrival_s[stores], self._earliest_seal_s[stores] = seal_s[stores] + transfer_s, np.inf

        row, run = np.nonzero(self._contributions[0, stores])
        store = stores[row]
        decisions, counts, sums = self._contributions[:, store, run]
        start_s, end_s = self._evidence_span_s[:, store]
        owners = np.repeat(np.arange(len(store)), sums)
        report_s = self._rng.uniform(start_s[owners], end_s[owners]) + draw_delays_s(
            len(owners), self._settings, self._rng
        )
        costs = np.array([split_cost(self.coordinator.budget_limit, names_level) for names_level in (False, True)])
        count_cost, sum_cost = costs[(get_slot_levels(policy.slot_id[store]) >= 0).astype(int)].T
        trading_s = now_s - self._first_checkout_s[store]
        rows = create_evidence_table(
            store_index=store,
            slot_id=policy.slot_id[store],
            segment_index=self._campaign.segment[store],
            offer_number=policy.offers[store, run],
            time_s=(start_s + end_s) / 2,
            wait_s=seal_s[store] - (start_s + end_s) / 2,
            decision_count=decisions,
            noised_count=counts,
            noised_sum=np.bincount(owners, report_s <= seal_s[store][owners], len(store)),
            count_cost=count_cost,
            sum_cost=sum_cost,
            checkouts_per_day=self._checkout_count[store] * DAY_S / trading_s,
            keyless_share=self._keyless_count[store] / self._contributions[0, store].sum(axis=1),
        )
        self._pending = np.concatenate([self._pending, rows])
        policy.end_plans(ended)
        self._contributions[:, ended], self._keyless_count[ended] = 0, 0

    def _upload_increments(self, step: Step) -> IntArray:
        """Merge the increments that have arrived. Return the stores that receive an acknowledgement with a view."""
        stores = np.flatnonzero((self._arrival_s + ESTIMATOR_LATENCY_S <= step.start_s) & step.online)
        self._add_traffic(step, stores, 2 * REQUEST_BYTES + self.coordinator.view_bytes)
        self._arrival_s[stores] += RETRY_DELAY_S * step.draw_reply_loss(stores)
        stores = stores[self._arrival_s[stores] + ESTIMATOR_LATENCY_S <= step.start_s]
        is_arriving = np.isin(self._pending["store_index"], stores)
        self.coordinator.merge_rows(self._pending[is_arriving], step.start_s)
        self._pending = self._pending[~is_arriving]
        self._earliest_seal_s[stores] = self._arrival_s[stores] + DEFAULT_UPLOAD_INTERVAL_S
        self._arrival_s[stores] = np.inf
        return np.asarray(stores)

    def _update_models(self, step: Step) -> None:
        """Skip the estimates that are too close to the last one to matter."""
        coordinator, now_s = self.coordinator, step.start_s
        is_due = now_s >= self._next_estimate_s or now_s in self._campaign.offer_start_s
        if not now_s or (is_due and step.decision_count.any() and step.online.any()):
            coordinator.update_models(now_s)
            if coordinator.estimate is not None:
                request = coordinator.estimate.request
                interval_s = min(ESTIMATE_INTERVAL_SHARE * request.response_s, 3 * self._get_download_interval_s() - 15)
                offer_age_s = now_s - self._campaign.offer_start_s[step.active].max(initial=0.0)
                slow_interval_s = SLOW_ESTIMATE_INTERVAL_SHARE * min(request.response_s, 2 * offer_age_s)
                if slow_interval_s > HOUR_S and self._campaign.segment_count * step.active.sum() > LARGE_CELL_COUNT:
                    interval_s = slow_interval_s
                self._next_estimate_s = now_s + self._settings.step_scale * interval_s
        elif step.decision_count.any() and step.online.any():
            coordinator.confirm_models(now_s, 3 * MAX_DOWNLOAD_INTERVAL_S - 15)

    def _get_download_interval_s(self) -> float:
        """Stores hold their downloads until the first model with evidence, which frequent polls stand for."""
        estimate = self.coordinator.estimate
        has_evidence = estimate is not None and estimate.fit.refit_row_count > 0
        return estimate.request.download_interval_s if estimate and has_evidence else MIN_DOWNLOAD_INTERVAL_S

    def _download_views(self, step: Step, acknowledged: IntArray) -> None:
        now_s, coordinator = step.start_s, self.coordinator
        if coordinator.estimate is None:
            return
        models = coordinator.estimate.models
        interval_s = max(self._get_download_interval_s(), self._settings.min_download_interval_s)
        due = np.flatnonzero((self._next_download_s <= now_s) & step.online)
        # A client's token bucket limits its downloads, which matters while a chain waits for its first checkout.
        allowance = self._download_allowance[int(now_s // DAY_S)]
        download_count = np.minimum(max(1.0, (step.end_s - now_s) / interval_s), allowance[due])
        allowance[due] -= download_count
        self._add_traffic(step, due, download_count * (REQUEST_BYTES + coordinator.view_bytes))
        self._next_download_s[due] = now_s + interval_s * self._rng.uniform(0.5, 1.0, len(due))
        stores = np.flatnonzero(np.bincount(np.append(due, acknowledged)))
        self._view_time_s[stores] = now_s
        stores = stores[self._view_number[stores] != coordinator.view_number]
        self._view_number[stores] = coordinator.view_number
        self._views[coordinator.view_number] = models[0]
        planning = stores[self._policy.has_plan[stores]]
        self._policy.update_waits(planning, models[0].demands, models[0].offer_numbers, now_s)
        segment = self._campaign.segment[stores]
        for index in np.flatnonzero(np.bincount(segment)):
            self.population.set_model(stores[segment == index], models[index])

    def _make_shared_decisions(self, step: Step) -> None:
        policy, now_s, duration_s = self._policy, step.start_s, step.end_s - step.start_s
        stores = np.flatnonzero(step.decision_count)
        checkouts = step.decision_count[stores]
        self._checkout_count[stores] += checkouts
        self._first_checkout_s[stores] = np.minimum(self._first_checkout_s[stores], now_s)
        keyed = self._rng.binomial(checkouts, self._settings.keyed_share)
        unspent = keyed * self._pools.get_unspent_share(stores)
        policy.add_checkouts(stores, checkouts.astype(float), keyed.astype(float), unspent, duration_s)
        can_start = may_start_plan(now_s - self._view_time_s, self._earliest_seal_s - now_s) & ~policy.has_plan
        self._start_plans(step, stores[can_start[stores]])

        is_serving = policy.is_serving(now_s)[stores]
        stores, checkouts, keyed = stores[is_serving], checkouts[is_serving], keyed[is_serving]
        is_first = ~self._contributions[0, stores].any(axis=1)
        self._evidence_span_s[0, stores[is_first]] = now_s
        accepts_keyless = self._has_keyless_budget[stores] & (
            now_s - self._evidence_span_s[0, stores] < MAX_KEYLESS_SPAN_S
        )
        expired = stores[now_s - self._evidence_span_s[0, stores] >= MAX_KEYLESS_SPAN_S]
        policy.stop_keyless_plans(expired, self._evidence_span_s[1, expired])
        keyless = (checkouts - keyed) * accepts_keyless
        visitors = self._pools.count_unspent_visitors(stores, keyed.astype(float)) + self._rng.random(len(stores))
        usable = keyless + np.minimum(visitors.astype(np.int64), keyed)
        counts = np.minimum(
            usable * np.minimum((policy.deadline_s[stores] - now_s) / duration_s, 1),
            np.minimum(policy.remaining_count, np.maximum(policy.allowance, 0))[stores],
        ).astype(np.int64)
        stores, keyless, usable, counts = (each[counts > 0] for each in (stores, keyless, usable, counts))
        keyless_share = keyless / usable
        self._keyless_count[stores] += self._rng.binomial(counts, keyless_share)
        rate_factors = keyless_share + (1 - keyless_share) * self._pools.spend_customers(
            stores, counts * (1 - keyless_share)
        )
        self._evidence_span_s[1, stores] = now_s + duration_s * counts / usable
        policy.add_shared_decisions(stores, counts, self._evidence_span_s[1, stores])
        self._shared_count += int(counts.sum())

        added = np.maximum(policy.count_served(stores) - self._contributions[0, stores], 0)
        excess = added.sum(axis=1) - counts
        added = np.diff(np.maximum(added.cumsum(axis=1) - excess[:, None], 0), axis=1, prepend=0)
        row, run = np.nonzero(added)
        store = stores[row]
        outcomes = self.population.run_shared_decisions(
            step,
            store,
            policy.offers[store, run],
            added[row, run],
            rate_factors[row],
            keyless_share[row],
            get_slot_levels(policy.slot_id[store]),
        )
        self._contributions[:, store, run] += (added[row, run], *outcomes)

    def _start_plans(self, step: Step, stores: IntArray) -> None:
        offers, numbers = np.flatnonzero(step.active), self._view_number[stores]
        self._views = (
            {number: self._views[number] for number in self._views if (self._view_number == number).any()}
            if len(self._views) > 200
            else self._views
        )
        has_levels = step.customers.contexts is not None and self._settings.uses_match_levels
        for number in np.unique(numbers).tolist():
            members = stores[numbers == number]
            demands = self._views[number].get_demands(offers)[: None if has_levels else FIRST_LEVEL_INDEX]
            limits = self.population.get_shared_limits(step, members[:, None], offers)
            self._policy.start_plans(members, demands, offers, self._has_keyless_budget[members], step.start_s, limits)

    def _add_traffic(self, step: Step, stores: IntArray, byte_count: FloatArray | float) -> None:
        self._daily_bytes[int(step.start_s // DAY_S), stores] += byte_count


create_learner = FederatedLearner
