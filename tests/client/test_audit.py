import base64
import json

import msgspec
from click.testing import CliRunner

from fedbandit.cli.main import main
from tests.client.harness import INCREMENT_COST, create_config


def run_audit(directory):
    (directory / "store.toml").write_bytes(msgspec.toml.encode(create_config()))
    return CliRunner().invoke(main, ["audit", str(directory / "store.toml"), "--json", str(directory / "audit.json")])


def test_export_of_a_running_store_has_the_bytes_that_it_sent(store, tmp_path):
    store.upload_increment()
    store.upload_increment()
    assert "acknowledged" in run_audit(tmp_path).output
    report = json.loads((tmp_path / "audit.json").read_text())
    assert [base64.b64decode(each["sealed_bytes"]) for each in report["releases"]] == store.link.list_sent_bytes()
    assert (report["lifetime_cost"], report["adopted_cost"]) == (2 * INCREMENT_COST, 0)
    assert report["lifetime_epsilon"] == store.status.lifetime_epsilon


def test_export_is_readable_only_by_its_owner(store, tmp_path):
    for _ in range(2):
        run_audit(tmp_path)
        assert (tmp_path / "audit.json").stat().st_mode & 0o777 == 0o600
        (tmp_path / "audit.json").chmod(0o644)


def test_missing_state_is_an_error_and_is_not_created(tmp_path):
    result = run_audit(tmp_path)
    assert (result.exit_code, "has never run" in result.output) == (1, True)
    assert not (tmp_path / "state").exists()
