# A lost disk during a membership change blocked every start

**Found by:** an independent tester (a model) of the core.

**How it showed:** All replicas stopped with an uncommitted promotion in their logs, and one voter returned empty. Only
a forced start helped.

**Cause:** The quorum's size came from the larger membership, and its members from the smaller. A pending fence had the
same effect.

**Fix:** If two voters are in both memberships, the intact one rebuilds the other. With three, the learner starts as the
third member of the quorum. Both need every replica's report.

**Test:** `test_empty_disk_during_a_membership_change_is_rebuilt_from_the_best_log`,
`test_learner_completes_the_quorum_after_an_empty_disk_during_its_promotion`, `models/fencing.pml` and
`models/growth.pml`. The old rules blocked, so they have no counterexample to safety.

**Cost:** None. All served 5 to 10 s after the start, in one run each.
