"""`fedbandit agent` as a real process, with a coordinator that never answers."""

import errno
import fcntl
import http.client
import json
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

from fedbandit import TerminalClient
from fedbandit.cli.main import main
from fedbandit.client.agent.connection_table import MAX_CONNECTION_COUNT
from fedbandit.client.agent.server import AgentServer, load_token
from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import read_kept_outcomes
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.server.deployment import find_free_ports
from tests.client.harness import OFFER_IDS, create_config
from tests.waiting import wait_until

PROCESS_TIMEOUT_S = 60
EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "terminal.mjs"


class Agent:
    def __init__(self, directory, replica_url, ca_path):
        self.directory, self.port, self.process = directory, find_free_ports(1), None
        config = create_config(replica_urls=(replica_url,), ca_certificate=ca_path.read_text())
        (directory / "store.toml").write_bytes(msgspec.toml.encode(config))

    def start_process(self, *options, stderr=None):
        command = [sys.executable, "-m", "fedbandit", "agent", f"--port={self.port}", "--decision-log=log", *options]
        self.process = subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE, stderr=stderr, text=True)
        self.url = self.process.stdout.readline().split()[-1]
        self.port = urlsplit(self.url).port
        return self

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.stdout.close()
        return self.process.wait()

    def call_api(self, path, body=None, **headers):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=PROCESS_TIMEOUT_S)
        encoded_body = json.dumps(body).encode() if isinstance(body, dict) else body
        connection.request("GET" if body is None else "POST", path, encoded_body, headers)
        with connection.getresponse() as response:
            reply = response.status, json.load(response)
        connection.close()
        return reply

    def record_outcome(self, decision_id):
        return self.call_api("/v2/outcomes", {"decision_id": decision_id, "redeemed": True})[1]["result"]


@pytest.fixture(scope="module")
def create_agent(tmp_path_factory, tls_files):
    agents = []

    def create():
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        agents.append(Agent(tmp_path_factory.mktemp("agent"), url, tls_files.ca_path))
        return agents[-1]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield create
    for agent in agents:
        agent.stop_process()


@pytest.fixture(scope="module")
def agent(create_agent):
    agent = create_agent()
    agent.port = 0  # This agent never restarts, so it can use an ephemeral port.
    return agent.start_process()


def test_decision_and_idempotent_outcome(agent):
    status, decision = agent.call_api("/v2/decisions", {"eligible_offer_ids": ["bread"], "customer_key": "card"})
    assert (status, decision["offer_id"], decision["view_version"]) == (200, "bread", None)
    assert [agent.record_outcome(decision["decision_id"]) for _ in range(2)] == ["recorded", "duplicate"]
    assert agent.record_outcome("other") == agent.record_outcome(None) == "unknown"
    assert agent.call_api("/v2/decisions", {"eligible_offer_ids": []})[1]["offer_id"] is None


def test_terminal_takes_numpy_strings(agent, tmp_path):
    with TerminalClient(agent.url, state_path=tmp_path / "terminal", timeout_s=PROCESS_TIMEOUT_S) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        decision = terminal.select_offer(np.array(["bread"]), np.str_("card"))
        terminal.record_outcome(np.str_(decision.decision_id), np.True_)
        wait_until(lambda: terminal.get_status().queued_report_count == 0)
    assert (decision.offer_id, agent.record_outcome(decision.decision_id)) == ("bread", "duplicate")


def test_outcome_of_an_offline_decision_may_precede_its_report(agent):
    decision_id = "t0123456789abcdef-7:apple"
    assert agent.record_outcome(decision_id) == "recorded"
    reports = [{"decision_id": decision_id}, {"decision_id": decision_id, "redeemed": False}]
    status, reply = agent.call_api("/v2/reports", {"reports": reports})
    assert (status, reply["results"]) == (200, [None, "duplicate"])
    assert agent.record_outcome("t0123456789abcdef-6") == "unknown"


@pytest.mark.parametrize(
    ("path", "body", "headers", "expected_status", "expected_error"),
    [
        ("/v2/decisions", b"{", {}, 400, "truncated"),
        ("/v2/decisions", b'{"customer_key": "\xff"}', {}, 400, "invalid request body"),
        ("/v2/decisions", {"customerKey": "card"}, {}, 400, "customerKey"),
        ("/v2/decisions", {"customer_key": ""}, {}, 400, "customer_key"),
        ("/v2/outcomes", {"decision_id": "x", "redeemed": "no"}, {}, 400, "redeemed"),
        ("/v2/decisions", b"", {"Content-Length": "2000000"}, 413, "exceeds"),
        ("/v2/decisions", b"", {"Content-Length": "-1"}, 411, "Content-Length"),
        ("/v2/decisions", b"2\r\n{}xx", {"Transfer-Encoding": "chunked"}, 400, "malformed"),
        ("/v2/decisions", b"-1\r\n", {"Transfer-Encoding": "chunked"}, 400, "malformed"),
        ("/v2/decisions", b"1\r\n{\r\n100000\r\n", {"Transfer-Encoding": "chunked"}, 413, "exceeds"),
        ("/v2/decisions", None, {}, 405, "POST"),
        ("/", None, {}, 404, "/v2/decisions"),
        ("/v2/decisions", b"", {"Origin": "https://page.test"}, 403, "Origin"),
        ("/v2/ranking", None, {"Host": "page.test"}, 403, "Host"),
    ],
)
def test_bad_request_changes_nothing(agent, path, body, headers, expected_status, expected_error):
    decision_count = agent.call_api("/v2/status")[1]["decision_count"]
    status, reply = agent.call_api(path, body, **headers)
    assert status == expected_status
    assert expected_error in reply["error"]
    assert agent.call_api("/v2/status")[1]["decision_count"] == decision_count


@pytest.mark.parametrize(
    "request_text",
    [
        "POST /v2/decisions HTTP/1.1|Authorization: bearer  TOKEN|Content-Length: 2 \t||{}",
        "POST /v2/decisions?lane=2 HTTP/1.1|Authorization:BEARER TOKEN |Content-Length: 2||{}",
        "POST http://localhost:8750/v2/decisions HTTP/1.1|Authorization: Bearer TOKEN|Content-Length: 2||{}",
        "POST /v2/decisions HTTP/1.1|Authorization: Bearer TOKEN|Transfer-Encoding: Chunked ||2;a=b|{}|0|Sum: 1||",
    ],
)
def test_valid_forms_of_a_request_are_accepted(store, request_text):
    with AgentServer(store.client, "127.0.0.1", 0, token := "0123456789abcdef", None) as server:
        for sent_token, expected in [(token, b"200"), (token.upper(), b"401")]:
            with socket.create_connection(server.server_address, PROCESS_TIMEOUT_S) as connection:
                connection.sendall(request_text.replace("|", "\r\n").replace("TOKEN", sent_token).encode())
                server.handle_request()
                assert connection.recv(4_096).split()[1] == expected


def test_io_error_does_not_replace_the_token(tmp_path, monkeypatch):
    """`Path.exists` has the behaviour of Python 3.14."""
    token = load_token(path := tmp_path / "token")
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(Path, "exists", lambda _: False)
        patch.setattr(Path, "stat", Mock(side_effect=OSError(errno.EIO, os.strerror(errno.EIO))))
        load_token(path)
    assert load_token(path) == token


def test_long_scan_is_unknown(agent):
    assert agent.record_outcome("x" * 1_000) == "unknown"


@pytest.mark.parametrize("connection_header", ["keep-alive", "close"], ids=["plain head", "standard parser"])
@pytest.mark.parametrize(
    ("hosts", "expected_status"), [(("localhost", "page.test"), 200), (("page.test", "localhost"), 403)]
)
def test_first_header_of_a_name_counts_in_any_case(agent, connection_header, hosts, expected_status):
    with closing(http.client.HTTPConnection("127.0.0.1", agent.port, timeout=PROCESS_TIMEOUT_S)) as connection:
        connection.putrequest("GET", "/v2/status", skip_host=True)
        for name, value in [*zip(("HOST", "Host"), hosts, strict=True), ("Connection", connection_header)]:
            connection.putheader(name, value)
        connection.endheaders()
        with connection.getresponse() as response:
            assert response.status == expected_status


def test_chunked_body(agent):
    status, decision = agent.call_api("/v2/decisions", iter([b'{"eligible_offer', b'_ids": ["bread"]}']))
    assert (status, decision["offer_id"]) == (200, "bread")


def test_network_address_needs_a_token():
    with pytest.raises(ConfigurationError, match="needs a token"):
        AgentServer(None, "0.0.0.0", 0, None, None)


def test_token_and_tls(create_agent, tls_files):
    agent = create_agent().start_process(
        "--token-file=token", f"--tls-certificate={tls_files.certificate_path}", f"--tls-key={tls_files.key_path}"
    )
    options = {"ca_path": tls_files.ca_path, "timeout_s": PROCESS_TIMEOUT_S}
    with TerminalClient(agent.url, token="wrong", **options) as terminal:
        wait_until(lambda: "401" in terminal.get_status().last_error)
        assert terminal.select_offer().offer_id is None
    with TerminalClient(agent.url, token=(agent.directory / "token").read_text(), **options) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        assert terminal.select_offer().offer_id in OFFER_IDS


def test_sigterm_saves_the_state(create_agent):
    agent = create_agent().start_process()
    decision_id = agent.call_api("/v2/decisions", b"")[1]["decision_id"]
    assert agent.stop_process(signal.SIGTERM) == 0
    assert agent.start_process().record_outcome(decision_id) == "recorded"


def test_terminal_outlives_a_killed_agent_and_reports_later(create_agent):
    agent = create_agent().start_process()
    with TerminalClient(agent.url, timeout_s=PROCESS_TIMEOUT_S) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        agent.stop_process()
        decisions = [terminal.select_offer(["cheese"]) for _ in range(250)]
        for decision in decisions:
            terminal.record_outcome(decision.decision_id, True)
        assert {decision.offer_id for decision in decisions} == {"cheese"}
        # The first checkout is sent and withdrawn, unless a refresh has found the agent down before it.
        withdrawal_count = terminal._queue.get_batch(1)[0][0].decision_id.startswith("c")
        assert terminal.get_status().queued_report_count == 500 + withdrawal_count
        agent.start_process()
        wait_until(lambda: terminal.get_status().is_connected and not terminal.get_status().queued_report_count)
    assert {agent.record_outcome(decision.decision_id) for decision in decisions} == {"duplicate"}


def test_terminal_that_restarts_without_its_agent_keeps_its_ranking_and_reports(create_agent, tmp_path):
    agent, state_path = create_agent().start_process(), tmp_path / "terminal.sqlite3"
    with TerminalClient(agent.url, state_path=state_path) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        agent.stop_process()
        with pytest.raises(ConfigurationError, match="in use"):
            TerminalClient(agent.url, state_path=state_path)
    script = """
import sys, time
from fedbandit import TerminalClient
terminal = TerminalClient(sys.argv[1], state_path=sys.argv[2])
decision = terminal.select_offer(["cheese"])
terminal.record_outcome(decision.decision_id, True)
print(decision.decision_id, flush=True)
time.sleep(600)
"""
    with subprocess.Popen([sys.executable, "-c", script, agent.url, state_path], stdout=subprocess.PIPE) as process:
        try:
            decision_id = process.stdout.readline().decode().strip()
            journal_path = Path(f"{state_path}-journal")
            wait_until(lambda: state_path.read_bytes().count(decision_id.encode()) >= 2)
            wait_until(lambda: not any(journal_path.read_bytes()[:8]))  # SQLite commits by zeroing this header.
        finally:
            process.kill()
    with TerminalClient(agent.url, state_path=state_path) as terminal:
        assert terminal.get_status().queued_report_count == 2
        agent.start_process()
        wait_until(lambda: not terminal.get_status().queued_report_count)
    assert agent.record_outcome(decision_id) == "duplicate"


def test_terminal_decides_with_a_damaged_state_file(agent, tmp_path):
    state_path = tmp_path / "terminal.sqlite3"
    state_path.write_bytes(b"damaged" * 1_000)
    with TerminalClient(agent.url, state_path=state_path) as terminal:
        wait_until(lambda: terminal.select_offer().offer_id in OFFER_IDS)
        assert "move it away" in terminal.get_status().last_error
    assert state_path.read_bytes() == b"damaged" * 1_000


def test_terminal_stops_using_a_frozen_agent_after_one_timeout(create_agent):
    agent = create_agent().start_process()
    with TerminalClient(agent.url) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        agent.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: terminal.select_offer().decision_id.startswith("t"))
        assert not terminal.get_status().is_connected
        agent.process.send_signal(signal.SIGCONT)
        wait_until(lambda: terminal.get_status().is_connected)


def test_terminal_applies_the_blocklist_while_the_agent_is_down(create_agent, tmp_path):
    agent, state_path = create_agent().start_process(), tmp_path / "terminal.sqlite3"
    with TerminalClient(agent.url, state_path=state_path) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        agent.stop_process()
        assert terminal.select_offer(["cheese"]).offer_id == "cheese"
        (agent.directory / "state" / "blocklist.txt").write_text("cheese\n")
        wait_until(lambda: terminal.select_offer(["cheese"]).offer_id is None)
    with TerminalClient(agent.url, state_path=state_path) as terminal:
        assert [terminal.select_offer([each]).offer_id for each in ("bread", "cheese")] == ["bread", None]
    (tmp_path / "own.txt").write_text("bread\n")
    with TerminalClient(agent.url, state_path=state_path, blocklist_path=tmp_path / "own.txt") as terminal:
        assert terminal.select_offer(["bread"]).offer_id is None


def test_slow_connections_displace_no_terminal(create_agent):
    agent = create_agent().start_process()
    established = http.client.HTTPConnection("127.0.0.1", agent.port, timeout=PROCESS_TIMEOUT_S)
    with ExitStack() as stack:
        stack.callback(established.close)
        for _ in range(2):
            established.request("GET", "/v2/status")
            assert json.load(established.getresponse())["decision_count"] == 0
            for _ in range(MAX_CONNECTION_COUNT * 2 // 3):
                stack.enter_context(socket.create_connection(("127.0.0.1", agent.port))).sendall(b"GET /v2/sta")
        assert agent.call_api("/v2/status")[0] == 200
        established.request("GET", "/v2/status")
        assert established.getresponse().status == 200


def test_terminal_imports_neither_numpy_nor_opendp():
    script = "import sys; from fedbandit import TerminalClient; print(*sys.modules)"
    assert not {"numpy", "opendp"} & set(subprocess.check_output([sys.executable, "-c", script], text=True).split())


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_example(agent):
    decision = json.loads(subprocess.check_output(["node", EXAMPLE_PATH, agent.url]))
    assert agent.record_outcome(decision["decision_id"]) == "duplicate"


@pytest.mark.parametrize("unknown_id", ["\udcff", "x" * 2_000_000], ids=["not UTF-8", "too long"])
def test_terminal_reports_a_checkout_whatever_is_eligible(agent, unknown_id):
    """The coordinator sees the number of checkouts, so it must not depend on eligibility."""
    decision_count = agent.call_api("/v2/status")[1]["decision_count"]
    with TerminalClient(agent.url, timeout_s=PROCESS_TIMEOUT_S) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        assert terminal.select_offer(["bread", unknown_id]).offer_id == "bread"
    assert agent.call_api("/v2/status")[1]["decision_count"] == decision_count + 1


def test_receipts_and_coupon_codes_work_with_and_without_the_agent(create_agent, tmp_path):
    agent = create_agent().start_process()
    foreign_code = Coupon(compute_store_tag("other") + "0" * 10, False, 0).code
    decisions = agent.call_api("/v2/receipts", {"count": 2})[1]["decisions"]
    assert [agent.record_outcome(each["coupon_code"]) for each in decisions] == ["recorded"] * 2
    assert agent.call_api("/v2/receipts", {"count": 11})[0] == 400
    with TerminalClient(agent.url, timeout_s=PROCESS_TIMEOUT_S) as terminal:
        wait_until(lambda: terminal.get_status().is_connected)
        receipts = [terminal.select_offers(3)]
        agent.stop_process(signal.SIGTERM)
        receipts.append(terminal.select_offers(3))
        results = [terminal.record_outcome(each, True) for each in (foreign_code, "typo", receipts[1][0].coupon_code)]
        assert results == ["foreign", "unknown", None]
        agent.start_process()
        wait_until(lambda: not terminal.get_status().queued_report_count)
    assert [sorted(each.offer_id for each in receipt) for receipt in receipts] == [list(OFFER_IDS)] * 2
    codes = [each.coupon_code for receipt in receipts for each in receipt]
    (tmp_path / "settled.csv").write_text("\n".join(["coupon_code", foreign_code, *codes]))
    result = CliRunner().invoke(main, ["coupons", "import", str(tmp_path / "settled.csv"), "--agent", agent.url])
    assert "5 recorded, 1 already recorded, 0 unknown or expired, 1 of other stores" in result.stdout
    agent.stop_process(signal.SIGTERM)
    assert [each.coupon_code for each in read_kept_outcomes(agent.directory / "state")] == [foreign_code]
    agent.start_process()


def test_health_needs_no_token_and_metrics_do(create_agent):
    agent = create_agent().start_process("--token-file=token")
    headers = {"Authorization": f"Bearer {(agent.directory / 'token').read_text().strip()}"}
    assert (agent.call_api("/healthz")[0], agent.call_api("/metrics")[0]) == (200, 401)
    agent.call_api("/v2/decisions", b"", **headers)
    with closing(http.client.HTTPConnection("127.0.0.1", agent.port, timeout=PROCESS_TIMEOUT_S)) as connection:
        connection.request("HEAD", "/healthz")
        assert connection.getresponse().read() == b""
        connection.request("GET", "/metrics", headers=headers)
        families = text_string_to_metric_families(connection.getresponse().read().decode())
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert (values["fedbandit_store_checkouts_total"], values["fedbandit_store_view_age_seconds"]) == (1, math.inf)
    wait_until(lambda: agent.call_api("/v2/ranking", **headers)[1]["save_progress"]["written_count"])
    (agent.directory / "state" / "store.sqlite3").unlink()
    wait_until(lambda: agent.call_api("/v2/decisions", b"", **headers) and agent.call_api("/healthz")[0] == 503)


@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGINT"])
def test_signal_during_the_start_of_a_request_stops_the_agent(create_agent, signal_name):
    """`Thread.start` can turn a `KeyboardInterrupt` into a `RuntimeError`, which the server only logs."""
    script = f"""
import signal
from fedbandit.cli.main import main
from fedbandit.client.agent.server import AgentServer

def process_request(*arguments):
    try:
        signal.raise_signal(signal.{signal_name})
    finally:
        raise RuntimeError("release unlocked lock")

signal.signal(signal.SIGINT, signal.default_int_handler)
AgentServer.process_request = process_request
main()
"""
    agent = create_agent()
    command = [sys.executable, "-c", script, "agent", f"--port={agent.port}"]
    agent.process = subprocess.Popen(command, cwd=agent.directory, stdout=subprocess.PIPE)
    agent.process.stdout.readline()
    with socket.create_connection(("127.0.0.1", agent.port)):
        assert agent.process.wait(PROCESS_TIMEOUT_S) == 0


def test_agent_serves_and_stops_while_its_standard_error_blocks(create_agent):
    """It logs the blocklist's error after it has accepted its first connection, at the latest."""
    agent, (read_descriptor, write_descriptor) = create_agent(), os.pipe()
    (agent.directory / "state").mkdir()
    (agent.directory / "state" / "blocklist.txt").write_text("unknown")
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        agent.start_process(stderr=pipe)
        assert [agent.call_api("/v2/decisions", {})[0] for _ in range(2)] == [200, 200]
        assert agent.stop_process(signal.SIGTERM) == 0


def test_token_outlives_the_state_directory_and_can_be_replaced(create_agent):
    def restart_agent(deleted_path):
        assert agent.stop_process(signal.SIGTERM) == 0
        shutil.rmtree(deleted_path) if deleted_path.is_dir() else deleted_path.unlink()
        agent.start_process(host_option)

    def is_accepted(token):
        return agent.call_api("/v2/status", Authorization=f"Bearer {token.strip()}")[0] == 200

    host_option = "--host=127.1"  # It binds to loopback, but the agent takes it for a network's host name.
    agent = create_agent().start_process(host_option)
    token_path = agent.directory / "state" / "agent-token"
    token = token_path.read_text()
    assert is_accepted(token)
    restart_agent(token_path.parent)
    assert is_accepted(token)
    assert (agent.directory / "store.toml.agent-token").stat().st_mode & 0o077 == 0
    restart_agent(token_path)
    new_token = token_path.read_text()
    assert is_accepted(new_token)
    restart_agent(token_path.parent)
    assert is_accepted(new_token) and not is_accepted(token)


@pytest.mark.parametrize("is_write_failing", [False, True])
def test_token_outlives_a_start_that_does_not_restore_it(create_agent, is_write_failing):
    host_option = "--host=127.1"
    agent = create_agent().start_process(host_option)
    token_path = agent.directory / "state" / "agent-token"
    token = token_path.read_text()
    agent.stop_process()
    shutil.rmtree(token_path.parent)
    (temporary_path := token_path.with_name(".agent-token.tmp")).mkdir(parents=True)
    agent.start_process(host_option if is_write_failing else "--host=127.0.0.1")
    assert agent.call_api("/v2/status", Authorization=f"Bearer {token.strip()}")[0] == 200
    agent.stop_process(signal.SIGTERM)
    temporary_path.rmdir()
    agent.start_process(host_option)
    assert token_path.read_text() == token


def test_replaced_token_does_not_return_from_a_copy_that_could_not_be_written(create_agent):
    agent = create_agent().start_process("--host=127.1")
    token_path = agent.directory / "state" / "agent-token"
    token = token_path.read_text()
    agent.stop_process()
    token_path.unlink()
    (agent.directory / ".store.toml.agent-token.tmp").mkdir()
    agent.start_process("--host=127.1").stop_process()
    shutil.rmtree(token_path.parent)
    agent.start_process("--host=127.1")
    assert token_path.read_text() != token


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_example_keeps_its_state_and_obeys_the_blocklist(create_agent, tmp_path):
    def run_example(*arguments):
        return subprocess.run(["node", EXAMPLE_PATH, agent.url, *arguments], capture_output=True)

    agent, state_path = create_agent().start_process(), tmp_path / "terminal.json"
    assert run_example(state_path).returncode == 0
    agent.stop_process()
    (agent.directory / "state" / "blocklist.txt").write_text("apple\r\nbread\n")
    decision = json.loads(run_example(state_path).stdout)
    assert decision["offer_id"] == "cheese"
    (tmp_path / "own.txt").write_text("apple\n", encoding="utf-16")
    assert json.loads(run_example(state_path, tmp_path / "own.txt").stdout)["offer_id"] is None
    agent.start_process()
    assert run_example(state_path).returncode == 0
    assert agent.record_outcome(decision["decision_id"]) == "duplicate"


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_example_withdraws_a_checkout_that_timed_out(create_agent):
    agent = create_agent().start_process()
    script = f"""
import {{ Terminal }} from "{EXAMPLE_PATH.as_uri()}";
const terminal = new Terminal({{ url: "{agent.url}" }}), realFetch = fetch;
while (!terminal.isConnected) await terminal.synchronizeAgent();
globalThis.fetch = (url, options) => realFetch(url, {{ ...options, signal: null }}).then(() => Promise.reject());
await terminal.selectOffer("card");
globalThis.fetch = realFetch;
await terminal.close();
"""
    subprocess.run(["node", "--input-type=module", "--eval", script], check=True)
    agent.stop_process(signal.SIGTERM)
    events = [json.loads(line) for line in (agent.directory / "log").read_text().splitlines()]
    assert [each["event"] for each in events] == ["decision", "withdrawal", "decision"]
