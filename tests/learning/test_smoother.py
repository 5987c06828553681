import numpy as np

from fedbandit.learning.smoother import smooth_paths


def test_posterior_equals_that_of_the_dense_gaussian_model():
    random_source = np.random.default_rng(0)
    segment_count, knot_count, effect_variance = 3, 5, 0.05
    precision = random_source.exponential(20, (1, segment_count, knot_count))
    precision[0, 1, 2:] = 0
    response = random_source.normal(size=precision.shape)
    step_variance = random_source.uniform(0.01, 0.3, (1, knot_count))
    segment_share = np.array([0.5, 0.3, 0.2])

    smoothed = smooth_paths(precision, response, step_variance, effect_variance, segment_share)

    # The unknowns are the steps, followed by the effects.
    path_design = np.tile(np.tri(knot_count), (segment_count, 1))
    design = np.hstack([path_design, np.repeat(np.eye(segment_count), knot_count, axis=0)])
    prior_variance = np.append(step_variance, [effect_variance] * segment_count)
    covariance = np.linalg.inv(design.T * precision.ravel() @ design + np.diag(1 / prior_variance))
    mean = covariance @ design.T @ (precision * response).ravel()
    now = design[knot_count - 1 :: knot_count]
    np.testing.assert_allclose(np.append(smoothed.step, smoothed.effect), mean)
    np.testing.assert_allclose(np.append(smoothed.step_variance, smoothed.effect_variance), np.diag(covariance))
    np.testing.assert_allclose(smoothed.cell_variance[0], np.diag(now @ covariance @ now.T))
    np.testing.assert_allclose(smoothed.chain_variance[0], segment_share @ now @ covariance @ now.T @ segment_share)
