"""The split of a cap into tranches and store quotas."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning.quotas import apportion_tranche, compute_granted_percent, compute_offsets, compute_quotas


def split_tranche(count, weights, seed):
    offsets = compute_offsets(np.array([seed], np.uint64), np.arange(len(weights), dtype=np.uint64))
    return compute_quotas(apportion_tranche(count, weights, offsets).scale, weights, offsets)


@given(
    count=st.integers(0, 50) | st.integers(0, 10**15),
    weights=st.lists(st.sampled_from([0, 1, 2, 700, 2**24]), min_size=1, max_size=40).filter(any),
    seed=st.integers(0, 2**64 - 1),
)
def test_quotas_never_exceed_the_count_and_follow_the_weights(count, weights, seed):
    weights = np.array(weights, float)
    quotas = split_tranche(count, weights, seed)
    assert count - len(weights) * (count > 10**9) <= quotas.sum() <= count
    assert not quotas[weights == 0].any()
    assert np.abs(quotas - count * weights / weights.sum()).max() <= len(weights) + 1


def test_count_below_the_number_of_stores_reaches_stores_in_proportion_to_their_weights():
    weights = np.repeat([1.0, 3.0], 6_000)
    quotas = np.array([split_tranche(1_000, weights, seed << 32) for seed in range(40)])
    assert (quotas.sum(axis=1) == 1_000).all()
    assert quotas[:, 6_000:].sum() / quotas.sum() == pytest.approx(0.75, abs=0.01)
    assert quotas.any(axis=0).mean() > 0.85


@pytest.mark.parametrize("settled_share", [0.0, 1.0])
def test_grants_stay_ahead_of_an_even_pace(settled_share):
    for progress in np.linspace(0, 0.99, 500):
        percent = compute_granted_percent(progress, has_end=True, connected_share=1.0, settled_share=settled_share)
        assert percent >= min(100, 100 * progress + 2)


def test_offer_without_an_end_waits_only_for_the_stores_that_have_not_connected():
    assert compute_granted_percent(0.0, has_end=False, connected_share=0.9, settled_share=0.0) == 80
    assert compute_granted_percent(0.5, has_end=False, connected_share=0.9, settled_share=0.0) == 100
    assert compute_granted_percent(0.0, has_end=False, connected_share=1.0, settled_share=0.0) == 100
