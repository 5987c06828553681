import numpy as np
import pytest

from fedbandit.learning.smoother import filter_paths, smooth_paths


def build_path_design(parent):
    """Return, by (knot, step), whether the step is part of the knot's value."""
    design = np.eye(len(parent) + 1)
    for knot, source in enumerate(parent, 1):
        design[knot] += design[source]
    return design


@pytest.mark.parametrize("parent", [[0, 1, 2, 3], [0, 1, 0, 3], [0, 0, 1, 0]])
def test_posterior_equals_that_of_the_dense_gaussian_model(parent):
    random_source = np.random.default_rng(0)
    segment_count, knot_count, effect_variance = 3, 5, 0.05
    precision = random_source.exponential(20, (1, segment_count, knot_count))
    precision[0, 1, 2:] = 0
    response = random_source.normal(size=precision.shape)
    step_variance = random_source.uniform(0.01, 0.3, (1, knot_count))
    segment_share = np.array([0.5, 0.3, 0.2])

    smoothed = smooth_paths(precision, response, step_variance, np.array(parent), effect_variance, segment_share)

    # The unknowns are the steps, followed by the effects.
    path_design = np.tile(build_path_design(parent), (segment_count, 1))
    design = np.hstack([path_design, np.repeat(np.eye(segment_count), knot_count, axis=0)])
    prior_variance = np.append(step_variance, [effect_variance] * segment_count)
    covariance = np.linalg.inv(design.T * precision.ravel() @ design + np.diag(1 / prior_variance))
    mean = covariance @ design.T @ (precision * response).ravel()
    now = design[knot_count - 1 :: knot_count]
    np.testing.assert_allclose(np.append(smoothed.step, smoothed.effect), mean)
    np.testing.assert_allclose(np.append(smoothed.step_variance, smoothed.effect_variance), np.diag(covariance))
    np.testing.assert_allclose(smoothed.knot_variance.ravel(), np.diag(design @ covariance @ design.T))
    np.testing.assert_allclose(smoothed.chain_variance[0], segment_share @ now @ covariance @ now.T @ segment_share)


def test_the_filter_equals_the_smoother_of_a_knot_and_its_ancestors():
    random_source = np.random.default_rng(0)
    parent, ancestors = np.array([0, 1, 1, 3]), [0, 1, 3, 4]
    precision, response = random_source.exponential(20, (2, 3, 5)), random_source.normal(size=(2, 3, 5))
    step_variance = random_source.uniform(0.01, 0.3, (2, 5))

    mean, variance = filter_paths(precision, response, step_variance, parent)

    columns = (each[..., ancestors] for each in (precision, response, step_variance))
    smoothed = smooth_paths(*columns, np.arange(3), 1e-12, np.full(3, 1 / 3))
    np.testing.assert_allclose(mean[-1], smoothed.path[:, -1])
    np.testing.assert_allclose(variance[-1], smoothed.chain_variance)
