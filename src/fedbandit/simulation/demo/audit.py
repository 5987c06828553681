"""Checks the promises P1 to P4, the caps and the totals: what the stores did against what the system holds.

Each check yields one message for each violation. All comparisons are between integers or bytes.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Literal, NamedTuple

from fedbandit.coordinator.admin.schema import ChainTotals, StoreRecord
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.messages import Acknowledgement
from fedbandit.protocol.view import Checksum, ViewVersion, compute_checksum
from fedbandit.simulation.cohort_audit import CohortAudit
from fedbandit.simulation.fleet.history import CouponCounts, StoreHistory

MAX_EXAMPLE_COUNT = 5
MAX_REDEMPTION_DELIVERY, REDEMPTION_SLACK = 1.05, 3
"""A redemption cap is paced and not enforced. The slack is for shared decisions, which a tiny cap cannot absorb."""
TOTAL_COLUMNS = ("increment_count", "decision_count", "noised_count", "noised_sum")


@dataclass(frozen=True)
class StoreEvidence:
    history: StoreHistory
    ledger: StoreRecord
    contributions: Mapping[bytes, Increment] = field(default_factory=dict)
    """See `CohortAudit`."""

    @cached_property
    def sealed_increments(self) -> dict[bytes, Increment]:
        return {compute_digest(data): decode_message(data, Increment) for data in self.history.sealed}

    @cached_property
    def acknowledgements(self) -> dict[bytes, Acknowledgement]:
        """By digest, including those whose reply the link then lost."""
        return {item.digest: item for upload in self.history.uploads if (item := upload.acknowledgement)}

    @cached_property
    def merged_increments(self) -> dict[bytes, Increment]:
        """The sealed increments that were acknowledged, or were sent without an answer and are in the ledger."""
        sent_digests = {compute_digest(upload.sealed_bytes) for upload in self.history.uploads}
        return {
            digest: self.contributions.get(digest, increment)
            for digest, increment in self.sealed_increments.items()
            if digest in self.acknowledgements
            or (digest in sent_digests and increment.sequence == self.ledger.merged_sequence)
        }


@dataclass(frozen=True)
class Evidence:
    stores: list[StoreEvidence]
    totals: ChainTotals
    budget_limit: int
    cohort_audit: CohortAudit | None = None
    offers: tuple[Offer, ...] = ()

    @cached_property
    def coupons(self) -> defaultdict[str, CouponCounts]:
        """By offer ID, the sums over all terminals."""
        sums: defaultdict[str, CouponCounts] = defaultdict(CouponCounts)
        for store in self.stores:
            for offer_id, counts in store.history.coupons.items():
                sums[offer_id].prints += counts.prints
                sums[offer_id].redemptions += counts.redemptions
                sums[offer_id].rate_sum += counts.rate_sum
        return sums


def check_totals(evidence: Evidence) -> Iterator[str]:
    expected: Counter[tuple[str, str, str]] = Counter()
    for store in evidence.stores:
        for increment in store.merged_increments.values():
            for offer_id, *values in increment.list_rows():
                for column, value in zip(TOTAL_COLUMNS, values, strict=True):
                    expected[store.ledger.segment, offer_id, column] += value
    actual: Counter[tuple[str, str, str]] = Counter()
    for row, column in itertools.product(evidence.totals.totals, TOTAL_COLUMNS):
        actual[row.segment, row.offer_id, column] += getattr(row, column)
    for key in sorted({*expected, *actual}):
        if actual[key] != expected[key]:
            yield f"{key[2]} of {key[1]} in {key[0]} is {actual[key]}; the sealed increments sum to {expected[key]}"
    if evidence.totals.merged_count != (expected_count := _count_increments(evidence)):
        yield f"merged_count is {evidence.totals.merged_count}; expected {expected_count}"


def check_acknowledgements(store: StoreEvidence) -> Iterator[str]:
    for upload in store.history.uploads:
        expected = store.acknowledgements.get(compute_digest(upload.sealed_bytes))
        if upload.acknowledgement not in (None, expected):
            yield f"an upload was acknowledged as {upload.acknowledgement}, and the same bytes as {expected}"
    sequences = [increment.sequence for increment in store.merged_increments.values()]
    actual = (store.ledger.merged_count, store.ledger.merged_sequence)
    if actual != (expected_pair := (len(sequences), max(sequences, default=0))):
        yield f"the ledger's (merged_count, merged_sequence) is {actual}; expected {expected_pair}"


def check_view_order(store: StoreEvidence) -> Iterator[str]:
    for earlier, later in itertools.pairwise(store.history.views):
        if later.version < earlier.version:
            yield f"received {later.version} after {earlier.version}"
    if count := store.history.decisions.version_regression_count:
        yield f"{count} decisions used an older view than the decision before"
    merged_versions = {item.sequence: item.merged_version for item in store.acknowledgements.values()}
    for view in store.history.views:
        if view.version < merged_versions.get(view.acknowledged_sequence, view.version):
            yield f"{view.version} is older than the acknowledged increment {view.acknowledged_sequence}"


def check_view_contents(evidence: Evidence) -> Iterator[str]:
    merges: defaultdict[str, list[tuple[ViewVersion, Checksum]]] = defaultdict(list)
    undecidable_segments = set()
    for store in evidence.stores:
        for digest, increment in store.merged_increments.items():
            if digest in store.acknowledgements:
                merges[store.ledger.segment].append(
                    (store.acknowledgements[digest].merged_version, compute_checksum(increment.list_rows()))
                )
            else:
                undecidable_segments.add(store.ledger.segment)  # No reply told the version of this merge.
    for segment in {store.ledger.segment for store in evidence.stores} - undecidable_segments:
        ordered = sorted(merges[segment])
        versions = [version for version, _ in ordered]
        prefix_sums = list(itertools.accumulate((item for _, item in ordered), Checksum.add, initial=Checksum()))
        for history in (store.history for store in evidence.stores if store.ledger.segment == segment):
            for view in history.views:
                if view.checksum != (expected := prefix_sums[bisect.bisect(versions, view.version)]):
                    yield f"{history.store_id}: {view.version} holds {view.checksum}; expected {expected}"


def check_single_noise(store: StoreEvidence) -> Iterator[str]:
    sequences = Counter(increment.sequence for increment in store.sealed_increments.values())
    yield from (f"sealed sequence {sequence} {count} times" for sequence, count in sequences.items() if count > 1)
    for upload in store.history.uploads:
        digest = compute_digest(upload.sealed_bytes)
        if digest not in store.sealed_increments:
            yield f"sent bytes with digest {digest.hex()}, which are not among its sealed increments"
        if digest not in upload.granted_digests:
            yield f"sent bytes with digest {digest.hex()} before their grant"


def check_budgets(evidence: Evidence) -> Iterator[str]:
    for store in evidence.stores:
        store_id, ledger = store.history.store_id, store.ledger
        increments = store.sealed_increments.values()
        keyless_cost = sum(increment.cost for increment in increments if increment.keyless_count)
        key_costs: Counter[int] = Counter()
        for increment in increments:
            key_hashes = set(store.history.key_hashes.get(increment.sequence, ()))
            key_costs.update(dict.fromkeys(key_hashes, increment.cost))
            if len(key_hashes) != (count := sum(increment.decision_counts) - increment.keyless_count):
                yield f"{store_id}: increment {increment.sequence} has {count} decisions of {len(key_hashes)} keys"
        if (cost := max([keyless_cost, *key_costs.values()])) > evidence.budget_limit:
            yield f"{store_id}: one account was charged {cost} nanoepsilon; the budget is {evidence.budget_limit}"
        granted_sequences = {ledger.granted_sequence, *(item.sequence for item in store.merged_increments.values())}
        granted_cost = sum(item.cost for item in store.sealed_increments.values() if item.sequence in granted_sequences)
        if ledger.lifetime_cost != granted_cost:
            yield f"{store_id}: the ledger charged {ledger.lifetime_cost} nanoepsilon; its grants cost {granted_cost}"


def check_decisions(store: StoreEvidence) -> Iterator[str]:
    summary = store.history.decisions
    if summary.decision_count + summary.exhausted_count != summary.checkout_count:
        yield f"only {summary.decision_count} of {summary.checkout_count} checkouts got an offer"
    if summary.blocking_request_count:
        yield f"made {summary.blocking_request_count} requests within calls on the decision path"
    if summary.max_stall_s:
        yield f"a checkout stalled for {summary.max_stall_s:.1f} s, apart from waiting for a core"
    if summary.understated_age_count:
        yield f"{summary.understated_age_count} offline decisions reported a view age below the outage's duration"


def check_exported_totals(store: StoreEvidence) -> Iterator[str]:
    expected = {offer_id: (each.prints, each.redemptions) for offer_id, each in store.history.coupons.items()}
    for offer_id in sorted(expected | store.history.exported_totals):
        if (actual := store.history.exported_totals.get(offer_id)) != expected.get(offer_id):
            yield f"exported (prints, redemptions) {actual} for {offer_id!r}; its terminal had {expected.get(offer_id)}"


def check_caps(evidence: Evidence) -> Iterator[str]:
    for offer in evidence.offers:
        counts, cap = evidence.coupons[offer.offer_id], offer.redemption_cap
        if offer.print_cap is not None and counts.prints > offer.print_cap:
            yield f"{offer.offer_id} was printed {counts.prints} times; its print_cap is {offer.print_cap}"
        if cap is not None and counts.redemptions > MAX_REDEMPTION_DELIVERY * cap + REDEMPTION_SLACK:
            yield f"{offer.offer_id} was redeemed {counts.redemptions} times; its redemption_cap is {cap}"


def _apply_to_stores(check: Callable[[StoreEvidence], Iterator[str]]) -> Callable[[Evidence], Iterator[str]]:
    return lambda evidence: (f"{item.history.store_id}: {text}" for item in evidence.stores for text in check(item))


def _count_increments(evidence: Evidence) -> int:
    return sum(len(store.merged_increments) for store in evidence.stores)


def _count_offline_decisions(evidence: Evidence) -> int:
    return sum(store.history.decisions.offline_decision_count for store in evidence.stores)


def _count_prints(evidence: Evidence) -> int:
    return sum(counts.prints for counts in evidence.coupons.values())


def _count_capped_prints(evidence: Evidence) -> int:
    return sum(evidence.coupons[offer.offer_id].prints for offer in evidence.offers if offer.has_cap)


class Check(NamedTuple):
    promise: str
    description: str
    list_violations: Callable[[Evidence], Iterable[str]]
    count_cases: Callable[[Evidence], int] = _count_increments
    """Without a case, the check cannot pass."""


CHECKS = [
    Check("P1", "Totals equal the sum of the sealed bytes", check_totals),
    Check("P1", "Each acknowledged increment is merged once", _apply_to_stores(check_acknowledgements)),
    Check("P2", "No view is older than an earlier view or acknowledgement", _apply_to_stores(check_view_order)),
    Check("P2", "Each view holds exactly the merges up to its version", check_view_contents),
    Check("P3", "Retries send the sealed bytes, and only after a grant", _apply_to_stores(check_single_noise)),
    Check("P3", "Ledgers match the sealed costs, within the budget", check_budgets),
    Check(
        "P4",
        "Offline stores decide at once and report the view's age",
        _apply_to_stores(check_decisions),
        _count_offline_decisions,
    ),
    Check(
        "Bill", "Exported totals equal the terminals' counts", _apply_to_stores(check_exported_totals), _count_prints
    ),
]
CAP_CHECK = Check(
    "Caps", "No offer exceeds its print cap, or its redemption cap by 5%", check_caps, _count_capped_prints
)


@dataclass(frozen=True)
class CheckResult:
    promise: str
    description: str
    status: Literal["passed", "failed", "untested"]
    violation_count: int
    examples: list[str]


def _run_check(check: Check, evidence: Evidence) -> CheckResult:
    if violations := list(check.list_violations(evidence)):
        return CheckResult(check.promise, check.description, "failed", len(violations), violations[:MAX_EXAMPLE_COUNT])
    return CheckResult(check.promise, check.description, "passed" if check.count_cases(evidence) else "untested", 0, [])


def audit_campaign(evidence: Evidence) -> list[CheckResult]:
    checks = [*CHECKS, CAP_CHECK] if any(offer.has_cap for offer in evidence.offers) else list(CHECKS)
    if (cohorts := evidence.cohort_audit) is not None:
        checks.append(Check("P3", "Cohorts are disjoint, and noised by both parties", lambda _: cohorts.violations))
    return [_run_check(check, evidence) for check in checks]
