"""Which checkouts without an offer the demo's audit excuses."""

import pytest

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant
from fedbandit.protocol.view import ViewVersion
from fedbandit.simulation.fleet.granted_quotas import GrantedQuotas
from fedbandit.simulation.fleet.history import CouponCounts

TEA, JAM, MILK = Offer("tea", 4, print_cap=9_000), Offer("jam", 5, redemption_cap=900), Offer("milk", 6)
GRANT = QuotaGrant(QuotaCursor(1, 1), [4, 5], [1_000, 0], [0, 100], [100, 100])
VERSION = ViewVersion(1, 7)


def create_quotas():
    quotas = GrantedQuotas()
    quotas.record_catalogue(Catalogue((TEA, JAM, MILK), 100.0, 200.0))
    for _ in range(2):  # A repeated reply adds nothing.
        quotas.record_grant(VERSION, GRANT)
    return quotas


@pytest.mark.parametrize(
    ("offers", "coupons", "expected"),
    [
        ([TEA], {"tea": CouponCounts(399)}, True),
        ([TEA], {"tea": CouponCounts(398)}, False),
        ([JAM], {"jam": CouponCounts(500, 22)}, True),
        ([JAM], {"jam": CouponCounts(500, 0, rate_sum=22.0)}, True),
        ([JAM], {"jam": CouponCounts(500, 21, rate_sum=21.0)}, False),
        ([TEA, JAM], {"tea": CouponCounts(1_000)}, False),
        ([TEA, MILK], {"tea": CouponCounts(1_000)}, False),
    ],
)
def test_every_offer_must_have_used_what_is_due_at_half_of_the_period(offers, coupons, expected):
    quotas = create_quotas()
    assert quotas.is_out_of_quota([TEA, JAM], {}, VERSION, 100.0)
    assert quotas.is_out_of_quota(offers, coupons, VERSION, 150.0) == expected


def test_grant_is_not_due_before_decisions_use_its_view():
    quotas = create_quotas()
    assert all(quotas.is_out_of_quota([TEA], {}, ViewVersion(1, 6), time_s) for time_s in (100.0, 150.0))
    assert [quotas.is_out_of_quota([TEA], {}, VERSION, time_s) for time_s in (160.0, 161.0)] == [True, False]
