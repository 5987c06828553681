"""How far each bucket counts, given that reports can arrive in batches or be lost for a time.

A weight scales a bucket's redemptions and its exposure alike, so it never changes the rate that the bucket shows.
Whatever the delays, that rate is at least the redemptions over all decisions.

Every function here uses only the numpy subset that `simulation.simd` compiles, and branches on no outcome.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.constants import StoreConstants
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.delay_fit import estimate_observable_share
from fedbandit.learning.store.history import compute_deviance, get_path_factor

_TINY = 1e-9


def weigh_open_buckets(
    table: FloatArray,
    store: FloatArray,
    prior: FloatArray,
    scalars: FloatArray,
    scratch: FloatArray,
    now_s: float,
    constants: StoreConstants,
) -> None:
    """Set `SCRATCH_REDEEMED`, `SCRATCH_EXPOSURE` and `PENDING` from the result of `fit_delays`.

    If reports arrive in batches, a bucket with the mean reported share m has all of them or none, and the share has the
    relative variance (1 - m) / m. A bucket gets that variance as far as it contradicts the offer's older evidence.
    If the estimate is then below the bucket's rate without further reports, its remaining weight counts at that rate.
    """
    redeemed, exposure = 0.0 * table[layout.RATE], 0.0 * table[layout.RATE]
    for bucket in range(layout.BUCKET_COUNT):
        path_factor = get_path_factor(prior, scalars, store[layout.BUCKET_TIME_S + bucket])
        scratch[layout.SCRATCH_COUNT + bucket] = count = table[layout.EXPOSURE + bucket] * path_factor
        redeemed += table[layout.REDEEMED + bucket]
        exposure += count * scratch[layout.SCRATCH_SHARE + bucket]
    max_age_s = now_s - store[layout.BUCKET_START_S]
    observable_share = estimate_observable_share(table, redeemed, exposure * prior[layout.PRIOR_RATE], max_age_s)
    table[layout.MATURITY] = table[layout.MATURITY] * observable_share

    older_redeemed, older_exposure, pending = 0.0 * redeemed + 1.0, 1.0 / prior[layout.PRIOR_RATE], 0.0 * redeemed
    for bucket in range(layout.BUCKET_COUNT):
        count, share = scratch[layout.SCRATCH_COUNT + bucket], scratch[layout.SCRATCH_SHARE + bucket]
        redeemed, exposure = table[layout.REDEEMED + bucket], count * share * observable_share
        rate = (older_redeemed + redeemed) / (older_exposure + exposure)
        deviance = compute_deviance(redeemed, rate * exposure) + compute_deviance(older_redeemed, rate * older_exposure)
        batch_probability = compute_misfit_probability(deviance, constants)
        size = np.maximum(redeemed, exposure * older_redeemed / older_exposure)
        # Within its window, a batch can be later than any before it.
        age_s = max(now_s - store[layout.BUCKET_TIME_S + bucket], 1.0)
        late_share = np.minimum(table[layout.MEAN_DELAY_S] / age_s, 0.7) ** 2 * (table[layout.WINDOW_S] > age_s)
        sure_share = np.minimum(share, 1.0 - late_share)
        variance = constants.batch_bucket_count * batch_probability * (1.0 - sure_share) / sure_share
        weight = 1.0 / (1.0 + size * variance)
        rate = (older_redeemed + weight * redeemed) / (older_exposure + weight * exposure)
        deviance = np.maximum(compute_deviance(redeemed, np.minimum(rate * count, redeemed)), 0.0)
        bound_weight = (1.0 - weight) * compute_misfit_probability(deviance, constants) * np.minimum(deviance, 1.0)
        redeemed, exposure = (weight + bound_weight) * redeemed, weight * exposure + bound_weight * count
        # A long tail of delays must not keep old decisions pending, because those suspend every test of a rise.
        pending += (count - exposure) * np.minimum(np.maximum(4.0 * (0.9 - share * observable_share), 0.0), 1.0)
        scratch[layout.SCRATCH_REDEEMED + bucket], scratch[layout.SCRATCH_EXPOSURE + bucket] = redeemed, exposure
        scratch[layout.SCRATCH_SHARE + bucket] = sure_share
        older_redeemed, older_exposure = older_redeemed + redeemed, older_exposure + exposure
    table[layout.PENDING] = np.maximum(pending, 0.0)


def compute_misfit_probability(deviance: FloatArray, constants: StoreConstants) -> FloatArray:
    odds = constants.batch_odds * np.exp(np.minimum(0.5 * deviance, 30.0))
    probability: FloatArray = odds / (1.0 + odds)
    return probability


def compute_stratified_ratio(
    redeemed: FloatArray, exposure: FloatArray, other_redeemed: FloatArray, other_exposure: FloatArray, size: float
) -> float:
    """Return the rate ratio of Mantel and Haenszel, by offer, with `size` more redemptions at the ratio 1."""
    inverse_total = 1.0 / (exposure + other_exposure + _TINY)
    numerator = (redeemed * other_exposure * inverse_total).sum() + size
    return float(numerator / ((other_redeemed * exposure * inverse_total).sum() + size))


def discount_outages(
    table: FloatArray, values: FloatArray, scratch: FloatArray, merged_bucket: int, constants: StoreConstants
) -> None:
    """Lower the exposure of each bucket in which the whole store had far fewer redemptions than it has had since.

    Such a bucket does not show that an offer is worse than today's leader, but it still ranks its own offers. Only an
    offer with almost no redemptions in it also loses weight. The revenue per checkout must have risen, which excludes
    the return of one offer. The same offers must also have done better later or earlier, which excludes a better offer.
    """
    later_redeemed, later_exposure = 0.0 * table[layout.RATE], 0.0 * table[layout.RATE]
    older_redeemed, older_exposure = 0.0 * table[layout.RATE], 0.0 * table[layout.RATE]
    for bucket in range(layout.BUCKET_COUNT):
        older_redeemed += scratch[layout.SCRATCH_REDEEMED + bucket]
        older_exposure += scratch[layout.SCRATCH_EXPOSURE + bucket]
    size, next_weight, next_level, min_stratified_ratio = constants.outage_prior_count, later_redeemed + 1.0, 1.0, 1.0
    for bucket in range(layout.BUCKET_COUNT - 1, -1, -1):
        redeemed, exposure = scratch[layout.SCRATCH_REDEEMED + bucket], scratch[layout.SCRATCH_EXPOSURE + bucket]
        later_revenue = (later_redeemed * values).sum() / (later_exposure.sum() + _TINY)
        # The bucket's redemptions, if it had earned as much per decision as the later ones.
        expected = (exposure / values).sum() * later_revenue
        scale = later_redeemed.sum() / (expected + later_redeemed.sum() + _TINY)
        crude_ratio = (scale * redeemed.sum() + size) / (scale * expected + size)
        older_redeemed = np.maximum(older_redeemed - redeemed, 0.0)
        older_exposure = np.maximum(older_exposure - exposure, 0.0)
        later_ratio = compute_stratified_ratio(redeemed, exposure, later_redeemed, later_exposure, size)
        older_ratio = min(
            compute_stratified_ratio(redeemed, exposure, older_redeemed, older_exposure, size),
            (redeemed.sum() + size) / (constants.min_plausible_rate * exposure.sum() + size),  # Also at a launch.
        )
        stratified_ratio = min(later_ratio, max(older_ratio, constants.outage_selection_gain * crude_ratio))
        # An outage may have started in any earlier bucket.
        min_stratified_ratio = min(min_stratified_ratio, max(crude_ratio, stratified_ratio))
        ratio = max(crude_ratio, min_stratified_ratio)
        level = max(min(ratio / constants.low_level_ratio, 1.0), 1e-3)
        # The bucket may contain an outage in which only some offers were served.
        own_ratio = (redeemed + size) / (ratio * exposure / values * later_revenue + size)
        count_share = np.maximum(redeemed / size, redeemed.sum() / constants.low_level_redemption_count)
        own_share = np.minimum(own_ratio / constants.outage_ratio, count_share)
        weight = np.maximum(np.minimum(np.maximum(own_share, level), 1.0) ** 6, 1e-5)
        scratch[layout.SCRATCH_REDEEMED + bucket] = weight * redeemed
        scratch[layout.SCRATCH_EXPOSURE + bucket] = weight * level * exposure
        # Open decisions count as not redeemed here, so that no estimate of a delay can discount a closed bucket.
        later_redeemed = later_redeemed + weight * table[layout.REDEEMED + bucket]
        later_exposure = later_exposure + weight * level * scratch[layout.SCRATCH_COUNT + bucket]
        if bucket == merged_bucket:  # After the merge, the two buckets can only have one weight.
            for row in (layout.EXPOSURE, layout.REDEEMED, layout.WEIGHT, layout.LATE_WEIGHT):
                table[row + bucket] = table[row + bucket] * np.minimum(weight / next_weight, 1.0)
                table[row + bucket + 1] = table[row + bucket + 1] * np.minimum(next_weight / weight, 1.0)
            row = layout.EXPOSURE
            table[row + bucket] = table[row + bucket] * min(level / next_level, 1.0)
            table[row + bucket + 1] = table[row + bucket + 1] * min(next_level / level, 1.0)
        next_weight, next_level = weight, level
