"""What match levels show about an offer's mean rate, beyond the view.

The chain does not know how many customers have each level, and a store knows it exactly. So the store corrects the
view's mean in two ways:

- An offer that many customers match well probably has a high mean: its log rate rises with its log mean lift. The
  learned slope is 1 if a level means the same rate for every offer, and 0 if means are unrelated to the levels' shares.
- The chain's runs at one level are evidence about the mean, once that level's lift and share are known.

Both apply as far as the view's mean is uncertain. Arrays have the axes (store, level, offer), or (store, 1, offer).
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store.likelihood import TINY, sum_offers
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.store.matching.fit import Counts, Lifts, sum_levels
from fedbandit.learning.store.matching.parameters import MatchParameters
from fedbandit.learning.store.priors import compute_unknown_shares
from fedbandit.learning.store.state import Table

_SLOPE_RANGE = (-0.2, 1.2)
_RENEWAL_SHARE = 0.8  # Of the kept precision, from which newer evidence replaces it.


def infer_mean_factors(
    counts: Counts,
    chain_counts: Table,
    posterior: Lifts,
    view: tuple[Table, Table],
    totals: FloatArray,
    parameters: MatchParameters,
) -> Table:
    """Return each offer's mean rate over the view's, and update `totals`.

    `counts` are the store's own, at the view's rates. `view` has the log of those, and their error variance.
    """
    log_rates, variance = _center_offers(view[0]), view[1]
    lifts = np.exp(posterior.shared_log_lifts)
    mean_lifts = sum_levels(counts.shares * lifts)
    lifts, log_mean_lifts = lifts / mean_lifts, _center_offers(np.log(mean_lifts))
    unknown_shares, prior_variance = compute_unknown_shares(log_rates, variance)

    # The view has a part of the slope's effect, and the store's own counts show the rest.
    known_effects, unknown_effects = (1.0 - unknown_shares) * log_mean_lifts, unknown_shares * log_mean_lifts
    kept = totals[layout.SLOPE_PRECISION :]
    slope = _estimate_slopes(kept, parameters).astype(variance.dtype)
    redeemed = sum_levels(counts.redeemed)
    expected = sum_levels(counts.expected * lifts) * np.exp(slope * unknown_effects)
    weight = 1.0 / (1.0 + (variance + parameters.drift_variance) * (expected + redeemed) / 2)
    expected *= (sum_offers(weight * redeemed) + 1.0) / (sum_offers(weight * expected) + 1.0)
    information = weight * expected
    own_effects = unknown_effects - sum_offers(information * unknown_effects) / (sum_offers(information) + TINY)
    own_scores = weight * (redeemed - expected) + information * slope * own_effects
    precision = sum_offers(known_effects**2 / prior_variance + information * own_effects**2)[:, 0, 0]
    score = sum_offers(known_effects * log_rates / prior_variance + own_scores * own_effects)[:, 0, 0]
    # Evidence leaves with its offers, so the most precise state is kept.
    kept[:] = np.where(precision > _RENEWAL_SHARE * kept[0], [precision, score], kept)
    factors = np.exp(_estimate_slopes(kept, parameters).astype(variance.dtype) * unknown_effects)

    redeemed, expected = chain_counts[0], chain_counts[1] * lifts * factors
    weight = 1.0 / (1.0 + (posterior.departure_variance + posterior.shared_variance) * expected)
    size = 1.0 / (variance + TINY)
    means: Table = factors * (size + sum_levels(weight * redeemed)) / (size + sum_levels(weight * expected))
    return means


def _estimate_slopes(evidence: FloatArray, parameters: MatchParameters) -> FloatArray:
    precision, score = evidence[..., None, None] * parameters.slope_variance
    return np.asarray(np.clip((score + parameters.slope) / (precision + 1.0), *_SLOPE_RANGE))


def _center_offers(values: Table) -> Table:
    centered: Table = values - values.mean(axis=-1, keepdims=True)
    return centered
