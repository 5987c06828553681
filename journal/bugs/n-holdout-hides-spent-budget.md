# A holdout hid that the budget was spent

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** `status` said that the budget lasts, although every store outside the holdout had spent it.
- **Cause:** The forecast included the budgets of stores that cannot spend.
- **Fix:** It leaves out a holdout, and stores without a contact in seven days.
- **Test:** `test_forecast_leaves_out_a_store_that_cannot_spend`.
- **Cost:** One more look-up per store in each status.
