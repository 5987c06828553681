"""From the evidence table to one model per segment."""

from dataclasses import dataclass, replace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.cohorts import SINGLE_STORE_RULE, CohortRule
from fedbandit.learning.demand.panel import Request, plan_request
from fedbandit.learning.demand.value import compute_chain_weight
from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable
from fedbandit.learning.estimation.fit import Fit, fit_chain
from fedbandit.learning.estimation.rows import prepare_table, select_offers
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import Prior
from fedbandit.privacy.budget import compute_cohort_noise_factor
from fedbandit.protocol.clock import DAY_S


@dataclass(frozen=True, slots=True)
class Estimate:
    models: list[SegmentModel]
    fit: Fit
    request: Request
    cohort_rules: list[CohortRule]


def estimate_models(table: EvidenceTable, chain: ChainDescription, previous: Fit | None) -> Estimate | None:
    """A pure function. `previous` is a warm start. Return None if the catalogue has no current offer."""
    offers = select_offers(chain.catalogue, chain.now_s)
    if not len(offers.numbers):
        return None
    prepared = prepare_table(table, offers, chain, previous.prepared if previous else None)
    rows = prepared.rows
    fit = replace(fit_chain(rows, offers, chain, previous), prepared=prepared)
    request = plan_request(fit, rows, chain, compute_cohort_noise_factor(1.0) if chain.is_aggregated else 1.0)
    if fit.refit_row_count:
        fit = replace(fit, slot_exponents=tuple(demand.slot_exponent for demand in request.demands))
    priors = build_priors(fit, request.resolved_share, chain.now_s, chain.store_count)
    models = [SegmentModel(offers.numbers, prior, request.demands, request.download_interval_s) for prior in priors]
    return Estimate(models, fit, request, [SINGLE_STORE_RULE] * len(models))


def build_priors(fit: Fit, resolved_share: FloatArray, now_s: float, store_count: int = 12_000) -> list[Prior]:
    """Return each segment's prior. `resolved_share` is the part of each mean's error that is pending."""
    paths, structure, dynamics = fit.paths, fit.structure, fit.paths.dynamics
    error = paths.offer_variance + paths.segment_variance
    log_paths = paths.log_rate + paths.offer_variance / 2 - np.log1p(-structure.zero_probability)
    jumps = (np.diff(paths.offer, axis=0) * np.minimum(paths.steps.jump_probability, 1)).sum(axis=0)
    store_variance = structure.store_variance + constants.JUMP_SPREAD_SHARE * np.minimum(jumps**2, 1.0)
    store_variance = store_variance + constants.SMALL_CHAIN_VARIANCE * (1 - compute_chain_weight(store_count))
    drift_per_day = dynamics.drift_per_day + dynamics.segment_drift_per_day
    # A walk that is known with the variance V lags by about V over its drift, and stores must follow that part alone.
    lag_days = (
        float(
            np.median(
                error[
                    :,
                    paths.offer[-1] + np.log(fit.offers.values)
                    >= np.quantile(paths.offer[-1] + np.log(fit.offers.values), 0.8),
                ]
            )
        )
        / drift_per_day
    )
    unexplained_share = constants.STORE_DRIFT_SHARE + (1 - constants.STORE_DRIFT_SHARE) * lag_days / (
        lag_days + constants.STORE.jump_lifetime_s / DAY_S
    )
    # Stores leave it to a large chain to confirm that an offer has outliers.
    unconfirmed = (
        constants.UNCONFIRMED_OUTLIER_PROBABILITY * (store_count / (store_count + constants.LAUNCH_PANEL_SIZE)) ** 2
    )
    return [
        Prior(
            time_s=now_s,
            epoch_start_s=paths.epoch_start_s,
            log_path=log_paths[:, segment],
            mean_variance=error[segment],
            pending_variance=resolved_share * paths.offer_variance,
            store_variance=store_variance,
            zero_probability=structure.zero_probability,
            outlier_probability=structure.outlier_probability**2 / (structure.outlier_probability + unconfirmed),
            loadings=structure.loadings,
            cycle_profile=fit.cycles.profile,
            cycle_loadings=fit.cycles.loadings,
            level_variance=structure.level_variance + paths.level_variance,
            drift_variance_per_day=constants.STORE_DRIFT_VARIANCE_PER_DAY + unexplained_share * drift_per_day,
            level_drift_variance_per_day=constants.STORE_LEVEL_DRIFT_SHARE * dynamics.level_drift_per_day,
            tail_share=structure.tail_share,
            rise_hazard_per_day=constants.STORE_RISE_HAZARD_SHARE * dynamics.jump_hazard_per_day,
        )
        for segment in range(len(error))
    ]
