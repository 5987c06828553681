"""Chooses the stores, the horizon, the clock's speed and the faults of a demo."""

import dataclasses
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE, get_outcome_window_s
from fedbandit.simulation.fleet.messages import ContextTable, StorePlan
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import Caps, Workload

DEFAULT_WORKLOAD_NAME = "launch-day"
DEFAULT_DURATION_S = 90.0
DEFAULT_STORES_PER_CORE = 60
MIN_DEFAULT_STORE_COUNT = 150
MAX_DEFAULT_STORE_COUNT = 600
MAX_TIME_SCALE = 240.0
DEFAULT_OUTAGE_PERCENT = (5.0, 30.0)
MORNING_TRAFFIC = (0.15, 0.3, 0.6)
"""Relative to the peak, by hour."""
MAX_RELATIVE_STORE_SIZE = 2.0
"""The kernel shares busy cores equally, so a much larger store would fall behind the clock."""
DECISION_CORE_S = 90e-6
"""The core time allowed for each checkout of an accelerated store: several times what it takes."""
DOWNLOAD_CORE_S = 25e-3
"""The core time allowed for each download, on both sides: about three times what it takes."""
COORDINATOR_DOWNLOAD_CORE_S = 2.5e-3


@dataclass(frozen=True)
class Interval:
    start_s: float
    end_s: float


@dataclass(frozen=True)
class Conditions:
    """The arguments of the simulator's `Settings` that the store processes follow too."""

    seed: int = 0
    keyed_share: float = DEFAULT_KEYED_SHARE
    redemption_delay_s: float = 0.0


@dataclass(frozen=True)
class Campaign:
    """All learners run on `workload`, whose duration is the horizon and whose outages include `regional_outage`."""

    name: str
    workload: Workload
    time_scale: float
    regional_outage: Interval

    @property
    def real_duration_s(self) -> float:
        return self.workload.duration_s / self.time_scale

    def choose_download_interval_s(self, fleet_core_count: float, coordinator_core_count: float) -> float:
        """Return the shortest download interval that the cores sustain, in campaign seconds."""
        download_s = max(DOWNLOAD_CORE_S / fleet_core_count, COORDINATOR_DOWNLOAD_CORE_S / coordinator_core_count)
        return self.time_scale * self.workload.store_count * download_s


def choose_store_count(core_count: float) -> int:
    return int(np.clip(DEFAULT_STORES_PER_CORE * core_count, MIN_DEFAULT_STORE_COUNT, MAX_DEFAULT_STORE_COUNT))


def _compute_sustainable_scale(workload: Workload, core_count: float) -> float:
    peak_decisions_per_s = float(workload.peak_decisions_per_s.sum() * workload.traffic_profile.max())
    return core_count / DECISION_CORE_S / max(peak_decisions_per_s, 1)


def choose_time_scale(workload: Workload, real_duration_s: float, core_count: float) -> float:
    """Return the highest speed that the cores sustain at the workload's peak and that does not end it early."""
    sustainable_scale = _compute_sustainable_scale(workload, core_count)
    return max(1.0, min(MAX_TIME_SCALE, sustainable_scale, workload.duration_s / real_duration_s))


def generate_peak_workload(store_count: int, seed: int) -> Workload:
    """Return the built-in workload with every hour at peak traffic, and without its outages."""
    # The offers' rates depend on the generated store count, which is therefore the same for every default size.
    generated = generate_workload(DEFAULT_WORKLOAD_NAME, max(store_count, MAX_DEFAULT_STORE_COUNT), seed)
    workload = generated.select_first_stores(store_count)
    traffic_correction = generated.peak_decisions_per_s.mean() / workload.peak_decisions_per_s.mean()
    return dataclasses.replace(
        workload,
        peak_decisions_per_s=workload.peak_decisions_per_s * traffic_correction,
        traffic_profile=np.ones_like(workload.traffic_profile),
        outages=workload.outages[:0],
        coordinator_outages=workload.coordinator_outages[:0],
    )


def add_morning_ramp(workload: Workload, time_scale: float, core_count: float) -> Workload:
    """Let traffic rise from opening time to the peak, or to the most that the cores sustain at `time_scale`.

    At peak traffic an accelerated chain would do most of its learning in two real seconds, between two downloads.
    """
    store_rates = workload.peak_decisions_per_s
    store_rates = np.minimum(store_rates, MAX_RELATIVE_STORE_SIZE * store_rates.mean())
    workload = dataclasses.replace(workload, peak_decisions_per_s=store_rates)
    profile = np.ones_like(workload.traffic_profile)
    profile[:, : len(MORNING_TRAFFIC)] = MORNING_TRAFFIC
    max_traffic = _compute_sustainable_scale(workload, core_count) / time_scale
    return dataclasses.replace(workload, traffic_profile=np.minimum(profile, max_traffic))


def _find_regional_outage(workload: Workload, min_store_count: int) -> Interval | None:
    ended = workload.outages[(workload.outages[:, 2] > 0) & (workload.outages[:, 2] < workload.duration_s)]
    intervals, counts = np.unique(ended[:, 1:], axis=0, return_counts=True)
    return next((Interval(*row.tolist()) for row in intervals[counts >= min_store_count]), None)


def count_chain_checkouts(workload: Workload, times_s: FloatArray | float) -> FloatArray:
    """Return the expected checkouts of all stores before each of `times_s`."""
    hours = np.arange(math.ceil(workload.duration_s / HOUR_S) + 1)
    zone_rates = np.bincount(workload.time_zone, workload.peak_decisions_per_s, len(workload.traffic_profile))
    counts = HOUR_S * (zone_rates @ workload.traffic_profile).take(hours[:-1], mode="wrap")
    return np.asarray(np.interp(times_s, hours * HOUR_S, np.append(0.0, counts.cumsum())))


def _cut_caps(workload: Workload, horizon_s: float) -> Caps | None:
    """Return the caps for the share of each offer's checkouts before `horizon_s`. An offer without any has none."""
    if workload.caps is None:
        return None
    periods_s = np.array([workload.offer_start_s, workload.offer_end_s])
    counts = count_chain_checkouts(workload, np.clip(periods_s, 0, workload.duration_s))
    whole, kept = counts[1] - counts[0], np.minimum(counts[1], count_chain_checkouts(workload, horizon_s)) - counts[0]
    caps = np.where(kept > 0, workload.caps.scale_caps(kept / np.maximum(whole, 1e-300)), np.inf)
    return Caps(*caps) if np.isfinite(caps).any() else None


def plan_campaign(
    name: str,
    workload: Workload,
    real_duration_s: float,
    time_scale: float,
    outage_percent: tuple[float, float] | None = None,
) -> Campaign:
    """Cut `workload` and its caps to the horizon, and add an outage of a third of the stores.

    Without `outage_percent`, a workload that already has such an outage keeps its own.
    """
    horizon_s = min(workload.duration_s, real_duration_s * time_scale)
    workload = dataclasses.replace(workload, duration_s=horizon_s, caps=_cut_caps(workload, horizon_s))
    region_size = max(1, workload.store_count // 3)
    regional_outage = None if outage_percent else _find_regional_outage(workload, region_size)
    if regional_outage is None:
        regional_outage = Interval(*(horizon_s * percent / 100 for percent in outage_percent or DEFAULT_OUTAGE_PERCENT))
        rows = [(index, regional_outage.start_s, regional_outage.end_s) for index in range(region_size)]
        workload = dataclasses.replace(workload, outages=np.vstack([workload.outages, rows]))
    return Campaign(name, workload, time_scale, regional_outage)


def build_catalogue(workload: Workload, start_s: float, conditions: Conditions) -> Catalogue:
    """Return the workload's offers in order, for a campaign that starts at `start_s`."""
    offers = []
    for index, value in enumerate(workload.offer_value.tolist()):
        begin_s, end_s = np.clip([workload.offer_start_s[index], workload.offer_end_s[index]], 0, workload.duration_s)
        offers.append(
            Offer(
                f"offer-{index}",
                value=value,
                start_s=start_s + float(begin_s) if begin_s > 0 else 0.0,
                end_s=start_s + float(end_s) if begin_s < end_s < workload.duration_s else None,
                outcome_window_s=get_outcome_window_s(conditions.redemption_delay_s),
                is_paused=bool(begin_s >= end_s),
                print_cap=workload.get_offer_cap(index, "print"),
                redemption_cap=workload.get_offer_cap(index, "redemption"),
                category=workload.get_offer_label(index, "category"),
                brand=workload.get_offer_label(index, "brand"),
            )
        )
    return Catalogue(tuple(offers), start_s, start_s + workload.duration_s)


def build_context_table(workload: Workload) -> ContextTable | None:
    if (contexts := workload.contexts) is None:
        return None
    return ContextTable(
        tuple(contexts.context_has_key.astype(bool).tolist()),
        contexts.context_match.astype(np.uint8).tobytes(),
        contexts.context_multiplier.astype("<f4").tobytes(),
    )


def build_store_plans(
    workload: Workload, configs: Sequence[StoreConfig], conditions: Conditions
) -> Iterator[StorePlan]:
    outages = [[(start_s, end_s) for start_s, end_s in workload.coordinator_outages.tolist()] for _ in configs]
    for index, start_s, end_s in workload.outages.tolist():
        outages[int(index)].append((start_s, end_s))
    checkouts_per_day, contexts = workload.checkouts_per_day.tolist(), workload.contexts
    keyed_share = conditions.keyed_share if contexts is None else float(contexts.context_has_key.mean())
    for index, config in enumerate(configs):
        traffic = workload.peak_decisions_per_s[index] * workload.traffic_profile[workload.time_zone[index]]
        yield StorePlan(
            config,
            seed=conditions.seed * workload.store_count + index,
            hourly_decisions_per_s=tuple(traffic.tolist()),
            phase_start_s=tuple(workload.phase_start_s.tolist()),
            redemption_rates=workload.redemption_rate[:, index].astype("<f4").tobytes(),
            outages=tuple(outages[index]),
            round_trip_s=float(workload.round_trip_ms[index]) / 1000,
            bandwidth_bytes_per_s=float(workload.bandwidth_kbit_s[index]) * 125,
            reply_loss=float(workload.reply_loss[index]),
            checkouts_per_day=checkouts_per_day[index],
            keyed_share=keyed_share,
            redemption_delay_s=conditions.redemption_delay_s,
        )
