from dataclasses import dataclass

import pytest

from fedbandit.client.hedging import HedgedRequest, LinkTimes, Stage


@dataclass(eq=False)
class FakeAttempt:
    url: str
    is_closed: bool = False

    def close(self):
        self.is_closed = True


def start_request(link_times=None, *, is_held=False):
    first = FakeAttempt("a")
    options = {"link_times": link_times or LinkTimes(), "timeout_s": 1.0, "is_held": is_held, "now_s": 0.0}
    return first, HedgedRequest(first, FakeAttempt, spare_urls=["b", "c", "d"], **options)


def list_urls(request):
    return [attempt.url for attempt in request.attempts]


def test_silent_replicas_get_two_hedges_and_then_a_timeout():
    _, request = start_request()
    times_s = [0.0]
    with pytest.raises(TimeoutError):
        while True:
            times_s.append(request.check_timers(times_s[-1]))
    assert times_s == pytest.approx([0, 0.2, 0.6, 1.6])
    assert list_urls(request) == ["a", "b", "c"]


def test_slow_link_is_hedged_only_until_its_round_trip_is_known():
    link_times = LinkTimes()
    first, request = start_request(link_times)
    request.check_timers(0.2)
    hedge = list(request.attempts)[1]
    request.record_progress(first, Stage.SENDING, 0.6, is_measurement=True)
    assert hedge.is_closed and list_urls(request) == ["a"]
    assert start_request(link_times)[1].check_timers(0.0) > 2 * 0.6


def test_winner_closes_the_others_and_stays_open():
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    request.check_timers(0.2)
    hedge = list(request.attempts)[1]
    request.select_winner(hedge, 0.3)
    assert first.is_closed and not hedge.is_closed


def test_refused_connections_are_replaced_at_once_but_a_reset_is_not():
    _, request = start_request()
    assert [request.record_failure(next(iter(request.attempts)), 0.0) for _ in range(3)] == [True, True, False]
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    assert not request.record_failure(first, 0.0)


def test_reply_that_the_replica_may_hold_is_not_hedged():
    first, request = start_request(is_held=True)
    request.record_progress(first, Stage.WAITING, 0.0)
    assert request.check_timers(0.5) == 1.0 and list_urls(request) == ["a"]
