# Stores that had stopped sharing were shown with budget

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `out-of-budget` omitted keyless stores that had spent their own, lower limit. Stores with 4% keyed checkouts
  stopped after one increment, and showed a full budget in both their own status and the operator's.
- **Cause.** There were three rules. A download reported only the budget of an uncharged key, the status needed one key in
  1,000 checkouts, and the planner needs 10% with an unspent key.
- **Fix.** The status and each download have the same flag, with the planner's threshold. It depends on keys and grants only.
  The share covers about 1,000 checkouts. The planner's own covers an hour, so it is noisy, and a restart loses it.
- **Tests.** `test_keyless_store_tells_the_coordinator_that_its_own_limit_is_spent`, `test_store_with_too_few_unspent_keys_for_a_plan_is_exhausted`.
- **Regression.** The next tester found that a holdout counted no key as unspent. It now counts all.
- **Cost.** Two more numbers in the state. A store near the threshold can be reported as exhausted, and still upload after an hour with more keys.
