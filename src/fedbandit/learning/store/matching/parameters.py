"""The tuned parameters of the lifts. Variances are those of log rates. See journal/design/match-levels.md."""

from typing import NamedTuple


class MatchParameters(NamedTuple):
    useless_probability: float = 0.3  # That no level has a lift.
    lift_variance: float = 1.0  # Of a level's shared lift.
    catalogue_variance: float = 0.3  # The same around an initial lift of the catalogue.
    departure_variances: tuple[float, ...] = (0.04, 0.2, 1.5)  # Equally likely. Of an offer from the shared lift.
    drift_variance: float = 0.03  # Between an offer's present rate and its mean over the store's evidence.
    optimism: float = 0.7  # Scales the z-score with which an uncertain lift is explored.
    horizon_discount: float = 10.0  # Of an offer's horizon, per unit of variance between its customers' log lifts.
    memory_days: float = 56.0  # The time constant of the counts.


MATCHING = MatchParameters()
