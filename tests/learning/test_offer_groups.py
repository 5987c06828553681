"""The prior that an offer gets from the others of its category and brand."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from fedbandit.learning.estimation import offer_groups, rows
from fedbandit.learning.estimation.offer_groups import number_labels, predict_from_groups
from fedbandit.learning.estimator import estimate_models
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S
from tests.learning.samples import START_S, describe_chain, draw_evidence


def test_labels_ignore_case_and_empty_ones_are_not_a_group():
    assert number_labels(["Tea", "", "tea", "", "0"]).tolist() == [0, 1, 0, 3, 4]


def test_predictions_are_close_to_the_exact_conditional_distribution(monkeypatch):
    monkeypatch.setattr(offer_groups, "_SHARES", np.array([[0.25, 0.45]]))
    rng, count, variance = np.random.default_rng(0), 120, 0.5
    groups, precision = rng.integers([[12], [50]], size=(2, count)), rng.exponential(5, count) + 1e-3
    covariance = variance * (0.3 * np.eye(count) + np.tensordot([0.25, 0.45], groups[:, None] == groups[..., None], 1))
    observed = rng.multivariate_normal(np.zeros(count), covariance + np.diag(1 / precision))
    inverse = np.linalg.inv(covariance + np.diag(1 / precision))
    mean, error = predict_from_groups(precision, precision * observed, groups, variance)
    assert mean == pytest.approx(observed - inverse @ observed / np.diag(inverse), abs=0.1)
    assert error == pytest.approx(1 / np.diag(inverse) - 1 / precision, rel=0.15)


@pytest.mark.parametrize("seed", range(3))
def test_meaningless_labels_add_under_5_percent_to_the_squared_error(seed):
    rng = np.random.default_rng(seed)
    effects, groups = rng.normal(size=300), rng.integers([[20], [100]], size=(2, 300))
    mean, error = predict_from_groups(np.full(300, 10.0), 10 * effects, groups, 1.0)
    assert np.mean((effects - mean) ** 2) < 1.05 * np.mean(effects**2) and error.min() > 0.85


@pytest.mark.parametrize(("label", "context_count"), [("category", 90), ("brand", 90), ("brand", 1)])
def test_new_offer_starts_near_the_ended_offers_with_its_label(monkeypatch, label, context_count):
    """Each of 8 labels has two ended offers and a new one. A brand's also count outside the estimator's context."""
    monkeypatch.setattr(rows, "MAX_CONTEXT_OFFER_COUNT", context_count)
    rates, chain = np.geomspace(0.01, 0.1, 8), describe_chain(100, 24, START_S + DAY_S, outcome_window_s=30.0)
    table = draw_evidence(chain, np.tile(rates, (100, 2)), START_S, np.random.default_rng(0), wait_s=60.0)
    offers = tuple(
        structs.replace(offer, end_s=chain.now_s if index < 16 else None, **{label: str(index % 8)})
        for index, offer in enumerate(chain.catalogue.offers)
    )
    prior = estimate_models(table, replace(chain, catalogue=Catalogue(offers, START_S)), None).models[0].prior
    assert np.polyfit(np.log(rates), prior.log_path[-1], 1)[0] > 0.65
    assert prior.mean_variance.max() < 0.6 * np.log(rates).var()
