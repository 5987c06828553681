"""CPU time in the core for a chain whose evidence table is full: a merge, an eviction, a snapshot and the dashboard.

python -m benchmarks.large_state --stores 120000 --offers 600 --segments 256
"""

import asyncio
import itertools
import time
from collections.abc import Callable

import click
import numpy as np

from fedbandit.cli.output import print_table
from fedbandit.coordinator.admin import dashboard
from fedbandit.coordinator.admin.rankings import capture_source
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.commands import Merge, Reserve, Tick
from fedbandit.coordinator.state.genesis import create_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.increment import pack_values

START_MS = 1_800_000_000_000
ROWS_PER_INCREMENT = 8
DECISION_COUNT = 300
COST = 10**8
TOKEN_HASH = bytes(32)


def create_machine(store_count: int, offer_count: int, segment_count: int) -> CoordinatorMachine:
    offers = tuple(Offer(f"offer-{index}", name=f"Offer number {index}") for index in range(offer_count))
    enrolments = [
        Enrolment(str(index), f"segment-{index % segment_count}", TOKEN_HASH, 100 * COST)
        for index in range(store_count)
    ]
    state = create_state(
        time_s=START_MS / 1000,
        admin_token_hash=TOKEN_HASH,
        upload_interval_s=0,
        catalogue=Catalogue(offers, START_MS / 1000),
        enrolments=enrolments,
    )
    machine = CoordinatorMachine(state)
    machine.apply_commands(
        1, [Tick("replica", 1, START_MS + 86_400_000, tuple(state.accounts), state.catalogue_revision)]
    )
    return machine


def fill_evidence(machine: CoordinatorMachine) -> float:
    """Return the CPU seconds of one merge."""
    state, generator, merges = machine.state, np.random.default_rng(0), []
    offer_ids = np.array([offer.offer_id for offer in state.catalogue.offers])
    rates = generator.lognormal(np.log(0.05), 0.4, len(offer_ids))
    for store_id in itertools.islice(
        itertools.cycle(state.accounts), evidence.MAX_EVIDENCE_ROW_COUNT // ROWS_PER_INCREMENT
    ):
        sequence, indexes = (
            state.accounts[store_id].granted_sequence + 1,
            generator.choice(len(rates), ROWS_PER_INCREMENT, False),
        )
        header = (store_id, TOKEN_HASH, sequence, TOKEN_HASH)
        machine.apply_commands(2, [Reserve(*header, 2 * COST, 0, 0, True)])
        values = pack_values(
            (DECISION_COUNT, int(total)) for total in generator.binomial(DECISION_COUNT, rates[indexes])
        )
        rows = (tuple(offer_ids[indexes].tolist()), (DECISION_COUNT,) * ROWS_PER_INCREMENT, values)
        merges.append(Merge(*header, COST, COST, START_MS, state.time_ms, 2_000, *rows))
    return measure_cpu_s(lambda: machine.apply_commands(3, merges)) / len(merges)


def publish_estimates(machine: CoordinatorMachine) -> None:
    machine.apply_commands(4, [JobRunner().run_job(JobBuilder(False).build_job(machine.state)).command])


def measure_cpu_s(operation: Callable[[], object]) -> float:
    start_s = time.process_time()
    operation()
    return time.process_time() - start_s


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(1_000), default=120_000)
@click.option("--offers", "offer_count", type=click.IntRange(ROWS_PER_INCREMENT), default=600)
@click.option("--segments", "segment_count", type=click.IntRange(1, 256), default=8)
def main(store_count: int, offer_count: int, segment_count: int) -> None:
    """Print the median and the worst of five runs."""
    machine = create_machine(store_count, offer_count, segment_count)
    state, merge_s = machine.state, fill_evidence(machine)
    publish_estimates(machine)
    click.echo(f"A merge takes {merge_s * 1e6:.1f} µs. The snapshot has {len(encode_state(state)) / 1e6:.1f} MB.")

    def render_dashboard() -> None:
        context = asyncio.run(dashboard.describe_campaign(state, ResultsQuery(segment="")))
        dashboard.render_page("overview.html", replica=None, replica_states={}, **context)

    operations = {
        "eviction": lambda: evidence.evict_rows(
            state.evidence.copy(), int(evidence.MAX_EVIDENCE_ROW_COUNT * (1 - evidence.EVICTED_SHARE))
        ),
        "snapshot, at once": machine.capture_state,
        "dashboard, at once": lambda: capture_source(state),
        "dashboard": render_dashboard,
    }
    rows = []
    for name, operation in operations.items():
        durations_ms = [1000 * measure_cpu_s(operation) for _ in range(5)]
        rows.append((name, f"{np.median(durations_ms):.0f}", f"{max(durations_ms):.0f}"))
    print_table(("operation", "median ms", "worst ms"), rows)


if __name__ == "__main__":
    main()
