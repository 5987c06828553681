from datetime import UTC, datetime, timedelta

import pytest

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.replication import certificates


def test_certificate_expires_with_its_authority_and_not_with_a_predecessor(tmp_path, monkeypatch):
    successor = certificates.create_authority("test")
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY", timedelta(days=5))
    predecessor = certificates.create_authority("test")
    certificates.write_bundle(tmp_path / "ca", [predecessor.certificate, successor.certificate])
    for authority, expected_days in [(predecessor, 5), (successor, certificates.CERTIFICATE_VALIDITY.days)]:
        credential = certificates.issue_server_certificate(authority, "a", ["a.test"])
        credential.save(tmp_path / "certificate", tmp_path / "key")
        validity = certificates.read_validity(tmp_path / "certificate", tmp_path / "ca")
        assert validity.end == credential.certificate.not_valid_after_utc
        assert abs(validity.end - datetime.now(UTC) - timedelta(days=expected_days)) < timedelta(hours=1)
        assert validity.start.year == 1970


def test_validity_ends_with_an_authority_that_the_certificate_outlives(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY", timedelta(days=-1))
    monkeypatch.setattr(certificates, "compute_certificate_expiry", lambda _: datetime(2100, 1, 1, tzinfo=UTC))
    authority = certificates.create_authority("test")
    certificates.write_bundle(tmp_path / "ca", [authority.certificate])
    certificates.issue_peer_certificate(authority, "a", ["a.test"]).save(tmp_path / "certificate", tmp_path / "key")
    validity = certificates.read_validity(tmp_path / "certificate", tmp_path / "ca")
    assert validity.end == authority.certificate.not_valid_after_utc
    with pytest.raises(ConfigurationError, match="this host's clock reads"):
        validity.check_clock()
