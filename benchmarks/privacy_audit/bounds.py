"""A lower confidence bound on epsilon from observations of two neighbouring inputs.

An epsilon-DP mechanism satisfies P(event | one input) <= exp(epsilon) P(event | the other). The event is a
threshold on one feature. It is chosen on a quarter of the trials and evaluated on the rest, so that the bound
needs no correction for the number of events that were tried.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from scipy.stats import beta

Features = dict[str, float]

TRAINING_FRACTION = 0.25
THRESHOLD_COUNT = 200
MISSING_VALUE = -1.0


class Bound(NamedTuple):
    epsilon: float
    feature: str


class Event(NamedTuple):
    """`sign * feature >= threshold`, which is expected to be more frequent under input `likelier_index`."""

    feature: str
    sign: int
    threshold: float
    likelier_index: int


def compute_epsilon_bounds(
    likelier_counts: np.ndarray, other_counts: np.ndarray, trial_count: int, error_probability: float
) -> np.ndarray:
    """Apply a one-sided Clopper-Pearson interval to each of the two counts of an event."""
    lower = np.nan_to_num(beta.ppf(error_probability / 2, likelier_counts, trial_count - likelier_counts + 1), nan=0.0)
    upper = np.nan_to_num(beta.isf(error_probability / 2, other_counts + 1, trial_count - other_counts), nan=1.0)
    return np.log(np.maximum(lower / upper, 1.0))


def estimate_bound(trials: Sequence[Sequence[Features]], error_probability: float) -> Bound:
    """`trials` holds equally many independent trials of each input. The bound is wrong with `error_probability`."""
    training_count = round(TRAINING_FRACTION * len(trials[0]))
    training, held_out = [each[:training_count] for each in trials], [each[training_count:] for each in trials]
    _, event = max(_score_events(training, error_probability), key=lambda scored: scored[0])
    counts = [_count_events(each, event.feature, event.sign, np.array([event.threshold])) for each in held_out]
    (epsilon,) = compute_epsilon_bounds(
        counts[event.likelier_index], counts[1 - event.likelier_index], len(held_out[0]), error_probability
    )
    return Bound(float(epsilon), event.feature)


def _score_events(trials: Sequence[Sequence[Features]], error_probability: float) -> Iterator[tuple[float, Event]]:
    """Yield the best threshold of each feature and direction, with its bound on `trials`."""
    all_trials = [*trials[0], *trials[1]]
    for feature in sorted(set().union(*all_trials)):
        values = _get_values(all_trials, feature)
        for sign in (1, -1):
            thresholds = np.unique(np.quantile(sign * values, np.linspace(0, 1, THRESHOLD_COUNT), method="lower"))
            counts = [_count_events(each, feature, sign, thresholds) for each in trials]
            for index in (0, 1):
                bounds = compute_epsilon_bounds(counts[index], counts[1 - index], len(trials[0]), error_probability)
                yield bounds.max(), Event(feature, sign, thresholds[bounds.argmax()], index)


def _count_events(trials: Sequence[Features], feature: str, sign: int, thresholds: np.ndarray) -> np.ndarray:
    return len(trials) - np.searchsorted(np.sort(sign * _get_values(trials, feature)), thresholds)


def _get_values(trials: Sequence[Features], feature: str) -> np.ndarray:
    return np.array([features.get(feature, MISSING_VALUE) for features in trials])
