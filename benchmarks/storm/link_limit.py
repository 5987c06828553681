"""`python -m benchmarks.storm.link_limit`: a storm on everything behind the gateways, at the rate of many gateways.

The generators have the real links of gateway workers, and hand over their requests in batches as those do. They have
no HTTPS, so one machine can offer 40,000 exchanges a second. Each request waits `--round-trip` for its store.
"""

import asyncio
import functools
import os
import random
import ssl
import sys
import tempfile
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import click

from benchmarks.storm.chain import build_exchanges, create_chain
from benchmarks.storm.exchanges import Exchange
from benchmarks.storm.generator import DUPLICATE_PROBABILITY, ExchangeRecord, LoadResult, run_load
from benchmarks.storm.packet_loss import drop_packets
from benchmarks.storm.scenario import SETTLE_S, WARM_UP_STORE_COUNT, Scenario, measure_storm
from benchmarks.storm.summary import check_totals
from benchmarks.storm.targets import start_fedbandit
from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import ADMIN_FILE_NAME
from fedbandit.admin.gateways import write_local_gateways
from fedbandit.cli.output import json_option, write_json
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.protocol.version import VERSION
from fedbandit.server.config import load_replica_config
from fedbandit.server.gateway.config import GatewayConfig, load_gateway_config
from fedbandit.server.gateway.link import RemoteCoreLink
from fedbandit.server.gateway.messages import LINK_FORMAT, Hello, RelayedRequest, WorkerLoad
from fedbandit.server.http import Response, hash_token
from fedbandit.server.https import choose_gateway_lead_s, get_next_batch_s

CONNECTION_DURATION_S = 1.0
RETRY_DELAY_S = 0.2


@dataclass(frozen=True)
class LinkLoad:
    gateway: GatewayConfig
    tokens: dict[str, str]
    exchanges: Sequence[Exchange]
    link_count: int
    window_s: float
    round_trip_s: float
    lost_port: int | None = None
    """The links to it lose every packet from the middle of the window on."""

    async def run_share(self, index: int, share_count: int, start_s: float) -> LoadResult:
        result, indexes = LoadResult(), range(index, self.link_count, share_count)
        workers = [_GatewayWorker(self, each, start_s + CONNECTION_DURATION_S, result) for each in indexes]
        for worker in workers:
            delay_s = start_s + CONNECTION_DURATION_S + self.window_s / 2 - time.time()
            asyncio.get_running_loop().call_later(delay_s, worker.cut_link, self.lost_port)
        await asyncio.gather(*(worker.run() for worker in workers))
        return result


class _GatewayWorker:
    def __init__(self, load: LinkLoad, index: int, start_s: float, result: LoadResult) -> None:
        self._load, self._result, self._random_source = load, result, random.Random(index)
        config, exchanges = load.gateway, load.exchanges[index :: load.link_count]
        first_index, context = index % len(config.replicas), ssl.create_default_context(cafile=config.ca_path)
        hello = Hello(LINK_FORMAT, config.token, VERSION, time.time() + 1e7, relays_tokens=True)
        self._link = RemoteCoreLink(config.replicas[first_index:] + config.replicas[:first_index], context, hello)
        schedule = sorted(start_s + self._random_source.uniform(0, load.window_s) for _ in exchanges)
        self._new = deque(
            (due_s, self._list_requests(each), [due_s]) for due_s, each in zip(schedule, exchanges, strict=True)
        )
        self._continued, self._open_count = deque(), len(exchanges)

    def cut_link(self, port: int | None) -> None:
        if (connection := self._link._connection) is not None and connection.address.port == port:
            drop_packets(connection._transport.get_extra_info("socket"))

    def _list_requests(self, exchange: Exchange) -> list[RelayedRequest]:
        token, requests = self._load.tokens[exchange.increment.store_id], []
        for path, request in ((RESERVE_PATH, exchange.reserve_request), (UPLOAD_PATH, exchange.upload_request)):
            relayed = RelayedRequest(path, hash_token(token), request.partition(b"\r\n\r\n")[2], token=token)
            requests += [relayed] * (1 + (self._random_source.random() < DUPLICATE_PROBABILITY))
        return requests

    async def run(self) -> None:
        task, report_s, lead_s = asyncio.create_task(self._link.run()), 0.0, choose_gateway_lead_s()
        await self._link.has_started.wait()
        while self._open_count:
            await asyncio.sleep(get_next_batch_s(lead_s) - time.monotonic())
            if (now_s := time.time()) > report_s:
                self._link.report_load(lambda: WorkerLoad(0, {}))
                report_s = now_s + 1
            for queue in (self._continued, self._new):
                while queue and queue[0][0] <= now_s:
                    _, requests, times_s = queue.popleft()
                    self._link.forward(requests[0], functools.partial(self._receive_response, requests, times_s))
        task.cancel()

    def _receive_response(self, requests: list[RelayedRequest], times_s: list[float], response: Response) -> None:
        now_s = time.time() + self._load.round_trip_s
        if response.status not in (200, 503):
            sys.exit(f"a request got status {response.status}: {response.body!r}")
        if response.status == 503:
            self._result.error_counts[str(response.status)] += 1
            self._continued.append((now_s + RETRY_DELAY_S, requests, times_s))
        elif len(requests) > 1:
            times_s[1:] = [now_s] if requests[0].path == RESERVE_PATH else times_s[1:]
            self._continued.append((now_s, requests[1:], times_s))
        else:
            self._open_count -= 1
            self._result.records.append(ExchangeRecord(*times_s[:1] * 4, times_s[1], now_s, 0, 0, "", ""))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--stores", "store_count", default=40_000)
@click.option("--enrolled", "enrolled_count", default=120_000)
@click.option("--offers", "offer_count", default=600)
@click.option("--window", "window_s", default=1.0)
@click.option("--links", "link_count", default=64)
@click.option("--workers", "worker_count", default=4, help="Per replica.")
@click.option("--generators", "generator_count", default=8, help="CPUs. The replicas have the others.")
@click.option("--round-trip", "round_trip_s", default=0.08, help="Seconds.")
@click.option("--storms", "storm_count", default=2, help="On one cluster. Only the first has first contacts.")
@click.option("--fault", type=click.Choice(["kill-leader", "freeze-leader", "power-loss"]), help="In one more storm.")
@json_option
def main(
    store_count: int,
    enrolled_count: int,
    offer_count: int,
    worker_count: int,
    generator_count: int,
    storm_count: int,
    fault: str | None,
    json_path: Path | None,
    **load_options,
) -> None:
    enrolled_count = max(enrolled_count, store_count + WARM_UP_STORE_COUNT)
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus, generator_cpus = cpus[:-generator_count], cpus[-generator_count:]
    is_divided = len(server_cpus) > 3 * worker_count
    cpu_sets = [server_cpus[index::3] if is_divided else server_cpus for index in range(3)]
    faults, runs = [None] * storm_count + [fault] * bool(fault), []
    with tempfile.TemporaryDirectory() as directory:
        options = {"worker_count": worker_count, "upload_interval_s": 0, "privacy": PrivacyConfig(epsilon=1e3)}
        chain = create_chain(Path(directory, "chain"), enrolled_count, offer_count, 0, **options)
        storms = [build_exchanges(chain, range(enrolled_count)[-WARM_UP_STORE_COUNT:])]
        for index in range(len(faults)):
            storms.append(build_exchanges(chain, range(index * enrolled_count, index * enrolled_count + store_count)))
        with start_fedbandit(chain, cpu_sets) as target:
            [(path, change)] = write_local_gateways(Path(directory, "chain", ADMIN_FILE_NAME), ["127.0.0.1"]).items()
            AdminClient(chain.admin_config).submit_change(change)
            load = LinkLoad(load_gateway_config(path), chain.tokens, storms[0], **load_options)
            time.sleep(SETTLE_S)
            run_load(load, generator_cpus)
            for each, exchanges in zip(faults, storms[1:], strict=True):
                time.sleep(2 * SETTLE_S)
                delay_s = CONNECTION_DURATION_S + load.window_s / 2
                storm, name = replace(load, exchanges=exchanges), each
                if each == "power-loss":
                    leader = load_replica_config(chain.replica_config_paths[target.cluster.find_leader()])
                    storm, name = replace(storm, lost_port=leader.gateway_port), "freeze-leader"
                scenario = Scenario(store_count, enrolled_count, offer_count, 2 * delay_s, 3, 0, worker_count, name)
                runs.append(figures := measure_storm(scenario, storm, target.cluster, None, cpu_sets, generator_cpus))
                click.echo(
                    f"{each or 'no fault':14} p50 {figures['p50_s']:.3f} s  p99 {figures['p99_s']:.3f} s  "
                    f"CPU µs {figures['exchange_cpu_us']}  leader's core µs {figures['leader_core_us']:.1f}  "
                    f"new leader {figures['has_leader_changed']}  retries {figures['error_counts']}"
                )
            check_totals([each for storm in storms for each in storm], *target.read_totals())
    write_json(json_path, {"runs": runs})


if __name__ == "__main__":
    main()
