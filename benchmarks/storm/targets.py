"""The servers under test. Each runs on the chain's ports and certificates, with one CPU set per replica."""

import asyncio
import contextlib
import glob
import multiprocessing
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import uvloop

from benchmarks.storm.chain import Chain
from benchmarks.storm.exchanges import OfferTotals, sum_increments
from benchmarks.storm.replies import build_estimates, encode_grant, encode_upload_reply
from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol import messages
from fedbandit.protocol.codec import CONTENT_TYPE, decode_message
from fedbandit.protocol.increment import Increment
from fedbandit.server.config import load_replica_config
from fedbandit.server.http import hash_token
from fedbandit.server.https import Listener, serve_https
from fedbandit.server.local_cluster import LocalCluster

CpuSets = Sequence[Sequence[int]]

START_TIMEOUT_S = 60.0


@dataclass(frozen=True)
class Target:
    read_totals: Callable[[], tuple[int, OfferTotals]] | None
    """Returns the number of merged increments and their sums. None if the target stores nothing."""
    cluster: LocalCluster | None = None


def read_coordinator_totals(admin_config: AdminConfig) -> tuple[int, OfferTotals]:
    totals = AdminClient(admin_config).get_totals()
    counts, sums = Counter(), Counter()
    for row in totals.totals:
        counts[row.offer_id] += row.noised_count
        sums[row.offer_id] += row.noised_sum
    return totals.merged_count, {offer_id: (counts[offer_id], sums[offer_id]) for offer_id in counts}


@contextlib.contextmanager
def start_fedbandit(chain: Chain, cpu_sets: CpuSets) -> Iterator[Target]:
    with LocalCluster(chain.replica_config_paths, cpu_sets=cpu_sets) as cluster:
        yield Target(lambda: read_coordinator_totals(chain.admin_config), cluster)


class NoCore:
    """The `CoreLoad` of a worker that answers every request itself."""

    lacks_descriptors = is_closing = False

    def get_queue_share(self) -> float:
        return 0.0

    def get_queued_count(self) -> int:
        return 0

    def get_queued_weight(self) -> int:
        return 0

    def read_core_cpu_s(self) -> float:
        return 0.0

    def get_held_count(self) -> int:
        return 0


@contextlib.contextmanager
def start_empty_handler(chain: Chain, cpu_sets: CpuSets) -> Iterator[Target]:
    """The coordinator's HTTPS server, which reads each request and sends a constant reply."""
    headers = [("content-type", CONTENT_TYPE)]
    replies = {
        messages.RESERVE_PATH: encode_grant(1, bytes(32)),
        messages.UPLOAD_PATH: encode_upload_reply(1, bytes(32), 1, build_estimates(chain.catalogue)),
    }

    def handle_request(protocol, scope, body) -> None:
        protocol.write_bytes(200, headers, replies[scope.path])

    with _run_workers(chain, cpu_sets, lambda listener: uvloop.run(serve_https(handle_request, listener, NoCore()))):
        yield Target(None)


@contextlib.contextmanager
def start_postgres(chain: Chain, cpu_sets: CpuSets) -> Iterator[Target]:
    import asyncpg  # Only this target needs the `benchmarks` extra.

    from benchmarks.storm import postgres_app

    async def create_tables() -> None:
        async with asyncpg.create_pool(database_url, min_size=1) as pool:
            await pool.execute(Path(__file__).with_name("postgres_schema.sql").read_text())
            limit = convert_to_nanoepsilon(chain.admin_config.privacy.epsilon)
            rows = [(store_id, hash_token(token), limit) for store_id, token in chain.tokens.items()]
            await pool.copy_records_to_table("store", records=rows, columns=["store_id", "token_hash", "budget_left"])
            await pool.execute("INSERT INTO current_view VALUES ($1)", build_estimates(chain.catalogue))
            await pool.execute("VACUUM ANALYZE store")

    async def read_totals() -> tuple[int, OfferTotals]:
        async with asyncpg.create_pool(database_url, min_size=1) as pool:
            rows = await pool.fetch("SELECT sealed_bytes FROM increment")
        return len(rows), sum_increments(decode_message(row[0], Increment) for row in rows)

    with _run_databases(cpu_sets) as database_url:
        asyncio.run(create_tables())
        with _run_workers(chain, cpu_sets, lambda listener: postgres_app.run_worker(listener, database_url)):
            yield Target(lambda: asyncio.run(read_totals()))


TARGETS = {"fedbandit": start_fedbandit, "empty-handler": start_empty_handler, "postgres": start_postgres}


def _wait_for_port(host: str, port: int) -> None:
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection((host, port)):
            return
        time.sleep(0.05)
    raise TimeoutError(f"nothing listens on {host} port {port} after {START_TIMEOUT_S} s")


@contextlib.contextmanager
def _run_workers(chain: Chain, cpu_sets: CpuSets, serve: Callable[[Listener], None]) -> Iterator[None]:
    def run_worker(listener: Listener, cpus: Sequence[int]) -> None:
        os.sched_setaffinity(0, cpus)
        serve(listener)

    configs = [load_replica_config(path) for path in chain.replica_config_paths]
    with contextlib.ExitStack() as stack:
        for config, cpus in zip(configs, cpu_sets, strict=True):
            for _ in range(config.get_worker_count()):
                process = multiprocessing.get_context("fork").Process(target=run_worker, args=(config.listener, cpus))
                process.start()
                stack.callback(process.join)
                stack.callback(process.kill)
        for config in configs:
            _wait_for_port(config.host, config.port)
        yield


def _find_postgres_directory() -> Path:
    search_path = os.pathsep.join([*sorted(glob.glob("/usr/lib/postgresql/*/bin"), reverse=True), os.environ["PATH"]])
    if path := shutil.which("initdb", path=search_path):
        return Path(path).parent
    raise SystemExit("the target postgres needs PostgreSQL's server programs, and initdb is not on PATH")


@contextlib.contextmanager
def _run_databases(cpu_sets: CpuSets) -> Iterator[str]:
    """Run a primary whose commits wait for a majority, and a standby on each other CPU set. Yield the primary's URL."""
    programs, user = _find_postgres_directory(), "nobody" if os.geteuid() == 0 else None
    settings = {
        "listen_addresses": "",
        "max_connections": 500,
        "shared_buffers": "512MB",
        "max_wal_size": "4GB",
        "autovacuum": "off",
        "jit": "off",
        "log_min_messages": "panic",
        "synchronous_commit": "on",
        "synchronous_standby_names": f"ANY {len(cpu_sets) // 2} (*)" if len(cpu_sets) > 1 else "",
    }
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        if user:
            shutil.chown(directory, user)
        options = {"cwd": directory, "user": user, "stdout": subprocess.DEVNULL}
        for index, cpus in enumerate(cpu_sets):
            data_directory, port = f"{directory}/{index}", str(5432 + index)
            if index == 0:
                create = [programs / "initdb", "--auth=trust", "--no-locale", "--no-sync"]
            else:
                create = [programs / "pg_basebackup", "-h", directory, "--write-recovery-conf", "--checkpoint=fast"]
            subprocess.run([*create, "-U", "storm", "-D", data_directory], check=True, **options)
            start = [programs / "postgres", "-D", data_directory, "-k", directory, "-p", port]
            flags = [f"--{name}={value}" for name, value in settings.items()]
            process = subprocess.Popen(["taskset", "-c", ",".join(map(str, cpus)), *start, *flags], **options)
            stack.callback(process.wait)
            stack.callback(process.terminate)
            while subprocess.run(
                [programs / "pg_isready", "-U", "storm", "-d", "postgres", "-h", directory, "-p", port], **options
            ).returncode:
                if process.poll() is not None:
                    raise RuntimeError(f"postgres exited with code {process.returncode}")
                time.sleep(0.1)
        yield f"postgresql://storm@/postgres?host={directory}"
