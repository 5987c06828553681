"""Messages between the demo and a launcher. They hold data only: no command, path or code.

In order: `Share` is answered by `Accepted`; a `StorePlan` for each store by `Ready`; and `Start` by periodic `Progress`
and then a `StoreResult` for each store. The launcher may send `Failure` at any time.
"""

from typing import Literal

import msgspec

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.simulation.fleet.history import StoreHistory


class ContextTable(msgspec.Struct, frozen=True):
    """A workload's contexts. The arrays are by context and then by the offer's index in the catalogue."""

    has_keys: tuple[bool, ...]
    match_levels: bytes
    multipliers: bytes
    """Little-endian float32."""


class Share(msgspec.Struct, frozen=True):
    format_version: Literal[4]
    store_count: int
    launcher_count: int
    """How many launchers share this machine's cores."""
    contexts: ContextTable | None = None
    """It arrives before the forks, so that the stores share its memory."""


class StorePlan(msgspec.Struct, frozen=True):
    """One store's part of the workload. Times are relative to the start of the campaign."""

    config: StoreConfig
    seed: int
    hourly_decisions_per_s: tuple[float, ...]
    phase_start_s: tuple[float, ...]
    redemption_rates: bytes
    """Little-endian float32, by phase and then by the offer's index in the catalogue."""
    outages: tuple[tuple[float, float], ...]
    round_trip_s: float
    bandwidth_bytes_per_s: float
    reply_loss: float
    checkouts_per_day: float
    keyed_share: float
    redemption_delay_s: float
    """The median. At 0, every outcome is reported at once."""


class Start(msgspec.Struct, frozen=True):
    time_scale: float
    clock_origin_s: float
    start_s: float
    duration_s: float
    catalogue: Catalogue


class Accepted(msgspec.Struct, frozen=True, tag=True):
    """The machine has the capacity for its share."""


class Ready(msgspec.Struct, frozen=True, tag=True):
    """Every store process has been forked."""


class Progress(msgspec.Struct, frozen=True, tag=True):
    counters: bytes
    """An array of `COUNTERS_DTYPE`."""
    launcher_pss_bytes: int


class StoreResult(msgspec.Struct, frozen=True, tag=True):
    history: StoreHistory


class Failure(msgspec.Struct, frozen=True, tag=True):
    message: str


class LauncherMessage(msgspec.Struct, frozen=True, array_like=True):
    body: Accepted | Ready | Progress | StoreResult | Failure
