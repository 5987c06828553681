"""Falsifies a clean history in one way at a time, to show that each check can fail."""

import multiprocessing
import sys
from collections.abc import Callable, Iterator

from experiments.promise_check.checks import CHECKS, index_history
from experiments.promise_check.history import (
    AGE_LIMITED_OFFER_ID,
    BUDGET_NANOEPSILON,
    CHECKSUM_MODULUS,
    MAX_VIEW_AGE_S,
    RECALL_OFFER_IDS,
    History,
    Record,
)

STORE_ID = "intact-0"
DETECTED_EXIT_CODE = 7
MUTATIONS: list[tuple[str, Callable[[History], None]]] = []


def expect_violation(check_name: str) -> Callable:
    return lambda mutation: MUTATIONS.append((check_name, mutation))


def get_last(history: History, kind: str, condition: Callable[[Record], object] = bool) -> Record:
    return next(each for each in reversed(history.by_store[kind][STORE_ID]) if condition(each))


def list_own_increments(history: History) -> list[Record]:
    return [each for each in history.increments.values() if each.store_id == STORE_ID]


def add_to_last_view(history: History, increment: Record, factor: int) -> None:
    version = get_last(history, "reply", lambda each: each.acknowledgements).version
    for reply in history.by_store["reply"][STORE_ID]:
        if reply.version == version and reply.checksum:
            row_count, fingerprint = (a + factor * b for a, b in zip(reply.checksum, increment.checksum, strict=True))
            reply.checksum = [row_count, fingerprint % CHECKSUM_MODULUS]


def add_to_totals(history: History, increment: Record, factor: int) -> None:
    names = ("increment_count", "decision_count", "noised_count", "noised_sum")
    for offer_id, *values in increment.rows:
        row = {name: factor * value for name, value in zip(names, values, strict=True)}
        history["export"][-1].totals["totals"].append(row | {"segment": increment.store_id, "offer_id": offer_id})


@expect_violation("view_contents")
def count_twice_in_view(history: History) -> None:
    add_to_last_view(history, list_own_increments(history)[0], 1)


@expect_violation("view_contents")
def omit_from_view(history: History) -> None:
    add_to_last_view(history, list_own_increments(history)[0], -1)


@expect_violation("final_totals")
def count_twice_in_totals(history: History) -> None:
    add_to_totals(history, list_own_increments(history)[0], 1)


@expect_violation("final_totals")
def omit_from_totals(history: History) -> None:
    add_to_totals(history, list_own_increments(history)[-1], -1)


@expect_violation("totals_of_copies")
def count_twice_for_copy(history: History) -> None:
    history["export"][-1].totals["epoch"] += 1
    add_to_totals(history, next(each for each in history.increments.values() if each.store_id == "copied-budget"), 2)


@expect_violation("acknowledgements")
def acknowledge_at_other_version(history: History) -> None:
    acknowledgement = get_last(history, "reply", lambda each: each.acknowledgements).acknowledgements[0]
    acknowledgement[2] = [acknowledgement[2][0], acknowledgement[2][1] - 1]


@expect_violation("reply_order")
def answer_with_old_version(history: History) -> None:
    get_last(history, "reply", lambda each: each.version).version = [1, 1]


@expect_violation("noised_once")
def seal_plan_twice(history: History) -> None:
    first, second = list_own_increments(history)[:2]
    second.plan_id = first.plan_id


@expect_violation("noised_once")
def change_bytes_of_retry(history: History) -> None:
    first, second = list_own_increments(history)[:2]
    second.sequence = first.sequence


@expect_violation("noised_once")
def send_before_grant(history: History) -> None:
    list_own_increments(history)[0].send_s -= 100


@expect_violation("customer_budgets")
def overspend_budget(history: History) -> None:
    for each in history.by_store["shared"][STORE_ID]:
        each.key = "regular"
    for each in list_own_increments(history)[:2]:
        each.cost = BUDGET_NANOEPSILON // 2 + 1


@expect_violation("customer_budgets")
def renew_budget_early(history: History) -> None:
    for each in history.increments.values():
        each.cost *= 4 if "renewed" in each.store_id else 1


@expect_violation("increment_limit")
def exceed_increment_limit(history: History) -> None:
    for each in list_own_increments(history):
        each.store_id = "intact-limited"


@expect_violation("progress")
def withhold_acknowledgement(history: History) -> None:
    list_own_increments(history)[-1].acknowledgements = {}


@expect_violation("versions_rise")
def serve_older_view(history: History) -> None:
    get_last(history, "checkout", lambda each: each.has_decision).version = [1, 1]


@expect_violation("decision_times")
def delay_decision(history: History) -> None:
    get_last(history, "checkout").start_s -= 1.1


@expect_violation("decision_times")
def send_request_in_decision(history: History) -> None:
    get_last(history, "request").is_decision_thread = True


@expect_violation("view_ages")
def understate_age(history: History) -> None:
    get_last(history, "checkout", lambda each: (each.age_s or 0) > 3).age_s = 0.0


@expect_violation("view_ages")
def serve_from_expired_view(history: History) -> None:
    checkout = history.by_store["checkout"]["intact-revoked"][-1]
    checkout.offer_ids, checkout.version, checkout.age_s = [AGE_LIMITED_OFFER_ID], None, MAX_VIEW_AGE_S + 1


@expect_violation("logged_time")
def follow_wrong_clock(history: History) -> None:
    get_last(history, "reply", lambda each: each.logged_s).logged_s += 600


@expect_violation("recalls")
def serve_recalled_offer(history: History) -> None:
    checkout = get_last(history, "checkout")
    checkout.offer_ids, checkout.age_s = RECALL_OFFER_IDS[:1], 1000.0


@expect_violation("recalls")
def serve_recalled_offer_from_later_view(history: History) -> None:
    recall = next(each for each in reversed(history["change"]) if f"paused/{RECALL_OFFER_IDS[0]}" in each.settings)
    checkout = get_last(history, "checkout", lambda each: each.version and each.start_s < recall.time_s + 5)
    checkout.offer_ids, checkout.age_s = RECALL_OFFER_IDS[:1], 0.0


@expect_violation("print_caps")
def print_once_too_often(history: History) -> None:
    caps = {
        name[4:]: value
        for each in history["change"]
        if not each.is_refused
        for name, value in each.settings.items()
        if "cap/" in name
    }
    printed_ids = [offer_id for each in history.by_store["checkout"][STORE_ID] for offer_id in each.offer_ids]
    offer_id = next(each for each in caps if printed_ids.count(each) == caps[each])
    get_last(history, "checkout").offer_ids = [offer_id]


@expect_violation("changes_survive")
def undo_recall(history: History) -> None:
    for offer in history["export"][-1].offers["offers"]:
        offer.pop("is_paused", None)


@expect_violation("revocations")
def accept_revoked_token(history: History) -> None:
    revocation = next(each for each in history["change"] if "revoked/intact-revoked" in each.settings)
    revocation.is_confirmed, history.by_store["reply"]["intact-revoked"][-1].status = True, 200


@expect_violation("outcomes_saved")
def lose_outcome(history: History) -> None:
    history["audit"][0].missing_codes.append(get_last(history, "outcome").code)


@expect_violation("codes_unique")
def repeat_code(history: History) -> None:
    get_last(history, "checkout").codes += (get_last(history, "outcome").code,)


@expect_violation("no_errors")
def fail_on_exit(history: History) -> None:
    history["stop"][-1].exit_code = 1


def _run_mutation(history: History, check_name: str, mutation: Callable[[History], None]) -> None:
    mutation(history)
    sys.exit(DETECTED_EXIT_CODE if any(CHECKS[check_name](history)) else 0)


def iterate_undetected_mutations(records: list[Record]) -> Iterator[str]:
    """Each mutation changes a forked copy of the history."""
    history = index_history(records)
    for check_name, mutation in MUTATIONS:
        process = multiprocessing.get_context("fork").Process(
            target=_run_mutation, args=(history, check_name, mutation)
        )
        process.start()
        process.join()
        if process.exitcode != DETECTED_EXIT_CODE:
            yield mutation.__name__
