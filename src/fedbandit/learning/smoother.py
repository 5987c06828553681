"""The exact Gaussian posterior of each offer's log rate, as a random walk in time plus a constant effect per segment.

Arrays are indexed by (offer, segment, knot). A knot is a point in time, and the last one is now.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray


@dataclass(frozen=True, slots=True)
class Smoothed:
    """Posterior moments. `step` is the first value of `path`, followed by its differences.

    Attributes:
        chain_variance: Of the last value of `path` plus the mean of `effect` weighted by `segment_share`, by offer.
        cell_variance: Of the last value of `path` plus `effect`, by offer and segment.
        own_variance: Of `effect` given `path`: the part that only the segment's own evidence can remove.
    """

    path: FloatArray
    step: FloatArray
    step_variance: FloatArray
    effect: FloatArray
    effect_variance: FloatArray
    chain_variance: FloatArray
    cell_variance: FloatArray
    own_variance: FloatArray


def smooth_paths(
    precision: FloatArray,
    response: FloatArray,
    prior_step_variance: FloatArray,
    prior_effect_variance: float,
    segment_share: FloatArray,
) -> Smoothed:
    """Condition on `response ~ N(path[offer, knot] + effect[offer, segment], 1 / precision)`. All prior means are 0.

    The effects are eliminated by a Schur complement, which leaves one small linear system per offer.
    """
    knots = np.arange(precision.shape[2])
    information = precision * response
    own_variance = 1 / (precision.sum(axis=2) + 1 / prior_effect_variance)
    own_mean = information.sum(axis=2) * own_variance
    gain = precision * own_variance[:, :, None]

    step_precision = 1 / prior_step_variance
    system = -gain.transpose(0, 2, 1) @ precision
    system[:, knots, knots] += precision.sum(axis=1) + step_precision
    system[:, knots[:-1], knots[:-1]] += step_precision[:, 1:]
    system[:, knots[:-1], knots[1:]] -= step_precision[:, 1:]
    system[:, knots[1:], knots[:-1]] -= step_precision[:, 1:]
    covariance = np.linalg.inv(system)
    right_side = information.sum(axis=1) - np.einsum("kgb,kg->kb", precision, own_mean)
    path = np.einsum("kab,kb->ka", covariance, right_side)

    path_variance = covariance[:, knots, knots]
    step_variance = path_variance.copy()
    step_variance[:, 1:] += path_variance[:, :-1] - 2 * covariance[:, knots[1:], knots[:-1]]
    projected = gain @ covariance
    effect_variance = own_variance + np.einsum("kgb,kgb->kg", projected, gain)
    chain_error = np.eye(len(knots))[-1] - segment_share @ gain
    return Smoothed(
        path=path,
        step=np.diff(path, axis=1, prepend=0),
        step_variance=step_variance,
        effect=own_mean - np.einsum("kgb,kb->kg", gain, path),
        effect_variance=effect_variance,
        chain_variance=np.einsum("ka,kab,kb->k", chain_error, covariance, chain_error)
        + own_variance @ segment_share**2,
        cell_variance=effect_variance + path_variance[:, -1:] - 2 * projected[:, :, -1],
        own_variance=own_variance,
    )
