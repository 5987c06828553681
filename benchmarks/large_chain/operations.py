"""The operator's week, and what it costs the connected stores and the uploads."""

import time
from collections.abc import Callable, Sequence
from multiprocessing.process import BaseProcess

import click
import msgspec
import numpy as np

from benchmarks.large_chain.load import POLL_INTERVAL_S, Load
from benchmarks.large_chain.workload import get_store_id
from benchmarks.rotation import AFTEREFFECT_S, STANDING_OFFER
from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import create_enrolment
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.operator_changes.changes import Change, UpdateOffers, UpsertOffers, UpsertStores
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.protocol.store_profile import compute_utc_offsets

PRIVACY = PrivacyConfig(epsilon=1e6)
ENROLMENTS_PER_WEEK = 5
RECALLS_PER_WEEK = 2
TIMEOUT_S = 600.0


class Operator:
    def __init__(self, load: Load, processes: Sequence[BaseProcess]) -> None:
        self._load, self._workload, self._processes = load, load.workload, processes
        self._admin = AdminClient(load.admin_config)
        self._store_count = len(load.tokens)
        self.figures: list[dict] = []
        self.rate_counts: dict[int, int] = {}
        """By finished week, how many of its offers have a rate."""

    def wait_until(self, is_done: Callable[[], bool], description: str, interval_s: float = POLL_INTERVAL_S) -> None:
        deadline_s = time.monotonic() + TIMEOUT_S
        while not is_done():
            if time.monotonic() > deadline_s or any(each.exitcode for each in self._processes):
                raise click.ClickException(f"a generator has failed, or {TIMEOUT_S:.0f} s passed before {description}")
            time.sleep(interval_s)

    def run_week(self, week: int) -> None:
        offers = self._workload.list_offers(week)
        self._measure_change("flyer", week, UpsertOffers((STANDING_OFFER, *offers), retires_others=True))
        for _ in range(ENROLMENTS_PER_WEEK):
            self._measure_change("enrolment", week, self._build_enrolment())
        for offer in [each for each in offers if not each.segments][:RECALLS_PER_WEEK]:
            self._measure_change("recall", week, UpdateOffers((offer.offer_id,), is_paused=True))

    def check_results(self, weeks: Sequence[int]) -> bool:
        """Return whether any has rates. Late evidence can add one to a finished week, and nothing may remove one."""
        for week in weeks:
            start_s, end_s = (self._workload.get_week_start_s(each) for each in (week, week + 1))
            query = {"segment": "", "start_s": str(start_s + DAY_S), "end_s": str(end_s - DAY_S)}
            records = msgspec.json.decode(self._admin.export_records(schema.ESTIMATES_PATH, **query))
            count, previous_count = sum(each["rate"] is not None for each in records), self.rate_counts.get(week, 0)
            if count < previous_count:
                raise click.ClickException(f"week {week} had the rates of {previous_count} offers, and now has {count}")
            self.rate_counts[week] = count
        return any(self.rate_counts.values())

    def _build_enrolment(self) -> UpsertStores:
        index, self._store_count = self._store_count, self._store_count + 1
        store_id, profile = get_store_id(index), self._workload.get_profile(index)
        enrolment = create_enrolment(store_id, self._workload.get_segment(index), store_id, PRIVACY)
        offsets_s = compute_utc_offsets([profile.time_zone], self._workload.clock.origin_s)
        return UpsertStores((enrolment,), {store_id: profile}, offsets_s)

    def _measure_change(self, kind: str, week: int, change: Change) -> None:
        load, start_s, reply_count = self._load, time.time(), self._load.reply_counts.sum()
        other_gap_s, load.gaps_s[:] = load.gaps_s.max(), 0.0
        self._admin.submit_change(change, is_confirmed=True)
        figures = {"kind": kind, "week": week, "command_s": (confirmed_s := time.time()) - start_s}
        if kind != "enrolment" and load.connected_count:
            self.wait_until(lambda: load.catalogue_times_s.min() > start_s, f"the {kind} reached every store")
            delays_s = np.quantile(load.catalogue_times_s - confirmed_s, [0.5, 0.99, 1.0]).tolist()
            figures |= dict(zip(("p50_s", "p99_s", "max_s"), delays_s, strict=True))
        time.sleep(AFTEREFFECT_S)
        figures["replies_per_store"] = (load.reply_counts.sum() - reply_count) / max(load.connected_count, 1)
        figures["gap_s"], load.gaps_s[:] = load.gaps_s.max(), 0.0
        figures["gap_before_s"] = other_gap_s
        self.figures.append({key: round(float(x), 2) if isinstance(x, float) else x for key, x in figures.items()})
        click.echo(self.figures[-1])
