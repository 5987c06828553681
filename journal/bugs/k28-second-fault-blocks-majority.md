# K28: two of three with intact disks do not serve (open)

**Found by:** an independent tester (a model) of the core.

**How it showed:** C is down, and B restarts before the fence. Or C is fenced, A is lost and C returns.

**Cause:** Each state has a twin that the running replicas cannot tell from it. First: (1) C dies, and B restarts
intact. (2) A is cut off, B and C elect a leader and commit, C dies, and B restarts with its disk from before that
election. A and B have the same disks and messages in both, and in (2) only C has the commit. Second: (1) A and B fence
C, A dies, and B restarts intact. (2) A and B commit more, A dies, and B restarts with an older disk. Only A has those
commits.

**Fix:** None: starting loses acknowledged records in each (2). One narrower case is decidable and was not built: if B's
supervisor ran throughout, it knows that its disk is current. It would still need to prove that A did not promote C and
commit with it, and a new membership without a quorum. A replica could also fence the absent one before a clean
shutdown. That was rejected: every shutdown of a whole cluster would then end as a fenced pair, which cannot replace one of
its two hosts at a new address.

**Test:** `test_two_of_three_replicas_with_intact_disks_start` (expected to fail).

**Cost:** Uploads wait for the third replica or a forced start. Five replicas restart with any four.
