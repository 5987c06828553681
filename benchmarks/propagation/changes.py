"""The operator's changes, and how long they took to arrive."""

import bisect
import math
import time
from collections.abc import Sequence

import numpy as np

from benchmarks.propagation.stores import WatchResult
from benchmarks.storm.chain import Chain
from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.operator_changes.changes import UpdateOffers

Change = tuple[float, float]
"""The Unix times of its submission and its acknowledgement."""


def submit_changes(chain: Chain, times_s: Sequence[float]) -> list[Change]:
    """At each time, pause an offer of all segments that is not paused yet."""
    client, changes = AdminClient(chain.admin_config), []
    offer_ids = (offer.offer_id for offer in client.get_catalogue().offers if not (offer.is_paused or offer.segments))
    for time_s in times_s:
        time.sleep(max(0.0, time_s - time.time()))
        submitted_s = time.time()
        client.submit_change(UpdateOffers((next(offer_ids),), is_paused=True))
        changes.append((submitted_s, time.time()))
    return changes


def summarize_arrivals(result: WatchResult, changes: Sequence[Change], fault_s: float | None) -> dict[str, object]:
    """A store that a change did not reach counts as infinitely late. The quantiles are those of the worst change."""
    catalogue_delays_s, model_delays_s = [], []
    for submitted_s, acknowledged_s in changes:
        catalogue_delays_s.append(_list_arrivals_s(result, submitted_s) - acknowledged_s)
        arrivals_s = np.array([_find_next_s(store.model_arrivals_s, submitted_s) for store in result.stores])
        if arrivals_s.min() < math.inf:
            model_delays_s.append(arrivals_s - arrivals_s.min())
    figures = {
        "store_count": len(result.stores),
        "p50_s": _compute_quantile(catalogue_delays_s, 0.5),
        "p90_s": _compute_quantile(catalogue_delays_s, 0.9),
        "p99_s": _compute_quantile(catalogue_delays_s, 0.99),
        "max_s": _compute_quantile(catalogue_delays_s, 1),
        "p99_by_change_s": [_compute_quantile([delays_s], 0.99) for delays_s in catalogue_delays_s],
        "first_half_90_all_by_change_s": [
            [round(_compute_quantile([delays_s], each), 3) for each in (0, 0.5, 0.9, 1)]
            for delays_s in catalogue_delays_s
        ],
        "commit_by_change_s": [round(acknowledged_s - submitted_s, 3) for submitted_s, acknowledged_s in changes],
        # From the first store that received a new model after the change.
        "model_p50_s": _compute_quantile(model_delays_s, 0.5),
        "model_p99_s": _compute_quantile(model_delays_s, 0.99),
        "recall_bytes_per_store": result.event_counts["recall_bytes"] / max(1, result.event_counts["recall_count"]),
        "event_counts": dict(result.event_counts),
    }
    if fault_s is not None:
        figures["reconnected_count"] = len(ends_s := list_reconnections_s(result, fault_s))
        figures["reconnect_p99_s"] = _compute_quantile([ends_s - fault_s] if len(ends_s) else [], 0.99)
    return figures


def list_reconnections_s(result: WatchResult, fault_s: float) -> np.ndarray:
    """Return when each store that had an outage after `fault_s` first had a view again."""
    ends_s = (next((end_s for _, end_s in store.outages if end_s > fault_s), None) for store in result.stores)
    return np.array([end_s for end_s in ends_s if end_s is not None])


def list_main_periods_s(result: WatchResult, changes: Sequence[Change]) -> list[tuple[float, float]]:
    """For each change, from its submission until it has reached 90% of the stores."""
    return [(start_s, _compute_quantile([_list_arrivals_s(result, start_s)], 0.9)) for start_s, _ in changes]


def _list_arrivals_s(result: WatchResult, submitted_s: float) -> np.ndarray:
    return np.array([_find_next_s(store.catalogue_arrivals_s, submitted_s) for store in result.stores])


def _find_next_s(times_s: list[float], start_s: float) -> float:
    index = bisect.bisect(times_s, start_s)
    return times_s[index] if index < len(times_s) else math.inf


def _compute_quantile(samples: Sequence[np.ndarray], probability: float) -> float | None:
    return max((np.quantile(sample, probability, method="higher").item() for sample in samples), default=None)
