# One reporting replica served a frozen time

**Found by:** an independent tester (a model) of the core.

**How it showed:** One follower was dead, and the other's core hung while its etcd voted. A new store served an offer that had ended.

**Cause:** The log had a quorum, but logged time had no majority of clocks.

**Fix:** Such a view also reports `disputed_lag_s` ([K27](k27-slow-clock-after-outage.md)), so a store with a right clock keeps its time.
Refusing views was rejected, because it would also stop recalls.

**Test:** `test_store_sides_with_the_only_replica_that_reports_its_clock`.

**Cost:** None. As before, each store's second upload waits until logged time advances.
