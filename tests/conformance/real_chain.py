"""Real `StoreClient`s, the real state machine and the real estimator, as a learner of the virtual-time engine.

The engine supplies checkouts and hidden rates, so that this chain and `federated` run the same campaign. Only the disk
and the network are replaced, and a store takes a step after each tick instead of each second.
"""

import functools
import heapq
import math
import random
from dataclasses import replace
from pathlib import Path

import numpy as np

from fedbandit import StoreClient
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.records import Records
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.estimates.publisher import is_estimation_due
from fedbandit.coordinator.state.commands import Tick
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.simulation.coordinator_model import draw_noise
from fedbandit.simulation.customers import StoreCustomers, draw_redemption_delay_s
from fedbandit.simulation.engine import Learner, run_learner
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.scenarios import generate_workload
from tests.client.harness import START_S, Coordinator, ManualClock, create_config
from tests.client.holding_link import HoldingLink

WEEK_START_S = START_S - START_S % (7 * DAY_S)
"""The campaign's start. Cycles refer to the hour of the week."""
MIN_TICK_S = 1.0
EXCHANGE_S = 0.125
"""Above the padding of a step that receives a view."""
EXCHANGES_PER_TICK = 4
FIGURES = ("regret", "uploads_per_store", "shared_decision_percent")


def create_workload(store_count, offer_count, checkouts_per_day, duration_s, seed=0, rate_scale=1.0):
    """Return a chain in one segment with constant rates, constant traffic and perfect links."""
    workload = generate_workload("launch-day", store_count, seed=seed)
    traffic = workload.peak_decisions_per_s
    return replace(
        workload,
        duration_s=duration_s,
        offer_value=np.ones(offer_count),
        offer_start_s=np.zeros(offer_count),
        offer_end_s=np.full(offer_count, np.inf),
        segment=0 * workload.segment,
        redemption_rate=(rate_scale * workload.redemption_rate[..., :offer_count]).clip(max=0.9),
        peak_decisions_per_s=traffic / traffic.mean() * checkouts_per_day / DAY_S,
        traffic_profile=np.ones_like(workload.traffic_profile),
        outages=np.zeros((0, 3)),
        coordinator_outages=np.zeros((0, 2)),
        reply_loss=0 * workload.reply_loss,
    )


def run_both_chains(workload, settings, simulator_steps_s=()):
    """Return `FIGURES` in one row for the real clients and one for the simulator's mean over `simulator_steps_s`.

    Both campaigns start at time 0, so that the lottery draws the same panels, which halves the ratios' errors.
    """
    results = [run_learner(workload, functools.partial(RealChain, start_s=0.0), settings)]
    for step_s in simulator_steps_s or [settings.max_step_s]:
        results.append(simulate_learner(workload, "federated", replace(settings, max_step_s=step_s)))
    real, *simulated = [[each.regret.mean(), *(each.statistics[key] for key in FIGURES[1:])] for each in results]
    return np.array([real, np.mean(simulated, axis=0)])


def compare_runs(figures):
    """Return each figure's ratio of real to simulated, and its standard error. `figures` has one entry per seed."""
    real, simulated = figures[:, 0], figures[:, 1]
    ratios = real.mean(axis=0) / simulated.mean(axis=0)
    return ratios, np.std(real - ratios * simulated, axis=0, ddof=1) / np.sqrt(len(figures)) / simulated.mean(axis=0)


class NoDatabase:
    is_synced = False

    def __init__(self, directory):
        pass

    def load_records(self):
        return Records()

    def read_rows(self, table, after_id, max_count):
        return {}

    def commit_records(self, records, *, is_durable):
        pass

    def checkpoint_log(self):
        pass

    def close(self):
        pass


class NoCopyDetector(CopyDetector):
    def create_marker(self, unsaved):
        pass

    def delete_expired_markers(self):
        pass


class DisklessClient(StoreClient):
    database_class, copy_detector_class = NoDatabase, NoCopyDetector


class RealChain(Learner):
    """`windows_s` and `draw_delay_s(offer, random_source)` override what `settings` say about delays."""

    def __init__(self, campaign, settings, windows_s=None, draw_delay_s=None, ticks_per_step=4, start_s=WEEK_START_S):
        self._campaign, self._settings, self._random = campaign, settings, random.Random(settings.seed)
        self._draw_delay_s = draw_delay_s or self._draw_default_delay_s
        self._ticks_per_step, self._start_s = ticks_per_step, start_s
        self.clock = clock = ManualClock()
        clock.true_s = self._start_s
        windows_s = np.broadcast_to(windows_s or settings.outcome_window_s, campaign.offer_count)
        spans_s = self._start_s + np.maximum(campaign.offer_start_s, 0), self._start_s + campaign.offer_end_s
        rows = np.column_stack([campaign.offer_value, *spans_s, windows_s]).tolist()
        offers = tuple(Offer(str(number), number, "", *row) for number, row in enumerate(rows) if row[1] < row[2])
        catalogue = Catalogue(offers, self._start_s, self._start_s + campaign.duration_s)
        segments = {f"{settings.seed}-{store}": str(segment) for store, segment in enumerate(campaign.segment)}
        budget = convert_to_nanoepsilon(settings.epsilon)
        self.coordinator = Coordinator(clock, catalogue=catalogue, period_limit=budget, segments=segments)
        self._builder, self._runner, rng = JobBuilder(False), JobRunner(), np.random.default_rng(settings.seed)
        self.links = [HoldingLink(self.coordinator) for _ in segments]
        self.clients = [
            DisklessClient(
                create_config(store_id=store_id, catalogue=catalogue, privacy=PrivacyConfig(epsilon=settings.epsilon)),
                Path("/nonexistent"),
                clock=clock,
                transport=link,
                sampler=lambda values, cost: (values + draw_noise(np.full(len(values), cost), rng)).tolist(),
                random_source=random.Random(store_id),
                start_thread=False,
            )
            for store_id, link in zip(segments, self.links, strict=True)
        ]
        self._customers, self._redemptions = None, []
        self.served_counts = np.zeros(campaign.offer_count, int)

    def run_step(self, step):
        if self._customers is None:
            seeds = range(self._settings.seed << 20, self._settings.seed + 1 << 20)
            self._customers = [
                StoreCustomers(count, self._settings.keyed_share, seed)
                for count, seed in zip(step.checkouts_per_day, seeds, strict=False)
            ]
            self._run_background_work()
        for link, is_online in zip(self.links, step.online, strict=True):
            link.is_down = not is_online
        duration_s = step.end_s - step.start_s
        tick_count = int(np.clip(duration_s / MIN_TICK_S, 1, self._ticks_per_step)) if step.decision_count.any() else 1
        for tick in range(tick_count):
            tick_s, tick_start_s = duration_s / tick_count, step.start_s + duration_s * tick / tick_count
            counts = (step.decision_count * (tick + 1) // tick_count) - (step.decision_count * tick // tick_count)
            stores = np.repeat(np.arange(len(counts)), counts).tolist()
            for time_s, store in sorted((tick_start_s + tick_s * self._random.random(), each) for each in stores):
                self._advance_to(time_s)
                self._serve_checkout(step, store, time_s)
            self._advance_to(tick_start_s + tick_s)
            self._run_background_work()
        step.decision_count[:] = 0

    def get_statistics(self):
        statuses = [client.get_status() for client in self.clients]
        checkout_count = max(sum(status.decision_count for status in statuses), 1)
        return {
            "uploads_per_store": self.coordinator.machine.state.merged_count / len(statuses),
            "shared_decision_percent": 100 * sum(status.shared_decision_count for status in statuses) / checkout_count,
            "publication_count": self.coordinator.machine.state.estimates_revision,
        }

    def _draw_default_delay_s(self, offer, random_source):
        settings = self._settings
        return settings.outcome_delay_s + draw_redemption_delay_s(settings.redemption_delay_s, random_source)

    def _serve_checkout(self, step, store, time_s):
        customers, client, customer = step.customers, self.clients[store], self._customers[store].draw_customer(time_s)
        decision = client.select_offer(customer_key=customer.key)
        if decision.offer_id is None:
            return
        offer = int(decision.offer_id)
        rate = customers.rates[store, offer]
        self.served_counts[offer] += 1
        customers.regret[store] += customers.best_value[store, 0] - rate * self._campaign.offer_value[offer]
        if self._random.random() < rate * customer.rate_factor:
            report_s = time_s + self._draw_delay_s(offer, self._random)
            heapq.heappush(self._redemptions, (report_s, store, decision.decision_id))

    def _advance_to(self, time_s):
        """Report the redemptions up to `time_s` on the way."""
        while True:
            report_s = self._redemptions[0][0] if self._redemptions else math.inf
            self.clock.advance_time(max(0.0, self._start_s + min(report_s, time_s) - self.clock.true_s))
            if report_s > time_s:
                return
            _, store, decision_id = heapq.heappop(self._redemptions)
            self.clients[store].record_outcome(decision_id, True)

    def _run_background_work(self):
        self.coordinator.apply_command(Tick("replica", 1, round(1000 * self.clock.true_s)))
        if is_estimation_due(state := self.coordinator.machine.state):
            self.coordinator.apply_command(self._runner.run_job(self._builder.build_job(state)).command)
        clients = self.clients
        for _ in range(EXCHANGES_PER_TICK):
            clients = [client for client in clients if client.run_step() <= EXCHANGE_S]
            self.clock.advance_time(EXCHANGE_S * bool(clients))
        for link in self.links:
            del link.exchanges[:-1]
