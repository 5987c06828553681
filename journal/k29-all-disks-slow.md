# K29: leadership flaps when all disks are slow (open)

**Found by:** the measurements in slow-disks.md.

**How it showed:** With fsyncs of 0.7 to 1.7 s everywhere, the leadership moved between equal disks and stores gave up.

**Cause:** One measurement covers one or two fsyncs, so noise exceeds the factor of two. Fsyncs above etcd's timer of 2
s also cause elections.

**Fix:** Partial: a transfer now needs a follower whose own fsync is below 0.25 s, or that is four times as fast.
Elections by the timer remain; a higher `election_timeout_s` avoids them. One more merged than acknowledged increment is
what a store that gives up before its reply produces; that run was not repeated.

**Test:** `test_leadership_stays_when_all_disks_are_slow_and_noisy`, and
`test_fsync_above_the_raft_timer_on_every_replica_causes_no_election` (expected to fail).

**Cost:** A leader stays although a slow follower is up to four times as fast.
