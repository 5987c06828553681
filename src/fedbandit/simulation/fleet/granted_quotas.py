"""Decides whether a checkout without an offer was out of quota, from the link's grants and the terminal's counts."""

from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant
from fedbandit.protocol.view import ViewVersion
from fedbandit.simulation.fleet.history import CouponCounts

MIN_PRINT_SHARE, PRINT_SLACK = 0.8, 1
"""Of an even schedule. The rest may be reserved for shared decisions, or wait for a lease."""
MIN_REDEMPTION_SHARE, REDEMPTION_SLACK = 0.5, 3
"""Likewise. A store can only estimate its open redemptions, and adds a margin."""


class _Tranche(NamedTuple):
    start_s: float
    print_count: int
    redemption_count: int


class GrantedQuotas:
    """The background thread calls the `record_` methods, and the thread that serves checkouts the others."""

    def __init__(self) -> None:
        self._cursor = QuotaCursor()
        self._catalogue = Catalogue(())
        self._new_grants: deque[tuple[ViewVersion, QuotaGrant]] = deque()
        self._tranches: defaultdict[str, list[_Tranche]] = defaultdict(list)

    def record_catalogue(self, catalogue: Catalogue) -> None:
        """`catalogue` has the coordinator's offer numbers."""
        self._catalogue = catalogue

    def record_grant(self, version: ViewVersion, grant: QuotaGrant) -> None:
        if grant.cursor > self._cursor:
            self._cursor = grant.cursor
            self._new_grants.append((version, grant))

    def is_out_of_quota(
        self, offers: Iterable[Offer], coupons: Mapping[str, CouponCounts], version: ViewVersion, time_s: float
    ) -> bool:
        """Return whether each of `offers` has a cap whose quota is used at least as far as is due at `time_s`.

        A tranche falls due evenly, from the first call whose decision had the `version` of its grant.
        """
        while self._new_grants and self._new_grants[0][0] <= version:
            self._add_tranches(self._new_grants.popleft()[1], time_s)
        return all(self._has_used_quota(each, coupons.get(each.offer_id) or CouponCounts(), time_s) for each in offers)

    def _add_tranches(self, grant: QuotaGrant, time_s: float) -> None:
        offers = {offer.number: offer for offer in self._catalogue.offers}
        for number, *counts in zip(grant.offer_numbers, grant.print_counts, grant.redemption_counts, strict=True):
            if (offer := offers.get(number)) is not None:
                self._tranches[offer.offer_id].append(_Tranche(max(time_s, offer.start_s), *counts))

    def _has_used_quota(self, offer: Offer, counts: CouponCounts, time_s: float) -> bool:
        end_s, due_prints, due_redemptions = self._catalogue.get_cap_period(offer)[1], 0.0, 0.0
        for start_s, print_count, redemption_count in self._tranches[offer.offer_id]:
            share = (time_s - start_s) / (end_s - start_s) if start_s < time_s else 0.0
            due_prints += share * print_count
            due_redemptions += share * redemption_count
        if offer.print_cap is not None and counts.prints + PRINT_SLACK >= MIN_PRINT_SHARE * due_prints:
            return True
        redemptions = max(counts.redemptions, counts.rate_sum) + REDEMPTION_SLACK
        return offer.redemption_cap is not None and redemptions >= MIN_REDEMPTION_SHARE * due_redemptions
