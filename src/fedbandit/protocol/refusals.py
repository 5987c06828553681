"""Typed refusals. Each code has an HTTP status and says whether the same request can succeed later."""

import enum
from typing import final

from fedbandit.protocol.errors import FedbanditError
from fedbandit.protocol.limits import Seconds
from fedbandit.protocol.messages import Ledger, Message
from fedbandit.protocol.view import ViewVersion


class RefusalCode(enum.Enum):
    MALFORMED = "malformed"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    """The user's role does not permit the request. No store receives it."""
    NOT_FOUND = "not_found"
    TOO_LARGE = "too_large"
    BUDGET_EXHAUSTED = "budget_exhausted"
    """The cost exceeds the limit or the rest of the keyless account, or the period allows no more increments."""
    CONFLICT = "conflict"
    """The sequence number was granted to other bytes."""
    SUPERSEDED = "superseded"
    """The sequence number is older than every grant that the coordinator retains for the store."""
    NOT_RESERVED = "not_reserved"
    """The upload has no grant in this epoch. The store must reserve it again."""
    TOO_EARLY = "too_early"
    PENDING = "pending"
    """The masked increment is durable, and waits for its cohort. The same upload later gets its acknowledgement."""
    OVERLOADED = "overloaded"
    UNAVAILABLE = "unavailable"
    """No quorum answered. The request may still take effect."""

    @property
    def http_status(self) -> int:
        return _HTTP_STATUS[self]

    @property
    def is_retryable(self) -> bool:
        return self.http_status in (202, 429, 503)


_HTTP_STATUS = {
    RefusalCode.MALFORMED: 400,
    RefusalCode.UNAUTHENTICATED: 401,
    RefusalCode.FORBIDDEN: 403,
    RefusalCode.NOT_FOUND: 404,
    RefusalCode.TOO_LARGE: 413,
    RefusalCode.BUDGET_EXHAUSTED: 403,
    RefusalCode.CONFLICT: 409,
    RefusalCode.SUPERSEDED: 409,
    RefusalCode.NOT_RESERVED: 409,
    RefusalCode.TOO_EARLY: 429,
    RefusalCode.PENDING: 202,
    RefusalCode.OVERLOADED: 503,
    RefusalCode.UNAVAILABLE: 503,
}


@final
class Refusal(Message, frozen=True):
    """A refusal that the state machine decided carries its version and the store's ledger."""

    code: RefusalCode
    message: str
    retry_after_s: Seconds | None = None
    version: ViewVersion | None = None
    ledger: Ledger | None = None


class RefusedError(FedbanditError):
    def __init__(self, refusal: Refusal) -> None:
        super().__init__(refusal)
        self.refusal = refusal

    def __str__(self) -> str:
        return f"{self.refusal.code.value}: {self.refusal.message}"
