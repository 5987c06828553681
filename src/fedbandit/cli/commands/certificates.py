"""fedbandit certificates"""

import click

from fedbandit.admin.authority import Authority
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import session_option

_RESTART_ADVICE = "Copy each replica's *.crt and *.key files to its host, and restart the replicas one at a time."


@click.group()
def command() -> None:
    """Renew the replicas' certificates, or rotate their authority. No step cuts off a store."""


@command.command("renew")
@session_option
def renew_certificates(session: AdminSession) -> None:
    """Issue new keys and certificates to every replica. Stores need no change."""
    authority = _load_authority(session)
    authority.renew_certificates()
    click.echo(f"Issued new certificates. {_RESTART_ADVICE}")
    if authority.is_rotation_due:
        click.echo(
            f"They expire with their authority on {authority.expiry:%F}. Run `fedbandit certificates rotate-authority`."
        )


@command.command("rotate-authority")
@session_option
def rotate_authority(session: AdminSession) -> None:
    """Create a new authority, signed by the old one, and issue new certificates from it."""
    _load_authority(session).rotate_authority()
    click.echo(f"Created a new authority. {_RESTART_ADVICE}\nThen run `fedbandit certificates finish-rotation`.")


@command.command("finish-rotation")
@session_option
def finish_rotation(session: AdminSession) -> None:
    """Stop trusting the old authority, after every replica was restarted with its new certificates."""
    _load_authority(session).distrust_predecessors(session.client)
    click.echo(
        f"Removed the old authority. {_RESTART_ADVICE}\n"
        "Then run `fedbandit stores write-configs`. A store trusts the old authority until it has its new file."
    )


def _load_authority(session: AdminSession) -> Authority:
    return Authority(DeploymentDirectory(session.config_path))
