import stat

import pytest
from click.testing import CliRunner

from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.cli.main import main
from fedbandit.protocol.files import write_private_file
from fedbandit.protocol.store_config import OFFERS_FILE_NAME, read_store_config
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import find_replica_configs
from tests.coordinator.harness import CATALOGUE


def run_command(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)


def test_store_files_stay_in_their_directory_and_round_trip(tmp_path):
    store_ids = ["..", ".", "../x", "a/b", "a%2Fb", 'Köln "Süd"', "a\\b"]
    options = DeploymentOptions(replica_count=1, catalogue=CATALOGUE)
    deployment = create_deployment(tmp_path, options, dict.fromkeys(store_ids, "all"))
    for store_id, path in deployment.store_config_paths.items():
        assert path.resolve().parent.parent == tmp_path / "stores"
        assert read_store_config(path) == deployment.store_configs[store_id]
        assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_stores_share_one_file_of_initial_offers_and_start_without_it(tmp_path, caplog):
    options = DeploymentOptions(replica_count=1, catalogue=CATALOGUE)
    paths = list(create_deployment(tmp_path, options, dict.fromkeys("abc", "all")).store_config_paths.values())
    missing, damaged, intact = (path.with_name(OFFERS_FILE_NAME) for path in paths)
    assert intact.stat().st_nlink == 3 and "coffee" not in paths[0].read_text()
    missing.unlink()
    write_private_file(damaged, b"damaged")
    assert [len(read_store_config(path).catalogue.offers) for path in paths] == [0, 0, 3]
    assert [str(damaged) in message for message in caplog.messages] == [True]


@pytest.mark.parametrize(
    ("arguments", "expected_urls"),
    [
        ([], ["https://127.0.0.1:8440", "https://127.0.0.1:8443", "https://127.0.0.1:8446"]),
        (["--replicas", 1, "--host", "::1", "--port", 9000], ["https://[::1]:9000"]),
        (["--host", "a.test", "--host", "b.test", "--host", "c.test"], [f"https://{x}.test:8440" for x in "abc"]),
    ],
)
def test_init_assigns_addresses(tmp_path, arguments, expected_urls):
    assert run_command("init", tmp_path, *arguments).exit_code == 0
    assert [load_replica_config(path).url for path in find_replica_configs(tmp_path)] == expected_urls


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--replicas", 2], "must be 1, 3 or 5"),
        (["--replicas", 5, "--host", "a", "--host", "b", "--host", "c"], "one host, or one each"),
        (["--host", "https://a"], "neither a host name nor an IP address"),
        (["--port", 65_535], "<= 65535"),
        (["--epsilon", 0], "epsilon"),
        (["--epsilon", "nan"], "epsilon"),
        (["--renew-every-days", -1], "renew_every_days"),
        (["--upload-interval", -1], "upload_interval_s"),
    ],
)
def test_invalid_init_creates_nothing(tmp_path, arguments, expected_message):
    result = run_command("init", tmp_path / "chain", *arguments)
    assert result.exit_code == 1
    assert expected_message in result.output
    assert not list(tmp_path.iterdir())


def test_init_refuses_a_directory_with_files(tmp_path):
    (tmp_path / "notes.txt").write_text("keep")
    assert "is not empty" in run_command("init", tmp_path).output
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("format_version = 1", "format_version = 2", "format_version"),
        ("format_version = 1", "format_version = 1\nworkers = 2", "unknown field `workers`"),
        ("format_version = 1", "format_version", "invalid configuration file"),
        ('listen_address = "127.0.0.1"', 'listen_address = "nowhere"', "'nowhere'"),
        ("server.key", "missing.key", "missing.key"),
    ],
)
def test_serve_names_the_error_in_its_configuration(tmp_path, old, new, expected_message):
    (path,) = create_deployment(tmp_path, DeploymentOptions(replica_count=1), {}).replica_config_paths
    path.write_text(path.read_text().replace(old, new))
    result = run_command("serve", path)
    assert result.exit_code == 1
    assert expected_message in result.output
