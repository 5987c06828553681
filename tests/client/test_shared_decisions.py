from fedbandit import OutcomeResult
from fedbandit.client.database import FILE_NAME
from fedbandit.client.shared_decisions import SharedDecision, sum_evidence


def release_values(store):
    store.skip_time(601)
    increment = store.link.list_increments()[-1]
    return increment.decision_counts[0], *next(increment.unpack_values())


def test_private_decisions_stay_in_the_store(store):
    store.serve_customers(4, redeemed=False)
    store.serve_customers(100, redeemed=True)
    assert release_values(store) == (4, 4, 0)


def test_ineligible_customer_uses_up_the_shared_decision(store):
    assert store.serve_customers(1, eligible_offer_ids=["bread"])[0].offer_id == "bread"
    assert store.serve_customers(1, eligible_offer_ids=[])[0].offer_id is None
    store.serve_customers(10)
    assert release_values(store) == (4, 2, 2)


def test_key_contributes_once_per_increment_across_a_crash(store):
    store.serve_customers(2, customer_key="card-4711")
    store.run_for(1)
    store.restart_after_crash()
    store.serve_customers(2, customer_key="card-4711")
    assert release_values(store) == (4, 1, 1)
    store.serve_customers(4, customer_key="card-4711")
    assert release_values(store) == (4, 1, 1)


def test_ineligible_visit_consumes_the_key(store):
    store.serve_customers(1, customer_key="card-4711", eligible_offer_ids=[])
    store.serve_customers(3, customer_key="card-4711")
    assert release_values(store) == (4, 0, 0)


def test_seal_enforces_one_contribution_per_key():
    decisions = [SharedDecision(offer_id, 0, 0, b"key", "id", True) for offer_id in ("apple", "bread", "apple")]
    evidence = sum_evidence(decisions, ["apple", "bread"], now_s=1)
    assert (evidence.decision_counts, evidence.counts, evidence.sums) == ((2, 1), [1, 0], [1, 0])


def test_seal_leaves_out_immature_decisions():
    decisions = [SharedDecision("apple", 0, maturity_s, None, "id", True) for maturity_s in (1, 3)]
    assert sum_evidence(decisions, ["apple"], now_s=2).sums == [1]


def test_outcome_after_the_window_counts_as_not_redeemed(store):
    decisions = [store.client.select_offer() for _ in range(4)]
    store.clock.advance_time(29)
    store.client.record_outcome(decisions[0].decision_id, True)
    store.clock.advance_time(2)
    assert store.client.record_outcome(decisions[1].decision_id, True) is OutcomeResult.RECORDED
    assert release_values(store) == (4, 4, 1)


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
    assert release_values(store) == (4, 4, 3)


def test_crash_after_a_seal_does_not_release_a_decision_twice(store):
    store.link.is_down = True
    store.serve_customers(4)
    store.run_for(32)
    store.link.is_down = False
    store.restart_after_crash()
    store.skip_time(601)
    assert (len(store.link.list_increments()), store.status.unreleased_decision_count) == (1, 0)


def test_keys_are_stored_only_as_hashes_that_expire_at_the_seal(store):
    def read_state():
        store.client.close()
        content = (store.directory / FILE_NAME).read_bytes()
        store.start_client()
        return content

    store.serve_customers(4, customer_key="card-4711")
    key_hash = store.client._decider._shared.hash_key("card-4711")
    content = read_state()
    assert key_hash in content and b"card-4711" not in content
    store.skip_time(601)
    assert key_hash not in read_state()
