from collections import defaultdict

import msgspec
import pytest
from click.testing import CliRunner

from benchmarks.regret import report, runs
from benchmarks.regret.__main__ import main, read_records


def test_each_run_is_planned_once_and_the_longest_come_first():
    planned = runs.plan_runs([*runs.STUDIES, "standard"], range(2))
    assert len(planned) == len(set(planned))
    assert (planned[0].workload, planned[-1].store_count) == ("half-year", min(runs.SMALL_STORE_COUNTS))
    comparator_conditions = {run.condition for run in planned if run.learner != "federated"}
    assert comparator_conditions == set(runs.CONDITIONS_FOR_ALL_LEARNERS)


def test_a_failed_run_is_named():
    with pytest.raises(runs.RunError, match="learner='unknown'"):
        runs.execute_run(runs.Run("launch-day", "unknown", seed=0, store_count=1))


def test_a_study_resumes_with_the_runs_that_have_no_record(tmp_path):
    *finished, missing = runs.plan_runs(["small-chains"], [0])
    path = tmp_path / "records.jsonl"
    path.write_bytes(msgspec.json.Encoder().encode_lines([runs.Record(run, {}, []) for run in finished]))
    options = ["--study", "small-chains", "--seeds", "1", "--first-seed", "0", "--processes", "1"]
    thread_variables = dict.fromkeys(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"])
    assert CliRunner(env=thread_variables).invoke(main, ["run", str(path), *options]).exit_code == 0
    records = read_records(path)
    assert [record.run for record in records] == [*finished, missing]
    assert records[-1].figures["regret_per_store"] > 0


@pytest.mark.parametrize("studies", [["half-year"], runs.STUDIES])
def test_the_report_has_ratios_and_core_hours_for_the_recorded_studies(studies):
    def create_record(run):
        figure = 3.0 if run.learner == "federated" else 2.0
        return runs.Record(run, defaultdict(lambda: figure, cpu_time_s=1800.0), [])

    tables = report.format_tables(report.Results(map(create_record, runs.plan_runs(studies, [0]))))
    assert "| no renewal | 1.50 (1.50) | 1.50 (1.50) | 1.50 (1.50) |" in tables
    assert "| half-year | 4 | 2.00 |" in tables
    assert ("**1.50**" in tables) == ("standard" in studies)
