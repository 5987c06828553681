# A replay that waited for the aggregator was reported nowhere

- **Found by** an independent tester (a model) of the operator's tools. After a restore, no masked resend was merged, and everything looked healthy.
- **Cause.** A waiting resend is not a pending increment, and the store treated its refusal as the usual wait for a cohort.
- **Fix.** `status`, a metric, an alert and the store's `last_error` show it.
- **Test.** `test_merges_wait_for_the_aggregator_and_then_complete` and `tests/aggregator/test_store.py`.
- **Cost.** None.
