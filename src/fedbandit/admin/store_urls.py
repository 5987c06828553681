"""Checks a URL before stores are sent to it."""

from collections.abc import Collection
from urllib.parse import urlsplit

import msgspec

from fedbandit.admin.enrolment import AdminConfig
from fedbandit.coordinator.state.gateways import StoreUrl
from fedbandit.protocol.errors import InputError


def check_store_url(url: str, admin: AdminConfig, gateway_urls: Collection[str]) -> None:
    """Raise `InputError` unless a certificate of this deployment has the URL's host."""
    try:
        parts = urlsplit(msgspec.convert(url, StoreUrl))
        is_valid = parts.port != 0
    except (ValueError, msgspec.ValidationError):
        is_valid = False
    if not is_valid:
        raise InputError(f"{url[:400]!r} is not a URL like https://lb.example.com:443")
    if parts.hostname not in admin.public_names and url not in admin.replica_urls and url not in gateway_urls:
        raise InputError(
            f"{url!r} is neither a replica's nor has a public name; add {parts.hostname} with "
            "`fedbandit certificates set-public-names` first"
        )
