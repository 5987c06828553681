# Replayed rows escaped their store's exclusion

- **Found by** an independent tester (a model) of the operator's tools. A late copy of the settings excluded five stores, whose rows stayed in the estimates.
- **Cause.** A batch of a store that the restored state lacked gave rows without a store, which nothing excludes or checks.
- **Fix.** Those rows wait for the increment's resend, which names the store. The totals include them at once.
  That also holds for a store that a restored epoch enrolled: a second tester (a model) showed that it can have a lost store's index.
- **Test.** `test_replayed_rows_of_a_lost_store_belong_to_no_other`.
- **Cost.** Without a resend, the rows stay in the state and out of the estimates.
