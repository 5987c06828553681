"""Prepares a parent process to fork many stores that share its memory."""

import encodings.idna  # noqa: F401  The first connection imports it.

import fedbandit.client.store_client  # noqa: F401
from fedbandit.client.timeline import read_boot_id
from fedbandit.client.transport import create_tls_context
from fedbandit.privacy.budget import convert_to_nanorho
from fedbandit.privacy.noise import add_noise
from fedbandit.protocol.store_config import StoreConfig


def preload(config: StoreConfig) -> None:
    """Fill the caches that stores with the same certificate and budget can share. Call `gc.freeze` after it."""
    create_tls_context(config.ca_certificate)
    add_noise([0], convert_to_nanorho(config.privacy.epsilon, config.privacy.delta))
    read_boot_id()
