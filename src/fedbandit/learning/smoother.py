"""The exact Gaussian posterior of each offer's log rate, as a random walk in time plus a constant effect per segment.

Arrays are indexed by (offer, segment, knot). A knot is a point in time, and the last one is now.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray


@dataclass(frozen=True, slots=True)
class Smoothed:
    """Posterior moments. `step` is the first value of `path`, followed by each later one minus its parent's.

    Attributes:
        chain_variance: Of the last value of `path` plus the mean of `effect` weighted by `segment_share`, by offer.
        knot_variance: Of `path` plus `effect`, by offer, segment and knot.
        own_variance: Of `effect` given `path`: the part that only the segment's own evidence can remove.
    """

    path: FloatArray
    step: FloatArray
    step_variance: FloatArray
    effect: FloatArray
    effect_variance: FloatArray
    chain_variance: FloatArray
    knot_variance: FloatArray
    own_variance: FloatArray


def smooth_paths(
    precision: FloatArray,
    response: FloatArray,
    prior_step_variance: FloatArray,
    parent: IndexArray,
    prior_effect_variance: float,
    segment_share: FloatArray,
) -> Smoothed:
    """Condition on `response ~ N(path[offer, knot] + effect[offer, segment], 1 / precision)`. All prior means are 0.

    Knot i + 1 is one step from the earlier knot `parent[i]`. The effects are eliminated by a Schur complement, which
    leaves one small linear system per offer.
    """
    knots = np.arange(precision.shape[2])
    information = precision * response
    own_variance = 1 / (precision.sum(axis=2) + 1 / prior_effect_variance)
    own_mean = information.sum(axis=2) * own_variance
    gain = precision * own_variance[:, :, None]

    step_precision = 1 / prior_step_variance
    system = -gain.transpose(0, 2, 1) @ precision
    system[:, knots, knots] += precision.sum(axis=1) + step_precision
    system[:, knots, knots] += step_precision[:, 1:] @ (parent[:, None] == knots)
    system[:, parent, knots[1:]] -= step_precision[:, 1:]
    system[:, knots[1:], parent] -= step_precision[:, 1:]
    covariance = np.linalg.inv(system)
    right_side = information.sum(axis=1) - np.einsum("kgb,kg->kb", precision, own_mean)
    path = np.einsum("kab,kb->ka", covariance, right_side)

    path_variance = covariance[:, knots, knots]
    step_variance = path_variance.copy()
    step_variance[:, 1:] += path_variance[:, parent] - 2 * covariance[:, knots[1:], parent]
    projected = gain @ covariance
    effect_variance = own_variance + np.einsum("kgb,kgb->kg", projected, gain)
    chain_error = np.eye(len(knots))[-1] - segment_share @ gain
    return Smoothed(
        path=path,
        step=np.column_stack([path[:, 0], path[:, 1:] - path[:, parent]]),
        step_variance=step_variance,
        effect=own_mean - np.einsum("kgb,kb->kg", gain, path),
        effect_variance=effect_variance,
        chain_variance=np.einsum("ka,kab,kb->k", chain_error, covariance, chain_error)
        + own_variance @ segment_share**2,
        knot_variance=effect_variance[:, :, None] + path_variance[:, None] - 2 * projected,
        own_variance=own_variance,
    )


def filter_paths(
    precision: FloatArray, response: FloatArray, prior_step_variance: FloatArray, parent: IndexArray
) -> tuple[FloatArray, FloatArray]:
    """Return the Kalman filter's mean and variance by (knot, offer), given responses that are net of the effects."""
    knot_precision, information = precision.sum(axis=1).T, (precision * response).sum(axis=1).T
    mean, variance = np.zeros_like(information), np.zeros_like(information)
    for knot, source in enumerate([-1, *parent]):  # The last row is still 0 when the first knot reads it.
        predicted_variance = variance[source] + prior_step_variance[:, knot]
        variance[knot] = 1 / (1 / predicted_variance + knot_precision[knot])
        mean[knot] = variance[knot] * (mean[source] / predicted_variance + information[knot])
    return mean, variance
