"""The tables of a recorded campaign. Times are seconds since its start, and regret is per store."""

import lzma
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np

from benchmarks.campaign_time.recording import CPU_STATES, ROLES, Recording
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH, VIEW_PATH
from fedbandit.simulation.demo.result import DemoResult
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.fleet.history import StoreHistory
from fedbandit.simulation.fleet.timings import BUCKETS_PER_OCTAVE, LAUNCH_S, Activity
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.workload import load_workload

TIMES_S = (0, 5, 10, 15, 20, 25, 30, 45, 60, 120, 180, 270, 280, 300, 450, 600, 900)
USEFUL_UPLOAD_COUNT = 1_000
"""A model from so many increments about halves the regret per second. A small fleet needs a third of its stores."""
MAX_ERROR_S = 0.4
"""Of `Recording.start_unix_s`. Two models are at least a second apart."""
Table = Iterator[list[object]]
"""The first row is the header."""


def _compute_quantiles(values: Iterable[float], probabilities: list[float]) -> list[float]:
    known = [value for value in values if np.isfinite(value)]
    return np.quantile(known, probabilities).tolist() if known else [np.nan] * len(probabilities)


def _find_first(times_s: Iterable[float]) -> float:
    return min(times_s, default=np.nan)


class CampaignTables:
    def __init__(self, directory: Path) -> None:
        self.result = msgspec.json.decode((directory / "result.json").read_bytes(), type=DemoResult)
        self.recording = msgspec.json.decode((directory / "recording.json").read_bytes(), type=Recording)
        self.workload = load_workload(directory / "campaign.npz")
        encoded = lzma.decompress((directory / "histories.xz").read_bytes())
        self.histories = msgspec.msgpack.decode(encoded, type=list[StoreHistory])
        self.timings = [history.timings for history in self.histories]
        self.upload_times_s = np.sort([end_s for each in self.histories for _, end_s in each.upload_intervals])
        self.times_s = [time_s for time_s in TIMES_S if time_s <= self.workload.duration_s]
        self.is_in_region = np.zeros(len(self.histories), bool)
        self.is_in_region[self.workload.outages[:, 0].astype(int)] = True

    def list_events(self) -> Table:
        yield ["s", "the demo prints"]
        for time_s, line in self.recording.lines:
            if line.endswith(("processes.", "histories.", "Started.", "Exited.", "workload.", "decile")):
                yield [time_s, line]
        yield [self.result.regional_outage.end_s, "the outage ends"]
        yield [self.result.leader_outage.start_s, "the leader is killed"]

    def find_useful_view_times_s(self) -> list[float]:
        min_count = self._get_useful_upload_count()
        times_s = (each.logged_time_s for each in self.recording.publications if each.merged_count >= min_count)
        return self._find_model_times_s(min(times_s, default=np.inf) - self.recording.start_unix_s - MAX_ERROR_S)

    def list_phases(self) -> Table:
        """The last three columns describe the slowest 10% of the stores, and the row "all stores" the whole fleet."""
        timings, outage_end_s = self.timings, self.result.regional_outage.end_s
        phases = {name: [each.milestones_s.get(name, np.nan) for each in timings] for name in ("opened",)}
        phases["first view"] = self._find_model_times_s(-np.inf)
        for name in ("first shared decision", "first seal"):
            phases[name] = [each.milestones_s.get(name, np.nan) for each in timings]
        phases["first upload"] = [_find_first(end_s for _, end_s in each.upload_intervals) for each in self.histories]
        is_launch = np.array(phases["first shared decision"]) < self.result.min_download_interval_s
        for name in ("first shared decision", "first seal", "first upload"):
            phases[f"{name}, first panel"] = np.where(is_launch, phases[name], np.nan)
        phases["view with evidence"] = self._find_model_times_s(_find_first(self.upload_times_s))
        phases["useful view"] = self.find_useful_view_times_s()
        phases["view after the outage"] = np.where(self.is_in_region, self._find_view_delays_s(outage_end_s), np.nan)
        kill_s = self.result.leader_outage.start_s
        phases["upload in flight at the kill"] = [
            _find_first(end_s - kill_s for start_s, end_s in each.upload_intervals if start_s < kill_s < end_s)
            for each in self.histories
        ]
        for name in ("drained", "closed"):
            phases[name] = [each.milestones_s[name] for each in timings]
        traits = np.array([self.workload.peak_decisions_per_s, self.workload.round_trip_ms, self.is_in_region])
        yield ["phase", "stores", "first", "50%", "90%", "99%", "last", "checkouts/s", "round trip ms", "in region"]
        yield ["all stores", len(timings), *[""] * 5, *traits.mean(axis=1)]
        for name, values in phases.items():
            quantiles = _compute_quantiles(values, [0, 0.5, 0.9, 0.99, 1])
            is_slow = np.array(values) >= quantiles[2]
            yield [name, int(np.isfinite(values).sum()), *quantiles, *traits @ is_slow / max(is_slow.sum(), 1)]

    def list_upload_waits(self) -> Table:
        """For the stores whose uploads make up the first useful view: when each step of their first upload ended."""
        rows = []
        for history, timings in zip(self.histories, self.timings, strict=True):
            if history.upload_intervals and history.upload_intervals[0][1] <= self._find_useful_upload_s():
                row = [timings.milestones_s["first shared decision"], timings.milestones_s["first seal"]]
                for path in (RESERVE_PATH, UPLOAD_PATH):
                    exchange = next((each for each in timings.exchanges if each.path == path), None)
                    row += [np.nan] * 2 if exchange is None else [exchange.start_s, exchange.end_s]
                rows.append(np.diff([0.0, *row]))
        yield ["s until", "mean", "50%", "90%"]
        names = ("first shared decision", "seal", "reservation sent", "granted", "upload sent", "merged")
        for name, waits_s in zip(names, np.transpose(rows), strict=False):
            yield [name, np.nanmean(waits_s), *_compute_quantiles(waits_s, [0.5, 0.9])]

    def list_publications(self) -> Table:
        """Each model of the launch: its run, when the replies with it left, and when the stores applied it."""
        yield ["run", "increments", "CPU s", "logged", "stores", "first reply", "50%", "applied 50%", "90%"]
        for each in self.recording.publications:
            logged_s = each.time.timestamp() - self.recording.start_unix_s
            if not 0 < logged_s < LAUNCH_S / 2:
                continue
            model_s, replies_s, applied_s = each.logged_time_s - self.recording.start_unix_s, [], []
            for timings in self.timings:
                times_s = (s for s, estimated_s in timings.models if abs((estimated_s or 0) - model_s) < MAX_ERROR_S)
                if np.isfinite(time_s := _find_first(times_s)):
                    applied_s.append(time_s)
                    replies_s.append(max(reply.end_s for reply in timings.exchanges if reply.end_s <= time_s))
            quantiles = _compute_quantiles(replies_s, [0, 0.5]) + _compute_quantiles(applied_s, [0.5, 0.9])
            yield [logged_s - each.duration_s, each.merged_count, each.cpu_time_s, logged_s, len(applied_s), *quantiles]

    def list_requests(self) -> Table:
        yield ["ms", "count", "failed", "50%", "99%", "slowest"]
        counts = np.zeros(40 * BUCKETS_PER_OCTAVE, int)
        for each in self.timings:
            counts[list(each.decision_counts)] += list(each.decision_counts.values())
        buckets = np.searchsorted(counts.cumsum(), counts.sum() * np.array([0.5, 0.99, 1]))
        yield ["decision", counts.sum(), 0, *2 ** ((buckets + 0.5) / BUCKETS_PER_OCTAVE) / 1000]
        for path in (RESERVE_PATH, UPLOAD_PATH, VIEW_PATH):
            for name, start_s, end_s in (("launch", 0, LAUNCH_S / 2), ("later", LAUNCH_S / 2, np.inf)):
                exchanges = [
                    exchange
                    for each in self.timings
                    for exchange in each.exchanges
                    if exchange.path == path and not exchange.is_held and start_s <= exchange.start_s < end_s
                ]
                durations_ms = [1000 * (each.end_s - each.start_s) for each in exchanges if each.status == 200]
                quantiles = _compute_quantiles(durations_ms, [0.5, 0.99, 1])
                yield [f"{path}, {name}", len(exchanges), len(exchanges) - len(durations_ms), *quantiles]
        intervals_ms = [1000 * (end_s - start_s) for each in self.histories for start_s, end_s in each.upload_intervals]
        yield ["whole upload", len(intervals_ms), 0, *_compute_quantiles(intervals_ms, [0.5, 0.99, 1])]

    def list_store_usage(self) -> Table:
        """In milliseconds per store and second. Elapsed times include the waits for a core and for the replica."""
        usages = [each.usages for each in self.timings if len(each.usages) == 3]
        durations_s = np.array([LAUNCH_S / 2, self.workload.duration_s - LAUNCH_S / 2])

        def compute_rates(values: list[list[float]]) -> list[float]:
            means = np.mean(values, axis=0)
            return (1000 * np.append(means[0], np.diff(means) / durations_s)).tolist()

        yield ["a store's ms", "before the start", f"per second, until {LAUNCH_S / 2:.0f} s", "later"]
        for field in ("process_cpu_s", "core_wait_s") if usages else ():
            yield [field, *compute_rates([[getattr(usage, field) for usage in each] for each in usages])]
        for field in ("cpu_s", "elapsed_s") if usages else ():
            for name in get_args(Activity):
                values = [[getattr(usage, field).get(name, 0.0) for usage in each] for each in usages]
                yield [f"{field} of {name}", *compute_rates(values)]

    def list_machine_usage(self) -> Table:
        """For the interval that ends at each time: percent of the machine by CPU state, and cores by role."""
        samples = self.recording.samples
        edges_s = np.array([samples[0]["time_s"], *self.times_s, samples[-1]["time_s"]])

        def get_values(key: str) -> np.ndarray:
            return np.interp(edges_s, [each["time_s"] for each in samples], [each.get(key, 0) for each in samples])

        def get_rates(key: str) -> np.ndarray:
            return np.diff(get_values(key)) / np.diff(edges_s)

        cpu_rates = np.array([get_rates(state) for state in CPU_STATES])
        columns = dict(zip(CPU_STATES, (100 * cpu_rates / cpu_rates.sum(axis=0)).astype(int), strict=True))
        columns |= {role: get_rates(role) for role in ROLES.values()}
        columns |= {"connects/s": get_rates("connections").astype(int), "writes/s": get_rates("write_count")}
        columns |= {"disk MB/s": get_rates("written_bytes") / 1e6, "sent MB/s": get_rates("sent_bytes") / 1e6}
        columns["GiB"] = get_values("used_bytes")[1:] / 2**30
        yield ["s", *columns]
        yield from map(list, zip(edges_s[1:].astype(int), *columns.values(), strict=True))

    def list_regret(self, simulation_count: int) -> Table:
        times_s, result = np.array(self.times_s), self.result
        columns = {
            name: np.interp(times_s, curve.times_s, curve.regret_per_store)
            for name, curve in result.regret_curves.items()
        }
        launch_regret = np.append(0, np.mean([each.launch_regret for each in self.timings], axis=0).cumsum())
        columns["federated"][times_s <= LAUNCH_S] = launch_regret[times_s[times_s <= LAUNCH_S]]
        for seed in range(simulation_count):
            settings = Settings(seed, min_download_interval_s=result.min_download_interval_s)
            simulated = simulate_learner(self.workload, "federated", settings)
            columns[f"simulated {seed}"] = np.interp(times_s, simulated.curve_time_s, simulated.curve_regret_per_store)
        columns["uploads"] = np.searchsorted(self.upload_times_s, times_s)
        columns["views"] = np.searchsorted(
            np.sort([time_s for each in self.timings for time_s, _ in each.models]), times_s
        )
        yield ["s", *columns]
        yield from map(list, zip(times_s, *columns.values(), strict=True))

    def _find_useful_upload_s(self) -> float:
        count = self._get_useful_upload_count()
        return self.upload_times_s[count] if count < len(self.upload_times_s) else np.inf

    def _get_useful_upload_count(self) -> int:
        return min(USEFUL_UPLOAD_COUNT, len(self.histories) // 3)

    def _find_model_times_s(self, min_estimated_s: float) -> list[float]:
        return [
            _find_first(time_s for time_s, estimated_s in each.models if estimated_s and estimated_s >= min_estimated_s)
            for each in self.timings
        ]

    def _find_view_delays_s(self, since_s: float) -> list[float]:
        """Until the next download that a replica answered. A held one can wait for a new model."""
        return [
            _find_first(
                each.end_s - since_s for each in timings.exchanges if each.status == 200 and each.end_s > since_s
            )
            for timings in self.timings
        ]
