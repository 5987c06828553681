# A replica that could not join the epoch was never fenced

**Found by:** an independent tester (a model) of the core.

**How it showed:** One of three ran on an empty, read-only mount point. A later restart of another stopped the cluster.

**Cause:** The leader ignored the report of another epoch, but its follower still listed that replica as reachable.

**Fix:** A report lists only the reachable replicas of its own epoch.

**Test:** `test_replica_that_cannot_join_the_epoch_is_fenced`.

**Cost:** None.
