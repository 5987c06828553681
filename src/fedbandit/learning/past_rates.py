"""The rates that offers had in a past time span."""

from dataclasses import replace

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.supply import estimate_usable_share
from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable
from fedbandit.learning.estimation.fit import fit_chain
from fedbandit.learning.estimation.rows import Rows, prepare_table, select_offers
from fedbandit.learning.estimation.summary import RateSummary, summarize_rates
from fedbandit.learning.estimator import build_priors


def summarize_past_rates(table: EvidenceTable, chain: ChainDescription, spans_s: FloatArray) -> RateSummary:
    """Return each offer's mean rates over its own span, from the rows up to the end of the last span.

    `spans_s` has the start and the end of each offer of `chain.catalogue` that has no `end_s`, in ascending order of
    number. The other offers have ended earlier. `chain.now_s` is the present, by which the rows' trust is judged.
    """
    offers, end_s = select_offers(table, chain.catalogue, chain.now_s), float(spans_s.max())
    prepared, is_reported = prepare_table(table, offers, chain, None), np.isinf(offers.end_s)
    rows = Rows._make(column[prepared.rows.times_s <= end_s] for column in prepared.rows)
    prepared, chain = prepared._replace(table=table[table["time_s"] <= end_s], rows=rows), replace(chain, now_s=end_s)
    fit = fit_chain(rows, offers, chain, None)
    priors = build_priors(fit, np.zeros(len(is_reported)), end_s, chain.store_count)
    usable_share = estimate_usable_share(fit, prepared, chain)
    summary = summarize_rates(fit, rows, priors, chain.store_count, end_s, usable_share).select_offers(is_reported)
    edges_s = np.concatenate([[-np.inf], fit.paths.bin_start_s[1:], [np.inf]])
    overlaps_s = np.diff(np.clip(edges_s[:, None], *spans_s.T), axis=0)
    ratios = np.exp(fit.paths.log_rate - fit.paths.log_rate[-1])[..., is_reported]
    factors = np.einsum("to,tso->so", overlaps_s / overlaps_s.sum(axis=0), ratios)
    factors *= fit.cycles.compute_day_factors(spans_s, np.flatnonzero(is_reported))
    # The rows of earlier runs and campaigns say nothing about these spans.
    has_evidence = summary.evidence_time_s >= offers.prior.start_s[is_reported]
    return summary._replace(
        evidence_time_s=np.where(has_evidence, summary.evidence_time_s, -np.inf),
        has_evidence=summary.has_evidence & has_evidence,
        **{name: np.minimum(getattr(summary, name) * factors, 1.0) for name in ("rate", "lower", "upper")},
    )
