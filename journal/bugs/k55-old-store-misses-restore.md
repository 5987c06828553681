# K55: a store on 0.1 did not notice a restore

Found by an independent tester (a model) of the operator's tools. The store did not resend its increments.

**Cause.** With a current catalogue, it got only the refusal that asks for an upgrade, and 0.1 ignores the version in a
download's refusal.

**Fix.** The bytes of its catalogue depend on the epoch, so it gets views until it has saved one of the new epoch.
Logging who had been answered would have failed on a lost reply.

**Test.** `test_store_gets_a_view_of_each_new_epoch_with_the_same_offers`.

**Cost.** Such a store downloads its catalogue once more after the upgrade and after each restore.
