"""Random campaigns with many short-lived offers, thin traffic and match levels. The seed draws every magnitude.

All ranges are assumptions. Each `_sd` is the standard deviation of a logarithm or a probit.
"""

from dataclasses import replace

import numpy as np

from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.retail_chains import RetailChain, generate_retail_chain
from fedbandit.simulation.workload import Contexts, OfferAttributes, Workload

CAMPAIGN_NAME = "campaign"
WEEK_COUNT, CONTEXT_COUNT, CATEGORY_COUNT, STORE_FACTOR_COUNT = 4, 256, 40, 3
MAX_RATE = 0.8


def _draw_log_uniform(rng: np.random.Generator, low: float, high: float) -> float:
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


def _draw_effects(rng: np.random.Generator, attributes: OfferAttributes, sd: float, row_count: int = 1) -> np.ndarray:
    """Return rows of effects by offer. Categories, brands and offers have random shares of their variance."""
    labels = attributes.offer_category, attributes.offer_brand, np.arange(len(attributes.offer_brand))
    shares = rng.dirichlet([2, 2, 4])
    return sum(
        rng.normal(0, sd * np.sqrt(share), (row_count, each.max() + 1))[:, each]
        for each, share in zip(labels, shares, strict=True)
    )


def _draw_levels(rng: np.random.Generator, attributes: OfferAttributes, is_ordered: bool):
    """Return the level by context and offer, and each level's log lift. Higher levels are rarer."""
    level_count = int(rng.integers(3, 6) if is_ordered else rng.integers(4, 9))
    score = rng.normal(0, 0.4, (CONTEXT_COUNT, 1)) + _draw_effects(rng, attributes, 0.9, CONTEXT_COUNT)
    score += _draw_effects(rng, attributes, 0.4)
    shares = rng.uniform(0.25, 0.7) ** np.arange(level_count)
    levels = np.searchsorted(np.quantile(score, (shares.cumsum() / shares.sum())[:-1]), score)
    if is_ordered:
        return levels, np.log(_draw_log_uniform(rng, 3, 16)) * np.linspace(0, 1, level_count) ** 0.7
    return levels, rng.normal(0, rng.uniform(0.4, 0.9), level_count)


def generate_campaign(seed: int, store_count: int | None = None) -> Workload:
    """Odd seeds have unordered levels. By default, a chain has 1,000 or 3,000 stores."""
    rng = np.random.default_rng([seed, 35])
    active_count, traffic = round(_draw_log_uniform(rng, 60, 400)), _draw_log_uniform(rng, 250, 1500)
    chain = RetailChain(
        7 * WEEK_COUNT,
        3000 if seed % 4 >= 2 else 1000,
        (traffic / 2, traffic * 2),
        active_count,
        round(active_count * rng.choice([0.25, 0.5, 0.5, 1.0])),
    )
    base = generate_retail_chain(chain, seed, store_count)
    offer_count, brand_count = base.offer_count, round(base.offer_count * rng.uniform(0.2, 1.0))
    brands = rng.integers(brand_count, size=offer_count)
    discounts = rng.uniform(0.05, 0.5, offer_count)
    attributes = OfferAttributes(rng.integers(CATEGORY_COUNT, size=brand_count)[brands], brands, discounts)
    log_values = _draw_effects(rng, attributes, rng.uniform(0.2, 0.6))[0]

    levels, log_lifts = _draw_levels(rng, attributes, is_ordered=seed % 2 == 0)
    log_lifts = log_lifts[:, None] * np.exp(_draw_effects(rng, attributes, rng.uniform(0.0, 0.3)))
    log_lifts += _draw_effects(rng, attributes, rng.uniform(0.1, 0.5), len(log_lifts))
    audiences = rng.integers(8, size=CONTEXT_COUNT)
    log_multipliers = np.take_along_axis(log_lifts, levels, 0) + _draw_effects(rng, attributes, 0.1, 8)[audiences]
    multipliers = np.exp(log_multipliers) / np.exp(log_multipliers).mean(axis=0)
    has_key = (rng.random(CONTEXT_COUNT) < rng.uniform(0.5, 0.85)).astype(np.int64)

    log_rates = np.log(_draw_log_uniform(rng, 0.01, 0.03)) + _draw_effects(rng, attributes, rng.uniform(0.4, 0.7))
    log_rates += rng.uniform(-0.9, 0.0) * log_values + rng.uniform(0.0, 0.4) * np.log(discounts / discounts.mean())
    if seed % 4 != 1:  # Otherwise an offer's mean rate does not rise with the share of the customers who match it.
        mean_lifts = np.log(np.exp(log_multipliers).mean(axis=0))
        log_rates += mean_lifts - mean_lifts.mean()
    segment_effects = _draw_effects(rng, attributes, rng.uniform(0.05, 0.2), base.segment_count)
    loadings = _draw_effects(rng, attributes, rng.uniform(0.0, 0.12), STORE_FACTOR_COUNT)
    # Each week, an offer's rate falls with its age and drifts.
    phase_start_s = 7.0 * DAY_S * np.arange(WEEK_COUNT)
    age_weeks = np.maximum(phase_start_s[:, None] - base.offer_start_s, 0.0) / (7 * DAY_S)
    paths = _draw_effects(rng, attributes, rng.uniform(0.0, 0.1), WEEK_COUNT) - rng.uniform(0.0, 0.1) * age_weeks
    store_sd = rng.uniform(0.08, 0.2)
    log_rates = log_rates + segment_effects[base.segment] + rng.normal(0, 0.2, (base.store_count, 1))
    log_rates += rng.normal(size=(base.store_count, STORE_FACTOR_COUNT)) @ loadings
    log_rates += rng.normal(0, store_sd, log_rates.shape)
    return replace(
        base,
        offer_value=np.exp(log_values),
        phase_start_s=phase_start_s,
        redemption_rate=np.minimum(np.exp(log_rates + paths[:, None]), MAX_RATE / multipliers.max(axis=0), dtype="f4"),
        attributes=attributes,
        contexts=Contexts(levels, audiences, has_key, multipliers.astype(np.float32)),
    )
