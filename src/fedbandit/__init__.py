"""Federated, differentially private coupon selection for a chain of stores."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedbandit.client.results import Decision, OutcomeResult, StoreStatus
    from fedbandit.client.store_client import StoreClient
    from fedbandit.client.terminal.terminal_client import TerminalClient

__all__ = ["Decision", "OutcomeResult", "StoreClient", "StoreStatus", "TerminalClient"]

_MODULE_NAMES = {
    "Decision": "results",
    "OutcomeResult": "results",
    "StoreClient": "store_client",
    "StoreStatus": "results",
    "TerminalClient": "terminal.terminal_client",
}


def __getattr__(name: str) -> object:
    """Import the client on first use, so that a replica or a terminal does not load OpenDP."""
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"fedbandit.client.{_MODULE_NAMES[name]}"), name)
