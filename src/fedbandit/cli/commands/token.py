"""fedbandit token"""

import click
import msgspec

from fedbandit.admin.deployment_directory import lock_directory
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import admin_token_session_option
from fedbandit.coordinator.admin.tokens import derive_token
from fedbandit.coordinator.operator_changes.changes import SetAdminToken
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.files import has_file, sync_directory, write_atomically
from fedbandit.protocol.refusals import RefusedError
from fedbandit.server.http import generate_token, hash_token


@click.group()
def command() -> None:
    """Print or rotate the operator's tokens."""


@command.command("admin")
@admin_token_session_option
def print_admin_token(session: AdminSession) -> None:
    """Print the admin token."""
    click.echo(session.client.config.token)


@command.command("metrics")
@admin_token_session_option
def print_metrics_token(session: AdminSession) -> None:
    """Print the token for Prometheus. It opens only /metrics."""
    click.echo(derive_token(hash_token(session.client.config.token), "metrics"))


@command.command("viewer")
@admin_token_session_option
def print_viewer_token(session: AdminSession) -> None:
    """Print the dashboard's password. It can change nothing."""
    click.echo(derive_token(hash_token(session.client.config.token), "viewer"))


@command.command("rotate")
@admin_token_session_option
def rotate_admin_token(session: AdminSession) -> None:
    """Replace the admin token in the cluster and in admin.toml. The metrics and viewer tokens change with it.

    Repeat the command if it was interrupted.
    """
    with lock_directory(session.config_path.parent):
        _replace_admin_token(AdminSession(session.config_path))  # The lock's last holder may have changed the file.
    click.echo(
        f"Wrote the new admin token to {session.config_path}. Give Prometheus the new `fedbandit token metrics`, "
        "and the dashboard's readers the new `fedbandit token viewer`."
    )


def _replace_admin_token(session: AdminSession) -> None:
    """Of an interrupted run's pending file, only the token is reused, because the cluster may already hold it."""
    pending_path = session.config_path.with_name(f"{session.config_path.name}.pending")
    token = load_toml(pending_path, AdminConfig).token if has_file(pending_path) else generate_token()
    write_atomically(pending_path, msgspec.toml.encode(msgspec.structs.replace(session.client.config, token=token)))
    change = SetAdminToken(hash_token(token))
    try:
        session.apply_change(change)
    except RefusedError:
        # This succeeds if an earlier attempt replaced the token. It records the change for a restore again, because
        # the refusal of a retry removes the record.
        AdminSession(pending_path).apply_change(change)
    pending_path.replace(session.config_path)
    sync_directory(session.config_path.parent)
