"""A client belongs to one process: it is saved at the exit, and a forked child neither uses nor locks it."""

import subprocess
import sys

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
    return subprocess.check_output([sys.executable, "-c", PREAMBLE + script, directory], text=True).strip()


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
