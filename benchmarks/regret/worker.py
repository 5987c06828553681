"""One simulation: `python worker.py JOB_JSON` prints its figures.

It runs against the source of any release, so it imports only what all of them have. Releases ignore contexts.
"""

import contextlib
import dataclasses
import json
import pkgutil
import sys
import time
from unittest import mock

import numpy as np

from fedbandit.simulation import engine
from fedbandit.simulation.engine import Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import load_learner_factory
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.workload import load_workload

CURVE_POINT_COUNT = 60


def compute_sampling_probabilities(traffic, sample_size: int):
    """Return probabilities that are proportional to `traffic`, up to 1, and sum to about `sample_size`."""
    if not 0 < sample_size < len(traffic):
        return np.ones(len(traffic))
    probability = traffic / traffic.sum()
    for _ in range(10):
        probability = np.minimum(probability * sample_size / probability.sum(), 1.0)
    return probability


def sample_private_decisions(probability, seed: int):
    """Return a patch with which each store makes private decisions with `probability`, and their regret is weighted.

    That is unbiased for a learner whose shared decisions and uploads depend on no private decision.
    It serves the revisions without `simulation.sampling`.
    """
    is_sampled = np.random.default_rng(seed).random(len(probability)) < probability
    # A ratio estimator: the sample's total traffic is scaled to the chain's.
    weight = is_sampled / probability * probability.sum() / is_sampled.sum()
    run_private_decisions = StorePopulation.run_private_decisions

    def run_sampled_decisions(population, step):
        step.decision_count[~is_sampled] = 0
        previous_regret = step.customers.regret.copy()
        outcomes = run_private_decisions(population, step)
        step.customers.regret += (weight - 1) * (step.customers.regret - previous_regret)
        return outcomes

    return mock.patch.object(StorePopulation, "run_private_decisions", run_sampled_decisions)


def override_constant(name: str, value: object) -> None:
    """Set `name`, which is relative to `fedbandit` or absolute. Its last part may be a field of a named tuple."""
    owner_name, _, attribute = name.rpartition(".")
    is_absolute = name.startswith(("fedbandit.", "experiments.", "benchmarks."))
    owner = pkgutil.resolve_name(owner_name if is_absolute else f"fedbandit.{owner_name}")
    if isinstance(owner, tuple):
        override_constant(owner_name, owner._replace(**{attribute: value}))
    else:
        getattr(owner, attribute)  # Raises for a misspelled name.
        setattr(owner, attribute, value)


def simulate_job(workload_path: str, learner: str, settings: dict, constants: dict, sample_size: int) -> dict:
    start_s, workload, settings = time.process_time(), load_workload(workload_path), Settings(**settings)
    for name, value in constants.items():
        override_constant(name, value)
    create_learner = pkgutil.resolve_name(learner) if ":" in learner else load_learner_factory(learner)
    if hasattr(engine, "summarize_sample"):
        weights = pkgutil.resolve_name("fedbandit.simulation.sampling:draw_store_weights")(
            workload, sample_size, settings.seed
        )
        settings, sample_size = dataclasses.replace(settings, store_weights=weights), 0
    probability = compute_sampling_probabilities(workload.peak_decisions_per_s, sample_size)
    is_sampled = probability.min() < 1
    with sample_private_decisions(probability, settings.seed) if is_sampled else contextlib.nullcontext():
        result = run_learner(workload, create_learner, settings)
    figures = result.statistics | summarize_regret(result.regret, result.best_value)
    figures |= {"regret": figures.pop("regret_per_store"), "cpu_time_s": time.process_time() - start_s}
    if is_sampled or getattr(settings, "store_weights", None) is not None:
        del figures["worst_decile_value_lost_percent"]
    times_s = np.linspace(0, workload.duration_s, CURVE_POINT_COUNT + 1)
    return {
        "figures": {name: float(value) for name, value in figures.items()},
        "curve": np.interp(times_s, result.curve_time_s, result.curve_regret_per_store).tolist(),
    }


if __name__ == "__main__":
    print(json.dumps(simulate_job(**json.loads(sys.argv[1]))))
