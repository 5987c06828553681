"""The client's learning code, compiled with numba and looped over stores."""

import functools
import hashlib
import inspect
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import index, posterior, store_drift, store_fit
from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.index import Tuning, compute_index
from fedbandit.learning.posterior import is_refresh_due, refresh_posterior
from fedbandit.simulation import compilation, outcomes, simd
from fedbandit.simulation.compilation import borrow_arrays, compile_kernel, register_callee
from fedbandit.simulation.outcomes import draw_redemptions
from fedbandit.simulation.simd import view_table

_LEARNING_MODULES = (index, posterior, store_drift, store_fit)

for _module in _LEARNING_MODULES:
    for _, _function in inspect.getmembers(_module, inspect.isfunction):
        if _function.__module__ == _module.__name__:
            register_callee(_function)


class StoreArrays(NamedTuple):
    """The learning state of all stores. `priors[prior_slot[store]]` is a store's packed prior.

    The last axis of `tables`, `priors`, `shown` and `redeemed` has one column per active offer, and then padding.
    """

    tables: FloatArray
    vectors: FloatArray
    priors: FloatArray
    prior_row_count: IntArray
    prior_slot: IntArray
    has_new_prior: BoolArray
    has_new_offers: BoolArray
    shown: IntArray
    redeemed: IntArray


class StepArrays(NamedTuple):
    """One step's checkouts. Outcomes are applied at once unless `is_delayed`.

    Attributes:
        records_outcomes: Whether to add the decisions to `shown` and `redeemed`.
        offers: The offer in each column.
        learning_end_s: One row with the columns of a table.
        class_values: One such row per class of customers: the offer's value, or 0 if the class is not eligible.
    """

    start_s: float
    end_s: float
    is_delayed: bool
    records_outcomes: bool
    batch_growth: float
    offers: IntArray
    learning_end_s: FloatArray
    class_values: FloatArray
    decision_count: IntArray
    rates: FloatArray
    best_value: FloatArray
    streams: NDArray[np.void]
    regret: FloatArray


@register_callee
def _compute_table_index(table: FloatArray, tuning: Tuning) -> FloatArray:
    """`table` is a whole offer table, or one of its columns."""
    indexes: FloatArray = compute_index(
        table[layout.SUCCESSES] + table[layout.NEW_REDEEMED],
        table[layout.TRIALS] + table[layout.NEW_EXPOSURE],
        table[layout.PENDING],
        table[layout.HORIZON],
        tuning,
    )
    return indexes


@register_callee
def _serve_customers(
    state: StoreArrays,
    step: StepArrays,
    store: int,
    customer_class: int,
    count: int,
    table: FloatArray,
    indexes: FloatArray,
    tuning: Tuning,
) -> None:
    """Serve `count` customers privately, in batches that each add at most `batch_growth` to a posterior's size.

    The only row of `indexes` holds each offer's index times its value to `customer_class`.
    """
    while count > 0:
        column = int(indexes[0].argmax())
        if indexes[0, column] == 0.0:
            return
        offer, value, counters = step.offers[column], step.class_values[customer_class, column], table[:, column]
        size = counters[layout.TRIALS] + counters[layout.NEW_EXPOSURE] + counters[layout.PENDING]
        batch_size = min(count, max(1, int(step.batch_growth * size)))
        rate = step.rates[store, offer]
        redeemed = draw_redemptions(step.streams[store, offer], batch_size, rate)
        count -= batch_size
        step.regret[store] += batch_size * (step.best_value[store, customer_class] - value * rate)
        if step.records_outcomes:
            state.shown[store, column] += batch_size
            state.redeemed[store, column] += redeemed
        if step.is_delayed:
            counters[layout.PENDING] += batch_size
        else:
            counters[layout.NEW_EXPOSURE] += batch_size
            counters[layout.NEW_REDEEMED] += redeemed
        if count > 0:
            indexes[0, column] = value * _compute_table_index(counters, tuning)


@register_callee
def _has_prior_changed(table: FloatArray, prior: FloatArray, batch_growth: float) -> bool:
    """Return whether a new prior differs enough from the last one to be applied before the next regular refresh."""
    variance = prior[layout.PRIOR_MEAN_VARIANCE]
    change = (prior[layout.PRIOR_LOG_MEAN] - table[layout.VIEW_LOG_MEAN]) ** 2
    change += 0.1 * np.abs(variance - table[layout.VIEW_VARIANCE])
    return bool((change >= batch_growth * (variance + prior[layout.PRIOR_STORE_VARIANCE])).any())


@compile_kernel
def shift_tables(tables: FloatArray, log_shift: FloatArray, segment: IntArray) -> None:
    """Rescale all evidence from before the last refresh as if the log rates had been `log_shift` higher."""
    factor, columns = np.exp(log_shift), range(log_shift.shape[1])
    for store in range(len(tables)):
        for row in (layout.LOG_RATE, layout.VIEW_LOG_MEAN):
            for column in columns:
                tables[store, row, column] += log_shift[segment[store], column]
        for column in columns:
            tables[store, layout.RATE, column] *= factor[segment[store], column]
        for row in (layout.EXPOSURE, layout.BLOCK_EXPOSURE, layout.LAST_BLOCK_EXPOSURE):
            for column in columns:
                tables[store, row, column] /= factor[segment[store], column]


@compile_kernel
def move_columns(tables: FloatArray, source_columns: IntArray, initial_column: FloatArray) -> None:
    """Fill each column of every table from its entry in `source_columns`, or with `initial_column` if that is -1."""
    moved = np.empty(len(source_columns))
    for store in range(len(tables)):
        for row in range(tables.shape[1]):
            for column, source in enumerate(source_columns):
                moved[column] = tables[store, row, source] if source >= 0 else initial_column[row]
            for column, value in enumerate(moved):
                tables[store, row, column] = value


@functools.cache
def compile_decision_loop(width: int) -> Callable[[StoreArrays, StepArrays, int, int, Tuning], None]:
    """Return the kernel that serves a range of stores. `width` is as for `view_table`."""
    # numba's cache key covers closure variables but not callees in other files.
    sources = map(inspect.getsource, (*_LEARNING_MODULES, layout, compilation, outcomes, simd))
    source_hash = hashlib.sha256("".join(sources).encode()).hexdigest()

    @compile_kernel
    def run_decisions(state: StoreArrays, step: StepArrays, first_store: int, end_store: int, tuning: Tuning) -> None:
        assert len(source_hash) > 0
        state, step = borrow_arrays(state), borrow_arrays(step)
        offer_count, class_count = len(step.offers), len(step.class_values)
        class_values = view_table(step.class_values, offer_count, width)
        learning_end_s = view_table(step.learning_end_s, offer_count, width)[0]
        indexes = view_table(step.learning_end_s, offer_count, width).copy()
        for store in range(first_store, end_store):
            total, vector, slot = step.decision_count[store], state.vectors[store], state.prior_slot[store]
            table = view_table(state.tables[store], offer_count, width)
            prior = view_table(state.priors[slot, : state.prior_row_count[slot]], offer_count, width)
            served = 0
            while served < total:
                now_s = step.start_s + (step.end_s - step.start_s) * served / total
                if (
                    state.has_new_offers[store]
                    or is_refresh_due(vector, now_s)
                    or (state.has_new_prior[store] and _has_prior_changed(table, prior, step.batch_growth))
                ):
                    refresh_posterior(table, vector, prior, learning_end_s, now_s, tuning)
                state.has_new_prior[store] = state.has_new_offers[store] = False
                count = min(total - served, posterior.count_decisions_until_refresh(vector))
                rotation = int(vector[layout.DECISION_COUNT] + vector[layout.NEW_DECISION_COUNT])
                for position in range(min(class_count, count)):
                    share = (count + class_count - 1 - position) // class_count
                    customer_class = (position + rotation) % class_count
                    indexes[0] = class_values[customer_class] * _compute_table_index(table, tuning)
                    _serve_customers(state, step, store, customer_class, share, table, indexes, tuning)
                vector[layout.NEW_DECISION_COUNT] += count
                served += count

    return run_decisions
