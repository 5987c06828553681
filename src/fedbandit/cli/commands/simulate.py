"""`fedbandit simulate`."""

import json
import math
from pathlib import Path
from typing import Any

import click

from fedbandit.coordinator.admin.formatting import format_number
from fedbandit.protocol.errors import InputError
from fedbandit.simulation.attainable_value import describe_deliveries
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import list_learner_names, load_learner_factory
from fedbandit.simulation.parallel_runs import iterate_summaries
from fedbandit.simulation.sampling import SAMPLED_LEARNERS, choose_sample_size, draw_store_weights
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


def format_summary(name: str, summary: dict[str, float]) -> str:
    row = (
        f"{name:<16}{format_number(summary['regret_per_store'], 1):>14}"
        f"{format_number(summary['value_lost_percent'], 3):>11}%"
        f"{format_number(summary['worst_decile_value_lost_percent'], 3):>13}%{summary['run_time_s']:>8.1f} s"
    )
    if "max_print_delivery" in summary:
        row += f"  ({describe_deliveries(summary)})"
    if "sampled_store_count" not in summary:
        return row
    error = format_number(summary["sampling_error_percent"], 3)
    return f"{row}  (from {summary['sampled_store_count']:.0f} stores: value lost ± {error})"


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
@click.option(
    "--sample-stores",
    "sample_size",
    metavar="N",
    type=click.IntRange(min=0),
    help=f"The stores whose private decisions {' and '.join(SAMPLED_LEARNERS)} simulate, or 0 for all. "
    "By default, as many as take about ten minutes.",
)
@click.option("--json", "json_path", type=click.Path(dir_okay=False, path_type=Path), help="Write the results here.")
def command(
    workload_path: Path, names: tuple[str, ...], sample_size: int | None, json_path: Path | None, **options: Any
) -> None:
    """Run learners on a workload in virtual time and print their regret."""
    for name, value in options.items():
        if isinstance(value, float) and not math.isfinite(value):
            raise InputError(f"{name} is {value}; expected a finite number")
    if sample_size == 1:
        raise InputError("--sample-stores is 1; expected 0 or at least 2, because one store shows no sampling error")
    if json_path and not json_path.parent.is_dir():
        raise InputError(f"the directory of --json {json_path} does not exist")
    for name in names:
        load_learner_factory(name)
    workload = load_workload(workload_path)
    sample_size = choose_sample_size(workload) if sample_size is None else sample_size
    settings = Settings(**options, store_weights=draw_store_weights(workload, sample_size, options["seed"]))
    click.echo(f"{'learner':<16}{'regret/store':>14}{'value lost':>12}{'worst decile':>14}{'run time':>10}")
    summaries = {}
    for name, summary in iterate_summaries(workload, settings, names):
        click.echo(format_summary(name, summary))
        summaries[name] = summary
        if json_path:  # One learner can take far longer than the others.
            learners = {each: summaries[each] for each in names if each in summaries}
            json_path.write_text(json.dumps({"settings": options, "learners": learners}, indent=2) + "\n")
