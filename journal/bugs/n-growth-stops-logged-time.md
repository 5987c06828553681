# Logged time stopped while a cluster grew to five

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed:** With three voters, five configured members and one replica down, ended offers returned.

**Cause:** Ticks carried the configured count, so time needed three clocks while the log needed two votes.

**Fix:** Ticks carry the number of voters, rounded up to an odd one.

**Test:** `test_two_of_three_voters_advance_time_while_the_cluster_grows_to_five`.

**Cost:** None.
