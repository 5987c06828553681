# K10: two crashes of etcd hid the newest log

**Found by:** an independent tester (a model) of the core.

**How it showed:** With one old disk, a cold start lost every acknowledged increment and deleted the only log that had
them.

**Cause:** After two failures a member reported no log, but still counted among "all three".

**Fix:** A report always has the Raft state of a readable WAL. Failures only rank the safe choices. To start without the
member that has the best log, the coordinator first copies its last WAL entries by the rule of AppendEntries
(`CopyEntries`). Rejected: ignoring a failing log whose commit index the others cover, because its tail may have
committed with the old disk; and always starting the best log, which leaves K19 without a remedy.

**Test:** `test_newest_log_counts_although_its_etcd_does_not_start`, `test_failures_never_hide_the_committed_entry`,
`WEAK_HIDE_FAILING_LOG`. The property test refuted the first version: with five replicas, one copy raised the
second-best log and required another.

**Cost:** A few more requests and fsyncs in such a cold start. Control protocol 3, so an upgrade stops all replicas.
