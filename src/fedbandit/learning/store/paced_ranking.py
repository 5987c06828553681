"""The decision path of a store with quotas. An offer's value is multiplied by its pace, or by 0 while blocked."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import pacing
from fedbandit.learning.store.matching.ranking import MatchedRanking
from fedbandit.learning.store.pacing import (
    Quota,
    Schedule,
    compute_pace,
    compute_print_pace,
    compute_time_share,
    estimate_redemptions,
)
from fedbandit.learning.store.state import MATURITY, NEW_COUNT, NEW_REDEEMED, SUCCESSES, TRIALS

PACE_TOLERANCE = 0.01
"""A smaller relative change of a pace does not reorder the offers."""
_RATE_ROWS = [NEW_COUNT, NEW_REDEEMED, SUCCESSES, TRIALS, MATURITY]


@dataclass(slots=True)
class _CappedOffer:
    value: float
    print_quota: float
    redemption_quota: float
    end_s: float
    duration_s: float
    reported: float
    open_exposure: float
    mature_exposure: float
    print_demand: float
    redemption_demand: float
    earlier_redemption_count: float


class PacedRanking(MatchedRanking):
    """`quotas` are by column, for active offers. `summary` has the rows of `summarize_offers`, by column.

    A redemption of a decision before the last refresh was expected there, so it changes no pace until the next.
    """

    def __init__(
        self,
        offer_ids: list[str],
        table: FloatArray,
        values: FloatArray,
        factors: FloatArray,
        quotas: Mapping[int, Quota],
        summary: FloatArray,
        blocked_ids: Collection[str],
        now_s: float,
    ) -> None:
        columns, parameters = list(quotas), pacing.PACING
        fields = np.array([*quotas.values()], float).T
        prints, redemption_quotas, start_s, end_s, print_counts, shares, earlier_counts = fields
        schedule = Schedule.create(prints, redemption_quotas, start_s, end_s, shares)
        time_shares = compute_time_share(schedule.end_s, schedule.duration_s, np.array(now_s))
        reports, demands = np.split(summary[:, columns], [pacing.PRINT_DEMAND])
        demands *= np.where(np.isfinite(end_s), schedule.duration_s, np.maximum(now_s - start_s, 0.0))
        use = estimate_redemptions(*reports, *table[_RATE_ROWS][:, columns], parameters)  # type: ignore[call-arg]
        paces = np.ones(len(values))
        paces[columns] = compute_print_pace(schedule.prints, print_counts, demands[0], time_shares, parameters)
        paces[columns] *= compute_pace(schedule.redemptions, use - earlier_counts, demands[1], time_shares, parameters)
        paces[columns] *= [offer_ids[column] not in blocked_ids for column in columns]
        super().__init__(offer_ids, table, values, factors, paces)
        rows = np.vstack([values[columns], *schedule, reports, demands, earlier_counts]).T.tolist()
        self._capped = {column: _CappedOffer(*row) for column, row in zip(columns, rows, strict=True)}
        self._print_counts: dict[int, float] = dict(zip(columns, print_counts.tolist(), strict=True))
        self._blocked_columns = {column for column in columns if offer_ids[column] in blocked_ids}
        self._capped_columns, self._next_position, self._now_s = columns, 0, now_s

    def add_print(self, column: int, count: int = 1) -> None:
        """Call it after `add_decision` or `add_exposure`."""
        if column in self._capped:
            self._print_counts[column] += count
            self._update_pace(column)

    def add_redemption(self, column: int) -> None:
        super().add_redemption(column)
        if column in self._capped:
            self._update_pace(column)

    def set_blocked(self, column: int, is_blocked: bool) -> None:
        if column in self._capped:
            (self._blocked_columns.add if is_blocked else self._blocked_columns.discard)(column)
            self._update_pace(column)

    def advance_time(self, now_s: float) -> None:
        """Update one offer's pace, in turn, so that a checkout takes constant time."""
        self._now_s, self._next_position = now_s, (self._next_position + 1) % len(self._capped_columns)
        self._update_pace(self._capped_columns[self._next_position])

    def _update_pace(self, column: int) -> None:
        offer, parameters = self._capped[column], pacing.PACING
        value = 0.0 if column in self._blocked_columns else offer.value
        time_share = compute_time_share(offer.end_s, offer.duration_s, self._now_s)
        if offer.print_quota < pacing.UNLIMITED:
            value *= compute_print_pace(
                offer.print_quota, self._print_counts[column], offer.print_demand, time_share, parameters
            )
        if offer.redemption_quota < pacing.UNLIMITED:
            rates = map(self._counters[column].__getitem__, _RATE_ROWS)
            reports = offer.reported, offer.open_exposure, offer.mature_exposure
            use = estimate_redemptions(*reports, *rates, parameters)  # type: ignore[call-arg, arg-type]
            use -= offer.earlier_redemption_count
            value *= compute_pace(offer.redemption_quota, use, offer.redemption_demand, time_share, parameters)
        if abs(value - self._values[column]) > PACE_TOLERANCE * value:
            self.set_value(column, value)
