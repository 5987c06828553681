"""python -m tests.faults"""

import logging
import shutil
import sys
import tempfile
from pathlib import Path

import click

from tests.faults import sandbox
from tests.faults.planted_bugs import PLANTED_BUGS
from tests.faults.report import publish_report
from tests.faults.run import FAULTS, RunOptions, run_locally


@click.command(context_settings={"show_default": True})
@click.option("--seed", default=RunOptions.seed, help="Determines the faults, their targets and their durations.")
@click.option("--duration", "duration_s", default=RunOptions.duration_s, help="Seconds of faults.")
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=RunOptions.replica_count)
@click.option("--stores", "store_count", type=click.IntRange(min=4), default=RunOptions.store_count)
@click.option("--workers", "worker_count", default=RunOptions.worker_count, help="Ingress processes per replica.")
@click.option("--gateways", "gateway_count", type=click.IntRange(0, 8), default=0, help="They fail too.")
@click.option("--max-simultaneous", "max_round_size", type=click.IntRange(1, 4), default=RunOptions.max_round_size)
@click.option("--privacy", "privacy_mode", type=click.Choice(["local", "distributed"]), default=RunOptions.privacy_mode)
@click.option(
    "--restores", "has_restores", is_flag=True, help="Restore the coordinator from old backups, not the stores."
)
@click.option("--caps/--no-caps", "has_caps", default=True, help="Add offers with print caps, raised every round.")
@click.option("--fault", "fault_names", type=click.Choice(FAULTS), metavar="NAME", multiple=True, help="Only these.")
@click.option("--planted-bug", type=click.Choice(PLANTED_BUGS), help="Break the product, to test the checkers.")
@click.option(
    "--storms",
    "is_storm_test",
    is_flag=True,
    help="Instead, all stores upload at once: after an outage, and after and during a restart of all replicas.",
)
@click.option("--clock-scale", default=RunOptions.clock_scale, help="At 1, a masked upload is held for its full time.")
@click.option("--checkpoint-rows", "checkpoint_row_count", default=0, help="The aggregator deletes batches this often.")
@click.option("--directory", "parent_directory", type=click.Path(exists=True), help="For files. Default: TMPDIR.")
@click.option("--json", "json_path", type=click.Path(dir_okay=False, path_type=Path), help="Write the report here.")
def main(parent_directory: str | None, json_path: Path | None, **options) -> None:
    """Inject faults into real replicas and stores under load, and check the history against each promise.

    After a violation, the history and the replicas' logs are kept, and the exit code is 1.
    """
    sandbox.enter_sandbox()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    directory = Path(tempfile.mkdtemp(prefix="fedbandit-faults-", dir=parent_directory)).absolute()
    logging.info("seed %d, files in %s", options["seed"], directory)
    exit_code = publish_report(run_locally(RunOptions(**options), directory), json_path)
    if exit_code == 0:
        shutil.rmtree(directory)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
