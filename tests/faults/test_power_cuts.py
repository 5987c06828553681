import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.power_disks import can_create_disks


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.skipif(not can_create_disks(), reason="needs root, loop devices, unshare and mkfs.ext4")
def test_bills_recalls_and_increments_survive_power_cuts():
    command = [sys.executable, "-m", "tests.faults.power_cuts"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "The bill has exactly the books'" in result.stdout
