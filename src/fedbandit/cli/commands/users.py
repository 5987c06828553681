"""fedbandit users"""

from pathlib import Path
from typing import get_args
from urllib.parse import quote

import click
import msgspec

from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import CONFIG_VARIABLE, parse_argument_id, session_option
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.coordinator.console.paths import SIGN_IN
from fedbandit.coordinator.operator_changes.changes import AddUser, RemoveUser
from fedbandit.coordinator.users.records import Role
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import create_directory_durably, has_file, limit_file_name, write_atomically
from fedbandit.server.http import generate_token, hash_token

USERS_DIRECTORY_NAME = "users"

_name_argument = click.argument("name", type=parse_argument_id)


@click.group()
def command() -> None:
    """Add, list and remove the users of the pages, the admin API and this command line."""


@command.command("add")
@_name_argument
@click.option(
    "--role",
    required=True,
    type=click.Choice(get_args(Role)),
    help="A viewer reads. An editor also changes offers and the campaign. An admin also changes stores and users.",
)
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help=f"A new file for the user's --config.  [default: {USERS_DIRECTORY_NAME}/NAME.toml beside your own]",
)
@session_option
@json_option
def add_user(name: str, role: Role, output_path: Path | None, session: AdminSession, json_path: Path | None) -> None:
    """Add a user, and print the token. The cluster keeps only its hash."""
    if output_path is None:
        directory = session.config_path.parent / USERS_DIRECTORY_NAME
        create_directory_durably(directory, 0o700)
        output_path = directory / limit_file_name(quote(name, safe="@"), ".toml")
    elif has_file(output_path) or not output_path.parent.is_dir():
        raise InputError(f"--output {output_path} must be a new file in an existing directory")
    token, config = generate_token(), session.client.config
    session.apply_change(AddUser(name, role, hash_token(token)))
    click.echo(f"Added {name} as {role}.\nToken:    {token}\nPages:    {config.replica_urls[0].rstrip('/')}{SIGN_IN}")
    write_json(json_path, {"name": name, "role": role, "token": token, "config": str(output_path)}, is_private=True)
    write_atomically(output_path, msgspec.toml.encode(msgspec.structs.replace(config, token=token, user=name)))
    click.echo(f"Commands: give {output_path} to the user, for --config or {CONFIG_VARIABLE}, and delete it here.")


@command.command("list")
@session_option
@json_option
def list_users(session: AdminSession, json_path: Path | None) -> None:
    """Show the users."""
    users = session.client.get_users()
    print_table(("name", "role", "added"), ((each.name, each.role, format_minute(each.added_s)) for each in users))
    write_json(json_path, {"users": users})


@command.command("remove")
@_name_argument
@session_option
@json_option
def remove_user(name: str, session: AdminSession, json_path: Path | None) -> None:
    """End a user's token and sessions on every replica. The audit trail keeps the name."""
    was_present = bool(session.apply_change(RemoveUser(name)).retired_count)
    click.echo(f"Removed {name}." if was_present else f"{name} was removed already.")
    write_json(json_path, {"name": name, "was_present": was_present})
