# K566, K425: a revoked gateway was served, and the audit understated ε

- **Found by** an independent tester (a model). A replica that was cut off or paused answered a revoked gateway for a moment after it caught up. A wiped store reported ε = 0.25 for customers who had lost 1.
- **Cause.** The link was checked every 100 ms, apart from the responses. The accountant assumed that every copy of a store had obeyed today's limit.
- **Fix.** The core tells its workers of a revocation as it applies the entry, on the channel that also carries the responses. The ledger states the highest limit that was ever lowered in the chain, from cluster version 6 on.
- **Test.** `test_no_response_follows_from_a_state_that_has_revoked_the_gateway`, `test_new_state_reports_what_an_earlier_one_has_spent_under_a_higher_limit`. The fault checker no longer allows two late replies.
- **Remains.** That limit is one number for the chain, so a wiped store can overstate. It does not know of a limit that was lowered before the finalization, or only in a store's file.

The first version left `max_past_limit` out of the settings' copies, so a restore forgot a limit that was raised and lowered after the backup. Three seeds of
`tests/coordinator/test_restore_histories.py` showed that. It is now in them.
