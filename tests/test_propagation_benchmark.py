import json
import math
import subprocess
import sys

import pytest

from benchmarks.propagation.changes import summarize_arrivals
from benchmarks.propagation.stores import StoreRecord, WatchResult
from benchmarks.propagation.traffic import ExchangeBytes, compute_daily_bytes


@pytest.mark.slow
def test_every_recall_reaches_every_store(tmp_path, pytestconfig):
    options = ["--stores", "20", "--replicas", "1", "--cores", "1", "--json", tmp_path / "out.json"]
    subprocess.run([sys.executable, "-m", "benchmarks.propagation", *options], check=True, cwd=pytestconfig.rootpath)
    figures = json.loads((tmp_path / "out.json").read_text())
    assert figures["store_count"] == 20 and figures["p99_s"] is not None
    sizes = figures["exchange_bytes"]
    assert 1e6 > figures["idle_bytes_per_store_day"] > 144 * sizes["download"] + 3_000 * sizes["heartbeat"] > 400_000
    assert 0 < figures["recall_bytes_per_store"] < 800 and figures["longest_gap_s"] > 0


def test_store_that_a_change_misses_is_infinitely_late():
    stores = [StoreRecord([0.0, 11.5], [], [], [1, 2]), StoreRecord([0.0], [], [], [1])]
    assert summarize_arrivals(WatchResult(stores[:1]), [(10.0, 11.0)], None)["p99_s"] == 0.5
    assert summarize_arrivals(WatchResult(stores), [(10.0, 11.0)], None)["p99_s"] == math.inf


def test_polling_pays_for_a_connection_every_ten_minutes():
    daily_bytes = compute_daily_bytes(ExchangeBytes(3_000, 700, 2_000), 1.0, can_hold=False)
    assert daily_bytes == pytest.approx(144 * 5_700, rel=0.02)


@pytest.mark.slow
def test_flyer_benchmark_times_each_kind_of_recall(tmp_path, pytestconfig):
    options = ["--stores", "100", "--segments", "4", "--cores", "1", "--recalls", "0", "--no-kill"]
    command = [sys.executable, "-m", "benchmarks.propagation.flyer", *options, "--json", tmp_path / "out.json"]
    subprocess.run(command, check=True, cwd=pytestconfig.rootpath)
    figures = json.loads((tmp_path / "out.json").read_text())["figures"]
    assert [next(iter(each)) for each in figures] == ["recall", "second", "recall", "in_model"]
    assert all(each["first_half_90_99_all_s"][0] is not None for each in figures)
