"""`python -m benchmarks.storm.core_time`: the CPU time of one core of three for an exchange, without any I/O.

Its inverse bounds the goodput of a cluster, however many cores the ingress has.
"""

import random
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
from msgspec.structs import replace

from benchmarks.storm.exchanges import build_exchange
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.serving.block_link import build_block
from fedbandit.coordinator.serving.block_messages import DECLINED, REPLY_RECORD, ReplyBlock
from fedbandit.coordinator.serving.store_api import StoreRequest, parse_reserve_request, parse_upload_request
from fedbandit.coordinator.serving.witnesses import build_witness
from fedbandit.coordinator.state import genesis
from fedbandit.coordinator.state.account_table import CONVERTED_ROW_COUNT
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import Hold
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections, Section
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.server.config import load_replica_config
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import Response, hash_token
from fedbandit.server.overload import reduce_garbage_collection

REPLICA_COUNT = 3
WORKER_COUNT = 4
SEGMENT_COUNT = 8
MODEL_BYTES_PER_OFFER = 6
ROUNDS_PER_TICK = 50
TEMPLATE_COUNT = 2_000
"""Of increments. Planning one takes a millisecond."""


class ReadyCoordinator(Coordinator):
    is_ready = True
    """No `ClockReporter` runs here to confirm the logged time."""


class Cores:
    """One core does the work of all three, so the times of receiving and answering are divided by three."""

    def __init__(self, coordinator: Coordinator, has_blocks: bool) -> None:
        self.times_s: Counter[str] = Counter()
        self._coordinator, self._has_blocks = coordinator, has_blocks
        self._machine = coordinator.group_commit.replicated.machine
        self._decode_frame = msgspec.msgpack.Decoder(list[coordinator.request_type]).decode

    @contextmanager
    def measure_phase(self, name: str, share: float = 1.0) -> Iterator[None]:
        start_s = time.process_time()
        yield
        self.times_s[name] += share * (time.process_time() - start_s)

    def run_round(self, requests: list[StoreRequest]) -> None:
        state, group_commit, responses = self._machine.state, self._coordinator.group_commit, []
        frames = filter(None, (requests[index::WORKER_COUNT] for index in range(WORKER_COUNT)))
        models = {name: segment.estimates for name, segment in state.segments.items()}
        frames = [encode_message([build_block(each, models)] if self._has_blocks else each) for each in frames]
        with self.measure_phase("receive", 1 / REPLICA_COUNT):
            for frame in frames:
                for request in self._decode_frame(frame):
                    self._coordinator.handle_request(request, responses.append)
            batch, callbacks = group_commit._take_requests()
        with self.measure_phase("apply"):
            if batch:
                self._machine.apply_batch(state.version.position + 1, batch)
        with self.measure_phase("answer", 1 / REPLICA_COUNT):
            group_commit._finish_round(callbacks, True)
            encode_message(responses)
        if (answered_count := sum(count_answers(each, self._has_blocks) for each in responses)) != len(requests):
            raise AssertionError(f"{answered_count} of {len(requests)} requests were answered")

    def print_times(self, name: str, store_count: int) -> None:
        times_us = {phase: round(1e6 * time_s / store_count, 1) for phase, time_s in self.times_s.items()}
        click.echo(f"{name}: {times_us}, in all {1e6 * self.times_s.total() / store_count:.1f} µs per store")
        self.times_s.clear()

    def apply_tick(self) -> None:
        state, contacts = self._machine.state, self._coordinator._clock_reporter.contacts
        with self.measure_phase("tick"):
            tick = Tick("replica", 1, state.time_ms, new_catalogue_tags={})
            commands = [tick, *filter(None, [contacts.take_report()])]
            self._machine.apply_batch(state.version.position + 1, encode_message(commands))


def count_answers(response: Response, is_block: bool) -> int:
    if response.status != TICKET_STATUS or not is_block:
        return response.status in (200, TICKET_STATUS)
    replies = REPLY_RECORD.view_records(decode_message(response.body, ReplyBlock).replies)
    return int((replies["view_index"] != DECLINED).sum())


def build_template(config: StoreConfig, source: random.Random) -> list[StoreRequest]:
    exchange = build_exchange(config, b"", time.time(), source)
    parsers = (parse_reserve_request, exchange.reserve_request), (parse_upload_request, exchange.upload_request)
    return [parse(b"", request.partition(b"\r\n\r\n")[2]) for parse, request in parsers]


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(1), default=120_000)
@click.option("--offers", "offer_count", type=click.IntRange(8), default=600)
@click.option("--round-size", type=click.IntRange(1), default=330, help="Exchanges per replica and round.")
@click.option("--increments", "increment_count", type=click.IntRange(1), default=4, help="Per store.")
@click.option("--blocks/--no-blocks", "has_blocks", default=True)
def main(store_count: int, offer_count: int, round_size: int, increment_count: int, has_blocks: bool) -> None:
    catalogue = Catalogue(tuple(Offer(f"offer-{index:04}") for index in range(offer_count)))
    stores = {f"store-{index:06}": f"segment-{index % SEGMENT_COUNT}" for index in range(store_count)}
    source, machine = random.Random(0), CoordinatorMachine()
    with tempfile.TemporaryDirectory() as directory:
        options, template_stores = DeploymentOptions(catalogue=catalogue), dict([*stores.items()][:TEMPLATE_COUNT])
        deployment = create_deployment(Path(directory), options, template_stores, write_store_files=False)
        config = load_replica_config(deployment.replica_config_paths[0])
        group_commit = GroupCommit(SimpleNamespace(), machine, config.name, 1, 1.0)
        cores = Cores(ReadyCoordinator(config, group_commit, config.clock, {}), has_blocks)
    templates = [build_template(each, source) for each in deployment.store_configs.values()]
    state = genesis.create_state(
        time_s=time.time() + DAY_S,
        admin_token_hash=b"",
        upload_interval_s=0,
        catalogue=catalogue,
        enrolments=[Enrolment(name, segment, hash_token(name), 10**12, None) for name, segment in stores.items()],
    )
    state = machine.state = genesis.decode_state(genesis.encode_state(state))
    for segment in state.segments.values():
        segment.estimates = Section.from_bytes(
            encode_message([6, source.randbytes(MODEL_BYTES_PER_OFFER * offer_count)])
        )
    for start in range(0, store_count, CONVERTED_ROW_COUNT):
        state.accounts.convert_range(start, state.segments)

    def build_requests(store_id: str, sequence: int) -> tuple[StoreRequest, StoreRequest]:
        account, (reserve, upload) = state.accounts.get_settings(store_id), source.choice(templates)
        known = KnownSections(state.get_store_catalogue(account).tag, witness=build_witness(state, account, b""))
        caller = {"store_id": store_id, "token_hash": account.token_hash}
        fields = caller | {"sequence": sequence, "digest": source.randbytes(32)}
        return (
            replace(reserve, command=replace(reserve.command, **fields), **caller),
            replace(upload, command=replace(upload.command, **fields), known=known, **caller),
        )

    def build_download(store_id: str, has_waited: bool) -> StoreRequest:
        upload = build_requests(store_id, 1)[1]
        model = state.segments[stores[store_id]].estimates
        known = upload.known if has_waited else replace(upload.known, estimates_tag=model.tag)
        return replace(upload, command=None, known=known, hold=Hold(600, 0), is_held=True, has_waited=has_waited)

    reduce_garbage_collection()
    for sequence in range(1, increment_count + 1):
        store_ids, uploads = source.sample(list(stores), store_count), ()
        for index, start in enumerate(range(0, store_count, round_size)):
            exchanges = [build_requests(each, sequence) for each in store_ids[start : start + round_size]]
            cores.run_round([*uploads, *(reserve for reserve, _ in exchanges)])
            uploads = [upload for _, upload in exchanges]
            if index % ROUNDS_PER_TICK == 0:
                cores.apply_tick()
        cores.run_round(uploads)
        cores.apply_tick()
        if state.merged_count != sequence * store_count:
            raise AssertionError(f"{state.merged_count} increments were merged, expected {sequence * store_count}")
        cores.print_times(f"increment {sequence}", store_count)
    for name, has_waited in (("a new model", True), ("a new hold", False)):
        store_ids = source.sample(list(stores), store_count)
        for start in range(0, store_count, round_size):
            cores.run_round([build_download(each, has_waited) for each in store_ids[start : start + round_size]])
        cores.apply_tick()
        cores.print_times(name, store_count)


if __name__ == "__main__":
    main()
