"""The default token of an agent that does not listen on loopback."""

import shutil
import signal
from unittest.mock import MagicMock

from click.testing import CliRunner

from fedbandit.cli.commands import agent
from tests.client.harness import create_config


def test_token_outlives_the_state_directory_and_can_be_replaced(tmp_path, monkeypatch):
    directory, server_class = tmp_path / "agent-state", MagicMock()

    def open_client(*arguments, **options):
        directory.mkdir(exist_ok=True)
        (directory / "store.sqlite3").touch()
        return MagicMock()

    def run_agent():
        result = CliRunner().invoke(agent.command, [str(tmp_path / "store.toml"), "--host", "0.0.0.0"])
        assert result.exit_code == 0, result.exception
        return server_class.call_args.args[3]

    monkeypatch.setattr(agent, "load_store_config", lambda path: (create_config(), directory))
    monkeypatch.setattr(agent, "StoreClient", open_client)
    monkeypatch.setattr(agent, "AgentServer", server_class)
    monkeypatch.setattr(signal, "signal", lambda *arguments: None)
    token = run_agent()
    shutil.rmtree(directory)
    assert run_agent() == token
    assert (tmp_path / "store.toml.agent-token").stat().st_mode & 0o077 == 0
    (directory / "agent-token").unlink()
    new_token = run_agent()
    shutil.rmtree(directory)
    assert run_agent() == new_token != token
