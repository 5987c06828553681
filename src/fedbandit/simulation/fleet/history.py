"""What one store sent, received and decided. The audit reads nothing else about a store."""

import msgspec

from fedbandit.protocol.messages import Acknowledgement
from fedbandit.protocol.view import Checksum, ViewVersion
from fedbandit.simulation.fleet.timings import StoreTimings

REGRET_BUCKET_COUNT = 120


class ViewRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: ViewVersion
    checksum: Checksum
    acknowledged_sequence: int
    """The highest sequence number whose acknowledgement the store had received, with this view or before it."""


class UploadRecord(msgspec.Struct, array_like=True):
    """One attempt to send sealed bytes."""

    time_s: float
    """Since the start of the campaign."""
    sealed_bytes: bytes
    granted_digests: tuple[bytes, ...]
    """The digests for which the store had received a grant."""
    acknowledgement: Acknowledgement | None = None
    is_reply_lost: bool = False


class DecisionSummary(msgspec.Struct, array_like=True):
    checkout_count: int = 0
    decision_count: int = 0
    offline_decision_count: int = 0
    version_regression_count: int = 0
    understated_age_count: int = 0
    blocking_request_count: int = 0
    """Requests that the client made within a call on the decision path."""
    end_lag_s: float = 0.0
    """Real seconds from the end of the campaign until the store had served its last checkout."""
    best_value: float = 0.0
    regret_by_bucket: list[float] = msgspec.field(default_factory=lambda: [0.0] * REGRET_BUCKET_COUNT)
    """Regret in equal parts of the campaign."""
    max_stall_s: float = 0.0
    """Of a call on the decision path, by `StallMeter`. 0 if none exceeded its limit."""
    max_call_duration_s: float = 0.0
    """In real seconds, including the waits for a core."""
    shared_decision_count: int = 0
    cpu_time_s: float = 0.0
    """Of the whole process, from the start of the campaign until its end."""
    exhausted_count: int = 0
    """Checkouts without an offer at a time when `GrantedQuotas` showed every active offer to be out of quota."""


class CouponCounts(msgspec.Struct, array_like=True, gc=False):
    """Of one offer, as the terminal counts them. `rate_sum` is the expected number of redemptions of the prints."""

    prints: int = 0
    redemptions: int = 0
    rate_sum: float = 0.0


class StoreHistory(msgspec.Struct, array_like=True):
    store_id: str
    decisions: DecisionSummary = msgspec.field(default_factory=DecisionSummary)
    sealed: list[bytes] = []
    """The increments in the store's own database at the end."""
    uploads: list[UploadRecord] = []
    views: list[ViewRecord] = []
    upload_intervals: list[tuple[float, float]] = []
    """From each increment's first request to a replica until its final answer, since the start of the campaign."""
    key_hashes: dict[int, list[int]] = {}
    """By sequence number, the customer keys whose decisions each increment holds. They are simulated customers."""
    timings: StoreTimings = msgspec.field(default_factory=StoreTimings)
    coupons: dict[str, CouponCounts] = {}
    exported_totals: dict[str, tuple[int, int]] = {}
    """By offer ID, the prints and redemptions that `fedbandit coupons totals` exports at the end."""
