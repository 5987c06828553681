"""`fedbandit demo` and `fedbandit fleet` as real processes."""

import contextlib
import dataclasses
import json
import os
import re
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest

from fedbandit.server.deployment import find_free_ports
from fedbandit.simulation.retail_chains import RetailChain, generate_retail_chain
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import Caps, load_workload, save_workload
from tests.waiting import wait_for_processes, wait_until

FEDBANDIT = [sys.executable, "-m", "fedbandit"]
CAMPAIGN_DURATION_S = 20_000
REAL_DURATIONS_S = (40, 50, 80, 100, 125)


@pytest.fixture
def start_command(tmp_path, tmp_path_factory):
    processes = []
    environment = os.environ | {"TMPDIR": str(tmp_path_factory.mktemp("t"))}

    def start(*arguments):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "start_new_session": True}
        processes.append(subprocess.Popen([*FEDBANDIT, *map(str, arguments)], cwd=tmp_path, env=environment, **options))
        return processes[-1]

    start.temporary_directory, start.environment = environment["TMPDIR"], environment
    yield start
    for process in processes:
        process.terminate()
        process.communicate()


def read_until(process, pattern):
    lines = []
    for line in process.stdout:
        lines.append(line)
        if match := re.search(pattern, line):
            return match
    pytest.fail(f"the output ended without {pattern!r}:\n{''.join(lines)}")


def wait_for_exit(process):
    output = process.stdout.read()
    return process.wait(), output


def generate_small_workload():
    """With few offers, high rates and one segment, sharing pays even for 40 stores."""
    workload = generate_workload("similar-stores", store_count=40)
    offer_arrays = {name: getattr(workload, name)[:12] for name in vars(workload) if name.startswith("offer_")}
    rates = (5 * workload.redemption_rate[..., :12]).clip(max=0.9)
    return dataclasses.replace(workload, segment=0 * workload.segment, redemption_rate=rates, **offer_arrays)


def run_demo_and_check_promises(start_command, tmp_path, duration_s):
    """Return the number of acknowledged increments."""
    workload_path = tmp_path / "<b>&.npz"
    save_workload(generate_small_workload(), workload_path)
    options = ("--workload", workload_path, "--duration", duration_s, "--time-scale", CAMPAIGN_DURATION_S / duration_s)
    exit_code, output = wait_for_exit(start_command("demo", "--replicas", 3, *options, "--json", "result.json"))
    assert exit_code == 0, output
    result = json.loads((tmp_path / "result.json").read_text())
    assert (result["store_process_count"], result["replica_count"], result["violation_count"]) == (40, 3, 0)
    assert result["merged_count"] == result["acknowledged_count"]
    assert result["offline_decision_count"] > 0
    assert set(result["learners"]) == {"federated", "centralized", "local-only"}
    best_values = [each["regret_per_store"] / each["value_lost_percent"] for each in result["learners"].values()]
    assert best_values == pytest.approx([best_values[0]] * 3)  # Otherwise the two figures can name opposite winners.
    report = (tmp_path / "report.html").read_text()
    assert "&lt;b&gt;&amp;.npz" in report
    assert not re.search("<b>|<script|src=|href=", report)
    assert os.listdir(start_command.temporary_directory) == []
    return result["acknowledged_count"]


@pytest.mark.slow
def test_demo_on_three_replicas_keeps_every_promise(start_command, tmp_path):
    """Every run must keep every promise, and one must upload.

    Stores upload at random, about five times per run, and never if the cores cannot keep up with the clock. A run
    without an upload is therefore followed by one with a slower clock.
    """
    assert any(run_demo_and_check_promises(start_command, tmp_path, duration_s) for duration_s in REAL_DURATIONS_S)


PLANTED_OVERRUN = """
from fedbandit.client.quotas.balances import QuotaBalances
from fedbandit.learning.store.learner import StoreLearner

QuotaBalances.use_private_print = QuotaBalances.has_private_print = lambda *arguments: True
StoreLearner.set_quotas = lambda *arguments: None
"""
"""A `sitecustomize` module with which stores ignore their quotas."""


@pytest.mark.slow
@pytest.mark.parametrize("has_planted_bug", [False, True])
def test_demo_audits_the_caps_of_a_flyer(has_planted_bug, start_command, tmp_path):
    chain = RetailChain(7, 8, (30_000.0, 60_000.0), 6, 0, has_contexts=True, cap_counts=(2, 1), cap_shares=(0.1, 0.2))
    save_workload(generate_retail_chain(chain, 0), tmp_path / "flyer.npz")
    if has_planted_bug:
        (tmp_path / "sitecustomize.py").write_text(PLANTED_OVERRUN)
        start_command.environment["PYTHONPATH"] = str(tmp_path)
    options = ("--workload", "flyer.npz", "--duration", 20, "--json", "result.json")
    exit_code, output = wait_for_exit(start_command("demo", "--replicas", 1, *options))
    assert exit_code == has_planted_bug, output
    result = json.loads((tmp_path / "result.json").read_text())
    statuses = {check["promise"]: check["status"] for check in result["checks"]}
    assert (statuses["Caps"], statuses["Bill"]) == ("failed" if has_planted_bug else "passed", "passed")
    deliveries = {name: figures["max_print_delivery"] for name, figures in result["learners"].items()}
    assert (deliveries.pop("federated") > 1) == has_planted_bug
    assert all(0.9 < delivery <= 1 for delivery in deliveries.values())


PLANTED_UNUSED_QUOTA = """
from fedbandit.client.quotas.balances import QuotaBalances

QuotaBalances.has_private_print = lambda *arguments: False
"""


@pytest.mark.slow
@pytest.mark.parametrize("has_planted_bug", [False, True])
def test_demo_excuses_a_checkout_without_an_offer_only_if_it_was_out_of_quota(has_planted_bug, start_command, tmp_path):
    """Every offer has a cap, and together they cover less than a fifth of the checkouts."""
    workload = generate_retail_chain(RetailChain(3, 2, (10_000.0, 20_000.0), 3, 0), 0)
    caps = Caps(np.array([900.0, 1_500.0, np.inf]), np.array([np.inf, np.inf, 100.0]))
    save_workload(dataclasses.replace(workload, caps=caps), tmp_path / "flyer.npz")
    if has_planted_bug:
        (tmp_path / "sitecustomize.py").write_text(PLANTED_UNUSED_QUOTA)
        start_command.environment["PYTHONPATH"] = str(tmp_path)
    options = ("--workload", "flyer.npz", "--duration", 20, "--json", "result.json")
    exit_code, output = wait_for_exit(start_command("demo", "--replicas", 1, *options))
    assert (exit_code, "checkouts got an offer" in output) == (has_planted_bug, has_planted_bug), output


@pytest.mark.slow
def test_fleet_splits_over_launchers_that_hold_the_token(start_command, tmp_path):
    options = ("--stores", 5, "--duration", 3, "--outage", 0, 50, "--keyed-share", 1, "--redemption-delay", 5)
    demo = start_command(
        "demo", "--replicas", 1, "--machines", 2, *options, "--save-workload", "w.npz", "--json", "out.json"
    )
    secret, fingerprint, host, port = read_until(demo, r"=(\w+)\.(\w+) fedbandit fleet (\S+) (\d+)").groups()
    for token, expected in [
        (f"{secret[::-1]}.{fingerprint}", "closed the connection"),
        (f"{secret}.{fingerprint[::-1]}", "does not match the join token"),
        (secret, "malformed"),
    ]:
        exit_code, output = wait_for_exit(start_command("fleet", host, port, "--join-token", token))
        assert exit_code == 1
        assert expected in output
    launchers = [start_command("fleet", host, port, "--join-token", f"{secret}.{fingerprint}") for _ in range(2)]
    exit_code, output = wait_for_exit(demo)
    assert exit_code == 0, output
    assert sorted(wait_for_exit(launcher)[1][:5] for launcher in launchers) == ["Ran 2", "Ran 3"]
    result = json.loads((tmp_path / "out.json").read_text())
    assert result["store_process_count"] == 5
    assert result["conditions"] == {"seed": 0, "keyed_share": 1, "redemption_delay_s": 5}
    assert load_workload(tmp_path / "w.npz").outages.tolist() == [[0, 0, result["campaign_duration_s"] / 2]]


@pytest.mark.parametrize(
    ("target", "signal_number"),
    [
        ("group", signal.SIGINT),
        ("group", signal.SIGQUIT),
        ("demo", signal.SIGTERM),
        ("demo", signal.SIGKILL),
        ("launcher", signal.SIGKILL),
    ],
)
def test_no_process_outlives_an_interrupted_demo(start_command, target, signal_number):
    demo = start_command("demo", "--replicas", 1, "--stores", 4, "--real-time", "--duration", 40)
    read_until(demo, "lose their link")
    descendants = psutil.Process(demo.pid).children(recursive=True)
    (launcher,) = [
        child for child in psutil.Process(demo.pid).children() if "fleet" in child.as_dict(["cmdline"], "")["cmdline"]
    ]
    assert len(launcher.children()) == 4
    os.kill({"group": -demo.pid, "demo": demo.pid, "launcher": launcher.pid}[target], signal_number)
    exit_code, output = wait_for_exit(demo)
    assert exit_code != 0
    assert "Traceback" not in output
    wait_for_processes(descendants)
    if signal_number != signal.SIGKILL:
        assert os.listdir(start_command.temporary_directory) == []


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--stores", 1_000_000], "too small for 1,000,000 store processes"),
        (["--workload", "missing.npz"], "cannot read workload missing.npz"),
        (["--duration", "nan"], "must be numbers"),
        (["--keyed-share", "nan"], "must be numbers"),
        (["--outage", 30, 5], "expected START < END < 100"),
        (["--real-time", "--time-scale", 5], "exclude each other"),
        (["--json", "missing/result.json"], "cannot write missing/result.json"),
        (["--stores", 2, "--machines", 3], "exceeds the 2 stores"),
    ],
)
def test_bad_input_is_refused_before_anything_starts(start_command, tmp_path, arguments, expected):
    exit_code, output = wait_for_exit(start_command("demo", *arguments))
    assert exit_code == 1
    assert expected in output
    assert os.listdir(tmp_path) == os.listdir(start_command.temporary_directory) == []


def test_aggregator_listens_within_the_requested_ports(start_command):
    port = find_free_ports(7)
    options = ("--replicas", 1, "--stores", 2, "--real-time", "--duration", 40, "--privacy", "distributed")
    demo = start_command("demo", *options, "--port", port)
    read_until(demo, "lose their link")
    children = psutil.Process(demo.pid).children(recursive=True)
    ports = {each.laddr.port for child in children for each in child.net_connections() if each.status == "LISTEN"}
    assert ports == {port + 1, port + 3, port + 4, port + 6}  # Each replica's HTTPS port and control port.


@pytest.mark.slow
def test_stores_connect_only_to_the_gateway_and_keep_the_promises(start_command):
    port = find_free_ports(37)
    demo = start_command("demo", "--replicas", 1, "--gateways", 1, "--stores", 2, "--duration", 15, "--port", port)
    used_ports = set()

    def record_used_ports():
        for process in psutil.Process(demo.pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if "fleet" in process.cmdline():
                    used_ports.update(each.raddr.port for each in process.net_connections() if each.raddr)
        return port + 31 in used_ports or demo.poll() is not None

    read_until(demo, "lose their link")
    wait_until(record_used_ports)
    assert used_ports - {port} == {port + 31}
    exit_code, output = wait_for_exit(demo)
    assert exit_code == 0, output
