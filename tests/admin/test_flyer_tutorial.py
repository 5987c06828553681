"""Runs the commands of docs/flyer.md as they are written, apart from the directory and the port."""

import contextlib
import csv
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from fedbandit.server.deployment import find_free_ports

ROOT = Path(__file__).parents[2]


@pytest.mark.slow
def test_tutorial_ends_with_a_bill_within_the_granted_caps(tmp_path):
    script = "".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/flyer.md").read_text(), re.DOTALL))
    script = script.replace("/tmp/flyer", str(tmp_path / "flyer")).replace("8440", str(find_free_ports(3)))
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    with subprocess.Popen(["bash", "-ec", script + "wait"], cwd=ROOT, env=environment, start_new_session=True) as shell:
        try:
            assert shell.wait(300) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGTERM)
    with (tmp_path / "flyer/bill.csv").open(encoding="utf-8-sig") as file:
        prints = {row["offer_id"]: int(row["prints"]) for row in csv.DictReader(file)}
    assert set(prints) == {"w09-coffee", "w09-tea", "w09-bread", "w09-cheese", "w09-wash"}
    assert prints["w09-coffee"] <= 0.04 * 20_000
    assert prints["w09-wash"] <= 0.04 * 1_500
    assert sum(prints.values()) <= 12 * 300
