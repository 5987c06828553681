# A price script made a recall fail

- **Found by** an independent tester (a model) of the operator's tools. `offers pause` conflicted 100 times with a script that updated the offer's value.
- **Cause.** Every attempt had a base position, although a recall depends on no read.
- **Fix.** After one conflict, a pause, retirement, revocation or exclusion is sent without a base position.
- **Test.** `test_recall_succeeds_although_every_attempt_follows_a_concurrent_change`.
- **Cost.** If that second request is delayed and its command interrupted, it can follow a later resume, and stop the offer again.
