# K13: an old disk started a restored epoch twice

**Found by:** an independent tester (a model) of the core.

**How it showed:** The restored replica, rolled back, started the same epoch with the third replica, and the log of the
second was deleted.

**Cause:** Any bare majority could start a forced genesis, and two majorities may share only the old disk.

**Fix:** The marker names the one majority that may start it, and only those start. Requiring all replicas was rejected,
because a forced start exists for lost ones.

**Test:** `test_old_disk_does_not_repeat_a_forced_start`, `models/forced_start.pml`.

**Cost:** A restore waits for the first other replica in `members` (two of five). If that is lost, the operator replaces
it or reorders `members`. The others join by a copy.
