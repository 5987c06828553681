"""Times the phases of stores' requests inside the servers: `python -m benchmarks.storm.tracing`.

`run DIRECTORY -- COMMAND` runs a benchmark, `fedbandit serve` or `fedbandit gateway` with the phases recorded in
DIRECTORY, which costs about 2 µs for each request and process. `report DIRECTORY...` summarizes them. The means
add up to the time in the servers. The rest of a store's time is the network and granian's threads.
"""

import functools
import itertools
import mmap
import os
import struct
import sys
import time
from pathlib import Path

import click

DIRECTORY_VARIABLE = "STORM_TRACE_DIRECTORY"
MAX_RECORD_COUNT = 4_000_000
PHASES = {
    "read": "from a request's head until granian has read its body",
    "batch": "until the worker's event loop handles it",
    "remote": "in a gateway's link and behind it, until the response is back",
    "replica": "in a replica's worker and behind it",
    "round": "in the core, until its round starts",
    "commit": "until the round has been committed and applied",
    "answer": "until the core has built the reply",
}
_RECORD = struct.Struct("<4d")
"""The index of the phase, its Unix start time and duration, and the number of requests."""


@functools.cache
def _open_trace() -> tuple[mmap.mmap, itertools.count]:
    """The file is sparse, and complete even after SIGKILL."""
    with open(Path(os.environ[DIRECTORY_VARIABLE], f"{os.getpid()}-{time.time_ns()}.trace"), "w+b") as file:
        file.truncate(MAX_RECORD_COUNT * _RECORD.size)
        return mmap.mmap(file.fileno(), 0), itertools.count()


def _record_phase(name: str, start_s: float, end_s: float, request_count: int = 1) -> None:
    memory, indexes = _open_trace()
    if (index := next(indexes)) < MAX_RECORD_COUNT:
        _RECORD.pack_into(memory, index * _RECORD.size, _PHASE_INDEXES[name], start_s, end_s - start_s, request_count)


_PHASE_INDEXES = {name: index for index, name in enumerate(PHASES)}


def _wrap_method(owner: type, name: str):
    return lambda wrapper: setattr(owner, name, functools.partialmethod(wrapper, getattr(owner, name)))


def _trace_ingress() -> None:
    from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
    from fedbandit.server.gateway.link import RemoteCoreLink
    from fedbandit.server.https import _Batcher
    from fedbandit.server.ingress import Ingress

    paths, times_s = (RESERVE_PATH, UPLOAD_PATH), {}

    @_wrap_method(_Batcher, "start_request")
    def start_request(self, method, protocol, scope):
        method(self, protocol, scope)
        if scope.path in paths:
            times_s.setdefault(protocol, [time.time()])

    @_wrap_method(_Batcher, "_add_request")
    def add_request(self, method, protocol, scope, body):
        times_s.get(protocol, []).append(time.time())
        method(self, protocol, scope, body)

    @_wrap_method(Ingress, "handle_request")
    def handle_request(self, method, protocol, *arguments):
        if len(request_times_s := times_s.pop(protocol, ())) == 2:
            _record_phase("read", *request_times_s)
            _record_phase("batch", request_times_s[1], time.time())
        method(self, protocol, *arguments)

    @_wrap_method(RemoteCoreLink, "forward")
    def forward(self, method, request, respond):
        method(self, request, _time_response("remote", respond) if getattr(request, "path", "") in paths else respond)


def _time_response(phase: str, respond):
    def record_response(response) -> None:
        _record_phase(phase, start_s, time.time())
        respond(response)

    start_s = time.time()
    return record_response


def _trace_replica() -> None:
    from fedbandit.coordinator.service import Coordinator
    from fedbandit.coordinator.serving.block_link import BlockLink
    from fedbandit.coordinator.serving.block_messages import RequestBlock
    from fedbandit.coordinator.state.commands import Merge, Reserve
    from fedbandit.replication.group_commit import GroupCommit

    round_times_s = [0.0, 0.0]

    def is_traced(request) -> bool:
        return type(getattr(request, "command", None)) in (Reserve, Merge)

    @_wrap_method(BlockLink, "forward")
    def forward(self, method, request, respond, **options):
        method(self, request, _time_response("replica", respond) if is_traced(request) else respond, **options)

    @_wrap_method(GroupCommit, "_take_requests")
    def take_requests(self, method):
        round_times_s[0] = time.time()
        return method(self)

    @_wrap_method(GroupCommit, "_finish_round")
    def finish_round(self, method, *arguments):
        round_times_s[1] = time.time()
        method(self, *arguments)

    @_wrap_method(Coordinator, "handle_request")
    def handle_request(self, method, request, respond):
        def record_response(response) -> None:
            times_s = arrival_s, *round_times_s, time.time()
            if times_s[0] <= times_s[1] <= times_s[2]:
                for phase, (start_s, end_s) in zip(list(PHASES)[-3:], itertools.pairwise(times_s), strict=True):
                    _record_phase(phase, start_s, end_s, count)
            respond(response)

        is_block = type(request) is RequestBlock and (request.reserves or request.merges)
        count, arrival_s = len(request.store_ids) if is_block else is_traced(request), time.time()
        method(self, request, record_response if count else respond)


def install_tracing() -> None:
    arguments = " ".join(sys.orig_argv)
    if "gateway.process:run_worker" in arguments or "storm.link_limit" in arguments:
        _trace_ingress()
    elif "ingress:run_worker" in arguments or "serve" in sys.orig_argv:
        _trace_ingress()
        _trace_replica()


def summarize_traces(directories: list[Path], start_s: float, end_s: float) -> dict[str, dict[str, float]]:
    """Return the statistics in milliseconds of the phases that start in the period."""
    import numpy as np

    parts = []
    for path in (path for directory in directories for path in directory.rglob("*.trace")):
        records = np.memmap(path, "<f8", "r").reshape(-1, 4)
        parts.append(np.array(records[: np.searchsorted(records[:, 3] == 0, True)]))
    records = np.concatenate(parts)
    records, summary = records[(start_s <= records[:, 1]) & (records[:, 1] < end_s)], {}
    for name, index in _PHASE_INDEXES.items():
        selected = records[records[:, 0] == index]
        if len(durations_ms := 1000 * np.repeat(selected[:, 2], selected[:, 3].astype(int))):
            values = len(durations_ms), durations_ms.mean(), *np.quantile(durations_ms, [0.5, 0.9, 0.99])
            summary[name] = dict(zip(("count", "mean", "p50", "p90", "p99"), np.round(values, 1).tolist(), strict=True))
    return summary


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("run")
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("command", nargs=-1, required=True)
def run_command(directory: Path, command: tuple[str, ...]) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    paths = Path(__file__).with_name("tracing_hook"), Path(__file__).parents[2]
    variables = {DIRECTORY_VARIABLE: str(directory.absolute()), "PYTHONPATH": os.pathsep.join(map(str, paths))}
    os.execvpe(command[0], command, os.environ | variables)


@main.command("report")
@click.argument("directories", type=click.Path(path_type=Path, exists=True), nargs=-1, required=True)
@click.option("--period", "period_s", type=(float, float), default=(0, float("inf")), help="Unix times.")
def report_phases(directories: list[Path], period_s: tuple[float, float]) -> None:
    summary = summarize_traces(directories, *period_s)
    for name, values in summary.items():
        click.echo(f"{name:8}" + "  ".join(f"{key} {value:g}" for key, value in values.items()) + f"  ({PHASES[name]})")
    means = {name: values["mean"] for name, values in summary.items()}
    core_ms = sum(means.get(name, 0) for name in ("round", "commit", "answer"))
    for name, outer, inner_ms in (("link", "remote", means.get("replica", 0)), ("worker", "replica", core_ms)):
        if outer in means:
            click.echo(f"{name:8}mean {means[outer] - inner_ms:.1f}  (the rest of {outer})")


if __name__ == "__main__":
    main()
