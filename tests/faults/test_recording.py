"""The recorder tells a client's requests from those of links and probes."""

import threading
import time
from types import SimpleNamespace

from fedbandit.protocol.messages import RESERVE_PATH
from tests.faults.recording import Recorder


def test_request_before_the_clients_constructor_returns_has_its_charged_cost():
    recorded_events, status = [], SimpleNamespace(lifetime_cost=7, storage_error=None)
    recorder = Recorder(recorded_events.append, time.time)
    threading.Timer(0.1, setattr, (recorder, "client", SimpleNamespace(get_status=lambda: status))).start()
    recorder.record_request("https://replica.test", RESERVE_PATH, b"", is_from_client=True)
    assert recorded_events[0].charged_cost == 7
