"""The offers in the model, and the evidence table's rows for them as columns."""

import itertools
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray, find_largest
from fedbandit.learning.estimation.customer_mix import estimate_keyless_shares
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, ChainDescription, EvidenceTable
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.learning.estimation.offer_groups import number_labels
from fedbandit.learning.estimation.paths import OfferPrior
from fedbandit.learning.estimation.trust import TimeClaims, compute_trust, find_time_claims
from fedbandit.learning.view import delay
from fedbandit.learning.view.demand import MAX_RUN_LENGTH, get_slot_levels
from fedbandit.learning.view.prior import center_log_values, get_initial_log_rates
from fedbandit.privacy.budget import compute_noise_variance, convert_to_epsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import MIN_OFFER_VALUE

MIN_TRUST = 1e-3
MAX_CONTEXT_OFFER_COUNT = 90
MAX_BRAND_OFFER_COUNT = 300
BRAND_HISTORY_LENGTH = 2
"""Besides the context, this many ended offers of each current brand stay in the fit, up to that total."""
MAX_MIX_OFFER_COUNT = 30
"""So do this many that show the `customer_mix`, because the stores' keyless budgets are spent early."""
_SEAL_BIN_S = DAY_S / 2
_MAX_CLOSED_TRAFFIC_SHARE = 0.25
"""A night, a quiet day or a panel of small stores leaves more."""
_MIN_CLOSED_STORE_COUNT = 4
_MAX_CLOSED_WAIT_SHARE = 0.9
UPCOMING_S = DAY_S
"""Offers that start within this time are in the model already, for the stores that are offline then."""


class Offers(NamedTuple):
    """The offers in the model, in ascending order of their numbers."""

    numbers: IntArray
    values: FloatArray
    end_s: FloatArray
    is_paused: FloatArray
    window_s: FloatArray
    window_classes: IntArray
    prior: OfferPrior


class Rows(NamedTuple):
    """The trusted rows of an evidence table, as columns. `stores` is `COHORT_STORE_INDEX` in a pooled row."""

    stores: IndexArray
    slot_ids: IntArray
    segments: IndexArray
    offers: IndexArray
    times_s: FloatArray
    waits_s: FloatArray
    """From the middle of the decisions to the seal."""
    ages_s: FloatArray
    """The same without the days on which the chain was closed."""
    window_classes: IntArray
    """Of the offer at the row's time."""
    decisions: FloatArray
    counts: FloatArray
    count_variance: FloatArray
    sums: FloatArray
    sum_variance: FloatArray
    noise_ratios: FloatArray
    """The q of the sum's discrete Laplace noise, or 0 if that has several draws."""
    store_counts: FloatArray
    checkouts_per_day: FloatArray
    keyless_shares: FloatArray
    keyless_gaps: FloatArray
    """See `customer_mix`."""
    keyless_gap_variances: FloatArray
    trust: FloatArray

    def reduce_noise(self, expected: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return sums with the same means and up to a third less noise, and its variance at `expected` redemptions.

        Below 0 the noise is geometric whatever was redeemed, so every such sum is replaced by their mean.
        """
        ratio = self.noise_ratios
        sums = np.where((self.sums > 0) | (ratio == 0), self.sums, ratio / (ratio - 1))
        return sums, self.sum_variance - np.exp(expected * (ratio - 1)) * ratio / ((1 + ratio) * (1 - ratio) ** 2)


def _find_context_offers(table: EvidenceTable, catalogue: Catalogue, now_s: float) -> IntArray:
    """Return the numbers of the ended offers that stay in the fit: those with the latest seals.

    They carry the delays, the spreads and the common level into each new set of offers, and their rates into
    the new offers of their brands.
    """
    numbers = np.array([each.number for each in catalogue.offers if (each.end_s or np.inf) <= now_s], np.int64)
    if not len(numbers):
        return numbers
    seal_s = np.full(numbers.max() + 2, -np.inf)
    # Whole days, so that the selection rarely changes.
    seal_days = np.minimum(table["time_s"] + np.maximum(table["wait_s"], 0.0), now_s) // DAY_S
    np.maximum.at(seal_s, np.minimum(table["offer_number"], len(seal_s) - 1), seal_days)
    numbers = numbers[np.isfinite(seal_s[numbers])]
    numbers = numbers[np.lexsort((numbers, seal_s[numbers]))[::-1]]
    brands = {each.number: each.brand.casefold() for each in catalogue.offers if each.brand}
    counts = {
        brands[each.number]: itertools.count() for each in catalogue.offers if each.brand and _is_current(each, now_s)
    }
    history = [
        number
        for number in numbers.tolist()
        if (brand := brands.get(number)) in counts and next(counts[brand]) < BRAND_HISTORY_LENGTH
    ]
    history = [*history[:MAX_BRAND_OFFER_COUNT], *_find_mix_offers(table, numbers[MAX_CONTEXT_OFFER_COUNT:])]
    return np.union1d(numbers[:MAX_CONTEXT_OFFER_COUNT], np.array(history, np.int64))


def _find_mix_offers(table: EvidenceTable, numbers: IntArray) -> IntArray:
    """Return those of `numbers` that have the most rows both with and without keyless customers."""
    if not len(numbers):
        return numbers
    has_keyless, size = table["keyless_share"] > 0, int(numbers.max()) + 1
    counts = [np.bincount(table["offer_number"][each], minlength=size)[numbers] for each in (has_keyless, ~has_keyless)]
    return numbers[find_largest(np.minimum(*counts).astype(float), MAX_MIX_OFFER_COUNT)]


def _is_current(offer: Offer, now_s: float) -> bool:
    return offer.start_s < now_s + UPCOMING_S and (offer.end_s or np.inf) > now_s


def select_offers(table: EvidenceTable, catalogue: Catalogue, now_s: float) -> Offers:
    context = set(_find_context_offers(table, catalogue, now_s).tolist())
    offers = sorted(
        (each for each in catalogue.offers if _is_current(each, now_s) or each.number in context),
        key=lambda offer: offer.number,
    )
    windows_s = np.array([offer.outcome_window_s for offer in offers], float)
    ends_s = np.array([offer.end_s or np.inf for offer in offers])
    values = np.maximum([offer.value for offer in offers], MIN_OFFER_VALUE)
    prior_rates = np.array([offer.prior_rate for offer in offers], float)
    starts_s = np.array([max(offer.start_s, catalogue.campaign_start_s) for offer in offers])
    groups = np.array([number_labels([getattr(offer, name) for offer in offers]) for name in ("category", "brand")])
    return Offers(
        np.array([offer.number for offer in offers], np.int64),
        values,
        ends_s,
        np.array([offer.is_paused for offer in offers], float),
        np.maximum(windows_s, 1.0),
        delay.get_window_classes(windows_s),
        OfferPrior(get_initial_log_rates(values, prior_rates), center_log_values(values), starts_s, ends_s, groups),
    )


class PreparedTable(NamedTuple):
    table: EvidenceTable
    offers: Offers
    rows: Rows
    share_record: MixRecord = MixRecord()
    """Only its shares are set."""


def prepare_table(
    table: EvidenceTable,
    offers: Offers,
    chain: ChainDescription,
    previous: PreparedTable | None,
    names_levels: bool = False,
) -> PreparedTable:
    """Keep the trusted rows of `offers`, so that other rows affect only how full their panels are.

    If `table` only appends to the previous one, the work is limited to the slots of the new rows. A change inside
    earlier rows, such as a store's new segment, is not detected, so `previous` must then be None.
    `names_levels` selects the runs that name a match level. The others are a sample of all customers.
    """
    previous = previous if previous is not None and _is_extension(table, offers, previous) else None
    if previous is not None and len(previous.table) == len(table):
        return previous._replace(table=table, offers=offers)
    claims, is_selected = find_time_claims(table, chain), (get_slot_levels(table["slot_id"]) >= 0) == names_levels
    if previous is None or claims != find_time_claims(previous.table, chain):
        rows = _select_rows(table, is_selected, offers, chain, claims)
    else:
        slot_ids = np.unique(table["slot_id"][len(previous.table) :])
        changed = _select_rows(table, is_selected & np.isin(table["slot_id"], slot_ids), offers, chain, claims)
        is_kept = ~np.isin(previous.rows.slot_ids, slot_ids)
        rows = Rows._make(np.concatenate([old[is_kept], new]) for old, new in zip(previous.rows, changed, strict=True))
    is_open = rows.waits_s < offers.window_s[rows.offers]  # The outcome window also ends on a closed day.
    rows = rows._replace(ages_s=rows.waits_s - is_open * _estimate_closed_s(rows))
    if names_levels:
        return PreparedTable(table, offers, rows)
    shares = estimate_keyless_shares(table, chain)
    gaps = shares.means[rows.stores] - rows.keyless_shares
    rows = rows._replace(keyless_gaps=gaps, keyless_gap_variances=shares.variances[rows.stores])
    return PreparedTable(table, offers, rows, shares.record)


def _estimate_closed_s(rows: Rows) -> FloatArray:
    """Return the part of each long wait in which the stores were closed, so that nobody could redeem a coupon.

    A row has its store's traffic at the seal, which falls by a factor of e in each day without checkouts. The median
    over the rows of similar seals keeps one store's size or claim from counting.
    """
    if not (is_long := rows.waits_s > DAY_S).any():
        return np.zeros(len(is_long))
    seals_s, traffic = rows.times_s + rows.waits_s, rows.checkouts_per_day + 1
    shares = traffic / np.median(traffic[is_long])  # A store's first rows have the traffic of a few hours.
    seal_bins, spans_s = seals_s // _SEAL_BIN_S, []
    for seal_bin in np.unique(seal_bins[is_long & (shares < _MAX_CLOSED_TRAFFIC_SHARE)]):
        members = np.flatnonzero(seal_bins == seal_bin)
        is_low = np.median(shares[members]) < _MAX_CLOSED_TRAFFIC_SHARE
        if len(np.unique(rows.stores[members])) >= _MIN_CLOSED_STORE_COUNT and is_low:
            spans_s.append(np.median([seals_s[members] + DAY_S * np.log(shares[members]), seals_s[members]], axis=1))
    closed_s, counted_s = np.zeros(len(is_long)), -np.inf
    for start_s, end_s in sorted(map(tuple, spans_s)):
        start_s, counted_s = max(start_s, counted_s), max(end_s, counted_s)
        closed_s += np.clip(seals_s, start_s, counted_s) - np.clip(rows.times_s, start_s, counted_s)
    return np.asarray(np.minimum(closed_s * is_long, _MAX_CLOSED_WAIT_SHARE * rows.waits_s))


def _find_expected_rows(table: EvidenceTable) -> BoolArray:
    """Stores of the earlier release get no demand, so their rows, which have no slot, end when the lottery begins."""
    has_slot = table["slot_id"] != 0
    return np.asarray(has_slot | (table["store_index"] == COHORT_STORE_INDEX) | ~np.logical_or.accumulate(has_slot))


def _select_rows(
    table: EvidenceTable, is_selected: BoolArray, offers: Offers, chain: ChainDescription, claims: TimeClaims
) -> Rows:
    decisions = table["decision_count"]
    is_usable = is_selected & _find_expected_rows(table) & (decisions > 0)
    is_usable &= decisions <= 2 * MAX_RUN_LENGTH * table["effective_store_count"]
    # The table is in the order of arrival, and no row's time is after its arrival.
    table, arrival_s = table[is_usable], np.maximum.accumulate(table["time_s"])[is_usable]
    table["wait_s"] = np.maximum(table["wait_s"], 0.0)  # It is negative if an increment's two times are reversed.
    trust, times_s = compute_trust(table, np.minimum(arrival_s, chain.now_s), chain, claims)
    indexes = np.searchsorted(offers.numbers[:-1], table["offer_number"])
    is_trusted = (trust > MIN_TRUST) & (offers.numbers[indexes] == table["offer_number"])
    # Only some members of a panel measure each offer, so its range of times must not move a row across a start.
    start_s = offers.prior.start_s[indexes]
    times_s = np.where(table["time_s"] >= start_s, np.maximum(times_s, start_s), np.minimum(times_s, start_s - 1))
    table = table[is_trusted]
    counts, count_variance = _clip_to_possible(table, "noised_count", "count_cost")
    sums, sum_variance = _clip_to_possible(table, "noised_sum", "sum_cost")
    return Rows(
        stores=table["store_index"].copy(),
        slot_ids=table["slot_id"].copy(),
        segments=table["segment_index"].copy(),
        offers=indexes[is_trusted],
        times_s=np.minimum(times_s[is_trusted], chain.now_s),
        waits_s=table["wait_s"].copy(),
        ages_s=table["wait_s"].copy(),
        window_classes=_find_window_classes(indexes[is_trusted], times_s[is_trusted], offers, chain),
        decisions=table["decision_count"].copy(),
        counts=counts,
        count_variance=count_variance,
        sums=sums,
        sum_variance=sum_variance,
        noise_ratios=np.exp(-convert_to_epsilon(table["sum_cost"])) * (table["noise_variance_factor"] == 1),
        store_counts=table["effective_store_count"].astype(float),
        checkouts_per_day=table["checkouts_per_day"].astype(float),
        keyless_shares=table["keyless_share"].astype(float),
        keyless_gaps=np.zeros(len(table)),
        keyless_gap_variances=np.zeros(len(table)),
        trust=trust[is_trusted],
    )


def _find_window_classes(indexes: IndexArray, times_s: FloatArray, offers: Offers, chain: ChainDescription) -> IntArray:
    window_classes = offers.window_classes[indexes]
    for index in np.flatnonzero(np.isin(offers.numbers, list(chain.past_segment_limits))):
        ends_ms, _, windows_s = zip(*chain.past_segment_limits[offers.numbers[index]], strict=True)
        history = np.append(delay.get_window_classes(np.array(windows_s)), offers.window_classes[index])
        if np.ptp(history):
            rows = np.flatnonzero(indexes == index)
            window_classes[rows] = history[np.searchsorted(ends_ms, 1000 * times_s[rows])]
    return window_classes


def _clip_to_possible(table: EvidenceTable, value_name: str, cost_name: str) -> tuple[FloatArray, FloatArray]:
    """Return a noised column, clipped to what the decisions and the noise can give, and its noise variance."""
    variance = table["noise_variance_factor"] * compute_noise_variance(table[cost_name])
    limit = constants.RESIDUAL_LIMIT * np.sqrt(variance)
    return np.clip(table[value_name], -limit, table["decision_count"] + limit), variance


def _is_extension(table: EvidenceTable, offers: Offers, previous: PreparedTable) -> bool:
    """Rows keep their order, so a removal would move another row to the last previous position."""
    last = len(previous.table) - 1
    is_same_last_row = 0 <= last < len(table) and table[last] == previous.table[last]
    return bool(is_same_last_row and np.array_equal(offers.numbers, previous.offers.numbers))
