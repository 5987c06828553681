"""The quotas that a store holds: one row for each offer ID, with its grants, its use and the period that paces it.

Invariants:
- A row holds both a quota and its use, so they begin and expire together, and before the coordinator's grant does.
- The cursor passes a tranche only together with its quota, also if the view does not list the offer.
- A tranche of a later epoch adds nothing of the part of a cap that the store has seen granted before.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, IntArray
from fedbandit.learning.store import pacing
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant

RETENTION_S = 85 * DAY_S
"""Of a quota that no view lists under the same offer number. The coordinator forgets its grant after 90 days."""

ROW = np.dtype(
    [
        ("prints", "<i8"),
        ("redemptions", "<i8"),
        ("reserve", "<i8"),  # The part of `prints` that only shared decisions use.
        ("private_limit", "<i8"),
        ("shared_limit", "<i8"),
        ("planned_count", "<i8"),  # The shared decisions since the cap was last raised.
        ("percent", "u1"),
        ("number", "<u8"),
        ("first_s", "<f8"),  # Of the first tranche, or of the last change of the dates or caps after the start.
        ("start_s", "<f8"),
        ("end_s", "<f8"),
        ("listed_s", "<f8"),
        ("is_listed", "?"),
        ("active_s", "<f8", 2),  # The period in which the store serves the offer with a cap.
        ("caps", "<i8", 2),
        ("granted_total", "<i8"),  # The prints that the chain had granted with the last tranche.
        ("inherited_total", "<i8"),  # The same in earlier epochs.
        ("redeemed_count", "<i8"),
        ("learned_count", "<i8"),  # The learner's redemptions when `redeemed_count` was updated.
        ("base_counts", "<i8", 2),  # The prints and redemptions before `first_s`.
        ("base_redemption_quota", "<i8"),  # `redemptions` when the cap was last raised.
        ("durable_shared_limit", "<i8"),
        ("step_shared_count", "<i8"),  # It and the next are as of the start of the step.
        ("step_planned_count", "<i8"),
        ("request_expiry_count", "<i8"),  # The checkout count until which a plan is taken to need the offer.
    ]
)
"""Times are campaign times, and pairs of counts are for prints and redemptions."""

RedemptionCounter = Callable[[Sequence[str]], IntArray]
"""Returns the redemptions that the learner has of each offer ID. It can forget those of a retired offer."""


class Tranche(NamedTuple):
    offer_number: int
    print_count: int
    redemption_count: int
    percent: int
    start_total: int
    end_total: int
    received_s: float


class QuotaRecord(msgspec.Struct, frozen=True, array_like=True):
    holder_id: bytes
    cursor: QuotaCursor
    offer_ids: list[str]
    rows: bytes
    epoch: int
    unlisted_tranches: list[Tranche]


class QuotaTable:
    """Not thread-safe.

    Attributes:
        capped_offers: Those of the catalogue that decisions use, by ID.
    """

    cursor: QuotaCursor
    _epoch: int
    _offer_ids: list[str]
    _rows: NDArray[Any]
    _unlisted_tranches: list[Tranche]

    def __init__(self, record: QuotaRecord | None, count_redemptions: RedemptionCounter) -> None:
        self._count_redemptions = count_redemptions
        self.capped_offers: dict[str, Offer] = {}
        self._view_catalogue: Catalogue | None = None
        self._has_changes = False
        """Whether the next record must have more than the leases. It is public."""
        self._load_record(record or QuotaRecord(b"", QuotaCursor(), [], b"", 0, []))

    def set_catalogue(self, catalogue: Catalogue) -> None:
        self.capped_offers = {offer.offer_id: offer for offer in catalogue.offers if offer.has_cap}

    def build_pacing_quotas(self) -> dict[str, pacing.Quota]:
        """Return what is left for each offer's present period."""
        self._update_redeemed_counts()
        rows = self._rows
        base_prints, base_redemptions = rows["base_counts"].T
        columns = (
            np.maximum(self._compute_print_quotas() - base_prints, 0),
            np.maximum(rows["redemptions"] - base_redemptions, 0),
            rows["start_s"],
            rows["end_s"],
            sum(self._count_use()) - base_prints,
            rows["percent"] / 100,
            rows["learned_count"] - rows["redeemed_count"] + base_redemptions,
        )
        values = dict(zip(self._offer_ids, zip(*(each.tolist() for each in columns), strict=True), strict=True))
        quotas = {}
        for offer_id, offer in self.capped_offers.items():
            prints, redemptions, *others = values.get(offer_id, (0, 0))
            quotas[offer_id] = pacing.Quota(
                math.inf if offer.print_cap is None else prints,
                math.inf if offer.redemption_cap is None else redemptions,
                *others,
            )
        return quotas

    def accept_view(self, catalogue: Catalogue, grant: QuotaGrant | None, epoch: int, campaign_s: float) -> bool:
        """Return whether a quota may have changed. `grant` answers a request with the present holder and `cursor`."""
        if grant is not None and grant.cursor <= self.cursor:
            grant = None
        is_time_corrected = bool((self._rows["first_s"] > campaign_s).any())
        for name in ("first_s", "listed_s"):
            np.minimum(self._rows[name], campaign_s, out=self._rows[name])
        if grant is None and catalogue is self._view_catalogue and epoch == self._epoch and not is_time_corrected:
            self._rows["listed_s"][self._rows["is_listed"]] = campaign_s
            return False
        self._has_changes |= bool(self._offer_ids or self._unlisted_tranches) or grant is not None
        if epoch != self._epoch:  # Offer numbers can have another meaning.
            self._epoch, self._unlisted_tranches = epoch, []
            self._rows["inherited_total"] = self._rows["granted_total"]
        offer_ids = {offer.number: offer.offer_id for offer in catalogue.offers}
        # An offer that returns from the archive has a new number and a new budget, which the old quota would exceed.
        numbered_ids = zip(self._rows["number"].tolist(), self._offer_ids, strict=True)
        is_same = np.array([offer_ids.get(number) == each for number, each in numbered_ids], bool)
        if not (is_kept := is_same | (self._rows["listed_s"] > campaign_s - RETENTION_S)).all():
            self._keep_rows(is_kept)
        tranches = self._unlisted_tranches + ([] if grant is None else _list_tranches(grant, campaign_s))
        self._unlisted_tranches = [
            each
            for each in tranches
            if each.offer_number not in offer_ids and each.received_s > campaign_s - RETENTION_S
        ]
        listed = [(offer_ids[each.offer_number], each) for each in tranches if each.offer_number in offer_ids]
        self._update_redeemed_counts()
        self._add_rows([offer_id for offer_id, _ in listed], campaign_s)
        self._apply_catalogue(catalogue, campaign_s)
        self._rows["listed_s"][self._rows["is_listed"]] = campaign_s
        self._add_tranches(listed, campaign_s)
        if grant is not None:
            self.cursor = grant.cursor
        return bool(self._offer_ids)

    def _load_record(self, record: QuotaRecord) -> None:
        self.cursor, self._epoch, self._unlisted_tranches = record.cursor, record.epoch, record.unlisted_tranches
        self._offer_ids, self._rows = record.offer_ids, np.frombuffer(record.rows, ROW).copy()
        self._refundable_ids: OrderedDict[str | None, str] = OrderedDict()
        """By decision ID, the offer from whose present row it was taken."""
        self._private_left = dict.fromkeys(self._offer_ids, 0)
        self._shared_left = self._private_left.copy()
        self._planned_counts = dict(zip(self._offer_ids, self._rows["planned_count"].tolist(), strict=True))

    def _apply_catalogue(self, catalogue: Catalogue, campaign_s: float) -> None:
        """New dates or a higher cap after the start begin a new period, for the quota that is left."""
        self._view_catalogue, rows = catalogue, self._rows
        all_indexes = {offer_id: index for index, offer_id in enumerate(self._offer_ids)}
        offers = [offer for offer in catalogue.offers if offer.offer_id in all_indexes]
        indexes = np.array([all_indexes[offer.offer_id] for offer in offers], np.intp)
        starts_s, ends_s = np.array([catalogue.get_cap_period(offer) for offer in offers]).reshape(-1, 2).T
        caps = np.array([(each.print_cap or 0, each.redemption_cap or 0) for each in offers], np.int64).reshape(-1, 2)
        old = rows[indexes]
        has_started = old["caps"].any(axis=1) & (old["start_s"] < campaign_s)
        is_raised = (caps > old["caps"]).any(axis=1)
        is_moved = (np.maximum(starts_s, old["first_s"]) != old["start_s"]) | (ends_s != old["end_s"])
        changed, raised = indexes[has_started & (is_raised | is_moved)], indexes[has_started & is_raised]
        rows["first_s"][changed] = campaign_s
        rows["base_counts"][changed] = np.column_stack([sum(self._count_use()), rows["redeemed_count"]])[changed]
        rows["base_redemption_quota"][raised] = rows["redemptions"][raised]
        for index in raised.tolist():
            self._planned_counts[self._offer_ids[index]] -= int(rows["step_planned_count"][index])
        rows["step_planned_count"][raised] = 0
        rows["is_listed"], rows["active_s"] = False, math.inf
        rows["is_listed"][indexes], rows["number"][indexes] = True, [offer.number for offer in offers]
        rows["start_s"][indexes], rows["end_s"][indexes] = np.maximum(starts_s, rows["first_s"][indexes]), ends_s
        rows["caps"][indexes] = caps
        rows["active_s"][indexes] = np.array([_get_active_period(offer) for offer in offers]).reshape(-1, 2)

    def _add_tranches(self, tranches: list[tuple[str, Tranche]], campaign_s: float) -> None:
        rows, indexes = self._rows, {offer_id: index for index, offer_id in enumerate(self._offer_ids)}
        prints, redemptions, percents = rows["prints"], rows["redemptions"], rows["percent"]
        totals, inherited_totals, old_prints = rows["granted_total"], rows["inherited_total"].tolist(), prints.copy()
        for offer_id, tranche in tranches:
            index, count = indexes[offer_id], tranche.print_count
            if tranche.start_total < min(inherited_totals[index], tranche.end_total):  # A restore lost a grant.
                new_total = max(0, tranche.end_total - inherited_totals[index])
                count = count * new_total // (tranche.end_total - tranche.start_total)
            prints[index] += count
            redemptions[index] += tranche.redemption_count
            percents[index], totals[index] = tranche.percent, max(tranche.end_total, inherited_totals[index])
        shares = pacing.compute_shared_share(rows["start_s"], rows["end_s"], campaign_s)
        rows["reserve"] += (shares * prints).astype(np.int64) - (shares * old_prints).astype(np.int64)

    def _compute_print_quotas(self) -> IntArray:
        """A cap below an earlier epoch's grants shows that a restore has lost them. The store keeps its share of it."""
        rows = self._rows
        quotas: IntArray = rows["prints"].copy()
        for index in np.flatnonzero((rows["caps"][:, 0] > 0) & (rows["caps"][:, 0] < rows["inherited_total"])):
            quotas[index] = int(quotas[index]) * int(rows["caps"][index, 0]) // int(rows["inherited_total"][index])
        return quotas

    def _update_redeemed_counts(self) -> None:
        if self._offer_ids:
            counts, rows = self._count_redemptions(self._offer_ids), self._rows
            rows["redeemed_count"] += np.maximum(counts - rows["learned_count"], 0)
            rows["learned_count"] = counts

    def _count_use(self) -> tuple[IntArray, IntArray]:
        """Return the private and the shared use of each print quota. Transfers can make the first negative."""
        return (
            self._rows["private_limit"] - list_counts(self._private_left),
            self._rows["shared_limit"] - list_counts(self._shared_left),
        )

    def _add_rows(self, offer_ids: list[str], campaign_s: float) -> None:
        if not (new_counts := dict.fromkeys((each for each in offer_ids if each not in self._private_left), 0)):
            return
        rows = np.zeros(len(new_counts), ROW)
        rows["first_s"], rows["learned_count"] = campaign_s, self._count_redemptions(list(new_counts))
        self._rows, self._offer_ids = np.concatenate([self._rows, rows]), [*self._offer_ids, *new_counts]
        for counts in (self._private_left, self._shared_left, self._planned_counts):
            counts.update(new_counts)

    def _keep_rows(self, is_kept: BoolArray) -> None:
        self._rows = self._rows[is_kept]
        self._refundable_ids.clear()
        self._offer_ids = [each for each, keeps in zip(self._offer_ids, is_kept.tolist(), strict=True) if keeps]
        self._private_left, self._shared_left, self._planned_counts = (
            {offer_id: counts[offer_id] for offer_id in self._offer_ids}
            for counts in (self._private_left, self._shared_left, self._planned_counts)
        )


def list_counts(counts: dict[str, int]) -> IntArray:
    return np.fromiter(counts.values(), np.int64, len(counts))


def _get_active_period(offer: Offer) -> tuple[float, float]:
    return (offer.start_s, offer.end_s or math.inf) if offer.has_cap and not offer.is_paused else (math.inf, math.inf)


def _list_tranches(grant: QuotaGrant, campaign_s: float) -> list[Tranche]:
    ends = grant.end_totals or [0] * len(grant.offer_numbers)
    columns = grant.offer_numbers, grant.print_counts, grant.redemption_counts, grant.granted_percents
    rows = zip(*columns, grant.start_totals or ends, ends, [campaign_s] * len(ends), strict=True)
    return list(map(Tranche._make, rows))
