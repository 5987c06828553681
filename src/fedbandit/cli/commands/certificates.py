"""fedbandit certificates"""

from pathlib import Path
from typing import NamedTuple

import click

from fedbandit.admin.authority import Authority
from fedbandit.admin.client import AdminClient, AggregatorClient
from fedbandit.admin.deployment_directory import DeploymentDirectory, lock_directory
from fedbandit.admin.enrolment import ADMIN_FILE_NAME
from fedbandit.admin.operator_records import TOKENS_FILE_NAME
from fedbandit.admin.session import AdminSession
from fedbandit.aggregator.deployment import LINK_FILE_NAME
from fedbandit.cli.admin_options import (
    create_config_option,
    deployment_session_option,
    find_admin_config,
    find_deployment_config,
)
from fedbandit.cli.replica_options import check_public_names, parse_host
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.codec import load_toml

_RESTART_ADVICE = (
    "Copy the *.crt and *.key files of each replica and gateway to its host, and restart them one at a time."
)


class _Service(NamedTuple):
    authority: Authority
    client: AdminClient | AggregatorClient
    distribution_advice: str
    """How the service's clients receive a new authority."""


def _open_service(context: click.Context, _parameter: click.Parameter, path: Path) -> _Service:
    """Open the directory of a chain or of an aggregator, and lock it until the command ends."""
    link_path = _find_aggregator_link(path)
    path = link_path or find_deployment_config(find_admin_config(path))
    context.find_root().with_resource(lock_directory(path.parent))
    if link_path is None:
        advice = (
            "Then run `fedbandit stores write-configs`. A store trusts the old authority until it has its new file."
        )
        return _Service(Authority(DeploymentDirectory(path)), AdminClient.open(path), advice)
    advice = f"Then give {path} to the coordinator's operator, for `fedbandit aggregator connect`."
    client = AggregatorClient(load_toml(path, AggregatorLink))
    return _Service(Authority(DeploymentDirectory(path, AggregatorLink)), client, advice)


def _find_aggregator_link(path: Path) -> Path | None:
    """Return None for a chain's directory, which may hold a copy of link.toml."""
    if not path.is_dir() and path.name not in (ADMIN_FILE_NAME, LINK_FILE_NAME):
        return None
    link_path = (path if path.is_dir() else path.parent) / LINK_FILE_NAME
    is_chain = any(link_path.with_name(name).exists() for name in (ADMIN_FILE_NAME, TOKENS_FILE_NAME))
    return link_path if link_path.is_file() and not is_chain else None


_service_option = create_config_option(
    "service", callback=_open_service, help="A chain's admin.toml, an aggregator's link.toml, or its directory."
)


@click.group()
def command() -> None:
    """Renew the replicas' certificates, add names to them, or rotate their authority."""


@command.command("renew")
@_service_option
def renew_certificates(service: _Service) -> None:
    """Issue new keys and certificates to every replica. Stores need no change."""
    authority, started_late = service.authority, service.authority.starts_late
    authority.renew_certificates()
    click.echo(f"Issued new certificates. {_RESTART_ADVICE}")
    if started_late:
        click.echo(f"The authority is now also valid for a slow clock. {service.distribution_advice}")
    if authority.is_rotation_due:
        click.echo(
            f"They expire with their authority on {authority.expiry:%F}. Run `fedbandit certificates rotate-authority`."
        )


@command.command("set-public-names")
@click.argument("names", metavar="[NAME]...", nargs=-1, type=parse_host, callback=check_public_names)
@deployment_session_option
def set_public_names(names: tuple[str, ...], session: AdminSession) -> None:
    """Issue certificates that also have these names or IP addresses, such as a load balancer's.

    They replace the earlier list, and stay through renewals and new replicas.
    """
    directory = DeploymentDirectory(session.config_path)
    with lock_directory(directory.path):
        authority, removed_names = Authority(directory), sorted(set(directory.read_public_names()) - set(names))
        directory.update_admin_config(public_names=tuple(dict.fromkeys(names)))
        authority.renew_certificates()
    click.echo(f"Issued new certificates. Public names: {', '.join(dict.fromkeys(names)) or 'none'}.")
    if removed_names:
        click.echo(
            f"Warning: after the restart, no store can connect through {', '.join(removed_names)}. "
            "First run `fedbandit stores write-configs`, and deliver the files.",
            err=True,
        )
    click.echo(_RESTART_ADVICE)
    if names:
        click.echo("Then point the stores to a name with `fedbandit stores write-configs --url https://NAME:PORT`.")


@command.command("rotate-authority")
@_service_option
def rotate_authority(service: _Service) -> None:
    """Create a new authority, signed by the old one, and issue new certificates from it."""
    service.authority.rotate_authority()
    click.echo(f"Created a new authority. {_RESTART_ADVICE}\nThen run `fedbandit certificates finish-rotation`.")


@command.command("finish-rotation")
@_service_option
def finish_rotation(service: _Service) -> None:
    """Stop trusting the old authority, after every replica was restarted with its new certificates."""
    service.authority.distrust_predecessors(service.client)
    click.echo(f"Removed the old authority. {_RESTART_ADVICE}\n{service.distribution_advice}")
