"""Random chains: workloads that draw their size, traffic, offers and a combination of effects from one seed."""

from collections.abc import Collection

import numpy as np
from numpy.random import Generator

from fedbandit.learning.arrays import FloatArray
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import InputError
from fedbandit.simulation.chain_effects import EFFECTS, Chain, draw_zipf_labels
from fedbandit.simulation.workload import Workload, build_workload

ACTIVE_OFFER_COUNT = 60
TIME_ZONE_COUNT = 4
_CHECKOUTS_AND_DAYS = ((700, 42), (700, 21), (3000, 28), (3000, 10), (70_000, 3), (70_000, 14))


def get_checkouts_and_days(seed: int) -> tuple[int, int]:
    """Return the mean checkouts per store and day, and the campaign's days. They repeat every six seeds."""
    return _CHECKOUTS_AND_DAYS[seed % len(_CHECKOUTS_AND_DAYS)]


def _draw_offers(rng: Generator, duration_s: float) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray]:
    """Return start, end, value and logit. Half of the long campaigns replace a fifth of the offers every week."""
    start_s, end_s = [0.0] * ACTIVE_OFFER_COUNT, [duration_s] * ACTIVE_OFFER_COUNT
    if rng.random() < 0.5:
        for week, time_s in enumerate(np.arange(7 * DAY_S, duration_s, 7 * DAY_S).tolist()):
            end_s[12 * week : 12 * week + 12] = [time_s] * 12
            start_s, end_s = start_s + [time_s] * 12, end_s + [duration_s] * 12
    value = rng.lognormal(0, rng.choice([0.0, 0.3, 0.7]), len(start_s))
    logit = np.log(rng.uniform(0.012, 0.07)) - 0.85 * np.log(value) + rng.normal(0, rng.uniform(0.2, 0.45), len(value))
    return np.array(start_s), np.array(end_s), value, logit


def _draw_traffic_profile(rng: Generator) -> FloatArray:
    """Return one day for each time zone. The campaign starts at midnight, hours before the stores open."""
    opening_hour, closing_hour = rng.integers(6, 9), rng.integers(19, 21)
    local_hour = np.arange(24) - np.arange(TIME_ZONE_COUNT)[:, None]
    is_open = (opening_hour <= local_hour) & (local_hour < closing_hour)
    return np.where(is_open, 0.35 + 0.65 * np.exp(-(((local_hour - 16) / 4) ** 2)), 0.0)


def _draw_outages(rng: Generator, chain: Chain, day_count: int) -> FloatArray:
    """Each store loses its link once in ten days, in addition to the outages of the effects."""
    count = rng.poisson(0.1 * day_count * chain.store_count)
    start_s = rng.uniform(0, chain.duration_s, count)
    end_s = start_s + rng.lognormal(np.log(HOUR_S), 1, count)
    outages = np.column_stack([rng.integers(chain.store_count, size=count), start_s, end_s])
    outages = np.vstack([outages, np.reshape(chain.outages, (-1, 3))])
    outages[:, 2] = np.minimum(outages[:, 2], chain.duration_s)
    return outages


def generate_random_chain(
    seed: int, store_count: int | None = None, effect_names: Collection[str] | None = None
) -> tuple[Workload, list[str]]:
    """Return the workload and the names of its effects.

    `effect_names` replaces the drawn effects and changes no other draw, which isolates the cause of a result.
    """
    if unknown_names := sorted(set(effect_names or ()) - EFFECTS.keys()):
        raise InputError(f"unknown effect {unknown_names[0]!r}; the effects are {', '.join(EFFECTS)}")
    rng, *effect_rngs = np.random.default_rng(seed).spawn(1 + len(EFFECTS))
    drawn_store_count = int(rng.choice([300, 2000, 12_000], p=[0.15, 0.15, 0.7]))
    store_count = store_count or drawn_store_count
    checkouts_per_day, day_count = get_checkouts_and_days(seed)
    duration_s, segment_count = day_count * DAY_S, int(rng.choice([1, 4, 8, 16, 48]))
    drawn_names = [name for name, effect in EFFECTS.items() if rng.random() < effect.probability]
    applied_names = drawn_names if effect_names is None else [name for name in EFFECTS if name in effect_names]
    start_s, end_s, value, offer_logit = _draw_offers(rng, duration_s)
    profile, store_sd = _draw_traffic_profile(rng), rng.uniform(0.02, 0.18)
    chain = Chain(
        duration_s=duration_s,
        segment=np.unique(draw_zipf_labels(rng, segment_count, store_count), return_inverse=True)[1],
        time_zone=rng.choice(TIME_ZONE_COUNT, store_count, p=[0.45, 0.3, 0.1, 0.15]),
        log_traffic=rng.normal(0, 0.6, store_count),
        offer_start_s=start_s,
        offer_value=value,
        offer_logit=offer_logit,
        logit=offer_logit + rng.normal(0, 0.3, (store_count, 1)) + rng.normal(0, store_sd, (store_count, len(value))),
    )
    for (name, effect), effect_rng in zip(EFFECTS.items(), effect_rngs, strict=True):
        if name in applied_names:
            effect.add_to_chain(chain, effect_rng)
    phase_start_s = sorted({time_s for time_s in chain.phase_start_s if time_s < duration_s})
    rates = np.empty((len(phase_start_s), *chain.logit.shape), np.float32)
    for phase, time_s in enumerate(phase_start_s):
        rates[phase] = chain.compute_rates(time_s)
    traffic = np.exp(chain.log_traffic)
    workload = build_workload(
        {
            "duration_s": duration_s,
            "offer_value": value,
            "offer_start_s": start_s,
            "offer_end_s": end_s,
            "segment": chain.segment,
            "phase_start_s": phase_start_s,
            "redemption_rate": rates,
            "peak_decisions_per_s": traffic / traffic.mean() * checkouts_per_day / (HOUR_S * profile[0].sum()),
            "time_zone": chain.time_zone,
            "traffic_profile": profile,
            "outages": _draw_outages(rng, chain, day_count),
            "coordinator_outages": chain.coordinator_outages,
            "round_trip_ms": rng.lognormal(np.log(150), 0.7, store_count),
            "bandwidth_kbit_s": rng.lognormal(np.log(500), 1, store_count),
            "reply_loss": np.minimum(rng.lognormal(np.log(0.01), 1, store_count), 0.3),
        }
    )
    return workload, applied_names
