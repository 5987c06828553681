from pathlib import Path
from typing import NamedTuple

import pytest

from fedbandit.replication.certificates import create_authority, issue_server_certificate
from tests.client.harness import Coordinator, ManualClock, Store


class TlsFiles(NamedTuple):
    ca_path: Path
    certificate_path: Path
    key_path: Path


@pytest.fixture
def coordinator():
    return Coordinator(ManualClock())


@pytest.fixture
def store(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state")
    yield store
    store.client.close()


@pytest.fixture(scope="session")
def tls_files(tmp_path_factory):
    directory, authority = tmp_path_factory.mktemp("tls"), create_authority("test")
    files = TlsFiles(directory / "ca.pem", directory / "server.pem", directory / "server.key")
    files.ca_path.write_bytes(authority.certificate_pem)
    issue_server_certificate(authority, "server", ["127.0.0.1", "replica.test"]).save(*files[1:])
    return files
