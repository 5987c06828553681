"""`fedbandit workload`."""

from pathlib import Path

import click

from fedbandit.protocol.limits import MAX_STORE_COUNT
from fedbandit.simulation.scenarios import SCENARIOS, generate_workload
from fedbandit.simulation.workload import save_workload


@click.command("workload", epilog=f"NAME is one of: {', '.join(SCENARIOS)}.")
@click.argument("name")
@click.argument("output_path", metavar="OUTPUT.npz", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--stores", "store_count", type=click.IntRange(1, MAX_STORE_COUNT), default=12_000, show_default=True)
@click.option("--seed", type=click.IntRange(min=0), default=0, show_default=True)
def command(name: str, output_path: Path, store_count: int, seed: int) -> None:
    """Write a built-in workload to a file."""
    save_workload(generate_workload(name, store_count, seed), output_path)
