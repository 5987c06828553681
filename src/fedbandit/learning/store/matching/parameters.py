"""The tuned parameters of the lifts. Variances are those of log rates. See journal/design/match-levels.md."""

from typing import NamedTuple


class Hypothesis(NamedTuple):
    """How much levels matter.

    Attributes:
        initial_share: The part of the initial log lifts that it expects.
        shared_variance: Of a level's shared lift around that.
        departure_variance: Of an offer's lift around the shared one.
    """

    probability: float
    initial_share: float
    shared_variance: float
    departure_variance: float


class MatchParameters(NamedTuple):
    hypotheses: tuple[Hypothesis, ...] = (
        Hypothesis(0.2, 0.0, 1e-06, 0.0),
        Hypothesis(0.1, 0.3, 0.06, 0.008),
        Hypothesis(0.3, 1.2, 0.3, 0.08),
        Hypothesis(0.35, 0.3, 0.7, 0.15),
        Hypothesis(0.05, 0.0, 1.0, 1.0),
    )
    default_lifts: tuple[float, ...] = (1.0, 1.8, 3.2, 5.6)  # Without the catalogue's. Most labels are ordered so.
    scale_variance: float = 1.0  # Of a factor on all initial log lifts, over a hypothesis's `shared_variance`.
    catalogue_odds: float = 8.0  # Multiplies the odds of a hypothesis that expects the catalogue's lifts.
    other_labels_odds: float = 0.1  # That the store's levels do not mean what the chain's do.
    drift_variance: float = 0.03  # Between an offer's present rate and its mean over the store's evidence.
    slope: float = 0.7  # The prior mean of the slope of log mean rates in log mean lifts.
    slope_variance: float = 0.2
    optimism: float = 0.7  # Scales the z-score with which an uncertain lift is explored.
    horizon_discount: float = 40.0  # Of an offer's horizon, per unit of variance between its customers' log lifts.
    memory_days: float = 56.0  # The time constant of the counts.


MATCHING = MatchParameters()
