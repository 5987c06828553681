"""`centralized`: a learner that sees every raw outcome, without noise, budgets or outages.

It is the frozen denominator of the published ratios. It imports nothing from the product's learner, and
tests/simulation/test_centralized.py pins its results. journal/design/centralized.md derives it.

Model: the rate of offer k at store s of segment g is exp(mean[g, k] + path[g, k](t) + factors[s] · loadings[k]), times
a Gamma variable with mean 1. A cell, which is one store's offer, can also switch to a far higher or lower state. With
contexts, a lift for the customer's match level multiplies that rate.
"""

from fedbandit.simulation.learners.centralized.learner import CentralizedLearner

create_learner = CentralizedLearner
