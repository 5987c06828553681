"""The pace: a throttle on the chain's budget spending, from 1 (unthrottled) down to `MIN_PACE`.

The price of an increment and the size of a round are steep functions of the pace (`demand`), so a chain that needs
evidence all the time settles near `STEADY_PACE`.
"""

import numpy as np

from fedbandit.learning.chain_size import compute_small_chain_weight
from fedbandit.learning.evidence import ChainDescription
from fedbandit.learning.fit_result import Fit
from fedbandit.protocol.clock import DAY_S

DEFAULT_HORIZON_S = 28 * DAY_S
SHORT_PERIOD_S = 3 * DAY_S  # The longest period with a scarcity of 1.
MIN_PACE = 0.01
STEADY_PACE = 0.5
RECOVERY_EXPONENT = 0.7  # The part of a lower pace's log distance to `STEADY_PACE` that a large chain disregards.
CHANGING_RESERVE = 0.35  # The part of the pace that a chain with changing rates reserves for later changes.
CHANGING_DRIFT_PER_DAY = 0.002  # The drift variance at which half of that applies.
EXHAUSTED_BUDGET_RATIOS = (0.075, 0.15)  # The exhaustion falls from 1 to 0 between these.
URGENT_LOSS = 0.02  # The relative regret at which the urgency is 63% of `MAX_URGENCY`.
MAX_URGENCY = 0.6  # The part of the log pace that an urgent round disregards.


def compute_horizon_s(chain: ChainDescription) -> float:
    """Without a campaign end in the future, assume that the campaign lasts as long again, and at least four weeks."""
    start_s, end_s = chain.catalogue.campaign_start_s, chain.catalogue.campaign_end_s
    if end_s is not None and chain.now_s < end_s:
        return end_s
    return chain.now_s + max(DEFAULT_HORIZON_S, chain.now_s - start_s if start_s else 0)


def _compute_period_s(chain: ChainDescription, fit: Fit) -> tuple[float, float]:
    """Return the span that the budget must cover. A period whose start is not set began with the first evidence."""
    start_s = max(chain.catalogue.campaign_start_s, chain.budget_start_s) or float(fit.knot_s[0])
    return start_s, min(compute_horizon_s(chain), chain.budget_end_s or np.inf)


def compute_scarcity(chain: ChainDescription, fit: Fit) -> float:
    """Return a factor of an increment's price: in a long period, a large chain needs its budget for more changes."""
    start_s, end_s = _compute_period_s(chain, fit)
    exponent = 2 * (1 - compute_small_chain_weight(sum(chain.segment_store_counts)))
    return float(max((end_s - start_s) / SHORT_PERIOD_S, 1) ** exponent)


def _compute_budget_ratio(chain: ChainDescription, fit: Fit) -> float:
    """Return the fraction of the budget left over the fraction of the period left."""
    start_s, end_s = _compute_period_s(chain, fit)
    return chain.budget_left_fraction / float(np.clip((end_s - chain.now_s) / max(end_s - start_s, 1), 1e-3, 1))


def compute_exhaustion(chain: ChainDescription, fit: Fit) -> float:
    """Return 1 once the budget is too low for the chain to check its offers, and 0 while it can."""
    return float(np.interp(_compute_budget_ratio(chain, fit), EXHAUSTED_BUDGET_RATIOS, (1, 0)))


def compute_pace(chain: ChainDescription, fit: Fit) -> float:
    """Compare the budget left with the time left."""
    drift_ratio = fit.components.drift_variance_per_day / CHANGING_DRIFT_PER_DAY
    change_share = 1.0 if fit.shifts.confirmed else 1 - 1 / (1 + drift_ratio**2)
    pace = float(np.clip((1 - CHANGING_RESERVE * change_share) * _compute_budget_ratio(chain, fit), 1e-3, 1))
    # After an expensive shift, a chain would otherwise demand no evidence for days, and miss the next one.
    exponent = RECOVERY_EXPONENT * (1 - compute_small_chain_weight(sum(chain.segment_store_counts)))
    return max(pace * float(max(STEADY_PACE / pace, 1) ** exponent), MIN_PACE)


def compute_round_pace(pace: float, urgent_loss: float) -> float:
    """Return a pace nearer 1 while errors that a few increments remove cost `urgent_loss` of the best revenue."""
    return float(pace ** (1 + MAX_URGENCY * np.expm1(-urgent_loss / URGENT_LOSS)))
