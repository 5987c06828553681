"""Options of the commands that call the admin API."""

import functools
from pathlib import Path

import click

from fedbandit.admin.enrolment import ADMIN_FILE_NAME, AdminConfig
from fedbandit.admin.session import AdminSession
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.limits import MAX_ID_LENGTH

CONFIG_VARIABLE = "FEDBANDIT_ADMIN_CONFIG"

_CONFIRMATION_KEY = f"{__name__}.is_confirmed"


def _record_confirmation(context: click.Context, _parameter: click.Parameter, is_confirmed: bool) -> None:
    context.meta[_CONFIRMATION_KEY] = is_confirmed


def _configure_session(context: click.Context, session: AdminSession) -> AdminSession:
    session.is_confirmed = context.meta.get(_CONFIRMATION_KEY, False)
    warnings: list[str] = []
    session.show_warning = warnings.append

    @context.call_on_close
    def print_warnings() -> None:
        """After the command's output, in which a long table would hide them."""
        for message in warnings:
            click.echo(f"Warning: {message}", err=True)

    return session


def _open_session(context: click.Context, _parameter: click.Parameter, path: Path) -> AdminSession:
    return _configure_session(context, AdminSession(find_admin_config(path)))


def _open_admin_token_session(context: click.Context, parameter: click.Parameter, path: Path) -> AdminSession:
    session = _open_session(context, parameter, path)
    if (user := session.client.config.user) is not None:
        raise click.BadParameter(f"{path} is the file of user {user!r}, and this needs the deployment's admin.toml")
    return session


def _open_deployment_session(context: click.Context, _parameter: click.Parameter, path: Path) -> AdminSession:
    path = find_admin_config(path)
    return _configure_session(context, AdminSession(find_deployment_config(path), load_toml(path, AdminConfig)))


def find_deployment_config(path: Path) -> Path:
    """Return `path`, or for a user's file the working directory's admin.toml.

    A user's file has the addresses and the privacy settings of the day on which it was written, and no keys beside it.
    """
    if (user := load_toml(path, AdminConfig).user) is None:
        return path
    deployment_path = Path(ADMIN_FILE_NAME)
    if not deployment_path.is_file() or load_toml(deployment_path, AdminConfig).user is not None:
        raise click.BadParameter(f"{path} is the file of user {user!r}, so run this in the deployment directory")
    return deployment_path


def find_admin_config(path: Path) -> Path:
    if path.is_dir():
        path /= ADMIN_FILE_NAME
    if not path.is_file():
        raise click.BadParameter(f"{path} is not a file; give the admin.toml that `fedbandit init` wrote")
    return path


def parse_argument_id(text: str) -> str:
    """Reject what no ID can be, such as bytes that are not UTF-8."""
    if not (0 < len(text) <= MAX_ID_LENGTH and text.isprintable()):
        raise ValueError(f"{text[:100]!r} is not an ID of 1 to {MAX_ID_LENGTH} printable characters")
    return text


create_config_option = functools.partial(
    click.option,
    "--config",
    type=click.Path(path_type=Path),
    default=ADMIN_FILE_NAME,
    show_default=True,
    envvar=CONFIG_VARIABLE,
    show_envvar=True,
    help="The deployment's admin.toml or its directory, or a user's file from `users add`.",
)
session_option = create_config_option("session", callback=_open_session)
deployment_session_option = create_config_option("session", callback=_open_deployment_session)
"""For a command that reads or writes the files of the deployment directory."""
admin_token_session_option = create_config_option("session", callback=_open_admin_token_session)
confirm_option = click.option(
    "--confirm",
    is_flag=True,
    is_eager=True,
    expose_value=False,
    callback=_record_confirmation,
    help="Apply the change despite the consequences for which it was refused.",
)
"""It sets `is_confirmed` of the command's session."""
dry_run_option = click.option("--dry-run", "is_dry_run", is_flag=True, help="Show the changes without applying them.")
