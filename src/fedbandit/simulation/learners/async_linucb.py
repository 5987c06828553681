"""`async-linucb` (Li and Wang, AISTATS 2022): a store decides from its view and its unshared outcomes."""

import functools

from fedbandit.simulation.linucb import LinUcbLearner, LinUcbRule

RULE = LinUcbRule(bonus_scale=1.0, half_life_days=1.0, log_threshold=1e-4, reads_unshared=True, is_pushed=True)

create_learner = functools.partial(LinUcbLearner, RULE)
