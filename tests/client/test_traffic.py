import pytest

from fedbandit.client.decisions.traffic import Traffic
from fedbandit.protocol.clock import DAY_S, HOUR_S


def test_the_wait_for_a_campaign_does_not_lower_the_reported_traffic():
    traffic = Traffic()
    traffic.update_rate(HOUR_S)
    for second in range(1, 11):
        traffic.checkout_count += 2
        traffic.update_rate(HOUR_S + second)
    assert traffic.checkouts_per_day == pytest.approx(2 * DAY_S, rel=0.2)
