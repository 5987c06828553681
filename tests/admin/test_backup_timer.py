"""Hourly backups recover from a full disk."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from fedbandit.protocol.files import write_atomically
from tests.client.harness import fail_writes

UNIT_PATH = Path(__file__).parents[2] / "deploy" / "systemd" / "fedbandit-backup.service"


def test_expired_backups_except_the_newest_are_deleted_before_a_backup(tmp_path):
    for name in ("1.backup", "2.backup", "notes"):
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (0, 0))
    (tmp_path / "3.backup").touch()
    for command in re.findall(r"^ExecStartPre=(.*)", UNIT_PATH.read_text(), re.MULTILINE):
        subprocess.check_call(command.replace("$$", "$"), shell=True, env=os.environ | {"STATE_DIRECTORY": tmp_path})
    assert sorted(path.name for path in tmp_path.iterdir()) == ["2.backup", "3.backup", "notes"]


def test_failed_write_leaves_no_temporary_file(tmp_path):
    with pytest.raises(OSError, match="too large"), fail_writes(10):
        write_atomically(tmp_path / "1.backup", bytes(100))
    assert not list(tmp_path.iterdir())
