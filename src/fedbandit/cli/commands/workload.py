"""`fedbandit workload`."""

from pathlib import Path

import click

from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_STORE_COUNT
from fedbandit.simulation.chain_effects import EFFECTS
from fedbandit.simulation.random_chains import generate_random_chain
from fedbandit.simulation.scenarios import RANDOM_CHAIN_NAME, WORKLOAD_NAMES, generate_workload
from fedbandit.simulation.workload import save_workload


@click.command("workload", epilog=f"NAME is one of: {', '.join(WORKLOAD_NAMES)}.")
@click.argument("name")
@click.argument("output_path", metavar="OUTPUT.npz", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--stores",
    "store_count",
    type=click.IntRange(1, MAX_STORE_COUNT),
    help="[default: the workload's own]",
)
@click.option("--seed", type=click.IntRange(min=0), default=0, show_default=True)
@click.option(
    "--only",
    "effect_list",
    metavar="EFFECT,...",
    help=f"Keep a random chain, and apply just these effects, or none if empty: {', '.join(EFFECTS)}.",
)
def command(name: str, output_path: Path, store_count: int | None, seed: int, effect_list: str | None) -> None:
    """Write a built-in workload to a file, and print what was drawn."""
    if name == RANDOM_CHAIN_NAME:
        effect_names = None if effect_list is None else effect_list.replace(",", " ").split()
        workload, effect_names = generate_random_chain(seed, store_count, effect_names)
    elif effect_list is None:
        workload, effect_names = generate_workload(name, store_count, seed), []
    else:
        raise InputError(f"--only applies to {RANDOM_CHAIN_NAME}, not to {name!r}")
    save_workload(workload, output_path)
    click.echo(
        f"{workload.store_count:,} stores, {workload.segment_count} segment(s), {workload.offer_count} offers, "
        f"{workload.duration_s / DAY_S:g} day(s), {workload.checkouts_per_day.mean():,.0f} checkouts per store and day"
    )
    if effect_names:
        click.echo(f"Effects: {','.join(effect_names)}")
