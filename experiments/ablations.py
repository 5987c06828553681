"""Disables one part of the learner at a time, and prints the regret over the complete learner's.

    python -m experiments.ablations WORKLOAD.npz... [--parts cycles survey] [--seeds 0 1] [--processes 4]

No other constant is tuned again. journal/design/ablations.md has the results.
"""

import contextlib
import functools
from dataclasses import replace
from unittest import mock

import numpy as np

from experiments.comparison import compare_variants, create_parser, measure_regret
from fedbandit.learning import constants, estimator
from fedbandit.learning.demand import value
from fedbandit.learning.estimation import cycles, smoother, structure
from fedbandit.learning.store import parameters
from fedbandit.simulation.learners.federated import FederatedLearner

NEGLIGIBLE_PROBABILITY = 1e-7


def patch_result(module, name: str, transform):
    """Return a patch that passes the result of the function `name` through `transform`."""
    function = getattr(module, name)
    return mock.patch.object(module, name, lambda *arguments: transform(function(*arguments)))


def patch_check_rate(index: int):
    """Return a patch that sets the monitoring rate (0) or the suspicion rate (1) to 0."""
    return patch_result(
        value, "compute_check_rates", lambda rates: [each * (i != index) for i, each in enumerate(rates)]
    )


PATCH_FACTORIES = {
    "cycles": lambda: [patch_result(cycles, "fit_cycles", lambda fit: cycles.create_cycles(fit.loadings.shape[1]))],
    "factors": lambda: [patch_result(structure, "_fit_loadings", lambda loadings: loadings[:0])],
    "zeros-and-outliers": lambda: [
        patch_result(structure, "_fit_tail_probability", lambda each: np.full_like(each, NEGLIGIBLE_PROBABILITY)),
        mock.patch.object(constants, "OUTLIER_PROBABILITY", NEGLIGIBLE_PROBABILITY),
    ],
    "tails": lambda: [mock.patch.object(constants, "TAIL_SHARE", 0.0)],
    # The chain's jumps and shocks. A store keeps its own jump hazard.
    "jumps": lambda: [patch_result(smoother, "infer_steps", lambda steps: steps._make(0 * each for each in steps))],
    # The survey's demand still carries the monitoring.
    "survey": lambda: [patch_result(value, "compute_structure_deficit", np.zeros_like)],
    # The first panel of the launch remains, because it measures the stores' traffic.
    "probes": lambda: [patch_result(value, "compute_mean_deficit", np.zeros_like), patch_check_rate(1)],
    "niche-search": lambda: [patch_result(value, "compute_niche_deficit", np.zeros_like)],
    "outage-check": lambda: [mock.patch.object(parameters, "STORE", parameters.STORE._replace(outage_rise_s=0.0))],
    "monitoring": lambda: [patch_check_rate(0)],
    # A store's level still shifts where the view's path has a step of all offers.
    "level-shift": lambda: [
        patch_result(
            estimator, "build_priors", lambda priors: [replace(each, level_drift_variance_per_day=0) for each in priors]
        ),
    ],
}


def measure_ablation(part: str | None, workload, settings, sample_size: int) -> dict[str, float]:
    """Run `federated` without `part`, or complete if `part` is None."""
    with contextlib.ExitStack() as stack:
        for patch in PATCH_FACTORIES[part]() if part else ():
            stack.enter_context(patch)
        return measure_regret(workload, FederatedLearner, settings, sample_size)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--parts", nargs="+", choices=PATCH_FACTORIES, default=list(PATCH_FACTORIES))
    arguments = parser.parse_args()
    variants = {part or "complete": functools.partial(measure_ablation, part) for part in (None, *arguments.parts)}
    compare_variants(variants, arguments)


if __name__ == "__main__":
    main()
