"""Changes the list of replicas in the deployment directory. Running replicas read it from their files."""

import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedbandit.admin.authority import Authority
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment_directory import DeploymentDirectory, lock_directory
from fedbandit.admin.gateways import GATEWAY_PORT_OFFSET, assign_gateway_ports, update_replica_addresses
from fedbandit.admin.health import ReplicaReport, probe_replicas
from fedbandit.admin.session import AdminSession
from fedbandit.client.agent.api import is_loopback_host
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import create_directory_durably, sync_directory, write_atomically
from fedbandit.protocol.refusals import RefusedError
from fedbandit.replication.configuration import ALL_INTERFACES, Member, choose_listen_address
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.growth import prepare_founder
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.deployment import PORTS_PER_REPLICA, REPLICA_FILE_NAME, create_member
from fedbandit.server.growth_wait import WAITING_TEXT

Configs = Mapping[Path, ReplicaConfig]

ADDED_REPLICA_COUNT = 2


def add_replicas(directory: DeploymentDirectory, hosts: Sequence[str], port: int | None) -> list[Path]:
    """Grow from one replica to three or from three to five, or complete an interrupted run.

    Return the new configuration paths.
    """
    if len(hosts) != ADDED_REPLICA_COUNT:
        raise InputError(f"a cluster grows by {ADDED_REPLICA_COUNT} replicas, so give --host twice; got {len(hosts)}")
    with lock_directory(directory.path):
        existing = directory.read_replica_configs()
        is_single = len(directory.read_replica_urls()) == 1
        old_count = 1 if is_single or _repeats_first_growth(list(existing.values()), hosts, port) else 3
        numbers = range(old_count + 1, old_count + 1 + ADDED_REPLICA_COUNT)
        new_paths = [directory.path / f"replica-{number}" / REPLICA_FILE_NAME for number in numbers]
        configs = {path: config for path, config in existing.items() if path not in new_paths}
        size_error = InputError(
            f"only a deployment of 1 or 3 replicas can grow, and this one has {len(existing)}; "
            "to change a replica's host, use `fedbandit replicas replace NAME --host HOST`"
        )
        if len(configs) != old_count:
            raise size_error
        template = next(iter(configs.values()))
        for path, host in zip(new_paths, hosts, strict=True):
            if is_loopback_host(template.host) and not is_loopback_host(host):
                raise InputError(
                    f"{host} cannot reach {template.name} at {template.host}; first set `host` and `listen_address` "
                    "in its replica.toml, run `fedbandit certificates renew`, and restart it"
                )
            member_port = _choose_port(configs, host, port, template.port)
            config = _relocate_config(template, path.parent.name, host, member_port)
            if old_count == 1:  # A founder's log is copied to its host together with its other files.
                config = replace(config, replication=replace(config.replication, data_directory="data"))
            configs[path] = config
        if existing.keys() == configs.keys():  # All may be running, so their addresses and settings stay.
            if any(existing[path].url != configs[path].url for path in new_paths):
                raise size_error
            configs = existing
        joined = _join_members(configs)
        for path in new_paths if is_single else ():
            prepare_founder(DataDirectory(path.parent / "data"), template.replication.cluster_id)
        _write_configs(directory, joined, new_paths, _get_link_port(template))
    return new_paths


def cancel_growth(directory: DeploymentDirectory, session: AdminSession) -> Path:
    """Return to the single replica, if that says that its log is not replicated. Return its configuration path."""
    with lock_directory(directory.path):
        configs = directory.read_replica_configs()
        (path, config), *added = configs.items()
        if not added or any(DataDirectory(each.parent / "data").has_replicated_log for each in configs):
            raise InputError("no growth from one replica is under way")
        urls = tuple(each.url for each in configs.values())
        reports = probe_replicas(AdminClient(replace(session.client.config, replica_urls=urls)))
        _check_single_log(config.name, reports, session.changes.read_replica_count())
        for added_path, _ in added:
            with DataDirectory(added_path.parent / "data").lock():  # It fails while that replica runs here.
                pass
        joined = _join_members({path: config})
        write_atomically(path, msgspec.toml.encode(joined[path]))
        directory.update_admin_config(replica_urls=(config.url,))
        for added_path, _ in reversed(added):
            shutil.rmtree(added_path.parent)
        sync_directory(directory.path)
        update_replica_addresses(directory)
    return path


def _has_single_log(report: ReplicaReport) -> bool:
    return WAITING_TEXT in (report.error or "") if report.status is None else report.status.replica_count == 1


def _check_single_log(name: str, reports: Sequence[ReplicaReport], recorded_count: int) -> None:
    """A missing answer is no evidence. Nor is that of an old image of the first replica, so `recorded_count` counts."""
    first, *added = reports
    if (count := max([recorded_count, *(each.status.replica_count for each in reports if each.status)])) > 1:
        raise InputError(f"the cluster has grown already: {count} replicas have served from the replicated log")
    if not _has_single_log(first):
        raise InputError(
            f"the cluster may have grown, because {name} does not confirm that it still has the only log "
            f"({first.error}); start it if it is down, and see `fedbandit status`"
        )
    if urls := [each.url for each in added if each.is_running]:
        raise InputError(f"the growth can still complete while {' and '.join(urls)} runs; stop the new replicas first")


def _repeats_first_growth(configs: Sequence[ReplicaConfig], hosts: Sequence[str], port: int | None) -> bool:
    """Return whether the arguments name the second and the third of three replicas."""
    if [config.host for config in configs[1:]] != list(hosts):
        return False
    return configs[0].host not in hosts if port is None else configs[1].port == port


def replace_replica(
    directory: DeploymentDirectory, session: AdminSession, name: str, host: str | None, port: int | None
) -> tuple[Path, bool]:
    """Prepare the replica's directory without data, so that it joins as a new member.

    Return its configuration path, and whether it founds the log instead, because the first replica waits to grow.
    """
    with lock_directory(directory.path):
        path = _replace_replica(directory, name, host, port)
        (first_path, first), *_ = directory.read_replica_configs().items()
        if path == first_path or session.changes.read_replica_count() > 1:
            return path, False
        try:
            (report,) = probe_replicas(AdminClient(replace(session.client.config, replica_urls=(first.url,))))
        except RefusedError:
            return path, False
        if is_founder := _has_single_log(report):
            prepare_founder(DataDirectory(path.parent / "data"), first.replication.cluster_id)
        return path, is_founder


def _replace_replica(directory: DeploymentDirectory, name: str, host: str | None, port: int | None) -> Path:
    configs = directory.read_replica_configs()
    paths = {config.name: path for path, config in configs.items()}
    if name not in paths:
        raise InputError(f"replica {name!r} is unknown; the replicas are {', '.join(paths)}")
    if len(configs) == 1:
        raise InputError("a single replica has no other to copy from; use `fedbandit backup restore`")
    path, old = paths[name], configs[paths[name]]
    if host is not None or port is not None:
        others = {other_path: config for other_path, config in configs.items() if other_path != path}
        host = host or old.host
        configs[path] = _relocate_config(old, name, host, _choose_port(others, host, port, old.port))
    joined = _join_members(configs)
    data_path = (path.parent / old.replication.data_directory).resolve()
    # A path outside the replica's directory refers to its own host. On this host, it may hold another replica's log.
    if data_path.is_relative_to(path.parent.resolve()):
        data_directory = DataDirectory(data_path)
        with data_directory.lock():
            data_directory.archive_log()
    _write_configs(directory, joined, [path], _get_link_port(old))
    return path


def _choose_port(configs: Configs, host: str, port: int | None, default_port: int) -> int:
    """Return `port` or `default_port`, or the next one whose range no replica on `host` uses."""
    names_by_host = {config.host.casefold(): config.name for config in configs.values()}
    if port is None and len(names_by_host) > 1 and host.casefold() in names_by_host:
        raise InputError(
            f"--host {host} already runs {names_by_host[host.casefold()]}, so one failure would stop two replicas; "
            "pass --port if that is intended"
        )
    port = port or default_port
    while any(config.host == host and abs(config.port - port) < PORTS_PER_REPLICA for config in configs.values()):
        port += 1
    return port


def _relocate_config(config: ReplicaConfig, name: str, host: str, port: int) -> ReplicaConfig:
    """Return a configuration whose only member is the replica itself."""
    try:
        members = (msgspec.convert(msgspec.to_builtins(create_member(name, host, port)), Member),)
    except (ValueError, msgspec.ValidationError) as error:
        raise InputError(f"invalid address of {name}: {error}") from error
    listen_host = _keep_wildcard(config.replication.listen_host, config.host, host)
    listen_ports = dict.fromkeys(("listen_peer_port", "listen_control_port"))
    replication = replace(config.replication, name=name, members=members, listen_host=listen_host, **listen_ports)
    listen_address = _keep_wildcard(config.listen_address, config.host, host) or choose_listen_address(host)
    return replace(config, listen_address=listen_address, port=port, gateway_port=None, replication=replication)


def _keep_wildcard(address: str | None, old_host: str, new_host: str) -> str | None:
    """Return `address` if it is a wildcard that the operator has set, unless `new_host` has the other IP version."""
    if address not in (ALL_INTERFACES, "::") or address == choose_listen_address(old_host):
        return None
    default_address = choose_listen_address(new_host)
    return address if default_address == ALL_INTERFACES or (":" in default_address) == (address == "::") else None


def _join_members(configs: Configs) -> Configs:
    members = tuple(config.replication.local_member for config in configs.values())
    try:
        return {
            path: replace(config, replication=replace(config.replication, members=members))
            for path, config in configs.items()
        }
    except ValueError as error:
        raise InputError(f"invalid replica addresses: {error}") from error


def _get_link_port(config: ReplicaConfig) -> int | None:
    """Return the `gateway_port` that the operator has chosen, for which the firewalls are set up."""
    return None if config.gateway_port == config.port + GATEWAY_PORT_OFFSET else config.gateway_port


def _write_configs(
    directory: DeploymentDirectory, configs: Configs, new_paths: Sequence[Path], link_port: int | None
) -> None:
    authority = Authority(directory)
    if any(config.gateway_port for config in configs.values()):
        configs = dict(zip(configs, assign_gateway_ports(list(configs.values()), link_port), strict=True))
    for path, config in configs.items():
        create_directory_durably(path.parent)
        write_atomically(path, msgspec.toml.encode(config))
        if path in new_paths:
            authority.issue_certificates(path)
    directory.update_admin_config(replica_urls=tuple(config.url for config in configs.values()))
    update_replica_addresses(directory)
