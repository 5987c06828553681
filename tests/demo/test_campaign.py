import dataclasses
import os
import random
import threading
import time

import numpy as np
import pytest

from fedbandit.client.http.transport import TransportError
from fedbandit.client.store_client import StoreClient
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.simulation.demo import campaign
from fedbandit.simulation.fleet import store
from fedbandit.simulation.fleet.checkouts import generate_checkout_times, generate_periods
from fedbandit.simulation.fleet.counters import create_shared_counters
from fedbandit.simulation.fleet.messages import Start
from fedbandit.simulation.fleet.resources import measure_resources
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import Caps, Contexts

START_S = 1_800_000_000.0
CONFIG = StoreConfig(
    format_version=2,
    store_id="store",
    token="x" * 16,
    replica_urls=("https://127.0.0.1:1",),
    ca_certificate="",
    privacy=PrivacyConfig(epsilon=1),
    catalogue=Catalogue(),
)


def list_periods(workload, store_index):
    plans = list(campaign.build_store_plans(workload, [CONFIG] * workload.store_count, campaign.Conditions()))
    start = Start(
        1, 0, START_S, workload.duration_s, campaign.build_catalogue(workload, START_S, campaign.Conditions())
    )
    return list(generate_periods(plans[store_index], start))


def test_periods_follow_the_phases_offers_and_traffic_of_the_workload():
    workload = generate_workload("rotation", store_count=6)
    rates = workload.redemption_rate * np.linspace(1, 0.5, 28, dtype=np.float32)[:, None, None]
    workload = dataclasses.replace(workload, redemption_rate=rates, phase_start_s=np.arange(28) * DAY_S / 2)
    periods = list_periods(workload, store_index=4)
    assert len(periods) == 14 * np.count_nonzero(workload.traffic_profile[0])
    for period in periods:
        time_s = period.start_s - START_S
        rates = workload.redemption_rate[np.searchsorted(workload.phase_start_s, time_s, "right") - 1, 4]
        active = np.flatnonzero((workload.offer_start_s <= time_s) & (time_s < workload.offer_end_s))
        context = period.draw_context(random.Random(0))
        values = {offer_id: period.get_rate_and_value(offer_id, context)[1] for offer_id in period.offer_indexes}
        assert values == {f"offer-{i}": float(rates[i]) * workload.offer_value[i] for i in active}
        assert context.best_value == max(values.values())
        multiplier = workload.traffic_profile[workload.time_zone[4], int(time_s % DAY_S // HOUR_S)]
        assert period.decisions_per_s == workload.peak_decisions_per_s[4] * multiplier


def test_offers_with_infinite_or_empty_dates_are_always_or_never_active():
    workload = generate_workload("launch-day", store_count=3)
    workload.offer_start_s[:4] = -np.inf, 50, np.inf, -9
    workload.offer_end_s[:4] = np.inf, 50, np.inf, -1
    for period in list_periods(workload, store_index=0):
        assert {f"offer-{index}" for index in range(4)} & set(period.offer_indexes) == {"offer-0"}


def test_checkouts_are_poisson():
    period = list_periods(campaign.generate_peak_workload(1, 0), 0)[0]
    period.decisions_per_s = 10
    gaps_s = np.diff(list(generate_checkout_times(period, random.Random(0))))
    assert len(gaps_s) == pytest.approx(10 * HOUR_S, abs=4 * (10 * HOUR_S) ** 0.5)
    assert gaps_s.std() == pytest.approx(0.1, rel=0.03)


def test_peak_workload_averages_two_and_a_half_decisions_per_second():
    workload = campaign.generate_peak_workload(50, seed=3)
    assert np.mean([list_periods(workload, index)[7].decisions_per_s for index in range(50)]) == pytest.approx(2.5)


@pytest.mark.parametrize(("real_duration_s", "added_count"), [(DAY_S, 0), (HOUR_S, 10)])
def test_regional_outage_is_added_unless_one_ends_within_the_horizon(real_duration_s, added_count):
    workload = generate_workload("launch-day", store_count=30)
    planned = campaign.plan_campaign("", workload, real_duration_s, time_scale=1)
    assert len(planned.workload.outages) == len(workload.outages) + added_count
    assert np.count_nonzero(planned.workload.outages[:, 2] == planned.regional_outage.end_s) == 10
    assert planned.regional_outage.end_s < planned.workload.duration_s == real_duration_s


class OfflineTransport:
    def post(self, *arguments):
        raise TransportError("offline")

    def close(self):
        pass


@pytest.mark.parametrize(("redemption_delay_s", "expected_window_s"), [(0, 30), (20, 140)])
def test_store_passes_keys_and_reports_outcomes(redemption_delay_s, expected_window_s, tmp_path, monkeypatch):
    keys, decision_times_s, outcomes = [], {}, []

    class RecordingClient(StoreClient):
        def __init__(self, *arguments, clock, **options):
            super().__init__(*arguments, clock=clock, **options)
            self.get_time_s = clock.get_time_s

        def select_offer(self, customer_key, match_levels):
            assert match_levels is None
            decision = super().select_offer(customer_key=customer_key)
            keys.append(customer_key)
            decision_times_s[decision.decision_id] = self.get_time_s()
            return decision

        def record_outcome(self, decision_id, redeemed):
            outcomes.append((redeemed, self.get_time_s() - decision_times_s[decision_id]))
            return super().record_outcome(decision_id, redeemed)

    monkeypatch.setattr(store, "StoreClient", RecordingClient)
    workload = dataclasses.replace(campaign.generate_peak_workload(1, 0), duration_s=2_000.0)
    workload.redemption_rate[:] = 0.2
    conditions = campaign.Conditions(keyed_share=0.4, redemption_delay_s=redemption_delay_s)
    (plan,) = campaign.build_store_plans(workload, [CONFIG], conditions)
    start_s = time.time()
    start = Start(2_000, start_s, start_s, workload.duration_s, campaign.build_catalogue(workload, start_s, conditions))
    counters = create_shared_counters(1)[0]
    store.SimulatedStore(plan, start, OfflineTransport(), counters, 0.0, os.getppid()).run_campaign(tmp_path)

    is_redeemed, delays_s = np.transpose(outcomes)
    assert {offer.outcome_window_s for offer in start.catalogue.offers} == {expected_window_s}
    assert np.mean([key is not None for key in keys]) == pytest.approx(0.4, abs=0.03)
    assert is_redeemed.sum() / len(keys) == pytest.approx(0.2, abs=0.02)
    assert len(outcomes) == (is_redeemed.sum() if redemption_delay_s else len(keys))
    assert np.median(delays_s) == pytest.approx(redemption_delay_s, rel=0.15)
    assert (delays_s.max() > expected_window_s) == (redemption_delay_s > 0)


def test_store_passes_match_levels_and_loses_against_each_contexts_best_offer(tmp_path, monkeypatch):
    """Only the second context has a key. Its rate of `offer-0` is 0.8 times 1.5, which counts as 1."""
    calls, outcomes = [], []

    class RecordingClient(StoreClient):
        def select_offer(self, customer_key, match_levels):
            calls.append((customer_key is not None, match_levels))
            return super().select_offer(["offer-0"], customer_key, match_levels=match_levels)

        def record_outcome(self, decision_id, redeemed):
            outcomes.append(redeemed)
            return super().record_outcome(decision_id, redeemed)

    monkeypatch.setattr(store, "StoreClient", RecordingClient)
    workload = campaign.generate_peak_workload(1, 0)
    match, multiplier = np.zeros((2, workload.offer_count), int), np.ones((2, workload.offer_count), np.float32)
    match[1, 0], match[0, 1], multiplier[:, 0], multiplier[:, 1] = 3, 2, (0.5, 1.5), (1.5, 0.5)
    workload.redemption_rate[:], workload.offer_value[:] = 0.0, 2.0
    workload.redemption_rate[..., :2] = 0.8, 0.6
    workload = dataclasses.replace(workload, contexts=Contexts(match, np.zeros(2, int), np.arange(2), multiplier))
    workload = campaign.plan_campaign("", workload, 1, time_scale=1_000).workload
    (plan,) = campaign.build_store_plans(workload, [CONFIG], campaign.Conditions())
    start_s = time.time()
    start = Start(2_000, start_s, start_s, 1_000, campaign.build_catalogue(workload, start_s, campaign.Conditions()))
    arguments = (create_shared_counters(1)[0], 0.0, os.getppid(), campaign.build_context_table(workload))
    summary = store.SimulatedStore(plan, start, OfflineTransport(), *arguments).run_campaign(tmp_path).decisions

    keyless_count, keyed_count = calls.count((False, {"offer-1": 2})), calls.count((True, {"offer-0": 3}))
    assert keyless_count + keyed_count == len(calls) == pytest.approx(2 * keyed_count, rel=0.1)
    assert summary.best_value == pytest.approx(2 * (0.9 * keyless_count + keyed_count))
    assert sum(summary.regret_by_bucket) == pytest.approx(2 * (0.9 - 0.4) * keyless_count)
    assert np.mean(np.array(outcomes)[[not has_key for has_key, _ in calls]]) == pytest.approx(0.4, abs=0.05)


def test_threads_of_12000_stores_fit_the_default_process_limit(tmp_path, monkeypatch):
    started_threads = []

    class RecordingThread(threading.Thread):
        def start(self):
            if threading.current_thread() in (test_thread, *started_threads):
                started_threads.append(self)
            super().start()

    test_thread = threading.current_thread()
    workload = dataclasses.replace(campaign.generate_peak_workload(1, 0), duration_s=200.0)
    (plan,) = campaign.build_store_plans(workload, [CONFIG], campaign.Conditions())
    start_s = time.time()
    catalogue = campaign.build_catalogue(workload, start_s, campaign.Conditions())
    start = Start(2_000, start_s, start_s, workload.duration_s, catalogue)
    monkeypatch.setattr(threading, "Thread", RecordingThread)
    counters = create_shared_counters(1)[0]
    store.SimulatedStore(plan, start, OfflineTransport(), counters, 0.0, os.getppid()).run_campaign(tmp_path)

    (tasks,) = (each for each in measure_resources(tmp_path) if each.name.startswith("processes"))
    assert 1 + len(started_threads) == tasks.per_store
    assert dataclasses.replace(tasks, available=32_000).max_store_count >= 12_000


def test_caps_are_cut_with_the_campaign_and_reach_the_catalogue():
    workload = generate_workload("caps-weekly", store_count=3)
    caps = Caps(np.full(workload.offer_count, 7_000.0), np.full(workload.offer_count, np.inf))
    cut = campaign.plan_campaign("", dataclasses.replace(workload, caps=caps), 9 * DAY_S, 1.0).workload
    offers = campaign.build_catalogue(cut, START_S, campaign.Conditions()).offers[::60]
    assert [offer.print_cap for offer in offers] == [7_000, 2_000, None, None]
    assert {offer.redemption_cap for offer in offers} == {None}


def test_catalogue_has_the_labels_of_the_workload():
    workload = generate_workload("retail", store_count=3)
    offers = campaign.build_catalogue(workload, START_S, campaign.Conditions()).offers
    assert [offer.category for offer in offers] == list(map(str, workload.attributes.offer_category))
    assert [offer.brand for offer in offers] == list(map(str, workload.attributes.offer_brand))
