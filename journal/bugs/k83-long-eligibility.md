# K83: a long eligibility list changed an exact field of an upload

- **Found by** an independent tester (a model) of privacy.
- **Symptom.** With 10,001 eligible IDs, `keyless_count` was lower by one.
- **Cause.** The agent refused the request, so the checkout was not counted.
- **Fix.** The terminal trims the list to the agent's limits, unranked IDs first.
- **Tests.** `test_agent_counts_a_checkout_with_any_number_of_eligible_ids`.
- **Cost.** None.
