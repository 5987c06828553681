"""Interrupted and overlapping commands leave the deployment directory consistent."""

import os
import re
import resource
import subprocess
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.admin import stores
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.enrolment import get_store_config_path
from fedbandit.admin.session import AdminSession
from fedbandit.aggregator.deployment import create_aggregator_deployment
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.store_config import read_store_config
from fedbandit.replication.certificates import read_bundle
from fedbandit.server.deployment import ClusterOptions
from fedbandit.server.http import hash_token
from fedbandit.server.local_cluster import FEDBANDIT_COMMAND
from tests.admin.harness import Chain, run_chain


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_chain(tmp_path_factory.mktemp("chain")) as chain:
        yield chain


@pytest.fixture
def stopped_chain(tmp_path):
    return Chain(tmp_path / "chain", 3)


def edit_replica_configs(chain, old_text, new_text):
    for path in chain.deployment.replica_config_paths:
        path.write_text(path.read_text().replace(old_text, new_text))


def test_replace_keeps_the_log_at_an_absolute_data_directory(stopped_chain):
    data_directory = stopped_chain.directory / "replica-1" / "data"
    edit_replica_configs(stopped_chain, '"data"', f'"{data_directory}"')
    expected_paths = set(data_directory.rglob("*"))
    stopped_chain.run_command("replicas", "replace", "replica-2")
    assert set(data_directory.rglob("*")) == expected_paths


def test_replace_keeps_the_key_at_a_shared_absolute_path(stopped_chain):
    key_path = stopped_chain.directory / "replica-1" / "peer.key"
    edit_replica_configs(stopped_chain, '"peer.key"', f'"{key_path}"')
    expected_key = key_path.read_bytes()
    assert "both have the key_path" in stopped_chain.run_command("replicas", "replace", "replica-2", exit_code=1)
    assert key_path.read_bytes() == expected_key


@pytest.mark.parametrize(
    "name", ["replica-2/.replica.toml.tmp", "replica-4/.server.key.tmp", "replica-5/.peer.key.tmp", ".admin.toml.tmp"]
)
def test_interrupted_replicas_add_is_repeatable(stopped_chain, name):
    arguments = ("replicas", "add", "--host", "127.0.0.4", "--host", "127.0.0.5")
    (stopped_chain.directory / name).mkdir(parents=True)  # Makes the write to this path fail.
    stopped_chain.run_command(*arguments, exit_code=1)
    (stopped_chain.directory / name).rmdir()
    stopped_chain.run_command(*arguments)
    assert "this one has 5" in stopped_chain.run_command(*arguments[:-1], "127.0.0.6", exit_code=1)
    stopped_chain.reload_replica_list()
    configs = stopped_chain.cluster.configs
    assert [len(config.replication.members) for config in configs] == [5] * 5
    assert stopped_chain.admin.config.replica_urls == tuple(config.url for config in configs)
    assert len(list(stopped_chain.directory.glob("replica-*/*.key"))) == 15


def test_repeated_token_rotation_changes_only_the_token(chain):
    path = chain.deployment.admin_config_path
    chain.write_file("admin.toml.pending", path.read_text().replace(chain.admin.config.token, "0" * 48))
    chain.run_command("certificates", "rotate-authority")
    expected = replace(chain.admin.config, token="0" * 48)
    chain.run_command("token", "rotate")
    assert chain.admin.config == expected


def test_edited_privacy_mode_stays_until_set_privacy(tmp_path):
    def get_key():
        return read_store_config(path).privacy.aggregator_key

    key = create_aggregator_deployment(tmp_path / "aggregator", ClusterOptions(replica_count=1)).link.public_key
    with run_chain(tmp_path / "chain") as chain:
        path = chain.get_store_path("001")
        chain.run_command("aggregator", "connect", tmp_path / "aggregator" / "link.toml")
        path.write_text(path.read_text().replace("[privacy]\n", f'[privacy]\naggregator_key = "{key}"\n'))
        chain.run_command("stores", "set-privacy", "local")
        assert get_key() is None
        for _ in range(2):
            chain.run_command("stores", "set-privacy", "distributed")
            assert get_key() == key
            path.write_text(re.sub(r"aggregator_key = .*\n", "", path.read_text()))
            chain.run_command("stores", "write-configs")
            assert get_key() is None


def test_write_configs_keeps_a_token_that_was_rotated_after_its_start(chain):
    session = AdminSession(chain.deployment.admin_config_path)
    records = session.client.get_stores()
    chain.run_command("stores", "rotate-token", "002")
    stores.write_configs(session, records)
    token = read_store_config(chain.get_store_path("002")).token
    assert hash_token(token).hex() == chain.admin.get_store("002").token_hash


def test_failed_write_leaves_no_truncated_store_file(chain):
    path = chain.get_store_path("003")
    path.unlink()
    result = subprocess.run(
        [*FEDBANDIT_COMMAND, "stores", "write-configs", "003", "--config", chain.directory],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100)),
        env=os.environ | {"PYTHONDONTWRITEBYTECODE": "1"},
        capture_output=True,
        check=False,
    )
    assert b"File too large" in result.stderr
    chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n003,rural\n"))
    assert len(read_store_config(path).catalogue.offers) == 2


def test_store_with_a_long_encoded_id_gets_its_files(chain, tmp_path):
    store_id = "\u0915\u093e" * 32
    stores_path = chain.write_file("stores.csv", f"id,segment\n{store_id},city\n")
    chain.run_command("stores", "import", stores_path)
    with chain.open_store(store_id) as store:
        codes_path = chain.write_file("codes.csv", f"coupon_code\n{store.select_offer().coupon_code}\n")
    chain.run_command("coupons", "split", codes_path, "--stores", stores_path, "--output", tmp_path)
    assert len(list(tmp_path.glob("store-*.csv"))) == 1


@given(prefix_length=st.integers(0, 60), suffixes=st.sets(st.text("a./+\u093e\U0001f600", min_size=1, max_size=4)))
def test_store_directory_names_are_distinct_and_fit(prefix_length, suffixes):
    names = {get_store_config_path(Path(), "\u093e" * prefix_length + suffix).parent.name for suffix in suffixes}
    assert len(names) == len(suffixes)
    assert all(len(name.encode()) <= 255 for name in names)


@pytest.mark.parametrize("action", ["renew", "rotate-authority"])
def test_aggregator_gets_new_certificates(stopped_chain, tmp_path, action):
    directory = tmp_path / "aggregator"
    link = create_aggregator_deployment(directory, ClusterOptions(replica_count=1)).link
    previous = read_bundle(directory / "replica-1" / "server.crt")[0]
    stopped_chain.run_command("certificates", action, "--config", directory)
    current = read_bundle(directory / "replica-1" / "server.crt")[0]
    assert current != previous
    current.verify_directly_issued_by(read_bundle(directory / "ca.crt")[0])
    expected_link = replace(link, ca_certificate=(directory / "ca.crt").read_text())
    assert load_toml(directory / "link.toml", AggregatorLink) == expected_link


def test_privacy_mode_of_a_revoked_store_applies_to_its_next_token(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        directory, key = DeploymentDirectory(chain.deployment.admin_config_path), "09" * 32
        directory.update_admin_config(privacy=replace(chain.admin.config.privacy, aggregator_key=key))
        chain.get_store_path("002").unlink()
        for store_id in ("001", "002"):
            chain.run_command("stores", "revoke-token", store_id)
        chain.run_command("stores", "set-privacy", "distributed")
        for store_id in ("001", "002"):
            chain.run_command("stores", "rotate-token", store_id)
            assert read_store_config(chain.get_store_path(store_id)).privacy.aggregator_key == key


def test_host_with_a_zone_is_refused(stopped_chain, tmp_path):
    for arguments in (("init", tmp_path / "other"), ("replicas", "replace", "replica-2")):
        assert "has a zone" in stopped_chain.run_command(*arguments, "--host", "::1%lo", exit_code=1)


def test_forced_start_of_an_aggregator_names_the_cause(stopped_chain, tmp_path):
    (path,) = create_aggregator_deployment(tmp_path / "other", ClusterOptions(replica_count=1)).replica_config_paths
    arguments = ("replicas", "force-start", path, "--changes", stopped_chain.write_file("empty.sqlite", ""))
    assert "belongs to an aggregator" in stopped_chain.run_command(*arguments, exit_code=1)


@pytest.mark.parametrize(
    "address, host, expected_address",
    [
        ("::", "new.test", "::"),
        ("0.0.0.0", "127.0.0.4", "0.0.0.0"),
        ("::", "127.0.0.4", "127.0.0.4"),
        ("127.0.0.9", "127.0.0.4", "127.0.0.4"),
    ],
)
def test_moved_replica_keeps_a_wildcard_listen_address(stopped_chain, address, host, expected_address):
    edit_replica_configs(stopped_chain, 'listen_address = "127.0.0.1"', f'listen_address = "{address}"')
    edit_replica_configs(stopped_chain, "[replication]\n", f'[replication]\nlisten_host = "{address}"\n')
    stopped_chain.run_command("replicas", "replace", "replica-2", "--host", host)
    stopped_chain.reload_replica_list()
    config = stopped_chain.cluster.configs[1]
    assert config.listen_address == config.replication.effective_listen_host == expected_address
