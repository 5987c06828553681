"""Shows where the time of a real-time demo goes: `record DIRECTORY [demo options]`, then `show DIRECTORY`."""

from pathlib import Path

import click

from benchmarks.campaign_time.recording import record_demo


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("record", context_settings={"ignore_unknown_options": True})
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--duration", "duration_s", default=900.0, show_default=True)
@click.argument("demo_options", nargs=-1, type=click.UNPROCESSED)
def record_campaign(directory: Path, duration_s: float, demo_options: tuple[str, ...]) -> None:
    record_demo(directory, duration_s, demo_options)


if __name__ == "__main__":
    main()
