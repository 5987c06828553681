# K15: one old disk lost records just after a promotion

**Found by:** an independent tester (a model) of the core.

**How it showed:** The leader and the new voter committed, all stopped, and the leader was rolled back.

**Cause:** The new voter's stored commit index preceded its promotion, so its log was left out. The model missed it
because its leader always sent the commit index with the entries.

**Fix:** A log that holds its own promotion or removal counts, and its entries are copied to the best voter.

**Test:** `test_learner_removed_member_and_uncommitted_promotion_are_not_chosen`, which had asserted the old rule, and
`WEAK_IGNORE_PROMOTED_LOG`.

**Cost:** None. A removed member with the best log, which used to block the start, now usually does not.
