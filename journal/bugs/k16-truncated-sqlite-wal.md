# K16: a single replica served a truncated log

**Found by:** an independent tester (a model) of the core.

**How it showed:** After one flipped bit in the WAL, it served half of its history in the same epoch.

**Cause:** SQLite silently drops the WAL from the first bad frame.

**Fix:** The position is stored in a second file before an entry becomes visible. A shorter log opens only for a forced
start. A rollback of the whole disk remains invisible.

**Test:** `test_log_that_lost_committed_entries_opens_only_for_a_forced_start`.

**Cost:** A second fsync for each round of a single replica.
