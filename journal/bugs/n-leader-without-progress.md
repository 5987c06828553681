# No follower replaced a leader that could not estimate or close cohorts

- **Found by** independent testers (models) of the core, as leads.
- **Symptom.** On three replicas, no estimate ran while only the leader's estimator failed. No masked upload was acknowledged while the leader's
  `replica.toml` lacked the aggregator. With the leader cut off from the aggregator, one waited for 41 s.
- **Cause.** Only the leader estimates. A follower took over only closed batches, and only for 30 s; a leader that waits for a timeout closes none.
- **Fix.** After its estimator's second consecutive failure, a leader transfers the leadership, at most once in ten minutes. Estimates resumed after 7 s.
  An estimator on each follower was rejected, because one that exhausts the memory would do so on every host at once.
  A follower also takes over a cohort that is due. It continues for ten minutes, unless the aggregator's memo shows that another replica was faster.
  One of 211 uploads then waited for 15 s, and only the leader sent requests after its link had returned.
- **Tests.** `tests/coordinator/test_publisher.py`, `test_one_follower_closes_and_merges_cohorts_until_the_leader_is_faster`.
- **Cost.** If every estimator fails, each replica can move the leadership once in ten minutes. The longest gap between acknowledgements was 0.4 s.
  Beside a leader without the aggregator, masked uploads wait for 15 s in every ten minutes.
