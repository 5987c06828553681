"""Published federated LinUCB algorithms, for independent offers and without privacy noise.

Each segment has its own model, and statistics decay, which both lower their regret. Uploads are free, instantaneous
and never lost, but impossible during an outage. Caps are released evenly against exact chain-wide totals.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.compilation import compile_kernel
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.outcomes import draw_redemptions
from fedbandit.simulation.workload import Campaign

REGULARIZER = 1.0
UNLIMITED = 1e18
RELEASE_SHARE = 0.9
"""Of an offer's life, over which its caps are released."""
CHUNK_FRACTION = 0.02
"""A learner that reads its unshared outcomes chooses again when an offer's count has grown by this fraction."""


class LinUcbRule(NamedTuple):
    bonus_scale: float
    half_life_days: float
    log_threshold: float
    """A store uploads when its unshared counts raise the log determinant of the design matrix by more than this."""
    reads_unshared: bool
    is_pushed: bool
    """Whether the server sends a view by the same test. Otherwise a store downloads when it uploads."""
    has_outages: bool = True


class _Statistics(NamedTuple):
    """Row 0 of each (2, offers) block holds decision counts, and row 1 redemptions."""

    server: FloatArray
    views: FloatArray
    unshared: FloatArray
    delayed: FloatArray
    upload_count: IntArray
    totals: FloatArray


@compile_kernel
def _compute_log_gain(base: FloatArray, added: FloatArray) -> float:
    gain = 0.0
    for offer in range(len(base)):
        if added[offer] > 0:
            gain += math.log1p(added[offer] / (REGULARIZER + base[offer]))
    return gain


@compile_kernel
def _select_offer(known: FloatArray, value: FloatArray, can_serve: BoolArray, bonus_scale: float) -> int:
    best_offer, best_index = -1, -1.0
    for offer in range(len(value)):
        size = REGULARIZER + known[0, offer]
        index = value[offer] * (known[1, offer] / size + bonus_scale / math.sqrt(size))
        if can_serve[offer] and index > best_index:
            best_offer, best_index = offer, index
    return best_offer


@compile_kernel
def _run_stores(
    rule: LinUcbRule,
    statistics: _Statistics,
    segment: IntArray,
    value: FloatArray,
    decision_count: IntArray,
    online: BoolArray,
    can_serve: BoolArray,
    limits: FloatArray,
    rates: FloatArray,
    streams: NDArray[np.void],
    is_delayed: bool,
    regret: FloatArray,
    best_value: FloatArray,
) -> None:
    """Serve one class of customers. Stores take turns, so each sees the uploads of those before it."""
    totals = statistics.totals
    for store in np.flatnonzero(decision_count):
        server, view, unshared = statistics.server[segment[store]], statistics.views[store], statistics.unshared[store]
        remaining = decision_count[store]
        if online[store] and rule.is_pushed and _compute_log_gain(view[0], server[0] - view[0]) > rule.log_threshold:
            view[:] = server
        while True:
            headroom = rule.log_threshold - _compute_log_gain(view[0], unshared[0])
            if online[store] and headroom < 0:
                server += unshared
                view[:] = view + unshared if rule.is_pushed else server
                unshared[:] = 0
                statistics.upload_count[store] += 1
                headroom = rule.log_threshold
            offer = _select_offer(view + unshared if rule.reads_unshared else view, value, can_serve, rule.bonus_scale)
            if remaining == 0 or offer < 0:
                regret[store] += remaining * best_value[store]
                break
            allowed = int(min(limits[0, offer] - totals[0, offer], limits[1, offer] - totals[1, offer]))
            if allowed <= 0:
                can_serve[offer] = False
                continue
            size = REGULARIZER + view[0, offer] + unshared[0, offer]
            count = min(remaining, allowed)
            if rule.reads_unshared and not is_delayed:
                count = min(count, int(CHUNK_FRACTION * size) + 1)
            if online[store] and rule.log_threshold > 0 and not is_delayed:
                count = min(count, int(math.expm1(headroom) * size) + 1)
            outcomes = statistics.delayed[store] if is_delayed else unshared
            redeemed = draw_redemptions(streams[store, offer], count, rates[store, offer])
            for counts in (outcomes, totals):
                counts[0, offer] += count
                counts[1, offer] += redeemed
            regret[store] += count * (best_value[store] - value[offer] * rates[store, offer])
            remaining -= count


class LinUcbLearner(Learner):
    def __init__(self, rule: LinUcbRule, campaign: Campaign, settings: Settings) -> None:
        self._rule, self._campaign, self._delay_s = rule, campaign, settings.outcome_delay_s
        self._rng = np.random.default_rng(settings.seed)
        shape = (campaign.store_count, 2, campaign.offer_count)
        server = np.zeros((campaign.segment_count, *shape[1:]))
        views, unshared, delayed = np.zeros((3, *shape))
        upload_count = np.zeros(campaign.store_count, np.int64)
        self._statistics = _Statistics(server, views, unshared, delayed, upload_count, np.zeros(shape[1:]))
        self._delayed: deque[tuple[float, IndexArray, FloatArray]] = deque()

    def run_step(self, step: Step) -> None:
        statistics, customers = self._statistics, step.customers
        for array in (statistics.server, statistics.views, statistics.unshared):
            array *= 0.5 ** ((step.end_s - step.start_s) / DAY_S / self._rule.half_life_days)
        while self._delayed and self._delayed[0][0] <= step.start_s:
            _, cells, outcomes = self._delayed.popleft()
            statistics.unshared.flat[cells] += outcomes
        class_count, limits = len(customers.can_serve), self._release_caps(step.end_s)
        for class_index, can_serve in enumerate(customers.can_serve):
            counts = self._rng.binomial(step.decision_count, 1 / (class_count - class_index))
            step.decision_count -= counts
            _run_stores(
                self._rule,
                statistics,
                self._campaign.segment,
                self._campaign.offer_value,
                counts,
                step.online | (not self._rule.has_outages),
                can_serve.copy(),
                limits,
                customers.rates,
                customers.streams,
                self._delay_s > 0,
                customers.regret,
                customers.best_value[:, class_index],
            )
        if self._delay_s > 0:
            cells = np.flatnonzero(statistics.delayed)
            self._delayed.append((step.start_s + self._delay_s, cells, statistics.delayed.flat[cells]))
            statistics.delayed[:] = 0

    def _release_caps(self, now_s: float) -> FloatArray:
        campaign = self._campaign
        if campaign.caps is None:
            return np.full((2, campaign.offer_count), UNLIMITED)
        start_s = np.maximum(campaign.offer_start_s, 0.0)
        shares = np.clip((now_s - start_s) / np.maximum(RELEASE_SHARE * (campaign.offer_end_s - start_s), 1.0), 0, 1)
        return np.asarray(np.minimum(campaign.caps, UNLIMITED) * shares)

    def get_statistics(self) -> dict[str, float]:
        return {"uploads_per_store": float(self._statistics.upload_count.mean())}
