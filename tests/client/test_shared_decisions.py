from fedbandit import OutcomeResult
from fedbandit.client.decisions.shared_decisions import SharedDecision, sum_evidence


def upload_values(store):
    store.skip_time(601)
    increment = store.link.list_increments()[-1]
    return increment.decision_counts[0], *next(increment.unpack_values())


def test_private_decisions_stay_in_the_store(store):
    store.serve_customers(4, redeemed=False)
    store.serve_customers(100, redeemed=True)
    assert upload_values(store) == (4, 4, 0)


def test_ineligible_customer_uses_up_the_shared_decision(store):
    assert store.serve_customers(1, eligible_offer_ids=["bread"])[0].offer_id == "bread"
    assert store.serve_customers(1, eligible_offer_ids=[])[0].offer_id is None
    store.serve_customers(10)
    assert upload_values(store) == (4, 2, 2)


def test_key_takes_one_shared_decision_per_increment_across_a_crash(store):
    store.serve_customers(2, customer_key="card-4711")
    store.run_for(1)
    store.restart_after_crash()
    store.serve_customers(2, customer_key="card-4711")
    store.serve_customers(4, redeemed=False)
    assert upload_values(store) == (4, 4, 1)


def test_ineligible_visit_consumes_the_key(store):
    store.serve_customers(1, customer_key="card-4711", eligible_offer_ids=[])
    store.serve_customers(3, customer_key="card-4711")
    store.serve_customers(4, redeemed=False)
    assert upload_values(store) == (4, 3, 0)


def test_seal_enforces_one_contribution_per_key():
    decisions = [SharedDecision(offer_id, 0, 1, "id", True) for offer_id in ("apple", "bread", "apple")]
    evidence = sum_evidence(decisions, ["apple", "bread"], can_pay=lambda key_hash: True)
    assert (evidence.decision_counts, evidence.counts, evidence.sums) == ((1, 0), [1, 0], [1, 0])


def test_redemption_counts_until_the_seal_whatever_the_window(store):
    decisions = [store.client.select_offer() for _ in range(4)]
    store.clock.advance_time(1_000)
    store.client.record_outcome(decisions[0].decision_id, True)
    store.run_for(1)
    assert store.client.record_outcome(decisions[1].decision_id, True) is OutcomeResult.RECORDED
    assert upload_values(store) == (4, 4, 1)
    assert store.link.list_increments()[0].wait_s == 1_000


def test_early_outcomes_do_not_advance_the_seal(store):
    store.serve_customers(4)
    store.run_for(29)
    assert store.status.lifetime_cost == 0


def test_first_outcome_counts_across_a_restart(store):
    decisions = [store.client.select_offer() for _ in range(4)]
    store.client.record_outcome(decisions[0].decision_id, False)
    store.client.close()
    store.start_client()
    for decision in decisions:
        store.client.record_outcome(decision.decision_id, True)
    assert upload_values(store) == (4, 4, 3)


def test_crash_after_a_seal_does_not_upload_a_decision_twice(store):
    store.link.is_down = True
    store.serve_customers(4)
    store.run_for(32)
    store.link.is_down = False
    store.restart_after_crash()
    store.skip_time(601)
    assert (len(store.link.list_increments()), store.status.unreleased_decision_count) == (1, 0)
