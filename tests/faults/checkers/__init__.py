"""One named checker per promise. A checker yields a description of each violation in a history."""

from dataclasses import dataclass

from tests.faults.checkers import (
    caps,
    changes,
    cohorts,
    decisions,
    delivery,
    evidence,
    exhaustion,
    gateways,
    noise,
    offers,
    outcomes,
    privacy,
    restarts,
    terminals,
    totals,
    views,
)
from tests.faults.history import History

CHECKERS = {
    "P1": (
        totals.check_totals,
        evidence.check_evidence_rows,
        cohorts.check_cohort_totals,
        delivery.check_acknowledgements_agree,
        delivery.check_sequence_is_granted_once,
        delivery.check_retries_are_not_refused,
        delivery.check_granted_increments_are_delivered,
    ),
    "P2": (
        views.check_view_versions_never_decrease,
        views.check_views_include_acknowledged_increments,
        views.check_replies_are_current,
        views.check_one_version_has_one_view,
        views.check_coordinator_time,
    ),
    "P3": (
        privacy.check_increment_is_noised_once,
        privacy.check_contribution_is_sent_once,
        privacy.check_upload_follows_grant,
        privacy.check_budget_is_never_exceeded,
        privacy.check_keyless_decisions_are_declared,
        privacy.check_budget_is_charged_before_upload,
        privacy.check_budget_is_never_regained,
        exhaustion.check_exhaustion_is_reported,
        exhaustion.check_budget_refusals_are_justified,
        noise.check_noise_is_fresh,
        noise.check_distributed_increments_are_masked,
        privacy.check_upload_interval,
        cohorts.check_batch_has_one_reply,
        cohorts.check_overlapping_cohorts_are_refused,
        cohorts.check_cohorts_are_noised_sums,
        cohorts.check_cohort_noise_is_unbiased,
    ),
    "P4": (
        decisions.check_decisions_never_wait,
        decisions.check_decisions_never_fail,
        decisions.check_view_age,
        decisions.check_view_age_is_not_overstated,
    ),
    "Offers": (offers.check_stores_serve_their_offers,),
    "Outcomes": (outcomes.check_outcomes_are_durable, outcomes.check_decision_ids_are_unique),
    "Terminals": (
        terminals.check_terminal_versions_never_decrease,
        terminals.check_terminal_outcomes_are_saved,
        terminals.check_added_offers_are_served,
        terminals.check_recall_delay,
        terminals.check_recalls_stay_obeyed,
    ),
    "Caps": (
        caps.check_print_cap,
        caps.check_store_quotas,
        caps.check_cap_is_delivered,
        caps.check_offline_terminals_print_no_capped_offer,
    ),
    "Operations": (
        changes.check_offer_changes_are_durable,
        changes.check_recalls_are_in_every_reply,
        gateways.check_revoked_gateways_serve_nothing,
        changes.check_budget_changes_are_durable,
        delivery.check_errors_carry_a_refusal,
    ),
    "Recovery": (delivery.check_recovery, restarts.check_planned_restarts_fail_no_upload),
}


@dataclass(frozen=True, slots=True)
class Violation:
    promise: str
    checker: str
    guarantee: str
    evidence: str

    def __str__(self) -> str:
        return f"{self.promise} violated ({self.checker}): {self.guarantee}\n    {self.evidence}"


def find_violations(history: History) -> list[Violation]:
    return [
        Violation(promise, checker.__name__, checker.__doc__, evidence)
        for promise, checkers in CHECKERS.items()
        for checker in checkers
        for evidence in checker(history)
    ]
