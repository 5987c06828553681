"""One worker of a gateway: python -m experiments.gateways.gateway GATEWAY.json FIRST_CORE_INDEX"""

import asyncio
import os
import sys
from pathlib import Path

import msgspec
import uvloop

from experiments.gateways.link import RemoteCoreLink
from experiments.gateways.messages import GatewayConfig
from fedbandit.coordinator.serving.store_api import PARSERS
from fedbandit.protocol.host_tuning import lower_priority
from fedbandit.server.https import Listener
from fedbandit.server.ingress import NICENESS, Ingress
from fedbandit.server.json_logs import configure_json_logs


async def run_worker(config: GatewayConfig, first_core_index: int) -> None:
    link = RemoteCoreLink(config, first_core_index % len(config.core_addresses))
    workers_per_core = -(-config.total_worker_count // len(config.core_addresses))
    listener = Listener(config.address, config.port, config.certificate_path, config.key_path)
    await asyncio.gather(link.run(), Ingress(PARSERS, link, workers_per_core).serve(listener))


if __name__ == "__main__":
    configure_json_logs()
    lower_priority(NICENESS)  # As a replica's workers, with which measurements on one machine compare it.
    try:
        uvloop.run(
            run_worker(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=GatewayConfig), int(sys.argv[2]))
        )
    except BaseException as error:
        sys.excepthook(type(error), error, error.__traceback__)
    os._exit(1)  # A normal exit would answer the open requests with a bare 500.
