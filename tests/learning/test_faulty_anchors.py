"""An anchor's panel is small and decides the delays, so its faulty members must not invent late redemptions."""

import numpy as np
import pytest

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.view import demand as lottery
from fedbandit.protocol.clock import DAY_S
from tests.learning.samples import START_S, describe_chain, draw_evidence

RATES, STORE_COUNT = np.array([0.08, 0.06, 0.05, 0.04]), 400


def estimate_rates(window_s, member_count, faulty_count, false_share, rng):
    """Redemptions come at once. The anchor's first members report `false_share` of their decisions for one offer."""
    chain = describe_chain(STORE_COUNT, len(RATES), START_S + 2 * DAY_S, outcome_window_s=window_s)
    rates = RATES * rng.lognormal(-0.02, 0.2, (STORE_COUNT, 1)) * rng.lognormal(-0.02, 0.2, (STORE_COUNT, len(RATES)))
    probes, anchor = (draw_evidence(chain, rates, START_S, rng, 150, wait_s) for wait_s in (60.0, 1.1 * DAY_S))
    slot_ids = lottery.get_slot_ids(chain.store_keys, START_S, 22, lottery.FIRST_ANCHOR_INDEX)
    ranks = lottery.draw_panel_numbers(chain.store_keys, slot_ids).argsort().argsort()[anchor["store_index"]]
    anchor["slot_id"] = slot_ids[anchor["store_index"]]
    anchor["noised_sum"][(ranks < faulty_count) & (anchor["offer_number"] == 1)] = 150 * false_share
    estimate = estimate_models(np.concatenate([probes, anchor[ranks < member_count]]), chain, None)
    rows = estimate.fit.prepared.rows
    assert rows.trust[lottery.is_anchor_slot(rows.slot_ids)].sum() > member_count * len(RATES) / 2
    return estimate.models[0].prior.mean_rate


@pytest.mark.parametrize("window_s", [30.0, DAY_S])
@pytest.mark.parametrize(("member_count", "faulty_count"), [(10, 1), (24, 2)])
@pytest.mark.parametrize("false_share", [0.0, 0.25, 1.0])
def test_faulty_members_of_an_anchor_barely_move_the_rates(window_s, member_count, faulty_count, false_share):
    for rng in map(np.random.default_rng, range(6)):
        assert estimate_rates(window_s, member_count, faulty_count, false_share, rng) == pytest.approx(RATES, rel=0.1)
