"""Gateways on this machine, in front of a chain's replicas."""

import contextlib
import dataclasses
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from benchmarks.storm.chain import Chain
from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import ADMIN_FILE_NAME
from fedbandit.admin.gateways import write_local_gateways
from fedbandit.server.local_cluster import LocalGateways


@contextlib.contextmanager
def start_gateways(
    chain: Chain, count: int, cpu_sets: Sequence[Sequence[int]]
) -> Iterator[tuple[Chain, LocalGateways | None]]:
    """Yield `chain` with the gateways' URLs, for its stores. The gateways share the running replicas' `cpu_sets`."""
    if not count:
        yield chain, None
        return
    cpus = sorted({cpu for each in cpu_sets for cpu in each})
    admin_path = chain.replica_config_paths[0].parents[1] / ADMIN_FILE_NAME
    changes = write_local_gateways(
        admin_path, ["127.0.0.1"] * count, worker_count=max(1, (len(cpus) - len(cpu_sets)) // count)
    )
    for change in changes.values():
        AdminClient(chain.admin_config).submit_change(change)
    with LocalGateways(list(changes), [cpus] * count) as gateways:
        urls = tuple(config.url for config in gateways.configs)
        yield dataclasses.replace(chain, admin_config=replace(chain.admin_config, replica_urls=urls)), gateways
