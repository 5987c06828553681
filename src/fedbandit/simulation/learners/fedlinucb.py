"""`fedlinucb` (He, Wang, Min and Gu, NeurIPS 2022): a store decides from its last view alone."""

import functools

from fedbandit.simulation.linucb import LinUcbLearner, LinUcbRule

RULE = LinUcbRule(bonus_scale=0.6, half_life_days=1.5, log_threshold=1e-4, reads_unshared=False, is_pushed=False)

create_learner = functools.partial(LinUcbLearner, RULE)
