import json
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner
from scipy import stats

from fedbandit.cli.main import main
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.engine import Learner, Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.outcomes import create_streams, draw_batch_redemptions
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import save_workload


def create_changing_model(campaign, time_s):
    """A model with a jump, a cycle, factors and drift that changes every five minutes."""
    rng, count = np.random.default_rng(int(time_s // 300)), campaign.offer_count
    prior = replace(
        create_default_prior(campaign.offer_value, np.full(count, np.nan), time_s),
        bin_start_s=np.array([0.0, time_s / 2]),
        log_path=np.log(rng.uniform(0.02, 0.08, (2, count))),
        drift_variance_per_day=0.5,
        loadings=rng.normal(0, 0.1, (2, count)),
        cycle_profile=rng.normal(0, 1, (1, 168)),
        cycle_loadings=rng.normal(0, 0.1, (1, count)),
        outlier_probability=np.full(count, 0.01),
    )
    return SegmentModel(np.arange(count), prior, (), 5.0)


class PopulationLearner(Learner):
    def __init__(self, campaign, settings):
        self.campaign, self.population = campaign, StorePopulation(campaign, settings, batch_growth=0.0)

    def run_step(self, step):
        stores = np.flatnonzero(step.decision_count)
        self.population.set_model(stores, create_changing_model(self.campaign, step.start_s))
        return self.population.run_private_decisions(step)


class ClientLearner(Learner):
    def __init__(self, campaign, settings):
        self.campaign, self.learners = campaign, [StoreLearner(0.0) for _ in campaign.segment]
        columns = zip(campaign.offer_value, campaign.offer_start_s, campaign.offer_end_s, strict=True)
        self.catalogue = Catalogue(
            tuple(Offer(str(column), column, "", *fields) for column, fields in enumerate(columns))
        )

    def run_step(self, step):
        for store in np.flatnonzero(step.decision_count):
            learner, total = self.learners[store], step.decision_count[store]
            learner.set_offers(self.catalogue, create_changing_model(self.campaign, step.start_s), step.start_s)
            for served in range(total):
                now_s = step.start_s + (step.end_s - step.start_s) * served / total
                learner.advance(now_s)
                offer_id = learner.ranking.leader_id
                _, redeemed = step.serve_offers(np.array([store]), np.array([int(offer_id)]), np.array([1]))
                learner.add_checkout(offer_id)
                if redeemed[0]:
                    learner.add_redemption(offer_id, now_s, 0)


class FixedOfferLearner(Learner):
    def __init__(self, campaign, settings):
        self.stores = np.arange(campaign.store_count)

    def run_step(self, step):
        step.serve_offers(self.stores, np.zeros_like(self.stores), step.decision_count.copy())


@pytest.mark.parametrize("offer_count", [60, 276])
def test_population_and_store_learner_make_the_same_decisions(offer_count):
    workload, copies = generate_workload("week", 4), np.arange(offer_count) % 60
    scale = np.where(np.arange(offer_count) < 60, 1.0, np.random.default_rng(0).uniform(0.5, 1, offer_count))
    workload = replace(
        workload,
        **{name: getattr(workload, name)[copies] for name in ("offer_start_s", "offer_end_s")},
        offer_value=np.linspace(0.5, 2, 60)[copies] * scale,
        redemption_rate=workload.redemption_rate.take(copies, axis=2),
    )
    workload.offer_start_s[:10], workload.offer_end_s[10:20] = 1000.0, 2000.0
    settings = Settings(end_s=2 * HOUR_S)
    compiled, client = (run_learner(workload, each, settings) for each in (PopulationLearner, ClientLearner))
    assert compiled.regret.min() > 0
    assert compiled.regret == pytest.approx(client.regret, rel=1e-9)


def test_regret_of_a_fixed_offer_matches_the_closed_form():
    workload = replace(generate_workload("week", 20), offer_value=np.linspace(0.5, 2, 60))
    result = run_learner(workload, FixedOfferLearner, Settings())
    values = workload.redemption_rate[0] * workload.offer_value
    assert result.regret / result.best_value == pytest.approx(1 - values[:, 0] / values.max(axis=1))
    checkouts = workload.peak_decisions_per_s * workload.traffic_profile.mean() * workload.duration_s
    assert result.best_value == pytest.approx(checkouts * values.max(axis=1), rel=0.05)
    assert (result.curve_time_s[-1], result.curve_regret_per_store[-1]) == (workload.duration_s, result.regret.mean())


def test_unserved_checkouts_are_an_error():
    with pytest.raises(RuntimeError, match="unserved"):
        run_learner(generate_workload("week", 20), FixedOfferLearner, Settings(eligibility=0.5))


def test_worst_decile_is_the_tenth_with_the_highest_percentage():
    summary = summarize_regret(np.array([5.0, 8.0, *[1.0] * 7, 0.0]), np.array([10.0, 100.0, *[10.0] * 7, 0.0]))
    assert summary == pytest.approx(
        {"regret_per_store": 2.0, "value_lost_percent": 100 * 20 / 180, "worst_decile_value_lost_percent": 50.0}
    )


@pytest.mark.parametrize(("count", "rate"), [(1, 0.3), (40, 0.05), (30, 0.9), (5000, 0.1)])
def test_redemptions_are_binomial(count, rate):
    streams, zeros = create_streams(1, 1, np.random.default_rng(1)), np.zeros(20_000, np.int64)
    redeemed = draw_batch_redemptions(streams, np.full(len(zeros), rate), zeros, zeros, zeros + count)
    support = np.arange(count + 1)
    empirical = np.searchsorted(np.sort(redeemed), support, "right") / len(redeemed)
    assert np.abs(empirical - stats.binom.cdf(support, count, rate)).max() < 0.015


def test_outcome_delay_hides_outcomes_until_it_has_passed():
    workload = generate_workload("launch-day", 30)
    reversed_workload = replace(workload, redemption_rate=workload.redemption_rate[..., ::-1])

    def record_decisions(each_workload):
        decisions = []

        class RecordingLearner(PopulationLearner):
            def run_step(self, step):
                outcomes = super().run_step(step)
                decisions.append(outcomes.offers * outcomes.shown)

        run_learner(each_workload, RecordingLearner, Settings(outcome_delay_s=HOUR_S, end_s=HOUR_S))
        return np.concatenate(decisions)

    assert np.array_equal(record_decisions(workload), record_decisions(reversed_workload))


@pytest.mark.parametrize("name", ["centralized", "local-only"])
@pytest.mark.parametrize("settings", [Settings(), Settings(outcome_delay_s=600, eligibility=0.05)])
@pytest.mark.filterwarnings("error")
def test_degenerate_workload_has_finite_and_reproducible_regret(name, settings):
    workload = generate_workload("launch-day", 12)
    workload.redemption_rate[:, :, :20] = workload.redemption_rate[:, 0] = 0
    workload.redemption_rate[:, 1] = 1
    workload.peak_decisions_per_s[2] = 0
    workload.segment[:] = np.where(np.arange(12) < 11, 3, 63)
    workload.offer_start_s[:], workload.offer_end_s[:] = 500.0, 5 * HOUR_S
    first, second = (simulate_learner(workload, name, settings) for _ in range(2))
    assert np.array_equal(first.regret, second.regret)
    assert first.regret[:3] == pytest.approx(0)
    assert ((first.regret[3:] > 0) & (first.regret[3:] < first.best_value[3:])).all()


def test_centralized_has_far_less_regret_and_learns_the_variance_components():
    workload = generate_workload("launch-day", 500)
    centralized, local = (simulate_learner(workload, name, Settings()) for name in ("centralized", "local-only"))
    assert np.array_equal(centralized.best_value, local.best_value)
    assert centralized.regret.mean() < 0.5 * local.regret.mean()
    statistics = centralized.statistics
    assert statistics["level_variance"] == pytest.approx(0.04, rel=0.3)
    assert statistics["store_variance"] + statistics["factor_variance"] == pytest.approx(0.04, rel=0.3)


@pytest.fixture
def workload_path(tmp_path):
    save_workload(generate_workload("launch-day", 10), tmp_path / "workload.npz")
    return str(tmp_path / "workload.npz")


def test_simulate_writes_each_named_learner(workload_path, tmp_path):
    json_path = tmp_path / "result.json"
    arguments = ["simulate", workload_path, "--learners", "local-only", "centralized", "--json", str(json_path)]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    learners = json.loads(json_path.read_text())["learners"]
    assert list(learners) == ["local-only", "centralized"]
    assert all(0 < each["value_lost_percent"] <= each["worst_decile_value_lost_percent"] for each in learners.values())


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--learners", "local-only", "best"], "unknown learner 'best'"),
        (["--epsilon", "nan"], "epsilon is nan"),
        (["--outcome-delay", "-1"], "--outcome-delay"),
        (["--json", "/nonexistent/result.json"], "does not exist"),
    ],
)
def test_simulate_refuses_a_bad_option_before_it_runs(workload_path, options, message):
    result = CliRunner().invoke(main, ["simulate", workload_path, *options])
    assert result.exit_code != 0
    assert message in result.output
    assert "regret/store" not in result.output
