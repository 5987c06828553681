# A stopped learner blocked every other copy

**Found by:** an independent tester (a model) of the core.

**How it showed:** A new replica died during its first copy. Another with an empty disk lost its vote and could not
rejoin, and one restart then stopped the cluster.

**Cause:** etcd permits one learner, nothing removed a stopped one, and the old voter was removed first. With four
voters, a replacement at the same address was refused altogether.

**Fix:** The leader first removes a learner that has kept another replica waiting for too long, and never promotes one
whose removal is recorded. With four voters, it moves the lost one to port 0 instead of removing it, so the quorum stays
at three. The next replica that joins removes that member.

**Test:** `test_stopped_learner_and_an_even_voter_count_block_no_other_copy`,
`test_timeout_of_a_running_learner_doubles`.

**Cost:** The waiting replica joins after 5 s, or 60 s if the learner runs. A removed learner starts its copy again.
