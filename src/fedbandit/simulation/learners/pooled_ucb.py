"""`pooled-ucb`: one UCB learner per segment that sees every outcome at once, with no personalization."""

import functools

from fedbandit.simulation.linucb import LinUcbLearner, LinUcbRule

RULE = LinUcbRule(
    bonus_scale=1.0, half_life_days=1.0, log_threshold=0.0, reads_unshared=True, is_pushed=True, has_outages=False
)

create_learner = functools.partial(LinUcbLearner, RULE)
