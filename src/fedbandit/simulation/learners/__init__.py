"""The learners of `fedbandit simulate`: one module each, with a `create_learner(campaign, settings)`."""

import importlib
import pkgutil
from typing import cast

from fedbandit.protocol.errors import InputError
from fedbandit.simulation.engine import LearnerFactory, Result, Settings, run_learner
from fedbandit.simulation.workload import Workload


def list_learner_names() -> list[str]:
    """Return the modules' names, with hyphens. A module whose name starts with an underscore is no learner."""
    return sorted(module.name.replace("_", "-") for module in pkgutil.iter_modules(__path__) if module.name[0] != "_")


def load_learner_factory(name: str) -> LearnerFactory:
    """Import the learner called `name`."""
    if name not in list_learner_names():
        raise InputError(f"unknown learner {name!r}; expected one of {', '.join(list_learner_names())}")
    return cast(LearnerFactory, importlib.import_module(f"{__name__}.{name.replace('-', '_')}").create_learner)


def simulate_learner(workload: Workload, name: str, settings: Settings) -> Result:
    """Run the learner called `name` on `workload`."""
    return run_learner(workload, load_learner_factory(name), settings)
