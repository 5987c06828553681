"""The competition between offers is integrated for a few segments at a time."""

import tracemalloc
from types import SimpleNamespace

import numpy as np

from fedbandit.learning.demand import revenue


def summarize_revenue(segment_count, offer_count):
    rng, shape = np.random.default_rng(0), (segment_count, offer_count)
    fit = SimpleNamespace(
        levels=None,
        offers=SimpleNamespace(values=rng.uniform(1, 2, offer_count)),
        eligibility=SimpleNamespace(shares=rng.uniform(0.1, 1, shape)),
        structure=SimpleNamespace(spread=rng.uniform(0.1, 0.3, offer_count)),
        paths=SimpleNamespace(offer_variance=rng.random(offer_count), segment_variance=rng.random(shape)),
    )
    return revenue.summarize_revenue(fit, rng.normal(-3, 0.5, shape), rng.random(shape), np.ones(segment_count))


def test_parts_give_the_result_of_all_segments_at_once(monkeypatch):
    expected = summarize_revenue(7, 30)
    monkeypatch.setattr(revenue, "MAX_PART_CELL_COUNT", 60)
    for actual_values, expected_values in zip(summarize_revenue(7, 30), expected, strict=True):
        np.testing.assert_allclose(actual_values, expected_values, rtol=1e-12)


def test_memory_does_not_grow_with_the_levels_of_all_segments():
    tracemalloc.start()
    try:
        summarize_revenue(256, 1_000)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 64 * 8 * 256 * 1_000
