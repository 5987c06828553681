# The forecast said "Spent" while no store could spend

- **Found by** an independent tester (a model) of the estimator's fixes.
- **Symptom.** After a pilot's tokens were revoked, `status` showed the whole budget as left, and as spent.
- **Cause.** The forecast leaves out stores that cannot spend, and divided their empty sum by the last day's spending.
- **Fix.** Without a store that can spend, the budget lasts.
- **Tests.** `test_budget_lasts_while_no_store_can_spend`.
- **Cost.** None.
