# A price script made a recall fail

- **Found by** an independent tester (a model) of the operator's tools. `offers pause` conflicted 100 times with a script that updated the offer's value.
- **Cause.** Every attempt had a base position, although a recall depends on no read.
- **Fix.** After one conflict, a pause, retirement, revocation or exclusion conflicts [only with a reinstatement](n-late-recall-retry.md).
- **Test.** `test_recall_succeeds_although_every_attempt_follows_a_concurrent_change`.
- **Cost.** None.
