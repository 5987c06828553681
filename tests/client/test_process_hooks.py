"""A client belongs to one process: it is saved at the exit, and a forked child neither uses nor locks it."""

import subprocess
import sys

import pytest

from fedbandit import OutcomeResult
from tests.client.harness import Store

PREAMBLE = """
import os, pathlib, sys
from fedbandit import StoreClient
from fedbandit.client.process_hooks import ForkedError
from tests.client.harness import Coordinator, FakeLink, ManualClock, create_config

def open_client():
    return StoreClient(create_config(), pathlib.Path(sys.argv[1]), transport=FakeLink(Coordinator(ManualClock()), True))

client = open_client()
decision_id = client.select_offer().decision_id
"""


def run_script(script, directory):
    command = [sys.executable, "-c", PREAMBLE + script, directory]
    return subprocess.check_output(command, text=True, timeout=100).strip()


def test_exit_without_close_saves_the_last_outcome(coordinator, tmp_path):
    decision_id = run_script("client.record_outcome(decision_id, True); print(decision_id)", tmp_path)
    assert Store(coordinator, tmp_path).client.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


def test_forked_child_cannot_use_the_client_and_does_not_harm_the_parent(coordinator, tmp_path):
    script = """
client.run_step()
if os.fork() == 0:
    for call in (client.select_offer, client.get_status, lambda: client.record_outcome(decision_id, True)):
        try:
            call()
            sys.exit(1)
        except ForkedError:
            pass
    client.close()
    sys.exit(0)
assert os.wait()[1] == 0
client.record_outcome(decision_id, True)
print(decision_id)
"""
    decision_id = run_script(script, tmp_path)
    assert Store(coordinator, tmp_path).client.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


def test_child_opens_the_state_after_its_parent_has_died(tmp_path):
    script = """
from contextlib import suppress
from fedbandit.protocol.errors import ConfigurationError
from tests.waiting import wait_until

def try_decision():
    with suppress(ConfigurationError), open_client() as client:
        return client.select_offer().offer_id is not None

if os.fork():
    os._exit(0)
wait_until(try_decision)
print(True)
"""
    assert run_script(script, tmp_path) == "True"


def test_close_within_a_call_saves_the_state(coordinator, tmp_path):
    """A profiling function runs where a signal handler can: at each call and return of the interrupted code."""
    script = """
import itertools
from contextlib import suppress
from fedbandit.client.arguments import ClosedError

def close_client(frame, event, argument):
    if next(event_indexes) == index:
        client.close()

for index in itertools.count(0, 2):
    recorded_ids, event_indexes = [decision_id], itertools.count()
    client.record_outcome(decision_id, True)
    with suppress(ClosedError):
        sys.setprofile(close_client)
        client.record_outcome(decision_id := client.select_offer().decision_id, True)
        recorded_ids.append(decision_id)
    sys.setprofile(None)
    if next(event_indexes) <= index:
        break
    client = open_client()
    assert all(client.record_outcome(each, True) == "duplicate" for each in recorded_ids), index
    decision_id = client.select_offer().decision_id
print(index)
"""
    assert int(run_script(script, tmp_path)) > 20


@pytest.mark.parametrize("call", ["client.select_offer()", "client.select_offers(2)[-1]"])
def test_decision_that_a_close_interrupts_is_saved_or_not_returned(tmp_path, call):
    script = f"""
import itertools
from contextlib import suppress
from fedbandit.client.arguments import ClosedError

def close_client(frame, event, argument):
    if next(event_indexes) == index:
        client.close()

for index in itertools.count(0, 3):
    decision, event_indexes = None, itertools.count()
    with suppress(ClosedError):
        sys.setprofile(close_client)
        decision = {call}
    sys.setprofile(None)
    if next(event_indexes) <= index:
        break
    client = open_client()
    assert decision is None or client.record_outcome(decision.decision_id, True) == "recorded", index
print(index)
"""
    assert int(run_script(script, tmp_path)) > 20


def test_signal_handler_that_exits_during_close_loses_nothing(coordinator, tmp_path):
    script = """
def handle_signal(frame, event, argument):
    if event == "call" and frame.f_code.co_name == "interrupt_wait":
        client.close()
        os._exit(0)

client.record_outcome(decision_id, True)
print(decision_id, flush=True)
sys.setprofile(handle_signal)
client.close()
sys.exit(1)
"""
    decision_id = run_script(script, tmp_path)
    assert Store(coordinator, tmp_path).client.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


@pytest.mark.parametrize("is_opened_by_thread", [False, True])
def test_multiprocessing_child_saves_after_its_last_thread(coordinator, tmp_path, is_opened_by_thread):
    script = f"""
import multiprocessing, threading

def record_last_outcome(client):
    threading.main_thread().join()
    assert (client or open_client()).record_outcome(decision_id, True) == "recorded"

client.close()
child = multiprocessing.get_context("fork").Process(
    target=lambda: threading.Thread(
        target=record_last_outcome, args=[None if {is_opened_by_thread} else open_client()]
    ).start()
)
child.start()
child.join()
print(decision_id)
"""
    decision_id = run_script(script, tmp_path)
    assert Store(coordinator, tmp_path).client.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


def test_noise_is_drawn_after_the_main_thread_has_returned(tmp_path):
    script = """
import threading
from fedbandit.privacy.noise import STORE_BLOCK_SIZE, NoisePool

def draw_blocks():
    threading.main_thread().join()
    print(len(NoisePool().add_noise([0] * 2 * STORE_BLOCK_SIZE, 1)) // STORE_BLOCK_SIZE)

threading.Thread(target=draw_blocks).start()
"""
    assert run_script(script, tmp_path) == "2"
