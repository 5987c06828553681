"""`python -m benchmarks.storm.core_time`: the CPU time of one core of three for an exchange, without any I/O.

Its inverse bounds the goodput of a cluster, however many cores the ingress has.
"""

import random
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec

from benchmarks.storm.exchanges import build_exchange
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.serving.store_api import StoreRequest, parse_reserve_request, parse_upload_request
from fedbandit.coordinator.state import genesis
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.view import KnownSections
from fedbandit.server.config import load_replica_config
from fedbandit.server.http import hash_token
from fedbandit.server.overload import reduce_garbage_collection

REPLICA_COUNT = 3
EXCHANGES_PER_ROUND = 300
SEQUENCE_COUNT = 4


class ReadyCoordinator(Coordinator):
    is_ready = True
    """No `ClockReporter` runs here to confirm the logged time."""


def time_requests(coordinator: Coordinator, queue: list, requests: list[StoreRequest], times_s: Counter[str]) -> None:
    """Every command is applied, and a third of the requests are also received and answered."""
    machine, decode_requests = coordinator.group_commit.replicated.machine, msgspec.msgpack.Decoder(list[StoreRequest])
    for start in range(0, len(requests), EXCHANGES_PER_ROUND):
        batch, responses = requests[start : start + EXCHANGES_PER_ROUND], []
        frame, record = encode_message(batch[::REPLICA_COUNT]), encode_message([each.command for each in batch])
        start_s = time.process_time()
        for request in decode_requests.decode(frame):
            coordinator.handle_request(request, responses.append)
        encode_message([command for command, _ in queue])
        received_s = time.process_time()
        machine.apply_batch(machine.state.version.position + 1, record)
        applied_s = time.process_time()
        for _, callback in queue:
            callback(True)
        queue.clear()
        encode_message(responses)
        times_s.update(
            receive=received_s - start_s, apply=applied_s - received_s, answer=time.process_time() - applied_s
        )
        if {response.status for response in responses} != {200}:
            raise AssertionError(f"a request was refused: {next(each for each in responses if each.status != 200)}")


@click.command(help=__doc__)
@click.option("--stores", "store_count", default=12_000)
def main(store_count: int) -> None:
    catalogue = Catalogue(tuple(Offer(f"offer-{index:04}") for index in range(60)))
    stores = {f"store-{index:06}": f"segment-{index % 8}" for index in range(store_count)}
    queue, random_source, machine = [], random.Random(0), CoordinatorMachine()
    group_commit = SimpleNamespace(
        replicated=SimpleNamespace(machine=machine),
        enqueue=lambda command, callback: queue.append((command, callback)),
    )
    with tempfile.TemporaryDirectory() as directory:
        options = DeploymentOptions(catalogue=catalogue)
        deployment = create_deployment(Path(directory), options, stores, write_store_files=False)
        config, configs = load_replica_config(deployment.replica_config_paths[0]), deployment.store_configs.values()
        coordinator = ReadyCoordinator(config, group_commit, config.clock, {})
    state = machine.state = genesis.create_state(
        time_s=time.time() + DAY_S,  # Without ticks, logged time must not fall behind the clock.
        admin_token_hash=b"",
        upload_interval_s=0,
        catalogue=catalogue,
        enrolments=[
            Enrolment(each.store_id, stores[each.store_id], hash_token(each.token), 10**9, None) for each in configs
        ],
    )
    for sequence in range(1, SEQUENCE_COUNT + 1):
        reservations, uploads, times_s = [], [], Counter()
        for store in configs:
            exchange, token_hash = (
                build_exchange(store, b"", time.time(), random_source, sequence),
                hash_token(store.token),
            )
            reservations.append(parse_reserve_request(token_hash, exchange.reserve_request.partition(b"\r\n\r\n")[2]))
            upload = parse_upload_request(token_hash, exchange.upload_request.partition(b"\r\n\r\n")[2])
            known = KnownSections(state.get_store_catalogue(state.accounts[store.store_id]).tag)
            uploads.append(msgspec.structs.replace(upload, known=known))
        reduce_garbage_collection()
        time_requests(coordinator, queue, reservations + uploads, times_s)
        times_us = {name: round(1e6 * time_s / store_count, 1) for name, time_s in times_s.items()}
        click.echo(f"increment {sequence}: {times_us} µs, at most {store_count / times_s.total():.0f} exchanges/s")


if __name__ == "__main__":
    main()
