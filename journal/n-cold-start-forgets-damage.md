# A cold start forgets known damage, and the damaged member overwrites two intact ones (partly fixed)

**Found by:** an independent tester (a model) of the core.

**Trigger:** Two of five replicas return after more writes than etcd retains, while the leader is down and a follower's
database is damaged.

**Reproduction:** Five replicas, 2,000 enrolled stores and four uploading threads. A leads, and B's name sorts first
among the followers.

1. Commit a record with a unique marker, and kill D and E.
2. Flip one bit of the marker in B's `etcd/member/snap/db`, and wait until B's scrub logs "is damaged".
3. Wait for 7,500 writes since step 1, about 2 minutes.
4. Kill A, and start D and E. Start A after 60 s.

It repeated in 2 of 2 runs of 3.5 minutes. It passed without the flipped bit, and with the bit flipped on C.

**How it showed:** The cold start makes B the leader, although the intact C has the same log. etcd sends B's database to
E, which stops as damaged, and the next cold start does the same to D. With four of five running, nothing serves until A
returns. No acknowledged increment was lost. This breaks R1, R3 and R4.

**Cause:** `LocalMember._stop_process` clears `deferred_damage`, so B's report after `Stop` has `is_damaged = False`.
`ColdStart.start_members` lets `names[0]` campaign without a check of its database, beside a member that needs a copy.

**Fix:** Stopping the process records the damage as a failure. See n-damaged-follower-becomes-leader.md for the rest of
the mechanism and its test.

**Open:** The start now leaves B out, but cannot bring D and E up to date without it, so it waits for A. After
`FAILURE_MEMORY_S`, B is tried again, and overwrote one of them in the rerun.
`test_four_of_five_start_although_one_is_damaged_and_two_lag` is expected to fail.
