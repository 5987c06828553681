"""The rules on etcd's version. A wrapper script reports other versions than the installed one."""

from contextlib import nullcontext

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.replication.etcd.versions import EtcdVersion, read_etcd_version, validate_upgrade
from fedbandit.replication.etcd.wal import read_raft_state
from tests.replication.cluster import write_etcd_wrapper

DOWNGRADE_ERROR = '{"level":"fatal","msg":"invalid downgrade; server version is lower than determined cluster version"}'


def write_version(directory, version, start_command=":"):
    return write_etcd_wrapper(directory, f'[ "$1" ] && exec echo "etcd Version: {version}"; {start_command}')


def parse_version(text):
    return EtcdVersion.parse(f"etcd Version: {text}")


def test_only_supported_versions_are_accepted_and_a_replaced_executable_is_read_again(tmp_path):
    for version in ("3.4.16", "3.4.30", "3.5.16", "3.5.30"):
        assert str(read_etcd_version(write_version(tmp_path, version))) == version
    for version in ("3.3.25", "3.4.15", "3.5.0", "3.5.2", "3.5.15", "3.6.0", "3.6.16", "3.7.4", "3.8.0", "4.0.0"):
        with pytest.raises(ConfigurationError, match=f"is etcd {version}; supported are"):
            read_etcd_version(write_version(tmp_path, version))
    with pytest.raises(ConfigurationError, match="prints no etcd version"):
        read_etcd_version(write_version(tmp_path, "unknown"))


@given(st.text() | st.from_regex(r"etcd Version: [\d.]*", fullmatch=True))
def test_any_output_is_a_version_or_none(text):
    version = EtcdVersion.parse(text)
    assert version is None or parse_version(version) == version


@pytest.mark.parametrize(
    ("previous", "version", "remedy"),
    [
        ("3.4.23", "3.4.16", None),
        ("3.4.23", "3.5.16", None),
        ("3.5.3", "3.5.16", None),
        ("3.5.16", "3.4.23", "install 3.5 again"),
        ("3.6.10", "3.7.5", "restore a backup"),
        ("3.6.16", "3.5.30", "restore a backup"),
    ],
)
def test_upgrade_path(previous, version, remedy):
    with pytest.raises(ConfigurationError, match=remedy) if remedy else nullcontext():
        validate_upgrade(parse_version(previous), parse_version(version))


@pytest.mark.parametrize("is_version_recorded", [True, False])
def test_older_etcd_leaves_the_log_intact(create_cluster, tmp_path, is_version_recorded):
    cluster = create_cluster(3, etcd_path=str(write_version(tmp_path, "3.5.16")))
    cluster.kill("c")
    member_id = read_raft_state(tmp_path / "c/etcd").member_id
    if not is_version_recorded:
        (tmp_path / "c/etcd-version").unlink()
    write_version(tmp_path, "3.4.23", f"echo '{DOWNGRADE_ERROR}' >&2; exit 1")
    cluster.start("c")
    cluster.wait_for_detail("c", "install 3.5 again" if is_version_recorded else "install the previous version")
    write_version(tmp_path, "3.5.16")
    cluster.assert_acknowledged_records()
    assert read_raft_state(tmp_path / "c/etcd").member_id == member_id


def test_etcd_inherits_the_variable_that_permits_an_unsupported_architecture(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_UNSUPPORTED_ARCH", "arm64")
    etcd_path = write_etcd_wrapper(tmp_path, '[ "$ETCD_UNSUPPORTED_ARCH" = arm64 ] || exit 1')
    create_cluster(3, etcd_path=str(etcd_path)).assert_acknowledged_records()
