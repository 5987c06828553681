"""Federated, differentially private coupon selection for a chain of stores."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedbandit.client.match_levels import Product, compute_match_levels
    from fedbandit.client.results import Decision, OutcomeResult, StoreStatus
    from fedbandit.client.store_client import StoreClient
    from fedbandit.client.terminal.terminal_client import TerminalClient

__all__ = [
    "Decision",
    "OutcomeResult",
    "Product",
    "StoreClient",
    "StoreStatus",
    "TerminalClient",
    "compute_match_levels",
]

_MODULE_NAMES = {
    "Decision": "results",
    "OutcomeResult": "results",
    "Product": "match_levels",
    "StoreClient": "store_client",
    "StoreStatus": "results",
    "TerminalClient": "terminal.terminal_client",
    "compute_match_levels": "match_levels",
}


def __getattr__(name: str) -> object:
    """Import the client on first use, so that a replica or a terminal does not load OpenDP."""
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"fedbandit.client.{_MODULE_NAMES[name]}"), name)
