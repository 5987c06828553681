# K515, second cause: followers took their own pause for a stall

- **Found by** an independent tester's (a model's) script for K515, in two runs of three.
- **How it showed.** All three replicas were frozen for a minute, and two resumed. They logged "etcd made no progress under a leader for 20 s", and then waited for the third: "a safe start needs all 3".
- **Cause.** The stall timer ran during the pause. One quorum read was meant to rule that out, but it fails if the leader is the one that stays frozen. A follower then stopped 11 ms after it had begun the election.
  The start rules rightly refused to start it again. It needs an idle log: a write just before the pause counts as progress after it, so the first test passed on the old code.
- **Fix.** `StallTimer` excludes every gap of over 1 s in which the process did not run. The start rules are unchanged.
- **Test.** `test_followers_serve_after_a_pause_of_all_replicas_while_the_leader_stays_paused`.
- **Cost.** A stalled member is stopped later by the time for which its core was blocked.
- **Tried and dropped.** A hang of all three disks for 28 s might stop the members in the same way, so a stall that all peers report was exempted. Its test passed without the change, because the members lost their leader,
  which resets the timer. A member that hangs in an fsync keeps naming its leader, so another order of the hangs may still stop two of them.
