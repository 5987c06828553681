"""Shows where the time of a real-time demo goes: `record DIRECTORY [demo options]`, then `show DIRECTORY`."""

from pathlib import Path

import click
import numpy as np

from benchmarks.campaign_time.recording import record_demo
from benchmarks.campaign_time.tables import CampaignTables
from fedbandit.cli.output import print_table


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("record", context_settings={"ignore_unknown_options": True})
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--duration", "duration_s", default=900.0, show_default=True)
@click.argument("demo_options", nargs=-1, type=click.UNPROCESSED)
def record_campaign(directory: Path, duration_s: float, demo_options: tuple[str, ...]) -> None:
    record_demo(directory, duration_s, demo_options)


@main.command("record-launch", context_settings={"ignore_unknown_options": True})
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.argument("demo_options", nargs=-1, type=click.UNPROCESSED)
def record_launch(directory: Path, demo_options: tuple[str, ...]) -> None:
    """Record the first 30 s of the full run. The faults follow in the next 4 s."""
    record_demo(directory, 34.0, ("--outage", "90", "92", *demo_options), is_launch=True)


@main.command("show")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--simulations", "simulation_count", default=0, show_default=True, help="Of the same campaign.")
def show_campaign(directory: Path, simulation_count: int) -> None:
    tables = CampaignTables(directory)
    for header, *rows in (
        tables.list_events(),
        tables.list_machine_usage(),
        tables.list_requests(),
        tables.list_store_usage(),
        tables.list_phases(),
        tables.list_upload_waits(),
        tables.list_publications(),
        tables.list_regret(simulation_count),
    ):
        print_table(header, [[_format_cell(value) for value in row] for row in rows])
        click.echo()
    result = tables.result
    click.echo(f"CPU ms per store and second: {result.store_cpu_ms_per_s:.2f}")
    click.echo(f"peak PSS in GiB: {result.peak_pss_bytes / 2**30:.1f}")
    click.echo(f"median time of a useful view: {np.nanmedian(tables.find_useful_view_times_s()):.1f}")
    click.echo(f"regret per store: {result.learners['federated']['regret_per_store']:.2f}")


def _format_cell(value: object) -> str:
    return (
        f"{value:.{3 if 0 < abs(value) < 0.1 else 2 if abs(value) < 100 else 0}f}"
        if isinstance(value, float)
        else str(value)
    )


if __name__ == "__main__":
    main()
