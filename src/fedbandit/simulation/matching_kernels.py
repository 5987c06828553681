"""Decisions for customers with match levels, compiled with numba and looped over stores."""

import hashlib
import inspect
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import index, pacing
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.matching import ranking
from fedbandit.learning.store.matching import state as match_layout
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import Table
from fedbandit.simulation import outcomes, store_kernels
from fedbandit.simulation.compilation import compile_kernel, register_callee
from fedbandit.simulation.outcomes import draw_redemptions, draw_uniform
from fedbandit.simulation.store_kernels import StepArrays, compute_column_index, compute_column_pace, take_prints

MIN_DRAW_COUNT = 32
"""A busy store's customers come in batches with one context, and in at least this many between two refreshes."""


class ContextArrays(NamedTuple):
    """
    Attributes:
        levels, multipliers: By context and column. The contexts with a customer key come first.
        rates: By store of the chain and column, before the multiplier.
        streams: By store of the chain, for drawing its contexts.
        checkout_counts: By store of the population, as all that follow, since an offer started.
        cells: Of the stores' `MatchState`.
        factors, redeemed: By store, level and column. The first multiplies the index.
    """

    levels: NDArray[np.uint8]
    multipliers: NDArray[np.float32]
    keyed_count: int
    rates: NDArray[np.float32]
    streams: NDArray[np.void]
    checkout_counts: IntArray
    cells: Table
    factors: Table
    redeemed: NDArray[np.int32]


@register_callee
def _draw_integer(stream: np.void, count: int) -> int:
    return int((1.0 - draw_uniform(stream)) * count)


@register_callee
def _get_best_value(step: StepArrays, contexts: ContextArrays, store: int, context: int, customer_class: int) -> float:
    best_value = 0.0
    for each in range(len(step.offers)):
        each_rate = min(contexts.rates[store, each] * contexts.multipliers[context, each], np.float32(1))
        best_value = max(best_value, step.class_values[customer_class, each] * each_rate)
    return best_value


@register_callee
def _serve_batch(
    step: StepArrays,
    contexts: ContextArrays,
    store: int,
    column: int,
    context: int,
    customer_class: int,
    count: int,
    rate_factor: float,
) -> int:
    """Show one offer to `count` equal customers of the chain's `store`, and return their redemptions."""
    best_value = _get_best_value(step, contexts, store, context, customer_class)
    rate = min(contexts.rates[store, column] * contexts.multipliers[context, column], np.float32(1))
    redeemed = draw_redemptions(step.streams[store, step.offers[column]], count, float(rate) * rate_factor)
    step.regret[store] += count * (best_value - step.class_values[customer_class, column] * rate)
    return redeemed


@register_callee
def _record_batch(
    table: Table,
    step: StepArrays,
    contexts: ContextArrays,
    store: int,
    column: int,
    level: int,
    count: int,
    redeemed: int,
) -> None:
    step.shown[store, column] += count
    step.redeemed[store, column] += redeemed
    table[layout.NEW_COUNT, store, column] += count * contexts.cells[match_layout.LIFT, store, level, column]
    contexts.cells[match_layout.DECISION_COUNT, store, level, column] += count
    if step.is_delayed:
        contexts.redeemed[store, level, column] += redeemed
    else:
        store_kernels.add_redemptions(table, store, column, redeemed)
        contexts.cells[match_layout.REDEEMED, store, level, column] += redeemed


@register_callee
def _sample_levels(step: StepArrays, contexts: ContextArrays, store: int, count: int) -> None:
    """Add the samples that `count` more checkouts give. They have their own contexts, unlike those of a batch."""
    start, stream = contexts.checkout_counts[store], contexts.streams[step.stores[store]]
    contexts.checkout_counts[store] = end = start + count
    sample_count = max(min(end, match_layout.FULL_SAMPLE_COUNT) - start, 0)
    if not sample_count:
        sample_count = min(end // match_layout.SAMPLE_INTERVAL - start // match_layout.SAMPLE_INTERVAL, 1)
    for _ in range(sample_count):
        context, customer_class = (
            _draw_integer(stream, len(contexts.levels)),
            _draw_integer(stream, len(step.class_values)),
        )
        for column in range(len(step.offers)):
            is_eligible = step.class_values[customer_class, column] > 0.0
            contexts.cells[match_layout.SAMPLE_COUNT, store, contexts.levels[context, column], column] += is_eligible


def _compile_decisions() -> tuple[Callable[..., None], Callable[..., IntArray]]:
    # numba's cache key covers closure variables, but not other files.
    modules = index, layout, match_layout, outcomes, pacing, ranking, store_kernels
    source_hash = hashlib.sha256("".join(map(inspect.getsource, modules)).encode()).hexdigest()

    @compile_kernel
    def serve_matched_customers(
        table: Table,
        indexes: FloatArray,
        step: StepArrays,
        contexts: ContextArrays,
        stores: IntArray,
        counts: IntArray,
        parameters: StoreParameters,
    ) -> None:
        """Serve `counts[i]` customers of `stores[i]` privately. `indexes` follows `table`."""
        assert len(source_hash) > 0
        class_count, column_count = step.class_values.shape
        paces = np.ones(column_count)
        for row, store in enumerate(stores):
            count, chain_store = counts[row], step.stores[store]
            for each in range(column_count):
                paces[each] = compute_column_pace(table, step.quotas, store, each)
            stream = contexts.streams[chain_store]
            context = customer_class = equal_count = 0
            while count > 0:
                # A context lasts for a fixed number of customers. Otherwise a small batch would make it rarer.
                if equal_count == 0:
                    context = _draw_integer(stream, len(contexts.levels))
                    customer_class = _draw_integer(stream, class_count)
                    equal_count = min(count, max(1, counts[row] // MIN_DRAW_COUNT))
                column, best_score = -1, 0.0
                for each in range(column_count):
                    score = step.class_values[customer_class, each] * indexes[store, each] * paces[each]
                    score *= contexts.factors[store, contexts.levels[context, each], each]
                    if score > best_score:
                        column, best_score = each, score
                batch_size = equal_count
                if column >= 0:
                    level = int(contexts.levels[context, column])
                    lift = contexts.cells[match_layout.LIFT, store, level, column]
                    size = store_kernels.compute_batch_size(table, store, column, step.batch_growth) / lift
                    batch_size = take_prints(step.quotas, store, column, max(1, int(min(batch_size, size))))
                    redeemed = _serve_batch(
                        step, contexts, chain_store, column, context, customer_class, batch_size, 1.0
                    )
                    _record_batch(table, step, contexts, store, column, level, batch_size, redeemed)
                    indexes[store, column] = compute_column_index(table, store, column, parameters)
                    paces[column] = compute_column_pace(table, step.quotas, store, column)
                else:
                    step.regret[chain_store] += batch_size * _get_best_value(
                        step, contexts, chain_store, context, customer_class
                    )
                count, equal_count = count - batch_size, equal_count - batch_size
                _sample_levels(step, contexts, store, batch_size)

    @compile_kernel
    def serve_matched_runs(
        table: Table,
        step: StepArrays,
        contexts: ContextArrays,
        stores: IntArray,
        members: IntArray,
        columns: IntArray,
        counts: IntArray,
        rate_factors: FloatArray,
        keyless_shares: FloatArray,
        levels: IntArray,
    ) -> IntArray:
        """Offer `columns[i]` to `counts[i]` customers of `stores[i]`. Return the counts served and redeemed.

        Unless `levels[i]` is negative, only the customers with that level are served. `members[i]` is the store's index
        in the population, or negative.
        """
        assert len(source_hash) > 0
        totals, keyed_count = np.zeros((2, len(stores)), np.int64), contexts.keyed_count
        for row, store in enumerate(stores):
            column, stream = columns[row], contexts.streams[store]
            for _ in range(counts[row] if column >= 0 else 0):
                customer_class = _draw_integer(stream, len(step.class_values))
                if draw_uniform(stream) <= keyless_shares[row]:
                    context = keyed_count + _draw_integer(stream, len(contexts.levels) - keyed_count)
                else:
                    context = _draw_integer(stream, keyed_count)
                level = int(contexts.levels[context, column])
                if (levels[row] < 0 or levels[row] == level) and step.class_values[customer_class, column] > 0.0:
                    redeemed = _serve_batch(
                        step, contexts, store, column, context, customer_class, 1, rate_factors[row]
                    )
                    totals[0, row] += 1
                    totals[1, row] += redeemed
                    if members[row] >= 0:
                        _record_batch(table, step, contexts, members[row], column, level, 1, redeemed)
        return totals

    return serve_matched_customers, serve_matched_runs


serve_matched_customers, serve_matched_runs = _compile_decisions()
