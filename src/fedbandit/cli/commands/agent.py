import logging
import signal
import ssl
from contextlib import ExitStack, suppress
from pathlib import Path

import click

from fedbandit.cli.signals import retry_discarded_interrupts
from fedbandit.client.agent import api
from fedbandit.client.agent.server import AgentServer, load_token
from fedbandit.client.agent.terminal_registry import TerminalRegistry
from fedbandit.client.store_client import StoreClient, load_store_config
from fedbandit.client.terminal.background_task import BackgroundTask
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.files import has_file, write_atomically
from fedbandit.protocol.log_handler import NonBlockingHandler

logger = logging.getLogger(__name__)

TOKEN_FILE_NAME = "agent-token"
TOKEN_MARKER_NAME = "token-marker"
"""Shows that the state directory has had a token, so that a missing one was deleted on purpose."""
REGISTRY_SAVE_TIMEOUT_S = 5.0

_FILE = click.Path(dir_okay=False, path_type=Path)
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command("agent")
@click.argument("config_path", metavar="[STORE_TOML]", type=_FILE, default="store.toml")
@click.option("--host", default=api.DEFAULT_HOST, show_default=True, help="The address to listen on.")
@click.option("--port", type=click.IntRange(0, 65535), default=api.DEFAULT_PORT, show_default=True)
@click.option(
    "--token-file",
    "token_path",
    type=_FILE,
    help=f"Require the bearer token in this file, which is created if it is missing. Unless --host is a loopback "
    f"address, the default is {TOKEN_FILE_NAME} in the state directory.",
)
@click.option("--tls-certificate", "certificate_path", type=_EXISTING_FILE, help="Serve HTTPS with this PEM file.")
@click.option("--tls-key", "key_path", type=_EXISTING_FILE, help="The key, if the certificate's file lacks it.")
@click.option("--decision-log", "decision_log_path", type=_FILE, help="Append decisions and outcomes as JSON lines.")
def command(
    config_path: Path,
    host: str,
    port: int,
    token_path: Path | None,
    certificate_path: Path | None,
    key_path: Path | None,
    decision_log_path: Path | None,
) -> None:
    """Serve decisions to all of a store's terminals, with one learner and one privacy budget."""
    config, state_directory = load_store_config(config_path)
    if key_path is not None and certificate_path is None:
        raise click.UsageError("--tls-key needs --tls-certificate")
    tls_context = None if certificate_path is None else _create_tls_context(certificate_path, key_path)
    backup_path = None
    if token_path is None and not api.is_loopback_host(host):
        token_path, backup_path = state_directory / TOKEN_FILE_NAME, Path(f"{config_path}.{TOKEN_FILE_NAME}")
    logging.basicConfig(
        level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s", handlers=[NonBlockingHandler()]
    )
    retry_discarded_interrupts()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    terminals = TerminalRegistry(state_directory)
    with (
        suppress(KeyboardInterrupt),
        StoreClient(
            config, state_directory, decision_log_path=decision_log_path, terminals=terminals, config_path=config_path
        ) as client,
        ExitStack() as stack,
    ):
        if not client.get_status().unreleased_decision_count:
            terminals.end_catch_up()
        save_task = BackgroundTask("terminal-registry", terminals.save_ids, REGISTRY_SAVE_TIMEOUT_S)
        save_task.start_thread()
        stack.callback(save_task.stop_thread, REGISTRY_SAVE_TIMEOUT_S)
        token = None if token_path is None else _load_or_restore_token(token_path, backup_path)
        with AgentServer(client, host, port, token, tls_context, terminals) as server:
            click.echo(f"The agent of store {config.store_id} listens on {server.url}")
            if token_path is not None:
                click.echo(f"Terminals need the token in {token_path}")
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                if signal.getsignal(signal_number) is not signal.SIG_IGN:
                    stack.callback(signal.signal, signal_number, signal.signal(signal_number, server.handle_signal))
            server.serve_forever()


def _load_or_restore_token(path: Path, backup_path: Path | None) -> str:
    """The copy in `backup_path` outlives a deleted state directory. Deleting only `path` draws a new token."""
    if backup_path is None:
        return load_token(path)
    marker_path = path.with_name(TOKEN_MARKER_NAME)
    if not has_file(path) and not has_file(marker_path) and has_file(backup_path):
        try:
            write_atomically(path, backup_path.read_bytes())
        except OSError as error:
            logger.warning("cannot write %s, so the token is only in %s: %s", path, backup_path, error)
            return load_token(backup_path)
    if not has_file(path):
        with suppress(OSError):  # A full disk would otherwise keep the replaced token in the copy.
            backup_path.unlink()
    token = load_token(path)
    try:
        marker_path.touch(mode=0o600)
        write_atomically(backup_path, path.read_bytes())
    except OSError as error:
        logger.warning("cannot write %s, so deleting the state directory changes the token: %s", backup_path, error)
    return token


def _create_tls_context(certificate_path: Path, key_path: Path | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(certificate_path, key_path)
    except ssl.SSLError as error:
        raise ConfigurationError(f"cannot load the certificate {certificate_path} and its key: {error}") from error
    return context
