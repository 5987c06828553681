"""`python -m benchmarks.flyer_core_time`: the CPU time of a core and its workers with a real flyer, without any I/O.

The chain is that of `benchmarks.large_chain`. As in `benchmarks.storm.core_time`, one core does the work of three.
"""

import asyncio
import contextlib
import os
import random
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
from msgspec.structs import replace

from benchmarks.large_chain.stores import HOLD, ProtocolStore
from benchmarks.large_chain.workload import POSITIVE, WEEK_S, Workload, add_workload_options, get_store_id
from benchmarks.rotation import build_increment
from benchmarks.storm.core_time import MODEL_BYTES_PER_OFFER, REPLICA_COUNT, WORKER_COUNT, ReadyCoordinator
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.coordinator.caps.planning import plan_grants
from fedbandit.coordinator.caps.records import ClaimQuotas
from fedbandit.coordinator.caps.transitions import record_mirrored_rounds
from fedbandit.coordinator.operator_changes.change_api import check_new_command
from fedbandit.coordinator.operator_changes.changes import Change, Enrolment, UpdateOffers, UpsertOffers, UpsertStores
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.serving.block_link import BlockLink
from fedbandit.coordinator.state import genesis
from fedbandit.coordinator.state.account_table import CONVERTED_ROW_COUNT
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.state.commands import ApplyChange, EstimationBasis, PublishEstimates, SegmentEstimates, Tick
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.learning.view.model import FORMAT_VERSION as MODEL_FORMAT
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import DEFAULT_MAX_INCREMENT_COUNT
from fedbandit.protocol.quotas import QuotaHolder, ReportedHolder, classify_rate
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.server.config import load_replica_config
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import Response, hash_token
from fedbandit.server.overload import reduce_garbage_collection
from fedbandit.server.shared_ranges import SharedRanges

ROUNDS_PER_TICK = 50
TEMPLATE_COUNT = 500


class DownloadHeldError(Exception):
    """The download has got a ticket."""


class Replica:
    """The real core and the workers' real links to it, joined by lists."""

    def __init__(self, coordinator: ReadyCoordinator) -> None:
        self.counts: Counter[str] = Counter()
        self.machine, self._coordinator = coordinator.group_commit.replicated.machine, coordinator
        self._decode_frame = msgspec.msgpack.Decoder(list[tuple[int, coordinator.request_type]]).decode
        self._workers = [(BlockLink(os.getpid(), min_block_size=8), [], SharedRanges()) for _ in range(WORKER_COUNT)]
        for link, sent, _ in self._workers:
            link.channel = SimpleNamespace(send=sent.append, attachment=None)
        self._waiting: list[tuple[store_api.StoreRequest, Callable[[Response], None]]] = []
        self._responses: list[list[tuple[int, Response]]] = [[] for _ in self._workers]
        self.holders: dict[str, QuotaHolder] = {}

    @contextlib.contextmanager
    def measure_phase(self, name: str, share: float = 1.0) -> Iterator[None]:
        start_s = time.thread_time()
        yield
        self.counts[name] += share * (time.thread_time() - start_s)

    def apply_command(self, *commands: msgspec.Struct) -> None:
        self.machine.apply_batch(self.machine.state.version.position + 1, encode_message(commands))

    async def post(self, path: str, token: str, message: messages.Message) -> bytes:
        """Like `Link.post`."""
        if (known := getattr(message, "known", None)) and known.quota_holder:
            message = replace(message, known=replace(known, quota_holder=self.holders[message.store_id]))
        future = asyncio.get_running_loop().create_future()
        self._waiting.append((store_api.PARSERS[path](hash_token(token), encode_message(message)), future.set_result))
        response = await future
        self.counts["requests"] += 1
        if response.status == TICKET_STATUS:
            raise DownloadHeldError
        if response.status != 200:
            raise click.ClickException(f"{path} got status {response.status}: {response.body!r}")
        self.counts["reply_bytes"] += len(response.body)
        return response.body

    async def run_round(self) -> None:
        waiting, self._waiting, group_commit = self._waiting, [], self._coordinator.group_commit
        with self.measure_phase("worker"):
            for index, (request, respond) in enumerate(waiting):
                self._workers[index % WORKER_COUNT][0].forward(request, respond)
            while any(link._requests for link, _, _ in self._workers):
                await asyncio.sleep(0.001)
            frames = [encode_message(sent) for _, sent, _ in self._workers]
        with self.measure_phase("receive", 1 / REPLICA_COUNT):
            for frame, responses in zip(frames, self._responses, strict=True):
                for number, request in self._decode_frame(frame):
                    self.counts["single_requests"] += type(request) is store_api.StoreRequest
                    self._coordinator.handle_request(request, lambda x, n=number, r=responses: r.append((n, x)))
            batch, callbacks = group_commit._take_requests()
        with self.measure_phase("apply"):
            if batch:
                self.machine.apply_batch(self.machine.state.version.position + 1, batch)
            if group_commit.round_count % ROUNDS_PER_TICK == 0:
                self.apply_tick()
        with self.measure_phase("answer", 1 / REPLICA_COUNT):
            group_commit._finish_round(callbacks, True)
            frames = [
                encode_message([(number, ranges.remove_range(response)) for number, response in responses])
                for responses, (_, _, ranges) in zip(self._responses, self._workers, strict=True)
            ]
        self.counts["link_bytes"] += sum(map(len, frames))
        with self.measure_phase("worker"):
            for frame, responses, (link, sent, _) in zip(frames, self._responses, self._workers, strict=True):
                sent.clear()
                responses.clear()
                for message in decode_message(frame, list[tuple[int, Response]]):
                    link._receive_message(message)

    def apply_tick(self, time_ms: int = 0) -> None:
        tick = Tick("replica", 1, time_ms or self.machine.state.time_ms, new_catalogue_tags={})
        self.apply_command(tick, *filter(None, [self._coordinator._clock_reporter.contacts.take_report()]))

    async def run_stores(
        self, name: str, stores: Sequence[ProtocolStore], run_store: Callable[[ProtocolStore], Awaitable], size: int
    ) -> None:
        """Keep `size` stores active. Print the costs for each store."""
        remaining = iter(random.Random(name).sample(stores, len(stores)))

        async def run_remaining() -> None:
            for store in remaining:
                with contextlib.suppress(DownloadHeldError):
                    await run_store(store)

        self.counts.clear()
        runs = asyncio.gather(*(run_remaining() for _ in range(size)))
        while not runs.done():
            await asyncio.sleep(0)
            await self.run_round()
        await runs
        with self.measure_phase("apply"):
            self.apply_tick()
        each = {key: count / len(stores) for key, count in self.counts.items()}
        phases_us = {phase: round(1e6 * each[phase], 1) for phase in ("receive", "apply", "answer")}
        click.echo(
            f"{name}: core {sum(phases_us.values()):.1f} µs {phases_us}, worker {1e6 * each['worker']:.0f} µs, "
            f"{each['requests']:.1f} requests ({each.get('single_requests', 0):.1f} outside blocks), "
            f"{each['link_bytes']:.0f} bytes from the core, {each.get('reply_bytes', 0):.0f} to the store"
        )

    def apply_change(self, name: str, change: Change, stores: Sequence[ProtocolStore]) -> None:
        """Print the time of each step from its submission to the notices for `stores`."""
        state, command = self.machine.state, ApplyChange(name, b"", change, keeps_period_start=True)
        knowns = {state.accounts.get_settings(store.store_id).segment: store.sections.known for store in stores}
        self.apply_tick(state.time_ms + 1_000)
        self.counts.clear()
        with self.measure_phase("check"):
            check_new_command(state, command)
            list_consequences(state, change)
        with self.measure_phase("apply"):
            self.apply_command(command)
        with self.measure_phase("notices"):
            notices = [store_api.build_notice(state, store_api.Audience(x, False), knowns[x]) for x in knowns]
        times_ms = {phase: round(1e3 * time_s, 1) for phase, time_s in self.counts.items()}
        click.echo(f"{name}: {times_ms} ms, with {sum(map(bool, notices))} notices")

    def grant_quotas(self) -> None:
        state, steps_s = self.machine.state, []
        while True:
            command, start_s = None, time.thread_time()
            for command in plan_grants(state):  # noqa: B007
                steps_s.append(-start_s + (start_s := time.thread_time()))
            if command is None:
                break
            self.apply_command(command)
            record_mirrored_rounds(state, "replica", state.quotas.round_count, 1)
        click.echo(f"granting: {1e3 * sum(steps_s):.0f} ms, in steps of at most {1e3 * max(steps_s, default=0):.0f}")

    def publish_models(self, byte_count: int) -> None:
        state = self.machine.state
        models = [
            SegmentEstimates(name, encode_message([MODEL_FORMAT, os.urandom(byte_count)])) for name in state.segments
        ]
        self.apply_command(PublishEstimates(state.estimates_revision, EstimationBasis(), tuple(models)))


def create_replica(workload: Workload) -> Replica:
    machine, store_ids = CoordinatorMachine(), list(map(get_store_id, range(workload.store_count)))
    with tempfile.TemporaryDirectory() as directory:
        deployment = create_deployment(Path(directory), DeploymentOptions(), {"a": "b"}, write_store_files=False)
        config = load_replica_config(deployment.replica_config_paths[0])
        group_commit = GroupCommit(SimpleNamespace(), machine, config.name, 1, 1.0)
        replica = Replica(ReadyCoordinator(config, group_commit, config.clock, {}))
    state = genesis.create_state(
        time_s=workload.clock.origin_s,
        admin_token_hash=b"",
        upload_interval_s=0,
        catalogue=Catalogue(tuple(workload.list_offers(0))),
        enrolments=[
            Enrolment(x, workload.get_segment(i), hash_token(x), 10**14, None) for i, x in enumerate(store_ids)
        ],
        profiles={store_id: workload.get_profile(index) for index, store_id in enumerate(store_ids)},
    )
    state.default_budget = Budget(10**14, None, DEFAULT_MAX_INCREMENT_COUNT)
    machine.state, source = genesis.decode_state(genesis.encode_state(state)), random.Random(0)
    for store_id in store_ids:
        holder = QuotaHolder(source.randbytes(8), classify_rate(source.lognormvariate(7.0, 0.8)), True)
        replica.holders[store_id] = ReportedHolder(*msgspec.structs.astuple(holder))
        replica.apply_command(ClaimQuotas(store_id, hash_token(store_id), holder, (0, 0)))
    for start in range(0, workload.store_count, CONVERTED_ROW_COUNT):
        machine.state.accounts.convert_range(start, machine.state.segments)
    machine.state.get_store_index()
    return replica


async def run_phases(workload: Workload, active_count: int, round_size: int) -> None:
    replica, model_bytes = create_replica(workload), MODEL_BYTES_PER_OFFER * workload.offer_count
    state = replica.machine.state
    accounts = random.Random(0).sample(state.accounts.settings, active_count)
    stores = [ProtocolStore(each.store_id, each.store_id, state.get_store_catalogue(each).tag) for each in accounts]
    lasting = state.catalogue.offers[workload.offer_count // 2 :]
    increments = [build_increment(get_store_id(x), 1, lasting, workload.clock.origin_s) for x in range(TEMPLATE_COUNT)]
    reduce_garbage_collection()

    async def run_phase(name: str, run_store: Callable[[ProtocolStore], Awaitable]) -> None:
        await replica.run_stores(name, stores, run_store, round_size)

    async def upload_increment(store: ProtocolStore) -> None:
        store.sequence += 1
        increment = replace(random.choice(increments), store_id=store.store_id, sequence=store.sequence)
        await store.upload_increment(replica, increment)

    async def hold_download(store: ProtocolStore) -> None:
        while True:
            await store.download_view(replica, HOLD)

    async def report_generation(store: ProtocolStore) -> None:
        holder = replica.holders[store.store_id]
        replica.holders[store.store_id] = holder = replace(holder, generation=holder.generation + 1)
        request = messages.ViewRequest(store.store_id, replace(store.sections.known, quota_holder=holder), hold=HOLD)
        await replica.post(messages.VIEW_PATH, store.token, request)

    def import_flyer(week: int) -> None:
        replica.apply_tick(round(1000 * (workload.clock.origin_s + week * WEEK_S)))
        replica.apply_change(
            f"flyer {week}", UpsertOffers(tuple(workload.list_offers(week)), retires_others=True), stores
        )

    replica.grant_quotas()
    replica.publish_models(model_bytes)
    await run_phase("first contact", hold_download)
    for number in (1, 2):
        replica.publish_models(model_bytes)
        await run_phase(f"exchange {number}", upload_increment)
    await run_phase("new hold", hold_download)
    await run_phase("new hold with the holder", report_generation)
    offer = next(each for each in lasting if not each.segments)
    replica.apply_change("recall", UpdateOffers((offer.offer_id,), is_paused=True), stores)
    await run_phase("exchange after a recall", upload_increment)
    for name, store_id in (("enrolment", get_store_id(workload.store_count)), ("store's move", get_store_id(0))):
        enrolment = Enrolment(store_id, workload.get_segment(0), hash_token(store_id), 10**14, None)
        profile = replace(workload.get_profile(1), tags=()) if store_id in state.accounts else workload.get_profile(1)
        replica.apply_change(
            name, UpsertStores((enrolment,), {store_id: profile}, state.catalogue.utc_offsets_s), stores
        )
    import_flyer(1)
    await run_phase("exchange after a flyer", upload_increment)
    replica.grant_quotas()
    await run_phase("quotas, then a new hold", hold_download)
    import_flyer(2)
    replica.grant_quotas()
    await run_phase("flyer, quotas and a new hold", hold_download)


@click.command(help=__doc__, context_settings={"show_default": True})
@add_workload_options
@click.option("--active", "active_count", type=POSITIVE, default=20_000, help="The stores that send requests.")
@click.option("--round-size", type=POSITIVE, default=660, help="Requests per replica and round.")
def main(active_count: int, round_size: int, **sizes: int) -> None:
    workload = Workload(clock=Clock(1.0, time.time()), **sizes)
    asyncio.run(run_phases(workload, min(active_count, workload.store_count), round_size))


if __name__ == "__main__":
    main()
