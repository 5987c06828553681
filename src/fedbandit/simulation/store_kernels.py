"""The client's learning code, compiled with numba and looped over stores."""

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
from fedbandit.simulation import outcomes
from fedbandit.simulation.compilation import compile_kernel, register_callee
from fedbandit.simulation.outcomes import draw_redemptions

for _module in (index, posterior, store_drift, store_fit):
    for _, _function in inspect.getmembers(_module, inspect.isfunction):
        if _function.__module__ == _module.__name__:
            register_callee(_function)


class StoreArrays(NamedTuple):
    """The learning state of all stores. `priors[prior_slot[store]]` is a store's packed prior."""

    tables: FloatArray
    vectors: FloatArray
    priors: FloatArray
    prior_row_count: IntArray
    prior_slot: IntArray
    has_new_prior: BoolArray
    has_new_offers: BoolArray
    learning_end_s: FloatArray
    shown: IntArray
    redeemed: IntArray


class StepArrays(NamedTuple):
    """One step's checkouts. Outcomes are applied at once unless `is_delayed`."""

    start_s: float
    end_s: float
    is_delayed: bool
    batch_growth: float
    active_offers: IntArray
    decision_count: IntArray
    offer_value: FloatArray
    can_serve: BoolArray
    rates: FloatArray
    best_value: FloatArray
    streams: NDArray[np.void]
    regret: FloatArray


@register_callee
def _compute_offer_index(table: FloatArray, offer: int, tuning: Tuning) -> float:
    bound: float = compute_index(
        table[layout.SUCCESSES, offer] + table[layout.NEW_REDEEMED, offer],
        table[layout.TRIALS, offer] + table[layout.NEW_EXPOSURE, offer],
        table[layout.PENDING, offer],
        table[layout.HORIZON, offer],
        tuning,
    )
    return bound


@register_callee
def _serve_customers(
    state: StoreArrays, step: StepArrays, store: int, customer_class: int, count: int, tuning: Tuning
) -> None:
    """Serve `count` customers privately, in batches that each add at most `batch_growth` to a posterior's size."""
    table, value, can_serve = state.tables[store], step.offer_value, step.can_serve[customer_class]
    indexes = np.zeros(len(step.active_offers))
    for position, offer in enumerate(step.active_offers):
        if can_serve[offer]:
            indexes[position] = value[offer] * _compute_offer_index(table, offer, tuning)
    while count > 0:
        position, best_index = 0, 0.0
        for candidate in range(len(indexes)):
            if indexes[candidate] > best_index:
                position, best_index = candidate, indexes[candidate]
        if best_index == 0.0:
            return
        offer = step.active_offers[position]
        size = table[layout.TRIALS, offer] + table[layout.NEW_EXPOSURE, offer] + table[layout.PENDING, offer]
        batch_size = min(count, max(1, int(step.batch_growth * size)))
        rate = step.rates[store, offer]
        redeemed = draw_redemptions(step.streams[store, offer], batch_size, rate)
        count -= batch_size
        step.regret[store] += batch_size * (step.best_value[store, customer_class] - value[offer] * rate)
        state.shown[store, offer] += batch_size
        state.redeemed[store, offer] += redeemed
        if step.is_delayed:
            table[layout.PENDING, offer] += batch_size
        else:
            table[layout.NEW_EXPOSURE, offer] += batch_size
            table[layout.NEW_REDEEMED, offer] += redeemed
        indexes[position] = value[offer] * _compute_offer_index(table, offer, tuning)


@register_callee
def _select_columns(array: FloatArray, columns: IntArray) -> FloatArray:
    selected = np.empty((len(array), len(columns)))
    for row in range(len(array)):
        for position, column in enumerate(columns):
            selected[row, position] = array[row, column]
    return selected


@register_callee
def _refresh_store(state: StoreArrays, offers: IntArray, store: int, now_s: float, tuning: Tuning) -> None:
    slot, table = state.prior_slot[store], state.tables[store]
    prior = _select_columns(state.priors[slot, : state.prior_row_count[slot]], offers)
    selected = _select_columns(table, offers)
    refresh_posterior(selected, state.vectors[store], prior, state.learning_end_s[offers], now_s, tuning)
    for row in range(len(table)):
        for position, offer in enumerate(offers):
            table[row, offer] = selected[row, position]
    state.has_new_prior[store] = state.has_new_offers[store] = False


@register_callee
def _has_prior_changed(state: StoreArrays, step: StepArrays, store: int) -> bool:
    """Return whether a new prior differs enough from the last one to be applied before the next regular refresh."""
    table, prior = state.tables[store], state.priors[state.prior_slot[store]]
    for offer in step.active_offers:
        variance = prior[layout.PRIOR_MEAN_VARIANCE, offer]
        change = (prior[layout.PRIOR_LOG_MEAN, offer] - table[layout.VIEW_LOG_MEAN, offer]) ** 2
        change += 0.1 * abs(variance - table[layout.VIEW_VARIANCE, offer])
        if change >= step.batch_growth * (variance + prior[layout.PRIOR_STORE_VARIANCE, offer]):
            return True
    return False


@compile_kernel
def shift_tables(tables: FloatArray, log_shift: FloatArray, segment: IntArray) -> None:
    """Rescale all evidence from before the last refresh as if the log rates had been `log_shift` higher."""
    factor = np.exp(log_shift)
    for store in range(len(tables)):
        table, row = tables[store], segment[store]
        for offer in range(table.shape[1]):
            table[layout.LOG_RATE, offer] += log_shift[row, offer]
            table[layout.VIEW_LOG_MEAN, offer] += log_shift[row, offer]
            table[layout.RATE, offer] *= factor[row, offer]
            for exposure_row in (layout.EXPOSURE, layout.BLOCK_EXPOSURE, layout.LAST_BLOCK_EXPOSURE):
                table[exposure_row, offer] /= factor[row, offer]


def _compile_decision_loop(source_hash: str) -> Callable[[StoreArrays, StepArrays, int, int, Tuning], None]:
    """numba's cache key covers closure variables but not callees in other files, hence `source_hash`."""

    @compile_kernel
    def run_decisions(state: StoreArrays, step: StepArrays, first_store: int, end_store: int, tuning: Tuning) -> None:
        assert len(source_hash) > 0
        class_count = len(step.can_serve)
        for store in range(first_store, end_store):
            total = step.decision_count[store]
            vector = state.vectors[store]
            served = 0
            while served < total:
                now_s = step.start_s + (step.end_s - step.start_s) * served / total
                has_new_prior = state.has_new_prior[store] and _has_prior_changed(state, step, store)
                if has_new_prior or state.has_new_offers[store] or is_refresh_due(vector, now_s):
                    _refresh_store(state, step.active_offers, store, now_s, tuning)
                count = min(total - served, posterior.count_decisions_until_refresh(vector))
                rotation = int(vector[layout.DECISION_COUNT] + vector[layout.NEW_DECISION_COUNT])
                for position in range(min(class_count, count)):
                    share = (count + class_count - 1 - position) // class_count
                    _serve_customers(state, step, store, (position + rotation) % class_count, share, tuning)
                vector[layout.NEW_DECISION_COUNT] += count
                served += count

    return run_decisions


_SOURCE = "".join(inspect.getsource(module) for module in (index, posterior, store_drift, store_fit, layout, outcomes))
run_decisions = _compile_decision_loop(hashlib.sha256(_SOURCE.encode()).hexdigest())
