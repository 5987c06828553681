# K19: every cold start chose a member that hangs

**Found by:** an independent tester (a model) of the core.

**How it showed:** After a flipped bit in a page header, no replica served again.

**Cause:** A hang or a kill by signal was no failure, and the best log had to start.

**Fix:** The copy of K10 and the rotation of K17. Any exit before verification counts as a failure.

**Test:** `test_repeated_cold_starts_reach_a_majority_without_the_members_that_hang`,
`test_newest_log_counts_although_its_etcd_does_not_start`.

**Cost:** One failed attempt: the whole reproduction takes 23 s.
