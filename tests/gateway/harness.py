"""Real gateways in front of a `Chain`."""

import contextlib
import dataclasses

import msgspec
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.admin.gateways import write_local_gateways
from fedbandit.admin.session import AdminSession
from fedbandit.protocol.store_config import read_store_config
from fedbandit.server.local_cluster import LocalGateways
from tests.client.harness import FixedPlanner
from tests.coordinator.live import ReplicaClient


@contextlib.contextmanager
def run_gateways(deployment, count=1):
    changes = write_local_gateways(deployment.admin_config_path, ["127.0.0.1"] * count, worker_count=1)
    for change in changes.values():
        AdminSession(deployment.admin_config_path).apply_change(change)
    with LocalGateways(list(changes)) as gateways:
        yield gateways


def redirect_deployment(deployment, url):
    """Return `deployment` as a client that knows only `url` sees it."""
    stores = {key: replace(config, replica_urls=(url,)) for key, config in deployment.store_configs.items()}
    admin_config = replace(deployment.admin_config, replica_urls=(url,))
    return dataclasses.replace(deployment, admin_config=admin_config, store_configs=stores)


def create_gateway_client(deployment, gateways, index=0):
    return ReplicaClient(redirect_deployment(deployment, gateways.configs[index].url))


def request_once(client, method, path, body=None, headers=()):
    with client.connect() as connection:
        connection.request(method, path, body, dict(headers))
        response = connection.getresponse()
        return response.status, response.read()


def open_store_at(chain, store_id, *urls):
    path = chain.get_store_path(store_id)
    content = replace(read_store_config(path), replica_urls=urls)
    path.write_bytes(msgspec.toml.encode(content))
    return StoreClient.open(path, planner=FixedPlanner())
