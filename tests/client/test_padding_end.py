"""The background thread wakes at a public time, whenever its work ended and whatever the coordinator sent."""

import gc
import sys
import time
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.client.arguments import ClosedError
from fedbandit.client.background.wakeup import Wakeup
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.learning.view.model import SegmentModel, encode_model
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.protocol.messages import ViewReply
from tests.client.harness import START_S, Coordinator, ManualClock, Store
from tests.client.test_running_time import measure_request_gaps_s
from tests.waiting import wait_until

LINE_DURATION_S = 1.3e-6
"""The CPU time of a refresh per executed line (journal/bugs/n-refresh-overruns-padding.md)."""


@pytest.fixture(params=["select", "poll"])
def wakeup(request, monkeypatch):
    if request.param == "poll":
        monkeypatch.setattr("fedbandit.client.background.wakeup._SELECT_DESCRIPTOR_LIMIT", 0)
    return Wakeup()


def test_interrupt_ends_only_one_wait(wakeup):
    wakeup.interrupt_wait()
    wakeup.wait(3_600, None)
    start_s = time.monotonic()
    wakeup.wait(0.02, None)
    assert time.monotonic() - start_s >= 0.02


@pytest.mark.parametrize("timeout_s", [0.00005, 0.00505])
def test_wait_is_not_rounded_to_milliseconds(wakeup, timeout_s):
    """The timeout is the padding minus the running time, so rounding it would show that time modulo 1 ms."""

    def is_wait_precise():
        start_s = time.monotonic()
        wakeup.wait(timeout_s, None)
        overshoot_s = time.monotonic() - start_s - timeout_s
        assert overshoot_s >= 0
        return overshoot_s < 0.0009

    wait_until(is_wait_precise)


def test_step_after_an_internal_error_does_not_depend_on_running_time(tmp_path):
    def get_next_step_s(running_time_s):
        clock, start_times_s = ManualClock(), []

        class FailingClient(StoreClient):
            def run_step(self):
                if start_times_s:
                    raise ClosedError
                start_times_s.append(clock.true_s)
                clock.advance_time(running_time_s)
                raise ValueError("planted")

        store = Store(Coordinator(clock), tmp_path / str(running_time_s))
        store.client.close()
        with FailingClient(*store.create_client.args, **store.create_client.keywords) as client:
            client._wakeup.wait = lambda timeout_s, descriptor: clock.advance_time(timeout_s)
            client._run_steps()
        return clock.true_s - start_times_s[0]

    assert get_next_step_s(0.001) == pytest.approx(get_next_step_s(0.006), abs=1e-5)


def test_compressed_model_does_not_use_up_the_padding(tmp_path):
    """A model of 2 kB can describe 10,000 offers that the catalogue lacks, and take 10 ms to decode."""
    ones = np.ones(MAX_OFFER_COUNT)
    prior = create_default_prior(ones, np.nan * ones, START_S)
    estimates = encode_model(SegmentModel(np.arange(len(ones)), prior, (), 30.0))

    def replace_model(path, status, body):
        reply = decode_message(body, ViewReply)
        return status, encode_message(replace(reply, view=replace(reply.view, estimates=estimates)))

    def install_model(store):
        store.link.rewrite_reply = replace_model

    fast_s, slow_s = measure_request_gaps_s(tmp_path, install_model)
    assert fast_s == pytest.approx(slow_s, abs=1e-3)


@pytest.mark.parametrize("has_recall", [False, True])
def test_padding_is_twice_the_work_of_a_step_that_refreshes_the_learner(tmp_path, has_recall):
    """Executed lines stand in for CPU time, which depends on the host."""
    catalogue = Catalogue(tuple(Offer(f"offer-{number}", number, is_paused=number == 0) for number in range(60)))
    store, event_counts = Store(Coordinator(ManualClock(), catalogue=catalogue), tmp_path), Counter()

    def count_event(frame, event, argument):
        event_counts[frame.f_code.co_name if event == "call" else event] += 1
        return count_event

    if has_recall:
        store.coordinator.apply_change(UpdateOffers(("offer-1",), is_paused=True))
        store.coordinator.publish_demand()
    store.serve_customers(3_000, is_private=True)
    store.clock.advance_time(61 if has_recall else 40)
    gc.collect()  # The finalizers of earlier tests would count as lines of the step.
    previous_trace = sys.gettrace()
    sys.settrace(count_event)
    try:
        store.client.run_step()
    finally:
        sys.settrace(previous_trace)
    padding_s = store.client.run_step()
    assert event_counts["refresh_posterior"] >= (2 if has_recall else 1)
    assert padding_s >= 2 * event_counts["line"] * LINE_DURATION_S
