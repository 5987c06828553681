"""Under gevent's and eventlet's patches, a store works or refuses to open, and a terminal works."""

import select
import subprocess
import sys

import pytest

from fedbandit import StoreClient
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ConfigurationError
from tests.client.harness import create_config
from tests.client.test_terminal_faults import agent  # noqa: F401
from tests.client.test_transport import send_reply, start_server  # noqa: F401

GEVENT = "from gevent import monkey; monkey.patch_all({})"
EVENTLET = "import eventlet; eventlet.monkey_patch({})"
STORE_SCRIPT = """
import pathlib, sys, time
from fedbandit import StoreClient
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.store_config import StoreConfig

try:
    client = StoreClient(decode_message(sys.stdin.buffer.read(), StoreConfig), pathlib.Path(sys.argv[1]))
except ConfigurationError as error:
    sys.exit(print(error))
with client:
    while client.get_status().view_version is None:
        time.sleep(0.01)
    print(client.select_offer(["apple"]).offer_id, client.record_outcome(client.select_offer().decision_id, True))
"""
TERMINAL_SCRIPT = """
import sys, time
from fedbandit import TerminalClient

with TerminalClient(sys.argv[1], state_path=sys.argv[2], timeout_s=60) as terminal:
    while not terminal.get_status().is_connected:
        time.sleep(0.01)
    terminal.record_outcome(decision_id := terminal.select_offer().decision_id, True)
print(decision_id)
"""


def run_script(patch, script, *arguments, content=b""):
    command = [sys.executable, "-c", patch + script, *arguments]
    return subprocess.check_output(command, input=content, timeout=100).decode().strip()


@pytest.mark.parametrize(
    ("patch", "expected"),
    [
        (GEVENT.format(""), "None recorded"),
        (GEVENT.format("thread=False"), "but not ['threading']"),
        (GEVENT.format("select=False"), "but not ['select']"),
        (EVENTLET.format(""), "needs select.poll"),
        (EVENTLET.format("thread=True"), "all or none"),
    ],
)
def test_store_gets_a_recall_or_refuses_to_open(coordinator, start_server, tls_files, tmp_path, patch, expected):  # noqa: F811
    port = start_server(lambda handler: send_reply(handler, *coordinator.answer_request(handler.path, handler.body)))
    coordinator.apply_change(UpdateOffers(("apple",), is_paused=True))
    config = create_config(
        replica_urls=(f"https://127.0.0.1:{port}",),
        ca_certificate=tls_files.ca_path.read_text(),
        download_mode="polling",
    )
    assert expected in run_script(patch, STORE_SCRIPT, tmp_path, content=encode_message(config))


@pytest.mark.parametrize("patch", [GEVENT.format(""), EVENTLET.format("")])
def test_terminal_delivers_its_outcome(store, agent, tmp_path, patch):  # noqa: F811
    decision_id = run_script(patch, TERMINAL_SCRIPT, agent.url, tmp_path / "terminal")
    assert store.client.record_outcome(decision_id, True) == "duplicate"


def test_store_refuses_to_open_without_poll(tmp_path, monkeypatch):
    monkeypatch.delattr(select, "poll")
    with pytest.raises(ConfigurationError, match=r"select\.poll"):
        StoreClient(create_config(), tmp_path / "state")
    assert not (tmp_path / "state").exists()
