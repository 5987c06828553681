# A member that skipped every write was never replaced

**Found by:** an independent tester (a model) of the core.

**How it showed:** After one flipped bit had raised etcd's `consistent_index`, its replica never served. A fenced pair, or four of five
of which two lagged, did not start. Separately, a crash between the two renames of `CopyDatabase` left its target without a log.

**Cause:** Raft's applied index counted as progress, and a verification that timed out counted as no failure. Nothing completed the second rename.

**Fix:** Only a new revision is progress. A verification that does not complete marks its member as failing, so a start copies another
database. The next process completes the rename.

**Test:** `test_entries_that_a_member_applies_before_it_serves_count_as_progress`,
`test_cold_start_replaces_a_database_whose_verification_times_out`, `test_crash_during_the_installation_of_a_database_leaves_one_whole_log`.

**Cost:** Such a member is replaced after two stalls, in about a minute.
