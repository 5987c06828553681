"""python -m experiments.promise_check"""

import json
import sys
from pathlib import Path

import click

from experiments.promise_check.checks import find_violations
from experiments.promise_check.history import Record, read_history
from experiments.promise_check.mutations import MUTATIONS, iterate_undetected_mutations
from experiments.promise_check.run import record_history


@click.command(context_settings={"show_default": True})
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--seed", default="0", help="Determines the faults of each process.")
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3)
@click.option("--gateways", "gateway_count", type=click.IntRange(0, 4), default=2)
@click.option("--distributed", "is_distributed", is_flag=True, help="Use distributed privacy.")
@click.option("--restores/--no-restores", "has_restores", default=True)
@click.option("--phases", "phase_count", type=click.IntRange(min=1), default=2)
@click.option("--phase-duration", "phase_duration_s", default=120.0, help="Seconds of faults in each phase.")
@click.option("--port", default=27000, help="The first of 300 ports on loopback.")
@click.option("--planted-bug", type=click.Choice(["trusts_copies"]))
def main(directory: Path, **options) -> None:
    """Record a run in DIRECTORY unless that exists, check its history, and show that each check can fail."""
    if not directory.exists():
        record_history(directory.absolute(), Record(**options))
    records = read_history(directory / "history")
    violations, counts = find_violations(records)
    for name, messages in violations.items():
        click.echo(f"VIOLATION {name}: {len(messages)}\n  " + "\n  ".join(each[:700] for each in messages[:5]))
    click.echo(json.dumps(counts))
    if violations:
        sys.exit(1)
    undetected = list(iterate_undetected_mutations(records))
    click.echo(f"No violation. Of {len(MUTATIONS)} falsified histories, the checks missed {undetected or 'none'}.")
    sys.exit(bool(undetected))


if __name__ == "__main__":
    main()
