# An idle aggregator could not repair its damage

- **Found by** an independent tester (a model) of the core, in the code.
- **Symptom.** With one replica down and a flipped bit in the leader's snapshot, the damage was found but not repaired in 75 s.
- **Cause.** A snapshot replaces only one at an earlier position. The coordinator's ticks advance its log, but the aggregator has none.
- **Fix.** A repair first appends a record that cannot take effect, like a duplicate. The same run was then repaired.
- **Test.** `test_idle_replica_repairs_its_log_with_snapshots_at_new_positions`.
- **Cost.** One write before each snapshot of a repair.
