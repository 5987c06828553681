"""The size of one recorded day, and the time of a report over a year of such days.

python -m benchmarks.recorded_results --offers 600 --segments 256
"""

import time

import click
from msgspec.structs import replace

from benchmarks.large_state import create_machine, fill_evidence, measure_cpu_s, publish_estimates
from fedbandit.coordinator.admin.rankings import build_rankings, capture_source
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.results import periods
from fedbandit.coordinator.results.records import ResultsUpdate


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(1_000), default=120_000)
@click.option("--offers", "offer_count", type=click.IntRange(8), default=600)
@click.option("--segments", "segment_count", type=click.IntRange(1, 256), default=8)
def main(store_count: int, offer_count: int, segment_count: int) -> None:
    machine = create_machine(store_count, offer_count, segment_count)
    fill_evidence(machine)
    run_s = measure_cpu_s(lambda: publish_estimates(machine))
    state = machine.state
    day = max(state.results.periods, key=lambda each: len(each.estimates.segment_rates) if each.estimates else 0)
    sizes = [len(each) for each in (day.runs, day.basis, day.estimates.offers, day.estimates.segment_rates)]
    click.echo(f"A cold run takes {run_s:.1f} s. A day's runs, basis, offers and segments have {sizes} bytes.")
    days = (replace(day, start_ms=index * periods.DAY_MS, end_ms=(index + 1) * periods.DAY_MS) for index in range(800))
    results = replace(state.results, periods=tuple(days))
    results = periods.apply_update(results, ResultsUpdate(), state.time_ms + 2**40, state.log_format_version)
    state.results = results
    segment_day_count = sum(bool(each.estimates.segment_rates) for each in results.periods)
    click.echo(f"Of 800 days, {segment_day_count} keep their rates by segment.")
    for segment in ("", "segment-0", None):
        start_s = time.process_time()
        build_rankings(capture_source(state), ResultsQuery(segment=segment, campaign=1))
        click.echo(f"Combining them for segment {segment!r} takes {time.process_time() - start_s:.2f} s.")


if __name__ == "__main__":
    main()
