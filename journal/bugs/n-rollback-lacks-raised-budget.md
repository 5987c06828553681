# The way back to 0.2 lost increments after a budget was raised through the API

- **Found by** a tester or developer (a model), as a lead.
- **Symptom.** A real replica acknowledged an increment with ε = 2 after another directory had raised the budget to 3. After the way back, 0.2 refused it permanently.
- **Cause.** `changes.sqlite` has such a change only in its copy of the settings, and stores resend before the operator can repeat it.
- **Fix.** `tools/convert_backup.py` with `--lowered-budgets revert` raises each limit to that of the copy, or to its charges since the backup, and prints each. The same run then acknowledged the increment again.
- **Test.** `test_converted_backup_has_a_budget_that_was_raised_through_the_api`.
- **Regression.** The first fix raised limits unconditionally. An independent tester (a model) showed that a stale copy then silently revived
  a limit that the API had lowered again. The conversion now requires the choice (`test_stale_copy_raises_a_limit_only_on_request`).
- **Open.** A raise that was lowered again shows only in the copy's retained grants and its last period's charges.
  `test_reverted_limits_cover_what_a_store_spent_under_an_unrecorded_budget` has strict xfails for that and for a copy that predates the raise.
  Like other API changes, a lowering below the converted limit must be repeated (`test_converted_backup_has_a_budget_that_was_lowered_through_the_api`, xfail).
- **Cost.** The operator must run `status` before stopping the replicas, which updates the copy.
