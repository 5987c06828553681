import msgspec
import pytest
from click.testing import CliRunner

from benchmarks.regret import report
from benchmarks.regret.__main__ import LEARNERS, main, plan_runs
from benchmarks.regret.runs import Record, Run, RunError, execute_in_subprocess, read_records
from benchmarks.regret.studies import CONDITIONS, RELEASE, STUDIES
from fedbandit.simulation.engine import Settings

FIGURE_NAMES = {ratio.figure for study in STUDIES.values() for ratio in study.ratios}


def create_record(run, figure):
    return Record(run, dict.fromkeys(FIGURE_NAMES, figure))


def test_each_run_is_planned_once_and_the_longest_come_first():
    planned = plan_runs([*STUDIES, "standard"], LEARNERS, range(6), range(1))
    assert len(planned) == len(set(planned))
    assert (planned[0].workload, planned[-1].workload) == ("half-year", "small-chain")
    assert {run.condition for run in planned} == set(CONDITIONS)
    assert len({Settings(**arguments) for arguments in CONDITIONS.values()}) == len(CONDITIONS)


def test_delay_study_runs_the_selected_learners_on_chains_with_real_traffic():
    planned = plan_runs(["delay"], ["federated"], range(6, 12), range(1))
    assert set(planned) == {Run("random-chain", seed, "federated", "2-day delay") for seed in (6, 7, 8, 9)}


def test_a_failed_run_is_named():
    with pytest.raises(RunError, match=r"(?s)learner='unknown'.*unknown learner"):
        execute_in_subprocess(Run("small-chain", 0, "unknown"))


def test_a_study_resumes_with_the_runs_that_have_no_record(tmp_path):
    *finished, missing = plan_runs(["small-chains"], LEARNERS, range(2), range(1))
    path = tmp_path / "records.jsonl"
    path.write_bytes(msgspec.json.Encoder().encode_lines([Record(run, {}) for run in finished]))
    assert CliRunner().invoke(main, ["run", str(path), "--study", "small-chains", "--chains", "0", "2"]).exit_code == 0
    records = read_records(path)
    assert [record.run for record in records] == [*finished, missing]
    assert all(records[-1].figures[name] > 0 for name in FIGURE_NAMES)


def test_report_has_the_mean_median_and_worst_ratio_and_a_verdict():
    records = [create_record(Run("small-chain", seed, "local-only"), 2.0) for seed in range(4)]
    records += [create_record(Run("small-chain", seed, "federated"), figure) for seed, figure in enumerate((1, 54, 4))]
    tables = report.format_tables(records, has_details=True)
    assert "| federated / local-only | 3 | 3.000 | 2.000 | 27.000 | small-chain 1 | median ≤ 1.05 MISSED |" in tables
    assert "| small-chain 0 | 0.50 |" in tables and "random-chain" not in tables


def test_report_divides_by_the_recorded_release():
    release = {record.run: record.figures["regret"] for record in report.read_release_records()}
    regret = release[Run("random-chain", 21, "federated", RELEASE)]
    tables = report.format_tables([create_record(Run("random-chain", 21, "federated"), regret / 2)])
    assert "federated (release) | 1 | 0.500 | 0.500 | 0.500 | random-chain 21 | mean ≤ 0.7 met |" in tables
