"""A store's estimate of its redemption delays. A decision without a redemption is censored at its age."""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import state as layout
from fedbandit.learning.view import delay

_GRID_SHARE = delay.compute_reported_share(delay.BIN_END_S[:, None], delay.GRID_LOG_MEDIAN, delay.GRID_SHAPE)
_BIN_PROBABILITY = np.diff(_GRID_SHARE, axis=0, prepend=0.0) + 1e-5
"""The floor keeps one unusual delay from ruling out a distribution."""
_LOG_BIN_PROBABILITY, _REPORTED_SHARE = np.log(_BIN_PROBABILITY), _BIN_PROBABILITY.cumsum(axis=0)


def fit_delays(
    tables: FloatArray, stores: FloatArray, columns: IntArray, histograms: FloatArray, window_class: int, now_s: float
) -> None:
    """Set the delay distribution of the offers in `columns`, which share `window_class`, to its posterior mean.

    The first axis of `tables`, `stores` and `histograms` runs over stores. A histogram counts redemptions by delay.
    The offers' mean rate has a Gamma prior and is integrated out.
    """
    buckets = np.arange(layout.BUCKET_COUNT - 1)[:, None]
    counts = tables[:, layout.EXPOSURE + buckets, columns] / tables[:, layout.WEIGHT + buckets, columns]
    totals = counts.sum(axis=2)
    offset_s = (counts * tables[:, layout.OFFSET_S + buckets, columns]).sum(axis=2) / (totals + 1e-9)
    age_s = now_s - stores[:, layout.BUCKET_START_S + buckets[:, 0]] - offset_s
    position = np.log2(np.clip(age_s, *delay.BIN_END_S[[0, -2]]) / delay.BIN_END_S[0]) * delay.BINS_PER_OCTAVE
    lower, ages = position.astype(np.intp), np.zeros_like(histograms)
    for bins, share in ((lower, 1 - position % 1), (lower + 1, position % 1)):
        np.add.at(ages, (np.arange(len(tables))[:, None], bins), share * totals)
    size = 1 / constants.UNKNOWN_LEVEL_VARIANCE
    exposure = size / constants.DEFAULT_RATE + ages @ _REPORTED_SHARE
    log_likelihood = histograms @ _LOG_BIN_PROBABILITY - (size + histograms.sum(axis=1, keepdims=True)) * np.log(
        exposure
    )
    weights = delay.normalize_log_weights(log_likelihood + delay.compute_log_prior(window_class))
    tables[:, layout.DELAY_LOG_MEDIAN, columns] = (weights @ delay.GRID_LOG_MEDIAN)[:, None]
    tables[:, layout.DELAY_SHAPE, columns] = 1 / (weights @ (1 / delay.GRID_SHAPE))[:, None]
