"""The client's decisions between two refreshes, compiled with numba and looped over stores."""

import hashlib
import inspect
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import index, pacing
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.index import compute_fall_exponent, compute_index
from fedbandit.learning.store.matching import ranking
from fedbandit.learning.store.matching.ranking import compute_batch_exposure
from fedbandit.learning.store.pacing import PacingParameters, compute_pace, compute_print_pace, estimate_redemptions
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import Table
from fedbandit.simulation import outcomes
from fedbandit.simulation.compilation import compile_kernel, register_callee
from fedbandit.simulation.outcomes import draw_redemptions

PACED_BATCH_SHARE = 0.005
"""Of a quota: the use after which a batch ends, so that the pace follows it."""
for _callee in (
    compute_fall_exponent,
    compute_index,
    compute_batch_exposure,
    pacing.clip_negative,
    pacing.clip_share,
    compute_pace,
    compute_print_pace,
    estimate_redemptions,
):
    register_callee(_callee)


class PaceArrays(NamedTuple):
    """The stores' quotas. The tables are by row of the population and capped offer.

    Attributes:
        indexes: By column, the capped offer, or -1.
        private_limits: The print quotas, less what the reserves of shared decisions have left.
        summary: The results of `summarize_offers` at the last refresh.
    """

    indexes: IntArray
    print_quotas: FloatArray
    private_limits: FloatArray
    redemption_quotas: FloatArray
    time_shares: FloatArray
    durations_s: FloatArray
    print_counts: FloatArray
    summary: FloatArray
    parameters: PacingParameters

    @classmethod
    def create_unlimited(cls, column_count: int) -> "PaceArrays":
        table = np.zeros((0, 0))
        return cls(np.full(column_count, -1), table, table, table, table, table, table, table[None], pacing.PACING)


class StepArrays(NamedTuple):
    """One step's customers, and where their outcomes go.

    Attributes:
        is_delayed: Whether redemptions are left for the caller to report.
        stores: The store in each row of the population's tables.
        offers: The offer in each column.
        class_values: By class of customers and column, the offer's value, or 0 if the class is not eligible.
        shown, redeemed: By row and column.
    """

    is_delayed: bool
    batch_growth: float
    stores: IntArray
    offers: IntArray
    class_values: FloatArray
    rates: FloatArray
    best_value: FloatArray
    streams: NDArray[np.void]
    regret: FloatArray
    shown: IntArray
    redeemed: IntArray
    quotas: PaceArrays


@register_callee
def compute_column_index(table: Table, store: int, column: int, parameters: StoreParameters) -> float:
    return compute_index(
        np.float64(table[0, store, column]),
        np.float64(table[1, store, column]),
        np.float64(table[2, store, column]),
        np.float64(table[3, store, column]),
        np.float64(table[4, store, column]),
        np.float64(table[5, store, column]),
        np.float64(table[6, store, column]),
        np.float64(table[7, store, column]),
        np.float64(table[8, store, column]),
        np.float64(table[9, store, column]),
        np.float64(table[10, store, column]),
        np.float64(table[11, store, column]),
        np.float64(table[12, store, column]),
        parameters,
    )


@register_callee
def add_redemptions(table: Table, store: int, column: int, count: int) -> None:
    """As `Ranking.add_redemption`, at the end of a batch."""
    counters = table[:, store, column]
    counters[layout.NEW_REDEEMED] += count
    exposure = counters[layout.MATURITY] * counters[layout.NEW_COUNT]
    rate = counters[layout.SUCCESSES] / counters[layout.TRIALS]
    deficit = -compute_fall_exponent(counters[layout.NEW_REDEEMED], exposure, rate)
    counters[layout.FALL_DEFICIT] = max(counters[layout.FALL_DEFICIT], deficit)


@register_callee
def compute_batch_size(table: Table, store: int, column: int, batch_growth: float) -> float:
    return compute_batch_exposure(
        table[layout.NEW_COUNT, store, column],
        table[layout.NEW_REDEEMED, store, column],
        table[layout.TRIALS, store, column],
        table[layout.PENDING, store, column],
        table[layout.RISE_RATE, store, column],
        batch_growth,
    )


@register_callee
def compute_column_pace(table: Table, quotas: PaceArrays, store: int, column: int) -> float:
    capped = quotas.indexes[column]
    if capped < 0:
        return 1.0
    if quotas.print_counts[store, capped] >= quotas.private_limits[store, capped]:
        return 0.0
    time_share, parameters = quotas.time_shares[store, capped], quotas.parameters
    use = estimate_redemptions(
        quotas.summary[pacing.REPORTED, store, capped],
        quotas.summary[pacing.OPEN_EXPOSURE, store, capped],
        quotas.summary[pacing.MATURE_EXPOSURE, store, capped],
        np.float64(table[layout.NEW_COUNT, store, column]),
        np.float64(table[layout.NEW_REDEEMED, store, column]),
        np.float64(table[layout.SUCCESSES, store, column]),
        np.float64(table[layout.TRIALS, store, column]),
        np.float64(table[layout.MATURITY, store, column]),
        parameters,
    )
    print_count, duration_s = quotas.print_counts[store, capped], quotas.durations_s[store, capped]
    demand = duration_s * quotas.summary[pacing.PRINT_DEMAND, store, capped]
    pace: float = compute_print_pace(quotas.print_quotas[store, capped], print_count, demand, time_share, parameters)
    demand = duration_s * quotas.summary[pacing.REDEMPTION_DEMAND, store, capped]
    return pace * compute_pace(quotas.redemption_quotas[store, capped], use, demand, time_share, parameters)


@register_callee
def take_prints(quotas: PaceArrays, store: int, column: int, count: int) -> int:
    """Return how many of `count` private decisions a batch may have, and count them."""
    capped = quotas.indexes[column]
    if capped < 0:
        return count
    quota = min(quotas.print_quotas[store, capped], quotas.redemption_quotas[store, capped])
    left = quotas.private_limits[store, capped] - quotas.print_counts[store, capped]
    count = int(min(count, left, 1.0 + PACED_BATCH_SHARE * quota))
    quotas.print_counts[store, capped] += count
    return count


def _compile_decisions() -> Callable[
    [Table, FloatArray, StepArrays, IntArray, IntArray, IntArray, StoreParameters], None
]:
    # numba's cache key covers closure variables, but not other files.
    modules = index, layout, outcomes, pacing, ranking
    source_hash = hashlib.sha256("".join(map(inspect.getsource, modules)).encode()).hexdigest()

    @compile_kernel
    def serve_customers(
        table: Table,
        indexes: FloatArray,
        step: StepArrays,
        stores: IntArray,
        counts: IntArray,
        rotations: IntArray,
        parameters: StoreParameters,
    ) -> None:
        """Serve `counts[i]` customers of `stores[i]` privately, in batches that each change an offer's index little.

        `indexes` follows `table`. The classes of customers take turns, from `rotations[i]`.
        """
        assert len(source_hash) > 0
        class_count, column_count = step.class_values.shape
        paces = np.ones(column_count)
        for row, store in enumerate(stores):
            chain_store = step.stores[store]
            for each in range(column_count):
                paces[each] = compute_column_pace(table, step.quotas, store, each)
            for position in range(min(class_count, counts[row])):
                count = (counts[row] + class_count - 1 - position) // class_count
                customer_class = (position + rotations[row]) % class_count
                while count > 0:
                    column, best_index = -1, 0.0
                    for each in range(column_count):
                        each_index = step.class_values[customer_class, each] * indexes[store, each] * paces[each]
                        if each_index > best_index:
                            column, best_index = each, each_index
                    if column < 0:
                        step.regret[chain_store] += count * step.best_value[chain_store, customer_class]
                        break
                    offer, value = step.offers[column], step.class_values[customer_class, column]
                    batch_size = max(1, int(min(count, compute_batch_size(table, store, column, step.batch_growth))))
                    batch_size = take_prints(step.quotas, store, column, batch_size)
                    rate = step.rates[chain_store, offer]
                    redeemed = draw_redemptions(step.streams[chain_store, offer], batch_size, rate)
                    count -= batch_size
                    regret = step.best_value[chain_store, customer_class] - value * rate
                    step.regret[chain_store] += batch_size * regret
                    step.shown[store, column] += batch_size
                    step.redeemed[store, column] += redeemed
                    table[layout.NEW_COUNT, store, column] += batch_size
                    if not step.is_delayed:
                        add_redemptions(table, store, column, redeemed)
                    indexes[store, column] = compute_column_index(table, store, column, parameters)
                    paces[column] = compute_column_pace(table, step.quotas, store, column)

    return serve_customers


serve_customers = _compile_decisions()
