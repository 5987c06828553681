# One old disk could lose commits in a start during growth

**Found by:** the model check of `models/growth.pml`. It was not reproduced on real processes.

**How it showed:** A and B commit D's promotion, B is rolled back, and a cold start runs B with the lagging C. Both
still have three voters, and elect B.

**Cause:** The start rules assumed that every quorum of five replicas has three members. They also counted the logs of
learners and removed members among the four that a start without the fifth needs.

**Fix:** A started member whose log has fewer than five voters first receives the best log. With fewer than four voters,
a start without every replica needs every voter's log.

**Test:** `test_no_two_voters_of_an_old_membership_start_without_the_best_log`,
`test_logs_of_learners_do_not_replace_the_log_of_a_missing_replica`, and three weaker variants of the model.

**Cost:** With four voters, a start waits if a member that it needs lags by more than the best log's last Raft snapshot.
