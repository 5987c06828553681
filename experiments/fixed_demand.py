"""`federated` with a fixed demand for late redemptions in place of the derived one (journal/design/late-demand.md).

    python -m benchmarks.regret hard long -l federated -l experiments.fixed_demand:create_learner

Each panel store makes one run and waits about a day. It knows that redemptions are late, and watches for no change.
"""

import numpy as np

from fedbandit.learning import estimator
from fedbandit.learning.demand.request import plan_request
from fedbandit.learning.view.demand import Demand
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.learners.federated import FederatedLearner

LAUNCH_PROBABILITY, LAUNCH_S = 0.7, 3 * HOUR_S
"""New offers are measured for this long, by the root of their probability of being the best."""
FOLLOW_PROBABILITY, FOLLOW_S = 0.5, 4 * DAY_S
"""Uncertain leaders are measured until this age."""
RUN_LENGTH, WAIT_S = 500.0, 1.1 * DAY_S
STORE_VARIANCE, RESOLVED_VARIANCE, DRAW_COUNT = 0.02, 0.01, 2000


def create_demand(probability, weight, slot_exponent):
    ones, weight = np.ones(len(weight)), weight / (weight.max() + 1e-300)
    return Demand(probability, probability, slot_exponent, 1, HOUR_S, weight, RUN_LENGTH * ones, WAIT_S * ones)


def plan_fixed_request(fit, chain, noise_variance_factor):
    age_s, variance = chain.now_s - fit.offers.prior.start_s, fit.paths.offer_variance
    log_revenue = fit.paths.log_rate[-1].mean(axis=0) + np.log(fit.offers.values)
    scores = np.random.default_rng(0).normal(size=(DRAW_COUNT, len(age_s)))
    is_active = (age_s >= 0) & (fit.offers.end_s > chain.now_s)
    draws = np.where(is_active, log_revenue + np.sqrt(variance + STORE_VARIANCE) * scores, -np.inf)
    best_probability = np.bincount(draws.argmax(axis=1), minlength=len(age_s)) / DRAW_COUNT
    launch_weight = np.sqrt(best_probability) * (age_s < LAUNCH_S)
    follow_weight = best_probability * variance / (variance + RESOLVED_VARIANCE) * (age_s > DAY_S) * (age_s < FOLLOW_S)
    demands = (
        create_demand(LAUNCH_PROBABILITY * launch_weight.sum() / np.sqrt(best_probability).sum(), launch_weight, 18),
        create_demand(FOLLOW_PROBABILITY * follow_weight.sum(), follow_weight, 16),
    )
    request = plan_request(fit, chain, noise_variance_factor)
    return request._replace(demands=demands, resolved_share=np.ones(len(age_s)), response_s=4 * HOUR_S)


def create_learner(campaign, settings):
    estimator.plan_request = plan_fixed_request
    return FederatedLearner(campaign, settings)
