"""Jumps of the level that is common to a store's offers, as at a weekend or while its scanner is broken.

    rate[offer, bucket] = level[bucket] * present rate[offer]

A bucket's exposure is multiplied by its level, so that offers which were served at different times are comparable. A
store mostly serves one offer, whose own jump looks like one of the level. The prior odds favour the explanation under
which the other offers are tested, because only that error corrects itself: a rise is common, and a fall is not.

Every function here uses only the numpy subset that `simulation.simd` compiles, and branches on no outcome.
"""

import math

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.constants import StoreConstants
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.history import compute_deviance

_TINY = 1e-9
_MIN_LEVEL, _MAX_LEVEL = 1e-5, 100.0
_MIN_WEIGHT = 1e-5
_MIN_EXPONENT = -30.0
_TIE_RATIO = 0.999  # Without evidence the levels are equal, and rounding must not order them.

Evidence = tuple[FloatArray, FloatArray]
"""Redemptions and exposure, by offer."""


def get_evidence(scratch: FloatArray, bucket: int) -> Evidence:
    return scratch[layout.SCRATCH_REDEEMED + bucket], scratch[layout.SCRATCH_EXPOSURE + bucket]


def sum_evidence(scratch: FloatArray) -> Evidence:
    redeemed, exposure = get_evidence(scratch, 0)
    for bucket in range(1, layout.BUCKET_COUNT):
        bucket_redeemed, bucket_exposure = get_evidence(scratch, bucket)
        redeemed, exposure = redeemed + bucket_redeemed, exposure + bucket_exposure
    return redeemed, exposure


def subtract_evidence(total: Evidence, part: Evidence) -> Evidence:
    return np.maximum(total[0] - part[0], 0.0), np.maximum(total[1] - part[1], 0.0)


def compute_likelihood_ratio(first: Evidence, second: Evidence, constants: StoreConstants) -> FloatArray:
    """Return, by offer, the likelihood of log rates that differ only by `bucket_variance`, over that of free rates."""
    inverse_exposure = 1.0 / (first[1] + second[1] + _TINY)
    rate = (first[0] + second[0]) * inverse_exposure
    expected = rate * first[1]
    deviance = compute_deviance(first[0], expected) + compute_deviance(second[0], rate * second[1])
    dispersion = 1.0 + constants.bucket_variance * expected * second[1] * inverse_exposure
    ratio: FloatArray = np.exp(np.maximum(-0.5 * deviance / dispersion, _MIN_EXPONENT))
    return ratio


def pool_offers(evidence: Evidence, prior: FloatArray) -> tuple[float, float]:
    """Return the observed redemptions and those that the prior expects. Its variance bounds each offer's weight."""
    redeemed, expected = evidence[0], evidence[1] * prior[layout.PRIOR_RATE]
    weight = 1.0 / (1.0 + (redeemed.sum() + 1.0) / (expected.sum() + 1.0) * expected * prior[layout.PRIOR_VARIANCE])
    return float((weight * redeemed).sum()), float((weight * expected).sum())


def compare_pooled_offers(
    evidence: Evidence, later: Evidence, prior: FloatArray, constants: StoreConstants
) -> tuple[float, float]:
    """Return observed and expected redemptions whose ratio shows a rise of the level, even without a common offer.

    A rise counts only beyond the gain from a better choice of offers.
    """
    observed, expected = pool_offers(evidence, prior)
    later_observed, later_expected = pool_offers(later, prior)
    expected *= later_observed / (later_expected + _TINY)
    gain = math.exp(constants.selection_gain * math.sqrt(prior[layout.PRIOR_VARIANCE].mean()))
    later_count = float(later[0].sum())
    scale = later_count / (expected + later_count + _TINY)
    return scale * min(gain * observed, expected), scale * expected


def estimate_level(
    evidence: Evidence,
    later: Evidence,
    prior: FloatArray,
    next_level: float,
    base_level: float,
    base_odds: float,
    constants: StoreConstants,
) -> float:
    """Return the posterior geometric mean of the level of `evidence`, given that `later` has the level 1.

    The hypotheses are `next_level`, `base_level` at the prior odds `base_odds`, and a jump to the rate ratio of Mantel
    and Haenszel. A jump is likely if the first two differ. Under each hypothesis, any offer can be an outlier.
    """
    (redeemed, exposure), (later_redeemed, later_exposure), size = evidence, later, constants.level_prior_count
    observed, expected = compare_pooled_offers(evidence, later, prior, constants)
    share = exposure / (exposure + later_exposure + _TINY)
    weight = 1.0 / (1.0 + constants.level_fit_variance * (redeemed + later_redeemed) * share * (1.0 - share))
    numerator = float((weight * redeemed * (1.0 - share)).sum()) + size * (observed + size) / (expected + size)
    jump_level = min(max(numerator / (float((weight * later_redeemed * share).sum()) + size), _MIN_LEVEL), _MAX_LEVEL)
    upper_level = max(next_level, base_level)
    jump_odds = (
        constants.level_fall_odds
        + (jump_level < _TIE_RATIO * next_level) * constants.level_rise_odds
        + (jump_level < _TIE_RATIO * upper_level) * ((next_level - base_level) / upper_level) ** 2
    )
    dispersion = 1.0 + constants.pooled_variance * (observed + constants.pooled_expected_share * expected)

    max_score, total, log_level_sum = -1e300, 0.0, 0.0
    for level, odds in ((next_level, 1.0), (base_level, base_odds), (jump_level, jump_odds)):
        ratio = compute_likelihood_ratio((redeemed, level * exposure), later, constants)
        score = math.log(odds) + float(np.log(ratio + constants.level_outlier_odds).sum())
        score += (observed * math.log(min(level, 1.0)) - expected * min(level, 1.0)) / dispersion
        retention = math.exp(max(min(max_score - score, 0.0), _MIN_EXPONENT))
        probability = math.exp(max(min(score - max_score, 0.0), _MIN_EXPONENT))
        max_score, total = max(max_score, score), retention * total + probability
        log_level_sum = retention * log_level_sum + probability * math.log(level)
    return math.exp(log_level_sum / total)


def fit_levels(prior: FloatArray, scratch: FloatArray, constants: StoreConstants) -> None:
    """Set `SCRATCH_LEVEL`, from the newest bucket to the oldest, and multiply `SCRATCH_EXPOSURE` by it."""
    later, level = get_evidence(scratch, layout.BUCKET_COUNT - 1), 1.0
    older = subtract_evidence(sum_evidence(scratch), later)
    scratch[layout.SCRATCH_LEVEL + layout.BUCKET_COUNT - 1] = level
    for bucket in range(layout.BUCKET_COUNT - 2, -1, -1):
        evidence = get_evidence(scratch, bucket)
        older = subtract_evidence(older, evidence)
        # One bucket may have too few redemptions to show a jump that all older ones show together.
        older_level = estimate_level(older, later, prior, level, 1.0, constants.level_return_odds, constants)
        level = estimate_level(evidence, later, prior, level, older_level, constants.older_level_odds, constants)
        redeemed, exposure = evidence[0], level * evidence[1]
        scratch[layout.SCRATCH_LEVEL + bucket], scratch[layout.SCRATCH_EXPOSURE + bucket] = level, exposure
        # An offer's rate before its own jump must not become the reference for older buckets.
        ratio = compute_likelihood_ratio((redeemed, exposure), later, constants)
        weight = ratio / (ratio + constants.reference_outlier_odds)
        later = later[0] + weight * redeemed, later[1] + weight * exposure


def compute_mean_level(scratch: FloatArray) -> FloatArray:
    """Return the mean of `SCRATCH_LEVEL` over the store's redemptions, to which an outage adds nothing."""
    level_sum, redeemed_sum = 0.0 * scratch[layout.SCRATCH_LEVEL] + 1.0, 1.0
    for bucket in range(layout.BUCKET_COUNT):
        redeemed = float(scratch[layout.SCRATCH_REDEEMED + bucket].sum())
        level_sum, redeemed_sum = level_sum + redeemed * scratch[layout.SCRATCH_LEVEL + bucket], redeemed_sum + redeemed
    mean_level: FloatArray = level_sum / redeemed_sum
    return mean_level


def discount_transitions(
    table: FloatArray, prior: FloatArray, scratch: FloatArray, merged_bucket: int, constants: StoreConstants
) -> None:
    """Next to a jump of the level, lower the weight of evidence that is far below its offer's other evidence.

    A jump lies inside a bucket, and an offer may have been served only in the part with the lower level.
    """
    total = sum_evidence(scratch)
    observed, expected = pool_offers(total, prior)
    predicted = prior[layout.PRIOR_RATE] * (observed + 1.0) / (expected + 1.0)
    # A merge may have discarded a fallen offer's evidence before the fall proved to be common.
    fallen_share = table[layout.RETURN_HAZARD_PER_DAY] / constants.return_hazard_per_day
    size, predicted = constants.level_prior_count, np.maximum(predicted, fallen_share * table[layout.PEAK_RATE])
    old_weight, old_level = 0.0 * predicted + 1.0, scratch[layout.SCRATCH_LEVEL]
    for bucket in range(layout.BUCKET_COUNT):
        level = scratch[layout.SCRATCH_LEVEL + bucket]
        next_level = scratch[layout.SCRATCH_LEVEL + min(bucket + 1, layout.BUCKET_COUNT - 1)]
        lower_level = np.minimum(np.minimum(old_level, next_level), level)
        upper_level = np.maximum(np.maximum(old_level, next_level), level)
        step = np.maximum(1.0 - constants.min_transition_ratio * lower_level / upper_level, 0.0)
        redeemed, exposure = get_evidence(scratch, bucket)
        other_redeemed, other_exposure = subtract_evidence(total, (redeemed, exposure))
        other = other_redeemed + size, other_exposure + size / predicted
        bounded = np.minimum(redeemed, exposure * other[0] / other[1])
        ratio = compute_likelihood_ratio((bounded, exposure), other, constants)
        odds = constants.transition_odds * step**2
        weight = np.maximum(ratio * (1.0 + odds) / (ratio + odds), _MIN_WEIGHT)
        scratch[layout.SCRATCH_REDEEMED + bucket] = weight * redeemed
        scratch[layout.SCRATCH_EXPOSURE + bucket] = weight * exposure
        if merged_bucket >= 0 and bucket == merged_bucket + 1:
            equalize_buckets(table, scratch, merged_bucket, weight / old_weight)
        old_weight, old_level = weight, level


def equalize_buckets(table: FloatArray, scratch: FloatArray, bucket: int, weight_ratio: FloatArray) -> None:
    """Convert `bucket` and the next one to one level and one weight, which is all that they can have after a merge.

    `weight_ratio` is the next bucket's weight over that of `bucket`.
    """
    old, new = bucket, bucket + 1
    for row in (layout.EXPOSURE, layout.REDEEMED, layout.WEIGHT, layout.LATE_WEIGHT):
        table[row + old] = table[row + old] * np.minimum(1.0 / weight_ratio, 1.0)
        table[row + new] = table[row + new] * np.minimum(weight_ratio, 1.0)
    old_level, new_level = scratch[layout.SCRATCH_LEVEL + old], scratch[layout.SCRATCH_LEVEL + new]
    old_count, new_count = table[layout.REDEEMED + old].sum() + 1.0, table[layout.REDEEMED + new].sum() + 1.0
    level = (old_count * old_level + new_count * new_level) / (old_count + new_count)
    for each in (old, new):
        scale = scratch[layout.SCRATCH_LEVEL + each] / level
        table[layout.EXPOSURE + each] = table[layout.EXPOSURE + each] * scale
        # Late reports can disprove a low level, so they get the exposure's scale.
        late_scale = np.minimum(scale, 1.0)
        table[layout.LATE_WEIGHT + each] = table[layout.LATE_WEIGHT + each] * late_scale
        table[layout.WEIGHT + each] = table[layout.WEIGHT + each] * late_scale
