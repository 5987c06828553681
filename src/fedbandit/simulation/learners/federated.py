"""`federated`: the real estimator, planner and store learner, joined by simulated links.

Stores and coordinator interact at the start of each step. A trigger that fired during the previous step counts as
having fired in its middle.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.evidence import create_evidence_table
from fedbandit.learning.model import MAX_DOWNLOAD_INTERVAL_S
from fedbandit.learning.planner import Planner
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S
from fedbandit.simulation.coordinator_model import CoordinatorModel
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.workload import Campaign

REQUEST_BYTES = 4_000
"""A request and its reply on a new TLS connection, without the view."""
REQUEST_ROUND_TRIPS = 3
RETRY_DELAY_S = 2.0


class FederatedLearner(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._campaign, self._settings = campaign, settings
        store_count = campaign.store_count
        self._rng = np.random.default_rng([settings.seed, 2])
        self._population = StorePopulation(campaign, settings)
        self._planner = Planner(store_count, self._rng, settings.min_download_interval_s)
        self._budget_limit = convert_to_nanoepsilon(settings.epsilon)
        self._coordinator = CoordinatorModel(campaign, settings, self._budget_limit, self._rng)
        self._budget_left = np.full(store_count, self._budget_limit)
        self._period_s = (settings.renew_every_days or np.inf) * DAY_S
        self._budget_end_s = self._period_s
        self._previous_start_s = 0.0

        self._view_time_s = np.full(store_count, -np.inf)
        self._view_number = np.full(store_count, -1)
        self._next_download_s = self._planner.draw_start_lags_s(store_count)
        self._offer_starts_s = np.append(np.unique(campaign.offer_start_s), np.inf)
        self._contributions = np.zeros((2, *self._planner.offers.shape), dtype=np.int64)
        self._evidence_span_s = np.zeros((2, store_count))
        self._pending = create_evidence_table()
        self._arrival_s = np.full(store_count, np.inf)
        self._earliest_seal_s = np.zeros(store_count)

        self._checkout_count = np.zeros(store_count, dtype=np.int64)
        self._shared_count = 0
        self._upload_count = np.zeros(store_count, dtype=np.int64)
        self._daily_bytes = np.zeros((int(campaign.duration_s // DAY_S) + 1, store_count))

    def run_step(self, step: Step) -> None:
        while step.start_s >= self._budget_end_s:
            self._budget_left[:] = self._budget_limit
            self._budget_end_s += self._period_s
        self._seal_increments(step)
        acknowledged = self._upload_increments(step)
        if len(acknowledged) or step.decision_count.any() or not self._coordinator.models:
            self._coordinator.update_models(step.start_s, float(self._budget_left.mean()) / self._budget_limit)
        self._download_views(step, acknowledged)
        self._make_shared_decisions(step)
        self._population.run_private_decisions(step)
        self._previous_start_s = step.start_s
        if self._coordinator.download_interval_s < MAX_DOWNLOAD_INTERVAL_S:
            step.max_next_step_s = 2 * self._coordinator.download_interval_s

    def get_statistics(self) -> dict[str, float]:
        return {
            "uploads_per_store": float(self._upload_count.mean()),
            "max_uploads_per_store": float(self._upload_count.max()),
            "budget_left_percent": 100 * float(self._budget_left.mean()) / self._budget_limit,
            "shared_decision_percent": 100 * self._shared_count / max(int(self._checkout_count.sum()), 1),
            "max_megabytes_per_store_day": float(self._daily_bytes.max()) / 1e6,
        }

    def _seal_increments(self, step: Step) -> None:
        planner, now_s = self._planner, step.start_s
        stores, discarding = planner.evaluate_triggers(
            is_mature=self._evidence_span_s[1] + self._settings.outcome_delay_s <= now_s,
            may_upload=(self._earliest_seal_s <= now_s) & step.online & ~self._coordinator.is_waiting,
            view_age_s=self._previous_start_s - self._view_time_s,
            budget_left=self._budget_left,
            is_active=step.active,
        )
        costs = np.array(planner.choose_costs(stores, self._budget_left))
        self._budget_left[stores] -= costs.sum(axis=0)
        self._upload_count[stores] += 1
        self._earliest_seal_s[stores] = np.inf
        transfer_s = step.get_transfer_s(stores, 2 * REQUEST_ROUND_TRIPS, 2 * REQUEST_BYTES)
        self._arrival_s[stores] = (self._previous_start_s + now_s) / 2 + transfer_s

        row, slot = np.nonzero(planner.shared_counts[stores])
        store = stores[row]
        rows = create_evidence_table(
            store_index=store,
            sequence=self._upload_count[store],
            segment_index=self._campaign.segment[store],
            offer_number=planner.offers[store, slot],
            time_s=self._evidence_span_s[:, store].mean(axis=0),
            decision_count=planner.shared_counts[store, slot],
            noised_count=self._contributions[0, store, slot],
            noised_sum=self._contributions[1, store, slot],
            count_cost=costs[0, row],
            sum_cost=costs[1, row],
            checkouts_per_day=self._get_checkouts_per_day(store, now_s),
        )
        self._pending = np.concatenate([self._pending, rows])
        ended = np.concatenate([stores, discarding])
        planner.end_plans(ended)
        self._contributions[:, ended] = 0

    def _upload_increments(self, step: Step) -> IntArray:
        """Merge the increments that arrive now. Return the stores that receive an acknowledgement with a view."""
        stores = np.flatnonzero((self._arrival_s <= step.start_s) & step.online)
        self._add_traffic(step, stores, REQUEST_BYTES)
        is_grant_lost = step.draw_reply_loss(stores)
        self._arrival_s[stores[is_grant_lost]] = step.start_s + RETRY_DELAY_S
        stores = stores[~is_grant_lost]
        self._add_traffic(step, stores, REQUEST_BYTES + self._coordinator.view_bytes)
        is_arriving = np.isin(self._pending["store_index"], stores)
        if step.online.any():
            self._coordinator.merge_rows(self._pending[is_arriving], step.start_s)
        self._pending = self._pending[~is_arriving]
        stores = stores[~step.draw_reply_loss(stores)]
        self._arrival_s[stores] = np.inf
        self._earliest_seal_s[stores] = step.start_s + DEFAULT_UPLOAD_INTERVAL_S
        return stores

    def _download_views(self, step: Step, acknowledged: IntArray) -> None:
        now_s = step.start_s
        due = np.flatnonzero((self._next_download_s <= now_s) & step.online)
        # The first view is fetched before the campaign starts, so there was time to repeat a lost request.
        received = due[~step.draw_reply_loss(due)] if now_s else due
        self._add_traffic(step, due, REQUEST_BYTES + self._coordinator.view_bytes)
        self._apply_views(np.flatnonzero(np.bincount(np.append(received, acknowledged))), now_s)
        if now_s == 0:
            self._next_download_s[received] = self._draw_download_delays_s(received) * self._rng.random(len(received))
            return
        self._next_download_s[received] = np.maximum(self._next_download_s[received], self._previous_start_s)
        while len(received):
            self._next_download_s[received] += self._draw_download_delays_s(received)
            received = received[self._next_download_s[received] <= now_s]
            self._add_traffic(step, received, REQUEST_BYTES + self._coordinator.view_bytes)

    def _draw_download_delays_s(self, stores: IntArray) -> FloatArray:
        download_s, start_s = self._next_download_s[stores], self._offer_starts_s
        return self._planner.draw_download_delays_s(
            stores, start_s[start_s.searchsorted(download_s, "right")] - download_s
        )

    def _apply_views(self, stores: IntArray, now_s: float) -> None:
        coordinator = self._coordinator
        self._view_time_s[stores] = now_s
        stores = stores[self._view_number[stores] != coordinator.view_number]
        self._view_number[stores] = coordinator.view_number
        offer_numbers, segment = np.arange(self._campaign.offer_count), self._campaign.segment[stores]
        for index in np.flatnonzero(np.bincount(segment)):
            model, members = coordinator.models[index], stores[segment == index]
            checkouts_per_day = self._get_checkouts_per_day(members, now_s)
            self._population.set_traffic_priors(members, model.get_prior(offer_numbers), checkouts_per_day)
            self._planner.set_demand(members, model.get_demand(offer_numbers), model.download_interval_s)

    def _get_checkouts_per_day(self, stores: IntArray, now_s: float) -> FloatArray:
        checkouts_per_day: FloatArray = self._checkout_count[stores] * DAY_S / max(now_s, 1)
        return checkouts_per_day

    def _make_shared_decisions(self, step: Step) -> None:
        planner, checkout_counts = self._planner, step.decision_count.copy()
        self._checkout_count += checkout_counts
        view_age_s = step.start_s - self._view_time_s
        planned_counts = planner.add_checkouts(
            checkout_counts, step.end_s - step.start_s, view_age_s, self._budget_left, step.active
        )
        stores = np.flatnonzero(planned_counts)
        counts = planner.allocate_decisions(stores, planned_counts[stores], step.active)
        serving = stores[counts.any(axis=1)]
        self._evidence_span_s[0, serving[~planner.shared_counts[serving].any(axis=1)]] = step.start_s
        self._evidence_span_s[1, serving] = step.end_s
        planner.add_shared_decisions(stores, counts)
        self._shared_count += int(counts.sum())
        row, slot = np.nonzero(counts)
        store = stores[row]
        self._contributions[:, store, slot] += self._population.run_shared_decisions(
            step, store, planner.offers[store, slot], counts[row, slot]
        )

    def _add_traffic(self, step: Step, stores: IntArray, byte_count: int) -> None:
        self._daily_bytes[int(step.start_s // DAY_S), stores] += byte_count


create_learner = FederatedLearner
