"""The chain's stores and its weekly flyers. Each is a function of its index, on which all processes agree."""

import functools
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import click

from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.store_profile import StoreProfile

WEEK_S = 7 * DAY_S
TAGS = tuple(f"tag-{index}" for index in range(12))
TIME_ZONES = "America/New_York", "America/Chicago", "America/Denver", "America/Los_Angeles"
PRINTS_PER_STORE = 20
"""Of each capped offer."""
_WORDS = [random.Random(index).randbytes(3).hex() for index in range(2_000)]
POSITIVE, COUNT = click.IntRange(1), click.IntRange(0)
_OPTIONS = (
    click.option("--stores", "store_count", type=click.IntRange(100), default=120_000),
    click.option("--segments", "segment_count", type=click.IntRange(1, 256), default=64),
    click.option("--offers", "offer_count", type=click.IntRange(40), default=600, help="Half are new each week."),
    click.option("--capped", "capped_count", type=COUNT, default=200),
    click.option("--tagged", "tagged_count", type=COUNT, default=300),
    click.option("--payload", "payload_length", type=click.IntRange(7, 2_000), default=300, help="In characters."),
)


@dataclass(frozen=True)
class Workload:
    store_count: int
    segment_count: int
    offer_count: int
    capped_count: int
    tagged_count: int
    payload_length: int
    clock: Clock

    def get_segment(self, index: int) -> str:
        """Every segment has stores, and the first has the most."""
        share = random.Random(f"segment {index}").random() ** 2
        return f"segment-{index if index < self.segment_count else int(share * self.segment_count)}"

    def get_profile(self, index: int) -> StoreProfile:
        source = random.Random(f"profile {index}")
        tags = TAGS if index == 0 else tuple(sorted(source.sample(TAGS, len(TAGS) // 2)))
        return StoreProfile(source.choice(TIME_ZONES), tags)

    def select_served_offers(self, offers: Iterable[Offer], index: int) -> list[Offer]:
        segment, tags = self.get_segment(index), self.get_profile(index).tags
        return [x for x in offers if not x.is_paused and x.is_in_segment(segment) and (not x.tags or x.tags[0] in tags)]

    def get_week(self) -> int:
        return int((self.clock.get_time_s() - self.clock.origin_s) // WEEK_S)

    def get_week_start_s(self, week: int) -> float:
        return self.clock.origin_s + week * WEEK_S

    def list_offers(self, week: int) -> list[Offer]:
        """The first half is from the week before."""
        return [*self._list_new_offers(week), *self._list_new_offers(week + 1)]

    @functools.lru_cache(4)  # noqa: B019
    def _list_new_offers(self, last_week: int) -> list[Offer]:
        source, count, offers = random.Random(last_week), self.offer_count // 2, []
        capped, tagged, regional = (
            set(source.sample(range(count), min(each // 2, count)))
            for each in (self.capped_count, self.tagged_count, min(self.segment_count, self.offer_count // 4))
        )
        for index in range(count):
            segment = f"segment-{source.randrange(self.segment_count)}"
            offer = Offer(
                f"offer-{last_week * count + index:07}",
                name=f"{index % 50}% off item {source.randrange(10**6)}",
                value=1 + index % 7 / 4,
                segments=(segment,) if index in regional else (),
                payload=" ".join(source.choices(_WORDS, k=self.payload_length // 7)),
                tags=(source.choice(TAGS),) if index in tagged else (),
                local_start_s=self.get_week_start_s(last_week - 1) // DAY_S * DAY_S,
                local_end_s=self.get_week_start_s(last_week + 1) // DAY_S * DAY_S + DAY_S,
                print_cap=PRINTS_PER_STORE * self.store_count if index in capped else None,
            )
            offers.append(offer)
        return offers


def add_workload_options(command: Callable) -> Callable:
    """Add an option for each field of `Workload` but its clock."""
    return functools.reduce(lambda decorated, option: option(decorated), reversed(_OPTIONS), command)


def get_store_id(index: int) -> str:
    return f"store-{index:07}"
