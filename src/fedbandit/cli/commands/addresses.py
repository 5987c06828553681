"""fedbandit addresses"""

from pathlib import Path

import click

from fedbandit.admin.gateways import fetch_addresses
from fedbandit.admin.session import AdminSession
from fedbandit.admin.store_urls import check_store_url
from fedbandit.cli.admin_options import session_option
from fedbandit.cli.output import json_option, write_json
from fedbandit.coordinator.operator_changes.changes import SetStoreUrls
from fedbandit.coordinator.state.gateways import MAX_GATEWAY_COUNT
from fedbandit.protocol.errors import InputError


@click.group()
def command() -> None:
    """Choose the URLs that stores learn from their views. A store also keeps those of its store.toml."""


@command.command("list")
@session_option
@json_option
def list_addresses(session: AdminSession, json_path: Path | None) -> None:
    """Show the URLs that stores learn."""
    write_json(json_path, _print_addresses(session))


@command.command("set")
@click.argument("urls", metavar="URL...", nargs=-1, required=True)
@session_option
def set_addresses(urls: tuple[str, ...], session: AdminSession) -> None:
    """Send stores to these URLs instead of every gateway's: a load balancer's, or those of replicas that have moved."""
    if len(urls) > MAX_GATEWAY_COUNT:
        raise InputError(f"{len(urls):,} URLs were given, and the limit is {MAX_GATEWAY_COUNT}")
    gateway_urls = fetch_addresses(session.client).gateway_urls.values()
    for url in urls:
        check_store_url(url, session.client.config, gateway_urls)
    session.apply_change(SetStoreUrls(tuple(dict.fromkeys(urls))))
    _print_addresses(session)


@command.command("reset")
@session_option
def reset_addresses(session: AdminSession) -> None:
    """Send stores to every gateway again, or without gateways to the URLs of their store.toml."""
    session.apply_change(SetStoreUrls(()))
    _print_addresses(session)


def _print_addresses(session: AdminSession) -> tuple[str, ...]:
    urls = fetch_addresses(session.client).store_urls
    click.echo("\n".join(urls) or "Stores use only the URLs of their store.toml.")
    return urls
