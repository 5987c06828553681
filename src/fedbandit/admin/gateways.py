"""Registers and removes gateways, and keeps their directories in the deployment directory current.

Invariant: a gateway's directory is complete before its token is registered, and is deleted only after the revocation.
"""

import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedbandit.admin.authority import Authority
from fedbandit.admin.client import AdminClient, decode_body
from fedbandit.admin.deployment_directory import DeploymentDirectory, lock_directory
from fedbandit.coordinator.operator_changes.changes import SetGateway
from fedbandit.coordinator.state.gateways import ADDRESSES_PATH, Addresses, Gateway
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import create_directory_durably, has_file, sync_directory, write_atomically
from fedbandit.replication.configuration import SUPPORTED_MEMBER_COUNTS, Name, choose_listen_address
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.deployment import PORTS_PER_REPLICA, find_free_ports
from fedbandit.server.gateway.config import (
    GATEWAY_FILE_NAME,
    GATEWAYS_DIRECTORY_NAME,
    GatewayConfig,
    ReplicaAddress,
    find_gateway_configs,
)
from fedbandit.server.http import generate_token, hash_token

GATEWAY_PORT_OFFSET = 100
"""From a replica's HTTPS port to its default `gateway_port`."""
MAX_PORT = 65_535


def fetch_addresses(client: AdminClient) -> Addresses:
    return decode_body(client.send_request(ADDRESSES_PATH), Addresses)


def get_gateway_path(directory: DeploymentDirectory, name: str) -> Path:
    try:
        msgspec.convert(name, Name)
    except msgspec.ValidationError:
        raise InputError(
            f"the gateway name {name[:100]!r} must be 1 to 63 letters, digits, '_', '.' or '-', "
            "and start with a letter or digit"
        ) from None
    return directory.path / GATEWAYS_DIRECTORY_NAME / name / GATEWAY_FILE_NAME


def write_gateway(
    directory: DeploymentDirectory, name: str, host: str, port: int, link_port: int | None = None
) -> tuple[Path, Gateway]:
    """Write a directory with a new token and key, and give each replica a `gateway_port` if it has none.

    `link_port` replaces the default of the first such port. Return the configuration's path and what to register.
    """
    path = get_gateway_path(directory, name)
    with lock_directory(directory.path):
        authority, replicas = Authority(directory), directory.read_replica_configs()
        others = [load_toml(each, GatewayConfig) for each in find_gateway_configs(directory.path) if each != path]
        updated = dict(zip(replicas, assign_gateway_ports(list(replicas.values()), link_port), strict=True))
        for owner, owner_host, ports in _list_used_ports(updated.values(), others):
            if owner_host == host and port in ports:
                raise InputError(f"{owner} already uses port {port} of {host}; give another --port")
        config = GatewayConfig(
            format_version=1,
            name=name,
            token=generate_token(),
            host=host,
            port=port,
            listen_address=choose_listen_address(host),
            replicas=_list_addresses(list(updated.values()), len(others)),
        )
        for replica_path, replica in updated.items():
            if replica != replicas[replica_path]:
                write_atomically(replica_path, msgspec.toml.encode(replica))
        create_directory_durably(path.parent)
        write_atomically(path, msgspec.toml.encode(config))
        authority.issue_gateway_certificate(path)
        update_replica_addresses(directory)
    return path, Gateway(config.url, hash_token(config.token))


def read_gateway(path: Path) -> Gateway | None:
    """Return what registers the configuration at `path`, if that exists."""
    if not path.is_file():
        return None
    config = load_toml(path, GatewayConfig)
    return Gateway(config.url, hash_token(config.token))


def write_local_gateways(
    admin_config_path: Path, hosts: Sequence[str], worker_count: int | None = None, first_port: int | None = None
) -> dict[Path, SetGateway]:
    """Write a gateway for each of this machine's `hosts`, by default on free ports. Return paths and registrations."""
    directory, changes, count = DeploymentDirectory(admin_config_path), {}, len(hosts)
    first_port = first_port or find_free_ports(count + max(SUPPORTED_MEMBER_COUNTS))
    for index, host in enumerate(hosts):
        name = f"gateway-{index + 1}"
        path, gateway = write_gateway(directory, name, host, first_port + index, first_port + count)
        write_atomically(path, msgspec.toml.encode(replace(load_toml(path, GatewayConfig), worker_count=worker_count)))
        changes[path] = SetGateway(name, gateway)
    return changes


def delete_gateway(directory: DeploymentDirectory, name: str) -> None:
    with lock_directory(directory.path):
        if has_file(path := get_gateway_path(directory, name).parent):
            shutil.rmtree(path)
            sync_directory(path.parent)


def assign_gateway_ports(replicas: Sequence[ReplicaConfig], first_port: int | None = None) -> list[ReplicaConfig]:
    assigned = list(replicas)
    for index, replica in enumerate(replicas):
        if replica.gateway_port is None:
            used = {port for _, host, ports in _list_used_ports(assigned, ()) if host == replica.host for port in ports}
            candidates = range(first_port or replica.port + GATEWAY_PORT_OFFSET, MAX_PORT + 1)
            if (port := next((each for each in candidates if each not in used), None)) is None:
                raise InputError(
                    f"{replica.name} has no port from {candidates.start} on for gateways; give --link-port"
                )
            assigned[index] = replace(replica, gateway_port=port)
    return assigned


def update_replica_addresses(directory: DeploymentDirectory) -> None:
    """Write the replicas' addresses into each gateway.toml that has others. The caller holds the directory's lock."""
    replicas = list(directory.read_replica_configs().values())
    for index, path in enumerate(find_gateway_configs(directory.path)):
        config, addresses = load_toml(path, GatewayConfig), _list_addresses(replicas, index)
        if addresses and set(addresses) != set(config.replicas):
            write_atomically(path, msgspec.toml.encode(replace(config, replicas=addresses)))


def _list_addresses(replicas: Sequence[ReplicaConfig], gateway_index: int) -> tuple[ReplicaAddress, ...]:
    """Each gateway starts with another replica."""
    addresses = tuple(ReplicaAddress(each.host, each.gateway_port) for each in replicas if each.gateway_port)
    first_index = gateway_index % len(replicas)
    return addresses[first_index:] + addresses[:first_index]


def _list_used_ports(
    replicas: Iterable[ReplicaConfig], gateways: Iterable[GatewayConfig]
) -> list[tuple[str, str, Sequence[int | None]]]:
    """Return each one's name, host and ports."""
    return [
        *((x.name, x.host, [*range(x.port, x.port + PORTS_PER_REPLICA), x.gateway_port]) for x in replicas),
        *((f"the gateway {each.name}", each.host, [each.port]) for each in gateways),
    ]
