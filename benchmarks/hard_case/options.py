"""The command-line options that the hard case's commands share."""

import functools
import time
from collections.abc import Callable

import click

from benchmarks.hard_case.run import Settings
from benchmarks.large_chain.workload import COUNT, POSITIVE, Workload, add_workload_options
from fedbandit.protocol.clock import Clock

early_models_option = click.option(
    "--early-models/--late-models", "is_model_early", default=True, help="Whether a new model ends a hold."
)
_SETTINGS_OPTIONS = (
    click.option("--holds", "hold_count", type=COUNT, help="Default: --stores."),
    click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3),
    click.option("--cores", "cores_per_replica", type=POSITIVE, default=5, help="Per replica, with the gateways."),
    click.option("--hold-cores", "hold_core_count", type=COUNT, default=0, help="0: both generators share the rest."),
    click.option("--workers", "worker_count", type=POSITIVE, help="Per replica. Default: 2, or without gateways more."),
    click.option("--gateways", "gateway_count", type=COUNT, default=3),
    click.option(
        "--first-url-share", type=click.FloatRange(0, 1), default=0.45, help="Of the stores that start there."
    ),
    early_models_option,
)


def add_settings_options(command: Callable) -> Callable:
    """Add the options of `Workload` and `Settings`."""
    decorated = functools.reduce(lambda each, option: option(each), reversed(_SETTINGS_OPTIONS), command)
    return add_workload_options(decorated)


def take_workload(options: dict) -> Workload:
    """Remove its fields from `options`."""
    sizes = {name: options.pop(name) for name in Workload.__dataclass_fields__.keys() & options.keys()}
    if sizes["segment_count"] > sizes["store_count"]:
        raise click.UsageError(f"--segments {sizes['segment_count']} exceeds --stores {sizes['store_count']}")
    return Workload(clock=Clock(1.0, time.time()), **sizes)


def parse_settings(options: dict) -> tuple[Workload, Settings]:
    workload = take_workload(options)
    if options["hold_count"] is None:
        options["hold_count"] = workload.store_count
    elif options["hold_count"] > workload.store_count:
        raise click.UsageError(f"--holds {options['hold_count']} exceeds --stores {workload.store_count}")
    return workload, Settings(**options)
