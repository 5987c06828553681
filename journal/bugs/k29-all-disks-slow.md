# K29: leadership flaps when all disks are slow (open)

**Found by:** the measurements in slow-disks.md.

**How it showed:** With fsyncs of 0.7 to 1.7 s everywhere, the leadership moved between equal disks and stores gave up.

**Cause:** One measurement covers one or two fsyncs, so noise exceeds the factor of two. Fsyncs above etcd's timer of 2
s also cause elections.

**Fix:** Partial: a transfer now needs a follower whose own fsync is below 0.25 s, or that is four times as fast.
Elections by the timer remain.

Tried without success, with six uploading threads for 80 s: a timer of 12 s acknowledged nothing at fsyncs of 2.5 or 5 s, like the
default. Six times both timeouts acknowledged one increment at 5 s. At 2.5 s there was no election. A round took 5 to 17 s against a
timeout of 7.5 s, because the replicas' direct writes overlap and the database's commit blocks for two more fsyncs. At 1.5 s the longest
gap was 20 s, and at 1 s it was 5 s. In all nine runs, the merged count equalled the acknowledged one once the stores had retried.

**Test:** `test_leadership_stays_when_all_disks_are_slow_and_noisy`, and
`test_fsync_above_the_raft_timer_on_every_replica_causes_no_election` (expected to fail).

**Cost:** A leader stays although a slow follower is up to four times as fast.
