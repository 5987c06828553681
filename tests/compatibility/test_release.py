"""The current code opens, whole, everything that releases 0.1.0 to 0.4.0 stored."""

import json
import threading

import msgspec
import numpy as np
import pytest

from fedbandit import TerminalClient
from fedbandit.client.agent.server import AgentServer
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW_DTYPE
from fedbandit.coordinator.state.gateways import ADDRESSES_PATH
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.server.deployment import find_free_ports
from tests.admin.harness import wait_for_sync
from tests.waiting import wait_until

CHAIN_STATUS_KEYS = ("merged_count", "pending_count", "offer_count", "catalogue_revision")
STORE_STATUS_KEYS = (
    "store_id",
    "view_version",
    "lifetime_cost",
    "period_limit",
    "pending_sequence",
    "acknowledged_sequence",
    "decision_count",
    "shared_decision_count",
    "storage_error",
)


def check_values(actual, expected, keys=None):
    """Compare as JSON. A later release may add keys."""

    def remove_new_keys(value, released):
        if isinstance(value, dict) and isinstance(released, dict):
            return {key: remove_new_keys(value[key], released[key]) for key in released.keys() & value.keys()}
        if isinstance(value, list) and isinstance(released, list) and len(value) == len(released):
            return list(map(remove_new_keys, value, released))
        return value

    expected = expected if keys is None else {key: expected[key] for key in keys}
    assert remove_new_keys(json.loads(msgspec.json.encode(actual)), expected) == expected


def check_backup_evidence(path, expected):
    rows = np.frombuffer(bytes(decode_state(decode_backup(path.read_bytes(), path)[1]).evidence), EVIDENCE_ROW_DTYPE)
    if "slot_id" not in expected:  # 0.1.0 lacks these columns.
        assert set(rows[["keyless_share", "wait_s", "slot_id"]].tolist()) == {(1, 0, 0)}
    assert {name: rows[name].tolist() for name in expected} == expected


def check_chain(chain, expected):
    check_values(chain.admin.get_status(), expected["status"], CHAIN_STATUS_KEYS)
    check_values(chain.admin.get_catalogue(), expected["catalogue"])
    check_values(chain.admin.get_totals().totals, expected["totals"])
    for record, released in zip(chain.admin.get_stores(), expected["stores"], strict=True):
        check_values(record, released, released.keys() - {"last_contact_s", "has_current_catalogue"})
    if "caps" in expected:
        check_values(chain.admin.get_caps().offers, expected["caps"]["offers"])
        check_values(chain.admin.get_users(), expected["users"])
        check_values(chain.admin.get_changes()[: len(expected["changes"])], expected["changes"])
        check_values(json.loads(chain.admin.send_request(ADDRESSES_PATH)), expected["addresses"])
    chain.run_command("backup", "create", chain.directory / "new.backup")
    check_backup_evidence(chain.directory / "new.backup", expected["evidence"])


def count_increments(chain):
    return sum(row.increment_count for row in chain.admin.get_totals().totals)


def deliver_increments(chain):
    """Check that the increments of two stores, the pending ones included, end up merged once."""
    chain.run_command("offers", "add", "new", "--name", "New", "--value", "1")  # Cohorts close sooner at a launch.
    with chain.run_aggregator(), chain.open_store("001") as first, chain.open_store("002") as second:
        for store_id, store in {"001": first, "002": second}.items():
            sequence = chain.expected["stores"][store_id]["status"]["pending_sequence"]
            wait_for_sync(store, lambda status, expected=sequence: status.acknowledged_sequence == expected)
            assert chain.admin.get_store(store_id).merged_count == sequence


def test_replicas_serve_the_released_state_and_merge_pending_increments(released_chain):
    chain, expected = released_chain, released_chain.expected["final"]
    with chain.cluster:
        check_chain(chain, expected)
        assert chain.admin.get_store("001").last_contact_s is not None
        assert chain.admin.get_estimates()  # The released models may still be the published ones.
        assert b"Apple" in chain.admin.send_request("/dashboard")
        deliver_increments(chain)
        assert count_increments(chain) == expected["status"]["merged_count"] + 2

        time_s = chain.admin.get_status().time_s
        chain.run_command("stores", "include", "001")
        wait_until(lambda: chain.admin.get_status().estimates_time_s >= time_s)
        (apple,) = [row for row in chain.admin.get_estimates("city") if row.offer_id == "apple"]
        assert apple.rate == pytest.approx(0.25, abs=0.1)

        chain.restart_replicas(range(len(chain.cluster.configs)))
        assert count_increments(chain) == expected["status"]["merged_count"] + 2


def test_forced_start_reads_the_released_log(released_chain):
    chain = released_chain
    changes_path = chain.directory / "changes.sqlite"
    chain.run_command("replicas", "force-start", chain.cluster.config_paths[0], "--changes", changes_path)
    expected = chain.expected["final"]
    for record in expected["stores"]:
        record.pop("is_unconfirmed", None)
    with chain.cluster:
        check_chain(chain, expected)
        for record in chain.admin.get_stores():  # A new epoch cannot know that a store has never run.
            assert record.is_unconfirmed == (record.last_contact_s is None and not record.granted_sequence)


def test_restore_repeats_the_released_changes_and_stores_resend(released_chain):
    chain, early, final = released_chain, released_chain.expected["early"], released_chain.expected["final"]
    arguments = (chain.cluster.config_paths[0], "--changes", chain.directory / "changes.sqlite")
    numbers = ",".join(map(str, range(1, 20)))
    chain.run_command("backup", "restore", chain.directory / "early.backup", *arguments, "--applied-changes", numbers)
    with chain.cluster:
        check_values(chain.admin.get_totals().totals, early["totals"])
        check_values(chain.admin.get_catalogue(), final["catalogue"])
        for record, released in zip(chain.admin.get_stores(), final["stores"], strict=True):
            check_values(record, released, ("store_id", "segment", "token_hash", "is_excluded", "period_limit"))
        deliver_increments(chain)

        token_line = chain.get_store_path("005").read_text().splitlines()[1]
        chain.get_store_path("005").unlink()
        chain.run_command("stores", "write-configs", "005")
        assert token_line.startswith("token = ") and token_line in chain.get_store_path("005").read_text()


@pytest.mark.parametrize("name", ["early", "final"])
def test_backup_keeps_its_evidence(released_files, name):
    check_backup_evidence(released_files.directory / f"{name}.backup", released_files.expected[name]["evidence"])


@pytest.mark.parametrize("store_id", ["001", "002", "003"])
def test_store_keeps_its_state(released_files, release_version, store_id):
    chain, expected = released_files, released_files.expected["stores"][store_id]
    for _ in range(2):  # The second time opens what the current code saved.
        audit = json.loads(chain.run_command("audit", chain.get_store_path(store_id), "--json", "-"))
        check_values(audit, expected["audit"], ("store_id", "lifetime_cost", "period_limit", "releases"))
        with chain.open_store(store_id, start_thread=False) as store:
            check_values(store.get_status(), expected["status"], STORE_STATUS_KEYS)
            # 0.1.0 cannot show that no copy has sent its shared decisions, so only the local learner keeps them.
            unreleased_count = 0 if release_version == "0.1.0" else expected["status"]["unreleased_decision_count"]
            assert store.get_status().unreleased_decision_count == unreleased_count
            ranking = [offer.offer_id for offer in store.get_ranking()]
            assert sorted(ranking) == sorted(expected["ranking"])
            if store_id != "003":  # These two have one view, so only their own evidence tells them apart.
                assert ranking[0] == {"001": "bread", "002": "donut"}[store_id]
    with chain.open_store(store_id, start_thread=False) as store:
        assert store.record_outcome(expected["recorded_decision_id"], False) == "duplicate"
        assert [store.record_outcome(each, True) for each in expected["open_decision_ids"]] == ["recorded"] * 3
        assert store.select_offer().decision_id not in expected["open_decision_ids"]


def test_terminal_keeps_its_ranking_and_queue(released_files):
    chain, expected = released_files, released_files.expected["terminal"]
    port, state_path = find_free_ports(1), chain.directory / "terminal.sqlite3"
    with TerminalClient(f"http://127.0.0.1:{port}", state_path=state_path) as terminal:
        assert terminal.get_status().queued_report_count == expected["queued_report_count"]
        assert terminal.select_offer().offer_id == expected["decisions"][0]["offer_id"]
    log_path = chain.directory / "decisions.log"
    with (
        chain.open_store("001", start_thread=False, decision_log_path=log_path) as store,
        AgentServer(store, "127.0.0.1", port, None, None) as server,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with TerminalClient(server.url, state_path=state_path) as terminal:
            wait_until(lambda: terminal.get_status().queued_report_count == 0)
        server.shutdown()
    assert sum(json.loads(line).get("redeemed") is True for line in log_path.read_text().splitlines()) == 1
