"""`sharing_variants.py` with four more workloads whose rates change in large steps (journal/shifts.md).

python experiments/shift_workloads.py --workloads repeated-shifts day-parts --seeds 1 2 --variants sample=12
"""

from dataclasses import replace

import numpy as np
from sharing_variants import main

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.distortions import MAX_RATE
from fedbandit.simulation.scenarios import SCENARIOS, Scenario


def replace_rates(workload, rates):
    return replace(workload, redemption_rate=np.minimum(rates, MAX_RATE).astype(np.float32))


def redraw_every_phase(workload, random_source):
    effects = random_source.normal(0, 0.35, (len(workload.phase_start_s), 1, workload.offer_count))
    return replace_rates(workload, workload.redemption_rate * np.exp(effects))


def alternate_twice_a_day(workload, random_source):
    """Other rates hold from six hours after opening until the next morning."""
    day, is_late = np.divmod(np.arange(len(workload.phase_start_s)), 2)
    effects = is_late[:, None, None] * random_source.normal(0, 0.4, workload.offer_count)
    workload = replace(workload, phase_start_s=day * DAY_S + is_late * 6 * HOUR_S)
    return replace_rates(workload, workload.redemption_rate * np.exp(effects))


def permute_offers(workload, random_source):
    rates = workload.redemption_rate.copy()
    rates[1:] = rates[1:][:, :, random_source.permutation(workload.offer_count)]
    return replace_rates(workload, rates)


def raise_one_poor_offer(workload, random_source):
    rates = workload.redemption_rate.copy()
    mean_rate = rates[0].mean(axis=0)
    offer = np.argsort(mean_rate)[20]
    rates[1:, :, offer] *= 1.4 * mean_rate.max() / mean_rate[offer]
    return replace_rates(workload, rates)


SCENARIOS.update(
    {
        "repeated-shifts": Scenario(14, 0.3, phase_count=9, distort=redraw_every_phase),
        "day-parts": Scenario(8, 0.3, phase_count=16, distort=alternate_twice_a_day),
        "permutation": Scenario(6, 0.5, phase_count=2, distort=permute_offers),
        "isolated-rise": Scenario(6, 0.5, phase_count=2, distort=raise_one_poor_offer),
    }
)

if __name__ == "__main__":
    main(description=__doc__)
