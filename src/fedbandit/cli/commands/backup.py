"""fedbandit backup"""

from pathlib import Path
from typing import Any

import click

from fedbandit.admin import recovery
from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import session_option
from fedbandit.cli.csv_options import INPUT_FILE
from fedbandit.cli.recovery_options import add_recovery_options, changes_option, print_recovery, replica_argument
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.admin.schema import BACKUP_PATH
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import has_file, write_atomically
from fedbandit.server.config import load_replica_config


@click.group()
def command() -> None:
    """Back up and restore the coordinator's state."""


@command.command("create")
@click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@session_option
def create_backup(path: Path, session: AdminSession) -> None:
    """Write the running cluster's state, with everything acknowledged so far, to a new FILE."""
    if has_file(path):
        raise InputError(f"{path} exists; choose another name")
    if not path.parent.is_dir():
        raise InputError(f"{path.parent} is not a directory")
    content = session.client.send_request(BACKUP_PATH)
    decode_backup(content, path)
    write_atomically(path, content)
    session.record_settings()
    click.echo(f"Wrote {len(content):,} bytes to {path}.")


@command.command("restore")
@click.argument("path", metavar="FILE", type=INPUT_FILE)
@replica_argument
@changes_option
@add_recovery_options
def restore_backup(path: Path, replica_path: Path, changes_path: Path, **options: Any) -> None:
    """Start a new epoch from a backup. Stop every replica, and run this on one replica's host.

    The replica's present log moves to a superseded-* directory inside its data directory.
    """
    config = load_replica_config(replica_path)
    recovered = recovery.restore_backup(config, path, ChangeRecords(changes_path), recovery.RecoveryOptions(**options))
    print_recovery(recovered, config, options["admin_token"])
