# A stopped member's report hid a disk that had failed since

**Found by:** an independent tester (a model) of the core.

**How it showed:** One waiting replica's disk hung or became read-only, and the other four never served. A follower that could not
write its WAL was neither fenced nor replaced, and moved the leadership 23 times in 120 s.

**Cause:** Only etcd's failures counted. When the supervisor's own disk operation failed or hung, its report stayed healthy, so the
same step was planned again.

**Fix:** Those operations share one function. An error counts as a failure, so the second leads to a copy of the log, and makes the
next inspection sync the directory again. An operation that has not ended after 24 s is a host problem, and the others start as if the replica were missing.

**Test:** `test_stopped_member_reports_a_disk_that_hangs`, `test_stopped_member_reports_a_disk_that_has_become_read_only`,
`test_follower_that_cannot_write_its_wal_is_replaced`.

**Cost:** A hung disk delays a start by up to about 50 s. Two transient errors within a minute cause a copy of the log.
