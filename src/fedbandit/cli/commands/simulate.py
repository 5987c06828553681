"""`fedbandit simulate`."""

import json
import math
import time
from pathlib import Path
from typing import Any

import click

from fedbandit.coordinator.admin.formatting import format_number
from fedbandit.protocol.errors import InputError
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE
from fedbandit.simulation.engine import Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import list_learner_names, load_learner_factory
from fedbandit.simulation.workload import load_workload

DEFAULT_LEARNERS = ("federated", "centralized", "local-only")


class LearnerListCommand(click.Command):
    """Accepts `--learners A B`. click has no option with a variable number of values."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        expanded: list[str] = []
        for argument in args:
            if expanded[-2:-1] == ["--learners"] and not argument.startswith("-") and not argument.endswith(".npz"):
                expanded.append("--learners")
            expanded.append(argument)
        return super().parse_args(ctx, expanded)


@click.command("simulate", cls=LearnerListCommand, context_settings={"show_default": True})
@click.argument("workload_path", metavar="WORKLOAD.npz", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--learners",
    "names",
    metavar="NAME ...",
    multiple=True,
    default=DEFAULT_LEARNERS,
    help=f"Any of: {', '.join(list_learner_names())}.",
)
@click.option("--seed", type=click.IntRange(min=0), default=0, help="Seed of checkouts, outcomes and noise.")
@click.option("--epsilon", type=click.FloatRange(0, 1000, min_open=True), default=1.0, help="The budget per customer.")
@click.option("--privacy", type=click.Choice(["local", "distributed"]), default="local")
@click.option("--outcome-delay", "outcome_delay_s", metavar="SECONDS", type=click.FloatRange(min=0), default=0.0)
@click.option(
    "--redemption-delay",
    "redemption_delay_s",
    metavar="SECONDS",
    type=click.FloatRange(min=0),
    default=0.0,
    help="The median of a lognormal delay before each redemption is reported.",
)
@click.option(
    "--keyed-share",
    type=click.FloatRange(0, 1),
    default=DEFAULT_KEYED_SHARE,
    help="The share of checkouts that have a customer key.",
)
@click.option(
    "--eligibility",
    type=click.FloatRange(0, 1, min_open=True),
    default=1.0,
    help="Probability that a class of customers is eligible for an offer.",
)
@click.option(
    "--renew-every-days", type=click.FloatRange(min=0.01), help="Renew each store's budget. By default it never renews."
)
@click.option(
    "--min-download-interval",
    "min_download_interval_s",
    metavar="SECONDS",
    type=click.FloatRange(min=0),
    default=0.0,
    help="A lower bound on the download interval that a view suggests.",
)
@click.option("--json", "json_path", type=click.Path(dir_okay=False, path_type=Path), help="Write the results here.")
def command(workload_path: Path, names: tuple[str, ...], json_path: Path | None, **options: Any) -> None:
    """Run learners on a workload in virtual time and print their regret."""
    for name, value in options.items():
        if isinstance(value, float) and not math.isfinite(value):
            raise InputError(f"{name} is {value}; expected a finite number")
    if json_path and not json_path.parent.is_dir():
        raise InputError(f"the directory of --json {json_path} does not exist")
    factories = {name: load_learner_factory(name) for name in names}
    workload, settings = load_workload(workload_path), Settings(**options)
    click.echo(f"{'learner':<16}{'regret/store':>14}{'value lost':>12}{'worst decile':>14}{'run time':>10}")
    summaries = {}
    for name, factory in factories.items():
        start_s = time.monotonic()
        result = run_learner(workload, factory, settings)
        run_time_s = time.monotonic() - start_s
        summary = summarize_regret(result.regret, result.best_value)
        summaries[name] = {**summary, **result.statistics, "run_time_s": run_time_s}
        click.echo(
            f"{name:<16}{format_number(summary['regret_per_store'], 1):>14}"
            f"{format_number(summary['value_lost_percent'], 3):>11}%"
            f"{format_number(summary['worst_decile_value_lost_percent'], 3):>13}%{run_time_s:>8.1f} s"
        )
    if json_path:
        json_path.write_text(json.dumps({"settings": options, "learners": summaries}, indent=2) + "\n")
