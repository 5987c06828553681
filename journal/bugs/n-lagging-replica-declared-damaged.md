# A replica that caught up declared its intact disk damaged

**Found by:** an independent tester (a model) of the core.

**How it showed:** After a partition of 7,000 writes the member stopped itself. With the leader dead too, nothing
served.

**Cause:** When etcd 3.4 installs the leader's database, it restarts an open watch at its first revision. The repeated
events counted as damage, and so would a reported compaction of revisions that the follower had read.

**Fix:** An event is skipped if both its revision and its version have been delivered. A compaction at or below the
cursor reopens the watch.

**Test:** `tests/replication/test_store.py`, and with real etcd
`test_running_member_that_receives_the_database_is_not_damaged`.

**Cost:** None.
