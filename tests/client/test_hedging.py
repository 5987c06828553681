from dataclasses import dataclass

import pytest

from fedbandit.client.http.hedging import MAX_HEARTBEAT_COUNT, HedgedRequest, LinkTimes, Stage


@dataclass(eq=False)
class FakeAttempt:
    url: str
    is_closed: bool = False

    def close(self):
        self.is_closed = True


def start_request(link_times=None, *, is_held=False):
    first = FakeAttempt("a")
    options = {"link_times": link_times or LinkTimes(), "timeout_s": 1.0, "is_held": is_held, "now_s": 0.0}
    return first, HedgedRequest(first, FakeAttempt, spare_urls=["b", "c", "d", "e"], **options)


def list_urls(request):
    return [attempt.url for attempt in request.attempts]


def test_silent_replicas_get_one_hedge_and_then_a_timeout():
    _, request = start_request()
    times_s = [0.0]
    with pytest.raises(TimeoutError):
        while True:
            times_s.append(request.check_timers(times_s[-1]))
    assert times_s == pytest.approx([0, 0.2, 1.2])
    assert list_urls(request) == ["a", "b"]


def test_slow_link_is_hedged_only_until_its_round_trip_is_known():
    link_times = LinkTimes()
    first, request = start_request(link_times)
    request.check_timers(0.2)
    hedge = list(request.attempts)[1]
    request.record_progress(first, Stage.SENDING, 0.6, is_measurement=True)
    assert hedge.is_closed and list_urls(request) == ["a"]
    assert start_request(link_times)[1].check_timers(0.0) > 2 * 0.6


def test_hedges_slow_down_with_each_replica_that_has_the_request():
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    request.check_timers(0.2)
    request.record_progress(list(request.attempts)[1], Stage.WAITING, 0.2)
    assert request.check_timers(0.2) == pytest.approx(0.6)


@pytest.mark.parametrize(("replies_s", "expected_s"), [((0.1, 0.6), 0.2), ((0.6, 0.6), 0.9)])
def test_only_repeatedly_slow_replies_delay_a_hedge(replies_s, expected_s):
    first, request = start_request(LinkTimes(replies_s=replies_s))
    request.record_progress(first, Stage.WAITING, 0.0)
    assert request.check_timers(0.0) == pytest.approx(expected_s)


def test_slow_handshake_delays_the_hedge_of_a_reply():
    first, request = start_request()
    request.record_progress(first, Stage.SENDING, 0.0, is_measurement=True)
    request.record_progress(first, Stage.WAITING, 0.4)
    assert request.check_timers(0.4) == pytest.approx(1.4)


def test_handshake_is_hedged_later_than_a_connection_attempt():
    first, request = start_request()
    request.record_progress(first, Stage.SENDING, 0.0, is_measurement=True)
    assert request.check_timers(0.0) == pytest.approx(0.5)


def test_first_heartbeat_has_time_to_cross_the_link():
    first, request = start_request(LinkTimes(round_trip_s=0.08))
    request.record_progress(first, Stage.WAITING, 0.0)
    assert request.check_timers(0.0) == pytest.approx(0.25)


def test_heartbeat_closes_a_hedge_and_delays_the_next_until_one_is_missing():
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    request.check_timers(0.2)
    for now_s in (0.3, 0.8, 1.3):
        request.record_heartbeat(first, now_s)
        assert request.check_timers(now_s + 0.5) == pytest.approx(now_s + 0.7) and list_urls(request) == ["a"]
    request.check_timers(2.01)
    assert list_urls(request) == ["a", "c"]


def test_endless_heartbeats_do_not_prevent_the_timeout():
    first, request = start_request()
    with pytest.raises(TimeoutError):
        for index in range(2 * MAX_HEARTBEAT_COUNT):
            request.record_heartbeat(first, 0.5 * index)
            request.check_timers(0.5 * index)


def test_lost_reply_is_hedged_past_a_dead_replica():
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    assert request.check_timers(request.check_timers(0.2)) == pytest.approx(0.6)
    assert list_urls(request) == ["a", "b", "c"]


def test_winner_closes_the_others_and_stays_open():
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    request.check_timers(0.2)
    hedge = list(request.attempts)[1]
    request.select_winner(hedge, 0.3)
    assert first.is_closed and not hedge.is_closed


def test_refused_connections_are_replaced_at_once_but_a_reset_is_not():
    _, request = start_request()
    assert [request.record_failure(next(iter(request.attempts)), 0.0) for _ in range(4)] == [True] * 3 + [False]
    first, request = start_request()
    request.record_progress(first, Stage.WAITING, 0.0)
    assert not request.record_failure(first, 0.0)


def test_reply_that_the_replica_may_hold_is_not_hedged():
    first, request = start_request(is_held=True)
    request.record_progress(first, Stage.WAITING, 0.0)
    assert request.check_timers(0.5) == 1.0 and list_urls(request) == ["a"]


@pytest.mark.parametrize(
    ("stage", "is_held", "expected_urls"),
    [(Stage.SENDING, False, ["a", "b"]), (Stage.SENDING, True, ["a", "b"]), (Stage.WAITING, True, ["a"])],
)
def test_stalled_request_gets_one_extra_attempt_unless_the_replica_holds_it(stage, is_held, expected_urls):
    first, request = start_request(is_held=is_held)
    request.record_progress(first, stage, 0.5)
    request.start_extra_attempt(1.4)
    assert list_urls(request) == ["a"]
    for now_s in (1.5, 9.0):
        request.start_extra_attempt(now_s)
        assert list_urls(request) == expected_urls and not first.is_closed


def test_extra_attempt_that_only_connects_does_not_extend_the_timeout():
    _, request = start_request()
    request.check_timers(0.25)
    request.start_extra_attempt(1.25)
    request.record_progress(list(request.attempts)[2], Stage.SENDING, 1.25, is_measurement=True)
    with pytest.raises(TimeoutError):
        request.check_timers(1.3)


@pytest.mark.parametrize(("is_handshake_done", "expected_timeout_s"), [(False, 1), (True, 51)])
def test_large_body_lengthens_the_timeout_only_after_the_handshake(is_handshake_done, expected_timeout_s):
    options = {"link_times": LinkTimes(), "timeout_s": 1.0, "is_held": False, "now_s": 0.0, "transmission_s": 50.0}
    request = HedgedRequest(first := FakeAttempt("a"), FakeAttempt, spare_urls=[], **options)
    request.record_progress(first, Stage.SENDING, 0.0, is_measurement=True)
    if is_handshake_done:
        request.record_progress(first, Stage.SENDING, 0.0)
    assert request.check_timers(0.0) == expected_timeout_s
