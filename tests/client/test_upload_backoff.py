"""An upload's own backoff grows only with the time in which downloads succeed and it fails."""

from fedbandit.client.http.transport import TransportError
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.messages import VIEW_PATH
from tests.client.harness import Coordinator, ManualClock, Store


def test_one_failure_after_a_long_outage_delays_the_upload_briefly(tmp_path):
    store = Store(Coordinator(ManualClock()), tmp_path)
    store.run_for(5)
    post, pending_faults = store.link.post, ["failure after a view", "outage"]

    def post_or_fail(replica_url, path, *arguments):
        if pending_faults and path != VIEW_PATH:
            if store.status.view_age_s < 60 and not store.link.is_down:
                store.link.is_down = pending_faults.pop() == "outage"
            raise TransportError("no response")
        return post(replica_url, path, *arguments)

    store.link.post = post_or_fail
    store.serve_customers(4)
    store.run_for(HOUR_S)
    assert (store.status.pending_sequence, store.link.is_down) == (1, True)
    store.link.is_down = False
    store.client.request_sync()
    while pending_faults:
        store.run_for(0.5)
    store.run_for(10)
    assert store.status.acknowledged_sequence == 1
