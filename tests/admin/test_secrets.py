"""No secret reaches a command line, or a reader who is no admin."""

import psutil
import pytest
from msgspec.structs import replace

from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.routes import PERMISSIONS
from fedbandit.coordinator.reporting.forwarding import REPORTER_NAME
from fedbandit.protocol.errors import FedbanditError
from fedbandit.server.http import hash_token
from tests.admin.harness import Chain
from tests.console.harness import create_user
from tests.waiting import wait_until


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    chain = Chain(tmp_path_factory.mktemp("secrets") / "chain", 1)
    path = chain.cluster.config_paths[0]
    path.write_text(f"min_report_process_size = 0\n{path.read_text()}")
    with chain.cluster:
        yield chain


def test_no_command_line_has_the_settings_of_a_replica(chain):
    def read_command_lines():
        processes = psutil.Process(chain.cluster.get_pid(0)).children(recursive=True)
        text = " ".join(word for each in processes for word in each.as_dict(["cmdline"], ())["cmdline"])
        return REPORTER_NAME in text and text

    assert chain.cluster.configs[0].replication.cluster_id not in wait_until(read_command_lines)


@pytest.mark.parametrize("role", ["viewer", "editor"])
def test_only_an_admin_reads_the_hashes_of_tokens(chain, role):
    client = AdminClient(replace(chain.admin.config, token=create_user(chain, role, role)))
    token_hash = hash_token(chain.deployment.store_configs["001"].token).hex()
    contents = {}
    for path in (path for method, path in PERMISSIONS if method == "GET"):
        try:
            contents[path] = client.send_to_replica(client.config.replica_urls[0], path).decode()
        except FedbanditError:
            assert path not in (schema.STORES_PATH, schema.DASHBOARD_STORES_EXPORT_PATH)
    assert [path for path, content in contents.items() if token_hash in content] == []
    assert client.get_store("001").token_hash is not None
    assert chain.admin.get_store("001").token_hash == token_hash
