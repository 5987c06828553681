"""The lower bound of a print cap, with small quotas, on agents that are killed."""

import contextlib
import json
import subprocess
import sys
import time
import urllib.request
from collections import Counter

import pytest

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.deployment import find_free_ports
from tests.admin.harness import run_chain
from tests.waiting import wait_until

QUOTAS = {"eight": 8, "fifteen": 15, "thirty": 30}
LATER_ID, LATER_QUOTA = "later", 8
CRASH_COUNT = 2


def request_json(port, path, body=None):
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body and json.dumps(body).encode())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return json.load(response)


@pytest.mark.slow
def test_crash_forfeits_at_most_an_eighth_of_a_small_quota_and_nothing_before_the_start(tmp_path):
    @contextlib.contextmanager
    def run_agent():
        command = [sys.executable, "-m", "fedbandit", "agent", f"--port={port}"]
        with subprocess.Popen(command, cwd=chain.get_store_path("001").parent, stdout=subprocess.PIPE) as agent:
            try:
                agent.stdout.readline()
                yield
            finally:
                agent.kill()

    def serve_checkouts(min_counts):
        """Return whether each offer has its count. An offer that has it gets no checkout."""
        for offer_id, min_count in min_counts.items():
            if counts[offer_id] < min_count:
                counts[request_json(port, "/v2/decisions", {"eligible_offer_ids": [offer_id]})["offer_id"]] += 1
        return all(counts[offer_id] >= min_count for offer_id, min_count in min_counts.items())

    counts, port = Counter(), find_free_ports(1)
    with run_chain(tmp_path / "chain", stores={"001": "city"}) as chain:
        offers = [Offer(offer_id, print_cap=quota) for offer_id, quota in QUOTAS.items()]
        chain.admin.submit_change(
            UpsertOffers((*offers, Offer(LATER_ID, print_cap=LATER_QUOTA, start_s=time.time() + 86_400)))
        )
        for crash_number in range(1, CRASH_COUNT + 1):
            with run_agent():
                wait_until(lambda count=crash_number: serve_checkouts(dict.fromkeys(QUOTAS, 2 * count)))
                assert all(each.granted_print_count == each.print_cap for each in chain.admin.get_caps().offers)
        chain.admin.submit_change(UpsertOffers((Offer(LATER_ID, print_cap=LATER_QUOTA),)))
        expected = {key: quota - CRASH_COUNT * (quota // 8) for key, quota in QUOTAS.items()} | {LATER_ID: LATER_QUOTA}
        with run_agent():
            wait_until(lambda: serve_checkouts(expected))
            for _ in range(40):
                serve_checkouts(dict.fromkeys(expected, 100))
                time.sleep(0.1)
    assert all(counts[offer_id] <= cap for offer_id, cap in (QUOTAS | {LATER_ID: LATER_QUOTA}).items())
