"""Options of the commands that create a set of replicas."""

import ipaddress
import re
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import click

from fedbandit.protocol.errors import InputError

Command = TypeVar("Command", bound=Callable[..., Any])

DEFAULT_REPLICA_COUNT = 3
MAX_HOST_NAME_LENGTH = 253
MAX_PUBLIC_NAME_COUNT = 100
"""With 5,000, the certificate was too large for the TLS server, and the replica did not start."""
_HOST_NAME = re.compile(r"([a-z0-9][a-z0-9_-]{0,62}\.)*(?![0-9]+\Z|0x[0-9a-f]*\Z)[a-z0-9][a-z0-9_-]{0,62}")
"""A resolver reads a name whose last label is a number as an IPv4 address."""


def check_public_names(_context: click.Context, _parameter: click.Parameter, names: tuple[str, ...]) -> tuple[str, ...]:
    if len(names) > MAX_PUBLIC_NAME_COUNT:
        raise InputError(f"{len(names):,} public names were given, and the limit is {MAX_PUBLIC_NAME_COUNT}")
    return names


def parse_host(text: str) -> str:
    """Return the canonical form of a host that a client can connect to and a certificate can name."""
    try:
        address = ipaddress.ip_address(text)
    except ValueError:
        if len(text) <= MAX_HOST_NAME_LENGTH and text.isascii() and _HOST_NAME.fullmatch(text.lower()):
            return text.lower()
        raise InputError(
            f"{text[:300]!r} is neither a host name nor an IP address; give it without a scheme, port or final dot"
        ) from None
    if isinstance(address, ipaddress.IPv6Address):
        if address.ipv4_mapped:
            raise InputError(f"{text!r} is an IPv4-mapped address; write it as {address.ipv4_mapped}")
        if address.is_link_local:
            raise InputError(f"{text!r} is link-local, and no certificate can name its zone; use another address")
    if address.is_unspecified or address.is_multicast or text == "255.255.255.255":
        raise InputError(f"{text!r} is not the address of one host, so no client can connect to it")
    return str(address)


def add_replica_options(default_port: int) -> Callable[[Command], Command]:
    """Add the parameters `replica_count`, `hosts` and `port`."""
    replicas_option = click.option(
        "--replicas", "replica_count", type=int, help="1, 3 or 5.  [default: one for each --host, or 3]"
    )
    host_option = click.option(
        "--host",
        "hosts",
        multiple=True,
        type=parse_host,
        metavar="HOST",
        default=["127.0.0.1"],
        help="The name or IP address at which clients and the other replicas reach a replica. Repeat it for each.",
    )
    port_option = click.option(
        "--port",
        type=click.IntRange(1, 65_535),
        default=default_port,
        help="The first HTTPS port. Each replica on a host takes three consecutive ports.",
    )
    return lambda command: replicas_option(host_option(port_option(command)))


def choose_replica_count(replica_count: int | None, hosts: Sequence[str]) -> int:
    if replica_count is not None:
        return replica_count
    return len(hosts) if len(hosts) > 1 else DEFAULT_REPLICA_COUNT
