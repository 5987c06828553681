"""The budget in a store's `store.toml`, as the store reports it. It is configuration, and depends on no customer."""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedbandit.protocol.limits import Count

RenewalMilliseconds = Annotated[int, Meta(ge=1, le=2**53)]


class OwnBudget(msgspec.Struct, frozen=True, array_like=True, gc=False):
    period_limit: Count
    """In nanoepsilon."""
    renewal_ms: RenewalMilliseconds | None
    """None if the budget never renews."""

    def permits_period(self, renewal_ms: int | None) -> bool:
        """Return whether the store can renew as often as every `renewal_ms`."""
        return renewal_ms is None or (self.renewal_ms is not None and self.renewal_ms <= renewal_ms)
