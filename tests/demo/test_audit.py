"""The audit passes a correct history, and each of its checks fails on a planted bug."""

import dataclasses
import re
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.admin.schema import ChainTotals, OfferTotals, StoreRecord
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.increment import Increment, compute_digest, pack_values
from fedbandit.protocol.messages import Acknowledgement
from fedbandit.protocol.view import Checksum, ViewVersion, compute_checksum
from fedbandit.simulation.demo import audit
from fedbandit.simulation.demo.report import format_conclusion
from fedbandit.simulation.fleet.history import CouponCounts, DecisionSummary, StoreHistory, UploadRecord, ViewRecord

COST = 30
LEARNER_NAMES = ("centralized", "federated", "local-only")


def seal_increment(store_id, sequence=1, noised_sum=-2):
    values = pack_values([(11, noised_sum)])
    return encode_message(Increment(2, store_id, sequence, bytes(16), 10, 20, 0, 1, 5, ("tea",), (9,), values))


def build_store(store_id, merged_position):
    sealed_bytes = seal_increment(store_id)
    digest = compute_digest(sealed_bytes)
    acknowledgement = Acknowledgement(1, digest, ViewVersion(1, merged_position))
    history = StoreHistory(
        store_id,
        DecisionSummary(checkout_count=50, decision_count=50),
        sealed=[sealed_bytes],
        uploads=[UploadRecord(1.0, sealed_bytes, (digest,), acknowledgement, is_lost) for is_lost in (True, False)],
        views=[
            ViewRecord(ViewVersion(1, 2), Checksum(), 0),
            ViewRecord(ViewVersion(1, 5), compute_checksum([("tea", 1, 9, 11, -2)]), 0),
            ViewRecord(ViewVersion(1, 7), compute_checksum([("tea", 2, 18, 22, -4)]), 1),
        ],
        coupons={"tea": CouponCounts(50, 20)},
        exported_totals={"tea": (50, 20)},
    )
    return audit.StoreEvidence(
        history, StoreRecord(store_id, "north", None, False, 0, True, 1, 1, 1, COST, 0, COST, COST, 1, 100, None)
    )


def build_evidence():
    totals = ChainTotals(1, 9, merged_count=2, totals=[OfferTotals("north", "tea", 2, 18, 22, -4)])
    return audit.Evidence([build_store("a", 5), build_store("b", 7)], totals, budget_limit=COST)


def find_failed_checks(evidence):
    return {index for index, result in enumerate(audit.audit_campaign(evidence)) if result.violation_count}


TOTALS, MERGED_ONCE, VIEW_ORDER, VIEW_CONTENTS, SINGLE_NOISE, BUDGETS, DECISIONS, EXPORTS, CAPS = range(
    len(audit.CHECKS) + 1
)


def test_correct_history_passes():
    assert find_failed_checks(build_evidence()) == set()


def test_check_without_a_case_does_not_pass():
    def list_statuses(evidence):
        return [result.status for result in audit.audit_campaign(evidence)]

    evidence = build_evidence()
    assert list_statuses(evidence) == ["passed"] * DECISIONS + ["untested", "passed"]
    ledger = replace(evidence.stores[0].ledger, granted_sequence=0, merged_sequence=0, merged_count=0, lifetime_cost=0)
    store = audit.StoreEvidence(StoreHistory("a", DecisionSummary(50, 50, offline_decision_count=5)), ledger)
    evidence = audit.Evidence([store], ChainTotals(1, 9, merged_count=0, totals=[]), COST)
    assert list_statuses(evidence) == ["untested"] * DECISIONS + ["passed", "untested"]
    assert list_statuses(dataclasses.replace(evidence, totals=build_evidence().totals))[TOTALS] == "failed"


@pytest.mark.parametrize(
    ("status", "expected"),
    [("passed", "none of their 2 uploads was lost"), ("untested", "was not tested"), ("failed", "WERE LOST")],
)
def test_conclusion_follows_the_audit(status, expected):
    result = SimpleNamespace(
        learners={name: {"value_lost_percent": percent} for percent, name in enumerate(LEARNER_NAMES, 1)},
        checks=[audit.CheckResult("P1", "", status, 0, []), audit.CheckResult("P4", "", "failed", 1, [])],
        merged_count=2,
    )
    assert re.search(rf"missed 2.00% .* 3.00% if each learns alone and 1.00% .*{expected}", format_conclusion(result))


def test_upload_that_was_merged_without_any_reply_passes():
    evidence = build_evidence()
    history = evidence.stores[1].history
    history.uploads = [replace(history.uploads[0], acknowledgement=None)]
    del history.views[2]
    assert find_failed_checks(evidence) == set()


@pytest.mark.parametrize("column", [*audit.TOTAL_COLUMNS, "segment", "offer_id"])
def test_wrong_total_fails(column):
    evidence = build_evidence()
    row = evidence.totals.totals[0]
    evidence.totals.totals[0] = replace(row, **{column: 2 * getattr(row, column)})
    assert find_failed_checks(evidence) == {TOTALS}


def test_wrong_merged_count_fails():
    evidence = build_evidence()
    assert find_failed_checks(dataclasses.replace(evidence, totals=replace(evidence.totals, merged_count=3))) == {
        TOTALS
    }


def test_exceeded_budget_fails():
    assert find_failed_checks(dataclasses.replace(build_evidence(), budget_limit=COST - 1)) == {BUDGETS}


@pytest.mark.parametrize(
    ("second_keys", "is_violation"), [([3, 4], False), ([2, 3], True), ([3, 3], True), ([3], True)]
)
def test_each_customer_key_pays_within_the_budget(second_keys, is_violation):
    """Each increment costs the whole budget, and holds two decisions with keys."""
    increments = [
        Increment(3, "a", sequence, bytes(16), 10, 20, 0, 1, 5, ("tea",), (2,), pack_values([(0, 0)]))
        for sequence in (1, 2)
    ]
    history = StoreHistory("a", sealed=list(map(encode_message, increments)), key_hashes={1: [1, 2], 2: second_keys})
    evidence = dataclasses.replace(build_evidence(), stores=[audit.StoreEvidence(history, build_store("a", 5).ledger)])
    assert any(audit.check_budgets(evidence)) == is_violation


@pytest.mark.parametrize(
    ("caps", "is_violation"),
    [
        ({"print_cap": 100}, False),
        ({"print_cap": 99}, True),
        ({"redemption_cap": 36}, False),
        ({"redemption_cap": 35}, True),
    ],
)
def test_caps_are_checked_against_the_sum_of_all_stores(caps, is_violation):
    evidence = dataclasses.replace(build_evidence(), offers=(Offer("tea", **caps),))
    assert find_failed_checks(evidence) == ({CAPS} if is_violation else set())


def test_cap_of_an_offer_without_prints_is_untested():
    evidence = dataclasses.replace(build_evidence(), offers=(Offer("tea"), Offer("milk", print_cap=1)))
    assert audit.audit_campaign(evidence)[CAPS].status == "untested"


@pytest.mark.parametrize("totals", [{}, {"tea": (49, 20)}, {"tea": (50, 21)}, {"tea": (50, 20), "": (0, 1)}])
def test_wrong_exported_total_fails(totals):
    evidence = build_evidence()
    evidence.stores[1].history.exported_totals = totals
    assert find_failed_checks(evidence) == {EXPORTS}


def test_stalled_checkout_fails():
    evidence = build_evidence()
    evidence.stores[0].history.decisions.max_stall_s = 1.5
    assert find_failed_checks(evidence) == {DECISIONS}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"merged_count": 2}, MERGED_ONCE),
        ({"merged_count": 0, "merged_sequence": 0}, MERGED_ONCE),
        ({"lifetime_cost": 0}, BUDGETS),
        ({"lifetime_cost": 2 * COST}, BUDGETS),
    ],
)
def test_wrong_ledger_fails(changes, expected):
    evidence = build_evidence()
    evidence.stores[0] = dataclasses.replace(evidence.stores[0], ledger=replace(evidence.stores[0].ledger, **changes))
    assert find_failed_checks(evidence) == {expected}


def merge_retry_again(history):
    history.uploads[0].acknowledgement = replace(history.uploads[0].acknowledgement, merged_version=ViewVersion(1, 4))


def receive_older_view(history):
    history.views.insert(2, history.views[0])


def omit_own_increment_by_version(history):
    history.views[0] = replace(history.views[0], acknowledged_sequence=1)


def omit_increment_from_view(history):
    history.views[2] = replace(history.views[2], checksum=compute_checksum([("tea", 1, 9, 11, -2)]))


def draw_noise_again(history):
    sealed_bytes = seal_increment("a", noised_sum=3)
    history.uploads.append(UploadRecord(2.0, sealed_bytes, (compute_digest(sealed_bytes),)))


def send_before_grant(history):
    history.uploads[0].granted_digests = ()


@pytest.mark.parametrize(
    ("plant_bug", "expected"),
    [
        (merge_retry_again, {MERGED_ONCE}),
        (receive_older_view, {VIEW_ORDER}),
        (omit_own_increment_by_version, {VIEW_ORDER}),
        (omit_increment_from_view, {VIEW_CONTENTS}),
        (draw_noise_again, {SINGLE_NOISE}),
        (send_before_grant, {SINGLE_NOISE}),
        (lambda history: history.sealed.append(seal_increment("a", noised_sum=3)), {SINGLE_NOISE, BUDGETS}),
    ],
)
def test_wrong_exchange_fails(plant_bug, expected):
    evidence = build_evidence()
    plant_bug(evidence.stores[0].history)
    assert find_failed_checks(evidence) == expected


@pytest.mark.parametrize(
    ("counter_name", "expected"),
    [
        ("version_regression_count", VIEW_ORDER),
        ("checkout_count", DECISIONS),
        ("blocking_request_count", DECISIONS),
        ("understated_age_count", DECISIONS),
    ],
)
def test_wrong_decision_fails(counter_name, expected):
    evidence = build_evidence()
    summary = evidence.stores[0].history.decisions
    setattr(summary, counter_name, getattr(summary, counter_name) + 1)
    assert find_failed_checks(evidence) == {expected}
