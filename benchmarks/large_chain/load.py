"""The generator processes. Each runs its share of the stores, and reports through shared memory."""

import asyncio
import contextlib
import copy
import itertools
import multiprocessing
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event

import numpy as np

from benchmarks.large_chain.stores import HOLD, Link, ProtocolStore
from benchmarks.large_chain.workload import Workload, get_store_id
from benchmarks.rotation import STANDING_OFFER, align_to_slot, build_increment, get_slot_ids
from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.learning.view import demand as lottery
from fedbandit.privacy.masking import create_mask
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.view import View

CONTEXT = multiprocessing.get_context("fork")
CONNECTION_COUNT = 60
"""Of each generator, for the stores that hold no download."""
POLL_INTERVAL_S = 0.05
PROBE_INTERVAL_S = 0.02


def create_shared_array(length: int) -> np.ndarray:
    return np.frombuffer(CONTEXT.RawArray("d", max(length, 1)))[:length]


@dataclass
class Load:
    """The first `connected_count` stores hold downloads, and the last ones probe."""

    workload: Workload
    admin_config: AdminConfig
    tokens: Sequence[str]
    aggregator_key: str
    connected_count: int
    uploads_per_week: int
    generator_count: int
    is_stopped: Event = field(default_factory=CONTEXT.Event)

    def __post_init__(self) -> None:
        self.catalogue_times_s = create_shared_array(self.connected_count)
        """When each connected store last completed a catalogue."""
        self.reply_counts = create_shared_array(self.connected_count)
        self.ready_flags = create_shared_array(self.generator_count)
        self.gaps_s = create_shared_array(len(self.admin_config.replica_urls))
        """By replica, the longest time without an answer to its probe. The reader resets it."""
        self.results = CONTEXT.Queue()
        self._counts = Counter[str]()

    @property
    def probe_indexes(self) -> range:
        return range(len(self.tokens) - len(self.gaps_s), len(self.tokens))

    async def run_probes(self) -> None:
        """One store for each replica uploads all the time."""

        async def run_probe(url_index: int, index: int) -> None:
            store, link = ProtocolStore(get_store_id(index), self.tokens[index]), self._create_link(url_index)
            await store.download_view(link)
            post, last_s = link.post, time.monotonic()

            async def post_and_measure(*arguments: object) -> bytes:
                nonlocal last_s
                body = await post(*arguments)
                self.gaps_s[url_index], last_s = (
                    max(self.gaps_s[url_index], time.monotonic() - last_s),
                    time.monotonic(),
                )
                return body

            link.post = post_and_measure
            while not self.is_stopped.is_set():
                await self._upload_increment(store, link, [STANDING_OFFER], 1_000.0, is_masked=False)
                await asyncio.sleep(PROBE_INTERVAL_S)

        await asyncio.gather(*itertools.starmap(run_probe, enumerate(self.probe_indexes)))
        self.results.put(self._counts)

    async def run_generator(self, number: int) -> None:
        indexes = range(number, self.probe_indexes.start, self.generator_count)
        stores = {index: ProtocolStore(get_store_id(index), self.tokens[index]) for index in indexes}
        first_stores: dict[str, ProtocolStore] = {}

        async def make_first_contact(index: int, link: Link) -> None:
            if first := first_stores.get(segment := self.workload.get_segment(index)):
                stores[index] = ProtocolStore(
                    get_store_id(index), self.tokens[index], first.sections.known.catalogue_tag
                )
            await stores[index].download_view(link)
            first_stores[segment] = stores[index]

        await self._run_pool(indexes, make_first_contact)
        holds = []
        for index in itertools.takewhile(lambda each: each < self.connected_count, indexes):
            await stores[index].download_view(link := self._create_link(index // self.generator_count))
            holds.append(asyncio.create_task(self._hold_downloads(index, copy.deepcopy(stores[index]), link)))
        self.ready_flags[number] = 1
        await self._upload_daily(stores)
        for task in holds:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
        self.results.put(self._counts)

    async def _hold_downloads(self, index: int, store: ProtocolStore, link: Link) -> None:
        def record_reply(view: View) -> None:
            self.reply_counts[index] += 1
            if view.patch_part is not None and not view.lacks_catalogue:
                self.catalogue_times_s[index] = time.time()

        while True:
            await store.download_view(link, HOLD, record_reply)

    async def _upload_daily(self, stores: dict[int, ProtocolStore]) -> None:
        """Each day, the stores of the lottery's panel upload, so that the estimator trusts them. Half mask that."""
        workload, clock, admin = self.workload, self.workload.clock, AdminClient(self.admin_config)
        indexes, share = np.array(list(stores)), self.uploads_per_week / 7 / workload.store_count
        keys = np.array([lottery.compute_store_key(each.store_id) for each in stores.values()], np.uint64)
        while not self.is_stopped.is_set():
            day_s, start_s = clock.get_time_s() // DAY_S * DAY_S, time.monotonic()
            time_s = align_to_slot(day_s)
            offers = [x for x in (await asyncio.to_thread(admin.get_catalogue)).offers if x.payload]
            panel = indexes[lottery.draw_panel_numbers(keys, get_slot_ids(keys, time_s)) < share].tolist()
            delays_s = iter(
                np.linspace(
                    0.0, clock.to_real_s(day_s + DAY_S - clock.get_time_s()), len(panel), endpoint=False
                ).tolist()
            )

            async def upload_in_turn(index: int, link: Link, day=(time_s, start_s, offers, delays_s)) -> None:
                time_s, start_s, offers, delays_s = day
                await asyncio.sleep(start_s + next(delays_s) - time.monotonic())
                served = workload.select_served_offers(offers, index)
                await self._upload_increment(stores[index], link, served, time_s, is_masked=bool(index // 7 % 2))

            await self._run_pool(panel, upload_in_turn)
            await asyncio.sleep(clock.to_real_s(day_s + DAY_S - clock.get_time_s()) + POLL_INTERVAL_S)

    async def _upload_increment(
        self, store: ProtocolStore, link: Link, offers: Sequence[Offer], time_s: float, *, is_masked: bool
    ) -> None:
        store.sequence += 1
        increment: Increment = build_increment(store.store_id, store.sequence, offers, time_s)
        await store.upload_increment(link, create_mask(self.aggregator_key)(increment) if is_masked else increment)
        self._counts["masked_increments" if is_masked else "plain_increments"] += 1
        self._counts["rows"] += len(increment.offer_ids)
        self._counts["decisions"] += sum(increment.decision_counts)

    async def _run_pool(self, indexes: Iterable[int], run_store: Callable[[int, Link], Awaitable[None]]) -> None:
        iterator = iter(indexes)

        async def run_link(url_index: int) -> None:
            with contextlib.closing(self._create_link(url_index)) as link:
                for index in iterator:
                    await run_store(index, link)

        await asyncio.gather(*map(run_link, range(CONNECTION_COUNT)))

    def _create_link(self, url_index: int) -> Link:
        urls = self.admin_config.replica_urls
        return Link(urls[url_index % len(urls)], self.admin_config.ca_certificate, self._counts)
