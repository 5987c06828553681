"""A user runs the commands that read or write the deployment directory."""

import shutil

import pytest

from fedbandit.protocol.store_config import read_store_config
from tests.admin.harness import run_chain, upload_evidence
from tests.console.harness import create_user


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_chain(tmp_path_factory.mktemp("deployment") / "chain") as chain:
        create_user(chain, "ada", "admin")
        create_user(chain, "eda", "editor")
        yield chain


def test_commands_use_the_deployments_files_and_the_users_token(chain, monkeypatch):
    def run_as(name, *arguments, exit_code=0):
        return chain.run_command(*arguments, "--config", f"users/{name}.toml", exit_code=exit_code)

    monkeypatch.chdir(chain.directory)
    user_text = (chain.directory / "users/ada.toml").read_text()
    chain.write_file("new.csv", "store_id,segment\n004,rural\n")
    assert "needs the role admin" in run_as("eda", "stores", "import", "new.csv", exit_code=1)
    run_as("ada", "stores", "set-budget", "--epsilon", 500)
    run_as("ada", "stores", "import", "new.csv")
    run_as("ada", "stores", "rotate-tokens")
    assert sorted(path.name for path in (chain.directory / "users").iterdir()) == ["ada.toml", "eda.toml"]
    assert (chain.directory / "users/ada.toml").read_text() == user_text
    assert chain.admin.config.privacy.epsilon == read_store_config(chain.get_store_path("001")).privacy.epsilon == 500
    assert {entry.user for entry in chain.admin.get_changes(id="004")} == {"ada"}
    chain.run_command("stores", "write-configs")
    upload_evidence(chain, "004")


@pytest.mark.parametrize(
    "command",
    [
        "stores rotate-tokens",
        "stores rotate-token 001",
        "stores write-configs",
        "stores set-privacy local",
        "holdout stop",
        "gateways remove west",
        "replicas replace replica-1",
        "certificates renew",
    ],
)
def test_command_is_refused_outside_the_deployment_directory(chain, tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    path, position = shutil.copy(chain.directory / "users/ada.toml", "admin.toml"), chain.admin.get_position()
    assert "in the deployment directory" in chain.run_command(*command.split(), "--config", path, exit_code=2)
    assert chain.admin.get_position() == position and len(list(tmp_path.iterdir())) == 1
