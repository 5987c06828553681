"""The redemptions of one offer arrive later than those of the others, or only some of them are late."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from fedbandit.learning import constants
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.view.model import decode_model, encode_model
from fedbandit.protocol.catalogue import SegmentLimit
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.closed_loop import summarize_at_evidence_time
from tests.learning.samples import START_S, create_catalogue, describe_chain, draw_evidence

RATES = np.array([0.18, 0.1, 0.08, 0.06])
STORE_COUNT, WINDOW_S = 1000, 2.0**17.49
"""The longest window of its class."""
CHAIN = describe_chain(STORE_COUNT, len(RATES), START_S + 4 * DAY_S, outcome_window_s=WINDOW_S)


def draw_panels(waits_s, get_reported_share, rng):
    """Return one panel of 120 stores for each wait. Only the first offer has a delay."""
    tables = []
    for index, wait_s in enumerate(waits_s):
        rates, store_waits_s = np.tile(RATES, (120, 1)), wait_s * np.geomspace(0.7, 1.4, 120)
        rates[:, 0] *= get_reported_share(store_waits_s)
        tables.append(draw_evidence(CHAIN, rates, START_S + 3 * index * HOUR_S, rng, 60, store_waits_s))
    return np.concatenate(tables)


@pytest.mark.parametrize("seed", range(12))
def test_interval_allows_any_late_share_until_rows_have_waited_for_the_window(seed):
    rng = np.random.default_rng(seed)
    early_share = rng.choice([0.0, rng.random()])
    late = stats.lognorm(rng.uniform(0.1, 0.8), scale=WINDOW_S * 2 ** -rng.uniform(2, 5))
    table = draw_panels((60, 600, WINDOW_S), lambda wait_s: early_share + (1 - early_share) * late.cdf(wait_s), rng)
    early, final = (
        summarize_at_evidence_time(estimate_models(rows, CHAIN, None), CHAIN)
        for rows in (table[table["wait_s"] < HOUR_S], table)
    )
    assert early.upper[0, 0] > RATES[0]
    assert final.rate[0] == pytest.approx(RATES, rel=0.2)
    assert (final.upper[0] < 2 * RATES).all()


@pytest.mark.parametrize("waits_s", [(60, 600), (60, 600, WINDOW_S)], ids=str)
def test_one_panel_always_waits_for_the_window_and_another_as_long_as_the_campaign_has_run(waits_s):
    table = draw_panels(waits_s, np.ones_like, np.random.default_rng(0))
    for age_s in (8 * HOUR_S, 5 * DAY_S):
        chain = replace(CHAIN, now_s=START_S + age_s)
        probes, survey, *anchors = decode_model(encode_model(estimate_models(table, chain, None).models[0])).demands
        assert max(probes.wait_s.max(), survey.wait_s.max()) < HOUR_S
        assert WINDOW_S <= anchors[0].wait_s.min() < 1.2 * WINDOW_S and anchors[1].wait_s.min() > age_s
        assert all(each.panel_probability * STORE_COUNT > constants.MIN_PANEL_SIZE / 2 for each in anchors)


def test_redemptions_at_the_end_of_the_window_count():
    waits_s = (60, 600, WINDOW_S / 2, WINDOW_S)
    table = draw_panels(waits_s, lambda wait_s: np.where(wait_s > 0.9 * WINDOW_S, 1, 0.3), np.random.default_rng(0))
    summary = summarize_estimate(estimate_models(table, CHAIN, None), CHAIN)
    assert summary.rate[0].argmax() == 0 and summary.upper[0, 0] > RATES[0]


@pytest.mark.parametrize("window_s", [30.0, 7 * DAY_S])
def test_new_window_keeps_the_late_share_of_earlier_rows(window_s):
    table = draw_panels((60, 600, WINDOW_S), lambda wait_s: np.where(wait_s > HOUR_S, 1, 0.2), np.random.default_rng(0))
    limits = dict.fromkeys(range(len(RATES)), (SegmentLimit(int(1000 * CHAIN.now_s), (), WINDOW_S),))
    chain = replace(
        CHAIN, catalogue=create_catalogue(len(RATES), outcome_window_s=window_s), past_segment_limits=limits
    )
    assert summarize_estimate(estimate_models(table, chain, None), chain).rate[0] == pytest.approx(RATES, rel=0.2)
