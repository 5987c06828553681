# K18: a leader whose core hung kept the leadership

**Found by:** an independent tester (a model) of the core, and another of the platform.

**How it showed:** Estimates, masked uploads, fences and admissions stopped.

**Cause:** Followers probed only etcd. A blocked standard error could hang the core.

**Fix:** Followers also probe the leader's supervisor, and campaign after five consecutive timeouts of 2 s. Failures are
counted, so a follower's own pause raises no suspicion. Logs are written by a thread, from a bounded queue.

**Test:** `test_leader_whose_core_hangs_is_replaced`, `test_logging_continues_while_nobody_reads_standard_error`.

**Cost:** Two reports a second for each follower. The takeover needs 10 s. A blocked reader loses lines beyond 10,000.
