"""`centralized`: the same store learners, with a prior fitted to every raw outcome, without noise or outages."""

from fedbandit.simulation.learners.centralized.learner import CentralizedLearner

create_learner = CentralizedLearner
