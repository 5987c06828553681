"""The replica probe, over a fake link."""

import time

import msgspec
import pytest
from msgspec.structs import replace

from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.admin.health import ReplicaReport, is_degraded, probe_replicas
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.replica_status import REPLICA_PATH, GatewayLinks, ReplicaStatus
from fedbandit.server.routes import READY_PATH

STATUS = ReplicaStatus(
    name="replica-1", is_available=True, is_leader=False, detail="", epoch=1, position=9, certificate_expiry_s=0.0
)


class ReplayingReplicaClient(AdminClient):
    """The replica's state predates a rotation of the admin token, until a readiness probe makes it catch up."""

    def __init__(self, *, has_quorum, is_token_valid):
        privacy = PrivacyConfig(epsilon=1.0)
        options = {"token": "t", "ca_certificate": "", "upload_interval_s": 0, "privacy": privacy}
        super().__init__(AdminConfig(format_version=2, replica_urls=("https://replica.test",), **options))
        self.has_quorum, self.is_token_valid, self.has_caught_up = has_quorum, is_token_valid, False

    def send_to_replica(self, replica_url, path, body=None, timeout_s=None):
        if path == READY_PATH:
            if not self.has_quorum:
                raise UnavailableError("not ready: no quorum")
            self.has_caught_up = True
        if path == REPLICA_PATH and not (self.has_caught_up and self.is_token_valid):
            raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, "the token is missing or wrong"))
        return msgspec.json.encode(STATUS)


def test_replica_with_an_earlier_token_is_waiting_until_it_catches_up():
    (report,) = probe_replicas(ReplayingReplicaClient(has_quorum=False, is_token_valid=True))
    assert (report.is_running, report.is_available) == (True, False)
    assert report.error.startswith("not ready: no quorum")
    (report,) = probe_replicas(ReplayingReplicaClient(has_quorum=True, is_token_valid=True))
    assert report.status == STATUS


def test_replica_that_is_not_ready_still_reports_a_refused_token():
    (report,) = probe_replicas(ReplayingReplicaClient(has_quorum=False, is_token_valid=False))
    assert "the token is missing or wrong" in report.error


def test_current_replica_refuses_a_wrong_token():
    with pytest.raises(RefusedError):
        probe_replicas(ReplayingReplicaClient(has_quorum=True, is_token_valid=False))


@pytest.mark.parametrize(("names", "is_expected"), [("abc", False), ("a", True), ("ab", True), ("aab", True)])
def test_replica_that_no_url_reaches_counts_as_down(names, is_expected):
    reports = [ReplicaReport("", True, replace(STATUS, name=name, replica_count=3)) for name in names]
    assert is_degraded(reports) == is_expected


@pytest.mark.parametrize(("validity_s", "is_expected"), [(3_600, False), (-1, True)])
def test_gateway_with_an_expired_certificate_counts_as_down(validity_s, is_expected):
    gateway = GatewayLinks("west", "https://west.test", 1, certificate_expiry_s=time.time() + validity_s)
    assert is_degraded([ReplicaReport("", True, replace(STATUS, gateways=(gateway,)))]) == is_expected
