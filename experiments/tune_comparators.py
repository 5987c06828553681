"""Grid search for the LinUCB comparators: the geometric mean of regret over the standard workloads, seed 0."""

import functools
import itertools
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor

from fedbandit.simulation.engine import Settings, run_learner
from fedbandit.simulation.learners import async_linucb, fedlinucb, pooled_ucb
from fedbandit.simulation.linucb import LinUcbLearner, LinUcbRule
from fedbandit.simulation.scenarios import STANDARD_SCENARIOS, generate_workload

GRIDS = [
    (pooled_ucb.RULE, (0.3, 1.0, 3.0), (0.25, 1.0, 4.0), (0.0,)),
    (fedlinucb.RULE, (0.3, 0.6, 1.0), (1.5, 4.0), (1e-3, 1e-4)),
    (async_linucb.RULE, (0.5, 1.0, 1.5), (1.0, 4.0), (1e-4, 1e-3, 0.1)),
]


def measure_rule(rule: LinUcbRule) -> list[float]:
    create_learner = functools.partial(LinUcbLearner, rule)
    return [
        run_learner(generate_workload(name), create_learner, Settings()).regret.mean() for name in STANDARD_SCENARIOS
    ]


if __name__ == "__main__":
    rules = [LinUcbRule(*values, *base[3:]) for base, *axes in GRIDS for values in itertools.product(*axes)]
    with ProcessPoolExecutor(int(sys.argv[1])) as pool:
        for rule, regrets in zip(rules, pool.map(measure_rule, rules), strict=True):
            print(tuple(rule), round(statistics.geometric_mean(regrets)), list(map(round, regrets)), flush=True)
