"""The simulated link and the store's clock, against a transport that answers at once."""

import threading
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedbandit.client.http.transport import TransportError
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.messages import VIEW_PATH
from fedbandit.simulation.fleet.checkouts import CheckoutCursor, StoreClock
from fedbandit.simulation.fleet.history import StoreHistory
from fedbandit.simulation.fleet.link import SimulatedLink
from fedbandit.simulation.fleet.messages import Start, StorePlan
from fedbandit.simulation.fleet.recorder import Recorder

PLAN = StorePlan(
    None, 0, (1.0,), (0.0,), b"", (), 0, 1e9, reply_loss=0, checkouts_per_day=1, keyed_share=0, redemption_delay_s=0
)
REPLY = (503, b"reply")


class CountingTransport:
    request_count = 0

    def post(self, replica_url, path, body, timeout_s, on_wait):
        self.request_count += 1
        return REPLY

    def close(self):
        pass


def create_link(cursor, **changes):
    start = Start(1, 0, time.time() - 100, 10_000, Catalogue())
    transport, recorder = CountingTransport(), Recorder(StoreHistory("store"), start.start_s)
    return SimulatedLink(transport, recorder, replace(PLAN, **changes), start, cursor), transport, recorder


def post_request(link, on_wait=lambda: None):
    return link.post("https://127.0.0.1:1", VIEW_PATH, b"", 0.05, on_wait)


def test_reply_waits_until_the_store_has_served_the_earlier_checkouts():
    start_s, served_times_s = time.time(), []

    def generate_events():
        for time_s in (start_s - 40, start_s - 1, start_s + 9e3):
            yield time_s
            served_times_s.append(time_s)

    cursor = CheckoutCursor(start_s - 50)
    link, _, _ = create_link(cursor)
    assert post_request(link, Mock(side_effect=lambda: cursor.start_events(generate_events()))) == REPLY
    assert served_times_s == [start_s - 40, start_s - 1]


def test_error_of_a_checkout_is_kept_for_the_main_thread():
    cursor = CheckoutCursor(0.0)
    cursor.start_events(1 / divisor for divisor in (1, 0))
    assert not cursor.serve_until(5.0, 1.0)
    assert isinstance(cursor.error, ZeroDivisionError)


def test_link_returns_only_at_the_end_of_overlapping_outages():
    link, _, _ = create_link(CheckoutCursor(0.0), outages=((0, 20), (10, 30), (40, 40), (9_000, 11_000)))
    last_s, first_s = link.list_outage_ends_s()
    assert last_s - first_s == pytest.approx(10_000 - 30)


def test_store_clock_runs_until_the_next_checkout():
    now_s = time.time()
    assert StoreClock(cursor=CheckoutCursor(now_s - 50)).get_time_s() == now_s - 50
    assert now_s <= StoreClock(cursor=CheckoutCursor(now_s + 9e3)).get_time_s() <= time.time()


@pytest.mark.parametrize(("changes", "expected_count"), [({"outages": ((50, 9_000),)}, 0), ({"reply_loss": 1}, 1)])
def test_outage_drops_the_request_and_reply_loss_only_the_reply(changes, expected_count):
    link, transport, _ = create_link(CheckoutCursor(float("inf")), **changes)
    with pytest.raises(TransportError):
        post_request(link)
    assert transport.request_count == expected_count
    assert link.failing_since_s is not None


def test_only_a_request_within_a_checkout_counts_as_blocking():
    link, transport, recorder = create_link(cursor := CheckoutCursor(float("inf")))

    def generate_events():
        cursor.time_s = float("inf")
        thread = threading.Thread(target=post_request, args=(link,))
        thread.start()
        thread.join()
        post_request(link)
        yield float("inf")

    cursor.time_s = 0.0
    cursor.start_events(generate_events())
    cursor.serve_until(1.0, 1.0)
    post_request(link)
    assert (transport.request_count, recorder.history.decisions.blocking_request_count) == (3, 1)
