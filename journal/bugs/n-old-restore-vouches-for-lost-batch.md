# After a restore by an old release, resends of lost batches were acknowledged

- **Found by** an independent tester (a model) of the operator's tools. The stores held 8 acknowledged rows, and the totals 5.
- **Cause.** That epoch did not record what its replay had merged, so the next restore allowed resends up to the chain's whole row count.
- **Fix.** Only increments that were granted before that epoch count as replayed by it.
- **Test.** `test_epoch_that_an_old_release_began_vouches_only_for_the_increments_before_it`.
- **Cost.** One more field per logged upload. An increment from before that epoch is still acknowledged if its batch is lost, because nothing records it.
