"""Compares the value per checkout of the learning stores with that of the holdout.

Each group's value per checkout is a stratified ratio estimate for all stores of the experiment. The interval is for the
log of their ratio, with Neyman's variance of the linearized estimate and Satterthwaite's degrees of freedom. Its only
source of randomness is the assignment, so it assumes nothing about customers.

If a few stores have most of the value, a small holdout usually lacks them, and its own variance is then too low. The
learning stores include them, so their spread within each block gives a second interval, and the wider one counts.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedbandit.coordinator.holdout.assignment import STORES_PER_GROUP, Block
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.respelling import check_respelled_ids

CONFIDENCE = 0.95
MIN_EFFECTIVE_SHARE = 1 / 3
"""A few stores dominate if Kish's effective number of stores, by value, is below this share of all."""
MIN_SILENT_CHECKOUT_COUNT = 200
"""Below this checkout count, a value of 0 is common in a store that prints coupons."""
_MAX_LISTED_ID_COUNT = 10

StoreTotals = Mapping[str, Sequence[float]]
"""Each store's checkout count and redeemed value."""


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """A gain is relative to the holdout's value per checkout. `gained_value` is over the learning stores' checkouts."""

    learning_store_count: int
    holdout_store_count: int
    learning_value_per_checkout: float
    holdout_value_per_checkout: float
    gain: float
    gain_lower: float
    gain_upper: float
    gained_value: float
    has_dominant_stores: bool = False


class _Variance(NamedTuple):
    """Of the logarithm of a group's value per checkout, by block."""

    terms: FloatArray
    degrees: IntArray


def describe_omitted_stores(blocks: Sequence[Block], totals: StoreTotals) -> list[str]:
    """Return a warning for each kind of store that is left out. Raises `InputError` for IDs that were respelled."""
    store_ids = {store_id for block in blocks for store_id in block.holdout_ids + block.learning_ids}
    absent_ids, other_ids = sorted(store_ids - totals.keys()), sorted(totals.keys() - store_ids)
    check_respelled_ids("store_id", other_ids, absent_ids)
    reasons = {"the file lacks": absent_ids, "were not in the draw": other_ids}
    warnings = [
        f"leaving out {len(ids):,} stores that {reason}, such as {ids[0]!r}" for reason, ids in reasons.items() if ids
    ]
    if _find_silent_ids(store_ids, totals):
        warnings.append(
            f"{_describe_silent_stores(blocks, totals)}. The totals cannot show whether they printed coupons, so the "
            "gain excludes them in both groups, and its interval also covers the result with them"
        )
    return warnings


def _find_silent_ids(store_ids: Iterable[str], totals: StoreTotals) -> list[str]:
    """Return the stores with the value 0 in at least `MIN_SILENT_CHECKOUT_COUNT` checkouts."""
    rows = ((store_id, totals[store_id]) for store_id in store_ids if store_id in totals)
    return sorted(store_id for store_id, (count, value) in rows if count >= MIN_SILENT_CHECKOUT_COUNT and not value)


def _describe_silent_stores(blocks: Sequence[Block], totals: StoreTotals) -> str:
    groups = {
        "holdout": _find_silent_ids((each for block in blocks for each in block.holdout_ids), totals),
        "learning": _find_silent_ids((each for block in blocks for each in block.learning_ids), totals),
    }
    descriptions = (
        f"{len(ids):,} {name} stores ({', '.join(map(repr, ids[:_MAX_LISTED_ID_COUNT]))}"
        f"{', ...' if len(ids) > _MAX_LISTED_ID_COUNT else ''})"
        for name, ids in groups.items()
        if ids
    )
    return f"{' and '.join(descriptions)} have the value 0 in {MIN_SILENT_CHECKOUT_COUNT} or more checkouts"


def compare_groups(blocks: Sequence[Block], totals: StoreTotals) -> Comparison:
    """The stores that `describe_omitted_stores` names are left out, by the same rule in both groups.

    A value of 0 is either a failure to print or a real outcome, so the interval covers the results of both cases.
    """
    inclusive = _compare_listed_stores(blocks, totals)
    store_ids = (each for block in blocks for each in block.holdout_ids + block.learning_ids)
    if not (silent_ids := set(_find_silent_ids(store_ids, totals))):
        return inclusive
    try:
        result = _compare_listed_stores(blocks, {key: row for key, row in totals.items() if key not in silent_ids})
    except InputError as error:
        raise InputError(f"{_describe_silent_stores(blocks, totals)}; without them, {error}") from error
    return msgspec.structs.replace(
        result,
        gain_lower=min(result.gain_lower, inclusive.gain_lower),
        gain_upper=max(result.gain_upper, inclusive.gain_upper),
    )


def _compare_listed_stores(blocks: Sequence[Block], totals: StoreTotals) -> Comparison:
    blocks = _merge_small_blocks(blocks, totals)
    sizes = [len(block.holdout_ids) + len(block.learning_ids) for block in blocks]
    learning_value, learning = _estimate_group([block.learning_ids for block in blocks], sizes, totals, "learning")
    holdout_value, holdout = _estimate_group([block.holdout_ids for block in blocks], sizes, totals, "holdout")
    margin, ratio = _compute_margin(learning, holdout), learning_value / holdout_value
    values = np.array([totals[each][1] for block in blocks for each in block.holdout_ids + block.learning_ids], float)
    if has_dominant_stores := bool(values.mean() ** 2 < MIN_EFFECTIVE_SHARE * np.mean(values**2)):
        borrowed = _Variance(learning.terms * (learning.degrees + 1) / (holdout.degrees + 1), learning.degrees)
        margin = max(margin, _compute_margin(learning, borrowed))
    learning_ids = [store_id for block in blocks for store_id in block.learning_ids]
    return Comparison(
        learning_store_count=len(learning_ids),
        holdout_store_count=sum(sizes) - len(learning_ids),
        learning_value_per_checkout=learning_value,
        holdout_value_per_checkout=holdout_value,
        gain=ratio - 1,
        gain_lower=ratio * math.exp(-margin) - 1,
        gain_upper=ratio * math.exp(margin) - 1,
        gained_value=(1 - 1 / ratio) * sum(totals[store_id][1] for store_id in learning_ids),
        has_dominant_stores=has_dominant_stores,
    )


def _compute_margin(*groups: _Variance) -> float:
    """Each group's degrees cap Satterthwaite's formula, which is too high when a few stores are alike by chance."""
    variance = sum(float(group.terms.sum()) for group in groups)
    degrees = variance**2 / sum(float(np.sum(each.terms**2 / each.degrees)) for each in groups) if variance else 1.0
    return compute_t_quantile(min(degrees, *(int(group.degrees.sum()) for group in groups))) * math.sqrt(variance)


def compute_t_quantile(degrees: float) -> float:
    """Return the two-sided quantile of Student's t. The density of atan(t / sqrt(degrees)) is cos^(degrees - 1)."""
    angles = np.linspace(0, min(math.pi / 2, 8 / math.sqrt(degrees)), 2_001)
    cumulative = np.append(0, np.cumsum(np.cos((angles[1:] + angles[:-1]) / 2) ** (degrees - 1)))
    return math.sqrt(degrees) * math.tan(np.interp(CONFIDENCE * cumulative[-1], cumulative, angles))


def _merge_small_blocks(blocks: Iterable[Block], totals: StoreTotals) -> list[Block]:
    """Join a block that has too few listed stores in a group with the next, which has similar stores."""
    merged, current = [], Block([], [])
    for block in blocks:
        current.holdout_ids.extend(store_id for store_id in block.holdout_ids if store_id in totals)
        current.learning_ids.extend(store_id for store_id in block.learning_ids if store_id in totals)
        if min(len(current.holdout_ids), len(current.learning_ids)) >= STORES_PER_GROUP:
            merged.append(current)
            current = Block([], [])
    if not merged:
        raise InputError(f"the file must list at least {STORES_PER_GROUP} stores of the holdout and as many others")
    merged[-1].holdout_ids.extend(current.holdout_ids)
    merged[-1].learning_ids.extend(current.learning_ids)
    return merged


def _estimate_group(
    groups: list[list[str]], sizes: list[int], totals: StoreTotals, name: str
) -> tuple[float, _Variance]:
    """Return the value per checkout. `groups` has the group's stores in each block, and `sizes` counts all stores."""
    counts = np.array([len(group) for group in groups])
    block_indexes, weights = np.repeat(np.arange(len(groups)), counts), np.repeat(np.array(sizes) / counts, counts)
    checkouts, values = weights * np.array([totals[store_id] for group in groups for store_id in group]).T
    if not values.sum() > 0:
        raise InputError(f"the {name} stores have no redeemed value, so there is no ratio; use a longer period")
    residuals = values / values.sum() - checkouts / checkouts.sum()
    residuals -= (np.bincount(block_indexes, residuals) / counts)[block_indexes]
    variances = np.bincount(block_indexes, residuals**2) * counts / (counts - 1)
    return float(values.sum() / checkouts.sum()), _Variance(variances, counts - 1)
