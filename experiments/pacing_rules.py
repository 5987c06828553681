"""Pacing rules for stores that know their rates, which separates a rule's loss from that of learning.

    python -m benchmarks.regret caps -l experiments.pacing_rules:create_learner

The constants below select a rule. None has the boost of `pacing.compute_pace`, but `MAX_PACE` gives one.
journal/design/pacing.md has the results.
"""

import numpy as np

from fedbandit.learning.store import pacing
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.compilation import compile_kernel
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.outcomes import draw_redemptions
from fedbandit.simulation.store_quotas import Grants
from fedbandit.simulation.workload import Campaign

IS_ADDITIVE = False
"""Whether a print price is subtracted from the score, in units of twice the store's mean best value."""
HAS_EXACT_QUOTAS = False
"""Whether each cap is split at once, in proportion to the true traffic."""
MAX_PACE = 1.0
SLOPE = 4.0
"""Of a linear pace, per unit of the ratio."""
EXPONENT = 0.0
"""If positive, the pace is this power of the ratio."""
FOLLOWS_CHECKOUTS = False
"""Whether the schedule follows the store's checkouts, out of their true expected number, instead of the clock."""


@compile_kernel
def _serve_stores(counts, scores, multipliers, values, capped, quotas, use, time_shares, scales, rule, streams, regret):
    slope, max_pace, exponent, is_additive = rule
    for store in range(len(counts)):
        for _ in range(counts[store]):
            context, best, top, offer = np.random.randint(len(multipliers)), 0.0, 0.0, -1
            for each in range(len(values)):
                score = scores[store, each] * multipliers[context, each]
                best, index = max(best, score), capped[each]
                for kind in range(2 if index >= 0 else 0):
                    quota = quotas[kind, store, index]
                    if quota < pacing.UNLIMITED:
                        left = quota - use[kind, store, index]
                        ratio = left / (quota + 1e-9) / (time_shares[store, index] + 1e-9)
                        pace = max(ratio, 0.0) ** exponent if exponent else max(1 - slope * (1 - ratio), 0.0)
                        pace = min(pace, max_pace) * (left > 0)
                        is_price = is_additive and kind == 0 and pace > 0
                        score = score - (1 - pace) * scales[store] if is_price else score * pace
                if score > top:
                    top, offer = score, each
            value = scores[store, offer] * multipliers[context, offer] * (offer >= 0)
            regret[store] += best - value
            if offer >= 0:
                redeemed = draw_redemptions(streams[store, offer], 1, value / values[offer])
                if capped[offer] >= 0:
                    use[0, store, capped[offer]] += 1
                    use[1, store, capped[offer]] += redeemed


class InformedStores(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._campaign, self._grants = campaign, Grants(campaign, settings, np.random.default_rng(settings.seed))
        self._capped = np.full(campaign.offer_count, -1)
        self._capped[self._grants.offers] = np.arange(len(self._grants.offers))
        self._use, self._checkout_counts = np.zeros(self._grants.quotas.shape), np.zeros(self._grants.shares.shape)

    def run_step(self, step: Step) -> None:
        grants, customers, values = self._grants, step.customers, self._campaign.offer_value
        grants.advance_time(step)
        quotas, shares = grants.quotas, grants.shares
        if HAS_EXACT_QUOTAS:
            weights = step.checkouts_per_day / step.checkouts_per_day.sum()
            ends = np.minimum(self._campaign.caps, 1e30)[:, None, grants.offers] * weights.cumsum()[:, None]
            quotas, shares = np.diff(np.floor(ends), axis=1, prepend=0.0), np.ones(shares.shape)
        schedule = pacing.Schedule.create(*quotas, grants.start_s, grants.end_s, shares)
        contexts, now_s = customers.contexts, np.array((step.start_s + step.end_s) / 2)
        if FOLLOWS_CHECKOUTS:
            self._checkout_counts += step.decision_count[:, None] * step.active[grants.offers]
            now_s = grants.start_s + self._checkout_counts * DAY_S / step.checkouts_per_day[:, None]
        _serve_stores(
            step.decision_count,
            customers.base_rates * values * step.active,
            np.ones((1, len(values)), np.float32) if contexts is None else contexts.context_multiplier,
            values,
            self._capped,
            np.array(schedule[:2]),
            self._use,
            pacing.compute_time_share(schedule.end_s, schedule.duration_s, now_s),
            2 * customers.best_value[:, 0],
            (float(SLOPE), float(MAX_PACE), float(EXPONENT), IS_ADDITIVE),
            customers.streams,
            customers.regret,
        )
        step.decision_count[:] = 0


create_learner = InformedStores
