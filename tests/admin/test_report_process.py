"""A large chain's reports run in a second process, which is never behind the core and whose failure costs only time."""

import contextlib
import gzip
import json
import signal

import psutil
import pytest

from fedbandit.admin.client import UnavailableError
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.coordinator.reporting.forwarding import REPORTER_NAME
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.refusals import RefusedError
from tests.admin.harness import Chain, run_load
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until


@contextlib.contextmanager
def run_chain_with_reporters(directory, replica_count):
    chain = Chain(directory, replica_count)
    for path in chain.deployment.replica_config_paths:
        path.write_text(f"min_report_process_size = 0\nmin_snapshot_interval_bytes = 20000\n{path.read_text()}")
    with chain.cluster:
        yield chain


def find_reporter(chain, index):
    def find_child():
        for child in psutil.Process(chain.cluster.get_pid(index)).children():
            with contextlib.suppress(psutil.Error):
                if REPORTER_NAME in child.cmdline():
                    return child

    return wait_until(find_child)


def read_value(chain, index):
    """Return the value of apples in one replica's report, or None if that is unavailable."""
    with contextlib.suppress(UnavailableError):
        content = chain.admin.send_to_replica(
            chain.admin.config.replica_urls[index], f"{schema.ESTIMATES_PATH}?segment="
        )
        return next(row["value"] for row in json.loads(content) if row["offer_id"] == "apple")


@pytest.mark.slow
def test_every_report_includes_the_last_acknowledged_change_under_load_and_faults(tmp_path):
    with run_chain_with_reporters(tmp_path / "chain", 3) as chain, run_load(chain):
        for value in range(2, 32):
            if value % 10 == 5:
                find_reporter(chain, value // 10).kill()
            if value == 20:
                chain.cluster.kill_replica(leader := chain.cluster.find_leader())
            chain.admin.submit_change(UpdateOffers(("apple",), value=value))
            if value == 20:
                chain.cluster.start_replica(leader)
            assert [wait_until(lambda index=index: read_value(chain, index)) for index in range(3)] == [value] * 3


def test_large_report_is_compressed_only_for_a_client_that_accepts_gzip(tmp_path):
    with run_chain_with_reporters(tmp_path / "chain", 1) as chain:
        chain.admin.submit_change(UpsertOffers(tuple(Offer(str(index), name="x" * 200) for index in range(1_500))))
        assert len(chain.admin.get_estimates()) == 2 * 1_502
        headers, client = {"Authorization": f"Bearer {chain.admin.config.token}"}, ReplicaClient(chain.deployment)
        plain, compressed = (
            client.send("GET", schema.ESTIMATES_PATH, None, headers | {"Accept-Encoding": codings})[1]
            for codings in ("gzip;q=0", "br, gzip")
        )
        assert len(json.loads(plain)) == len(json.loads(gzip.decompress(compressed))) == 2 * 1_502


def test_stopped_process_blocks_no_change_or_status_and_catches_up(tmp_path):
    with run_chain_with_reporters(tmp_path / "chain", 1) as chain:
        assert read_value(chain, 0) == 1
        with pytest.raises(RefusedError, match="campaign 9 is unknown"):
            chain.admin.export_records(schema.ESTIMATES_PATH, campaign="9")
        for kind, path in (("metrics", schema.METRICS_PATH), ("viewer", schema.DASHBOARD_PATH)):
            tokens = chain.run_command("token", kind).strip(), "wrong"
            requests = [("GET", path, None, {"Authorization": f"Bearer {token}"}) for token in tokens]
            assert [ReplicaClient(chain.deployment).send(*each)[0] for each in requests] == [200, 401]
        (reporter := find_reporter(chain, 0)).send_signal(signal.SIGSTOP)
        change_count = chain.admin.get_status().change_count
        chain.admin.submit_change(UpdateOffers(("apple",), value=7))
        with pytest.raises(UnavailableError):
            chain.admin.send_to_replica(chain.admin.config.replica_urls[0], schema.TOTALS_PATH, timeout_s=0.5)
        reporter.send_signal(signal.SIGCONT)
        assert (read_value(chain, 0), chain.admin.get_status().change_count) == (7, change_count + 1)
