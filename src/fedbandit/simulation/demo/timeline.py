"""The fleet's state at one moment, summarized from its counters."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.simulation.fleet.counters import Counters


@dataclass(frozen=True)
class Quantiles:
    median: float
    p90: float
    maximum: float


@dataclass(frozen=True)
class Sample:
    time_s: float
    """Since the start of the campaign."""
    decision_count: int
    acknowledged_count: int
    offline_store_count: int
    view_age_s: Quantiles
    mean_budget_fraction: float
    max_budget_fraction: float
    max_lag_s: float
    fleet_pss_bytes: int
    coordinator_pss_bytes: int

    @property
    def pss_bytes(self) -> int:
        return self.fleet_pss_bytes + self.coordinator_pss_bytes


def compute_quantiles(values: FloatArray) -> Quantiles:
    known = values[np.isfinite(values)]
    return Quantiles(*np.quantile(known, [0.5, 0.9, 1]).tolist()) if len(known) else Quantiles(0, 0, 0)


def build_sample(time_s: float, counters: Counters, launcher_pss_bytes: int, coordinator_pss_bytes: int) -> Sample:
    # A launcher measures its stores in turn. Until it has measured all, their mean stands for the rest.
    measured_pss_bytes = counters["pss_bytes"][np.isfinite(counters["pss_bytes"])]
    store_pss_bytes = int(measured_pss_bytes.sum() * len(counters) / max(len(measured_pss_bytes), 1))
    return Sample(
        time_s,
        int(counters["decision_count"].sum()),
        int(counters["acknowledged_count"].sum()),
        int(counters["is_offline"].sum()),
        compute_quantiles(counters["view_age_s"]),
        float(counters["budget_fraction"].sum() / max(len(counters), 1)),
        float(counters["budget_fraction"].max(initial=0)),
        float(counters["lag_s"].max(initial=0)),
        store_pss_bytes + launcher_pss_bytes,
        coordinator_pss_bytes,
    )
