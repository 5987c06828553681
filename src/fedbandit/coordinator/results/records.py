"""The stored form of the results. Every value is immutable, and names offers and segments by ID, not by number."""

import msgspec

from fedbandit.protocol.catalogue import ServedShares


class Run(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A time span within one period in which an offer was scheduled under constant terms."""

    offer_id: str
    name: str
    value: float
    segments: tuple[str, ...]
    outcome_window_s: float
    prior_rate: float | None
    launch_s: float
    """The start of the offer's whole schedule."""
    is_paused: bool
    start_ms: int
    end_ms: int
    served_shares: ServedShares | None = None
    """None for an offer without tags and store IDs."""
    category: str = ""
    brand: str = ""


class Estimates(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A `Table` as `tables.encode_table` encodes it, in three parts with separate retention."""

    gains: bytes
    offers: bytes
    """With their chain-wide rates. Empty once expired."""
    segment_rates: bytes
    """Empty once expired."""


class Period(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """At most one UTC day of one campaign, with one set of segments, in which some offer was served."""

    start_ms: int
    end_ms: int
    campaign_number: int
    campaign_span_s: tuple[float, float | None]
    """The campaign's last start and end in the catalogue, up to the next period."""
    store_counts: dict[str, int]
    """By segment, without revoked stores."""
    runs: bytes
    """Of `runs.encode_runs`. Empty once the period is final."""
    final_ms: int
    """From this time on, late evidence is ignored."""
    estimates: Estimates | None = None
    basis: bytes = b""
    """`basis.BASIS_DTYPE` for each offer of `estimates`."""


class Results(msgspec.Struct, frozen=True):
    until_ms: int | None = None
    """`periods` covers the time before it. None until a chain of an earlier release has been migrated."""
    periods: tuple[Period, ...] = ()
    """Oldest first. They do not overlap."""
    latest: Estimates | None = None
    """The rates of the last published model."""
    estimated_offer_ids: tuple[str, ...] = ()
    """The offers that have evidence in `latest`."""
    exclusions: bytes = b""
    """`StoredRows.exclusions` of the estimator's last run."""
    has_backlog: bool = False
    """Whether that run left a period outdated."""
    inherited_ms: int = 0
    """Up to this time, `periods` comes from the epochs before the last restore."""
    migrated_points: tuple[tuple[int, dict[str, dict[str, float]]], ...] = ()
    """The chart of release 0.3.0: times, and the leading offers' values by segment and offer ID."""
    gap_ms: tuple[int, int] = (0, 0)
    """The start and the end of the longest recent step of `until_ms`, as after an outage or a jump of logged time."""


class PeriodUpdate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    start_ms: int
    basis: bytes
    estimates: Estimates | None
    """None keeps the recorded ones."""


class ResultsUpdate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one run of the estimator adds to `Results`."""

    periods: tuple[PeriodUpdate, ...] = ()
    latest: Estimates | None = None
    """None keeps `Results.latest` and `Results.estimated_offer_ids`."""
    estimated_offer_ids: tuple[str, ...] = ()
    exclusions: bytes = b""
    has_backlog: bool = False
    migrated: Results | None = None
