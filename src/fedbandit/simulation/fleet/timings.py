"""Where the time of one store process goes. `benchmarks.campaign_time` reads it, and the audit does not."""

import math
import threading
import time
from collections.abc import Callable
from typing import Literal, ParamSpec, TypeVar

import msgspec

P = ParamSpec("P")
T = TypeVar("T")

Activity = Literal["checkouts", "steps", "network", "disk"]
Milestone = Literal["opened", "first shared decision", "first seal", "drained", "closed"]
BUCKETS_PER_OCTAVE = 4
LAUNCH_S = 60
"""The regret is also kept by the second for so long, and the usage at half of it."""


class Exchange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One request, without the simulated link's delay. The duration of a held download includes its hold."""

    path: str
    start_s: float
    end_s: float
    status: int
    """0 if it failed."""
    is_held: bool


class Usage(msgspec.Struct, array_like=True):
    """Real seconds since the process was forked. An activity excludes those within it."""

    cpu_s: dict[Activity, float] = {}
    elapsed_s: dict[Activity, float] = {}
    process_cpu_s: float = 0.0
    core_wait_s: float = 0.0


class StoreTimings(msgspec.Struct, array_like=True):
    """Times are campaign seconds since the start of the campaign."""

    milestones_s: dict[Milestone, float] = {}
    models: list[tuple[float, float | None]] = []
    """When the store applied each view, and when that view's model was estimated."""
    exchanges: list[Exchange] = []
    decision_counts: dict[int, int] = {}
    """By `BUCKETS_PER_OCTAVE` times the binary logarithm of the duration in real microseconds, rounded down."""
    launch_regret: list[float] = msgspec.field(default_factory=lambda: [0.0] * LAUNCH_S)
    usages: list[Usage] = []
    """At the start, at the first checkout after half of `LAUNCH_S` if there is one, and at the end."""

    def count_decision(self, duration_s: float) -> None:
        bucket = int(BUCKETS_PER_OCTAVE * math.log2(max(duration_s * 1e6, 1.0)))
        self.decision_counts[bucket] = self.decision_counts.get(bucket, 0) + 1


class ActivityMeter:
    """Thread-safe, if no two threads are in the same activity."""

    def __init__(self) -> None:
        self._usage = Usage()
        self._current_activities: dict[int, Activity | None] = {}

    def run_activity(self, activity: Activity, function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
        thread_id = threading.get_ident()
        outer, self._current_activities[thread_id] = self._current_activities.get(thread_id), activity
        start_cpu_s, start_s = time.thread_time(), time.monotonic()
        try:
            return function(*arguments, **options)
        finally:
            self._current_activities[thread_id] = outer
            for totals, duration_s in (
                (self._usage.cpu_s, time.thread_time() - start_cpu_s),
                (self._usage.elapsed_s, time.monotonic() - start_s),
            ):
                totals[activity] = totals.get(activity, 0.0) + duration_s
                if outer is not None:
                    totals[outer] = totals.get(outer, 0.0) - duration_s

    def get_usage(self, core_wait_s: float) -> Usage:
        return Usage(dict(self._usage.cpu_s), dict(self._usage.elapsed_s), time.process_time(), core_wait_s)
