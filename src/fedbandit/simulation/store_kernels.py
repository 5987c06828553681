"""The client's learning code, compiled with numba and looped over stores."""

import functools
import hashlib
import inspect
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.constants import StoreConstants
from fedbandit.learning.store import bucket_weights, delay_fit, history, index, levels, posterior
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.posterior import is_refresh_due, refresh_posterior
from fedbandit.learning.view import delay
from fedbandit.learning.view.prior import compute_tail_probability
from fedbandit.simulation import compilation, outcomes, simd
from fedbandit.simulation.compilation import borrow_arrays, compile_kernel, register_callee
from fedbandit.simulation.outcomes import draw_redemptions
from fedbandit.simulation.simd import view_table

_LEARNING_MODULES = (index, history, delay_fit, bucket_weights, levels, posterior)

register_callee(compute_tail_probability)
for _module in _LEARNING_MODULES:
    for _, _function in inspect.getmembers(_module, inspect.isfunction):
        if _function.__module__ == _module.__name__:
            register_callee(_function)


class StoreArrays(NamedTuple):
    """The learning state of all stores. A store's packed prior is at `prior_slot[store]` of `priors` and `scalars`.

    The last axis of `tables`, `priors`, `shown` and `redeemed` has one column per active offer, and then padding.
    """

    tables: FloatArray
    vectors: FloatArray
    priors: FloatArray
    scalars: FloatArray
    prior_slot: IntArray
    applied_priors: FloatArray
    """Each store's prior rate and variance at its last refresh."""
    has_new_prior: BoolArray
    shown: IntArray
    redeemed: IntArray


class StepArrays(NamedTuple):
    """One step's checkouts.

    Attributes:
        is_delayed: Whether redemptions are left for the caller to report.
        records_outcomes: Whether to add the decisions to `shown` and `redeemed`.
        offers: The offer in each column.
        offer_rows: Two rows with the columns of a table: each offer's value, and its end.
        class_values: One such row per class of customers: the offer's value, or 0 if the class is not eligible.
    """

    start_s: float
    end_s: float
    is_delayed: bool
    records_outcomes: bool
    batch_growth: float
    offers: IntArray
    offer_rows: FloatArray
    class_values: FloatArray
    decision_count: IntArray
    rates: FloatArray
    best_value: FloatArray
    streams: NDArray[np.void]
    regret: FloatArray


@register_callee
def _compute_table_index(table: FloatArray, constants: StoreConstants) -> FloatArray:
    """`table` is a whole offer table, or one of its columns."""
    indexes: FloatArray = compute_index(
        table[0],
        table[1],
        table[2],
        table[3],
        table[4],
        table[5],
        table[6],
        table[7],
        table[8],
        table[9],
        table[10],
        constants,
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
    constants: StoreConstants,
) -> None:
    """Serve `count` customers privately, in batches that each change an offer's index little.

    The only row of `indexes` holds each offer's index times its value to `customer_class`.
    """
    while count > 0:
        column = int(indexes[0].argmax())
        if indexes[0, column] == 0.0:
            return
        offer, value, counters = step.offers[column], step.class_values[customer_class, column], table[:, column]
        size = step.batch_growth * (counters[layout.TRIALS] + counters[layout.NEW_COUNT] + counters[layout.PENDING])
        # The odds of a rise or a fall change by a factor of e in about one expected redemption.
        size = min(size, 25 * step.batch_growth * (1.0 + counters[layout.NEW_REDEEMED]) / counters[layout.RISE_RATE])
        batch_size = min(count, max(1, int(size)))
        rate = step.rates[store, offer]
        redeemed = draw_redemptions(step.streams[store, offer], batch_size, rate)
        count -= batch_size
        step.regret[store] += batch_size * (step.best_value[store, customer_class] - value * rate)
        if step.records_outcomes:
            state.shown[store, column] += batch_size
            state.redeemed[store, column] += redeemed
        counters[layout.NEW_COUNT] += batch_size
        if not step.is_delayed:
            counters[layout.NEW_REDEEMED] += redeemed
            counters[layout.REPORT_COUNT] += redeemed
        if count > 0:
            indexes[0, column] = value * _compute_table_index(counters, constants)


@register_callee
def _has_prior_changed(applied: FloatArray, prior: FloatArray, batch_growth: float) -> bool:
    """Return whether a new prior differs enough from the last one to be applied before the next regular refresh."""
    variance = prior[layout.PRIOR_VARIANCE]
    change = (applied[0] / prior[layout.PRIOR_RATE] - 1.0) ** 2 + 0.1 * np.abs(variance - applied[1])
    return bool((change >= 4 * batch_growth * variance).any())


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


def hash_kernel_sources() -> str:
    """A kernel closes over this hash, because numba's cache key covers closure variables but not other files."""
    sources = map(inspect.getsource, (*_LEARNING_MODULES, layout, delay, compilation, outcomes, simd))
    return hashlib.sha256("".join(sources).encode()).hexdigest()


@functools.cache
def compile_decision_loop(width: int) -> Callable[[StoreArrays, StepArrays, int, int, StoreConstants], None]:
    """Return the kernel that serves a range of stores. `width` is as for `view_table`."""
    source_hash = hash_kernel_sources()

    @compile_kernel
    def run_decisions(
        state: StoreArrays, step: StepArrays, first_store: int, end_store: int, constants: StoreConstants
    ) -> None:
        assert len(source_hash) > 0
        state, step = borrow_arrays(state), borrow_arrays(step)
        offer_count, class_count = len(step.offers), len(step.class_values)
        class_values = view_table(step.class_values, offer_count, width)
        offer_rows = view_table(step.offer_rows, offer_count, width)
        buffer = np.zeros((1 + posterior.SCRATCH_ROW_COUNT, step.offer_rows.shape[1]))
        indexes, scratch = view_table(buffer[:1], offer_count, width), view_table(buffer[1:], offer_count, width)
        for store in range(first_store, end_store):
            total, vector, slot = step.decision_count[store], state.vectors[store], state.prior_slot[store]
            table = view_table(state.tables[store], offer_count, width)
            prior, scalars = view_table(state.priors[slot], offer_count, width), state.scalars[slot]
            applied = view_table(state.applied_priors[store], offer_count, width)
            served = 0
            while served < total:
                now_s = step.start_s + (step.end_s - step.start_s) * served / total
                if is_refresh_due(vector, now_s) or (
                    state.has_new_prior[store] and _has_prior_changed(applied, prior, step.batch_growth)
                ):
                    refresh_posterior(
                        table,
                        vector,
                        prior,
                        scalars,
                        offer_rows[0],
                        offer_rows[1],
                        scratch,
                        now_s,
                        constants,
                    )
                    applied[0], applied[1] = prior[layout.PRIOR_RATE], prior[layout.PRIOR_VARIANCE]
                state.has_new_prior[store] = False
                count = min(total - served, posterior.count_checkouts_until_refresh(vector))
                rotation = int(vector[layout.CHECKOUT_COUNT] + vector[layout.NEW_CHECKOUT_COUNT])
                for position in range(min(class_count, count)):
                    share = (count + class_count - 1 - position) // class_count
                    customer_class = (position + rotation) % class_count
                    indexes[0] = class_values[customer_class] * _compute_table_index(table, constants)
                    _serve_customers(state, step, store, customer_class, share, table, indexes, constants)
                vector[layout.NEW_CHECKOUT_COUNT] += count
                served += count

    return run_decisions
