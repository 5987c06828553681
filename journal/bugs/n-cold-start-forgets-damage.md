# A cold start forgets known damage, and the damaged member overwrites two intact ones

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

That left B out, but could not bring D and E up to date, and after `FAILURE_MEMORY_S` B was tried again. A start now
verifies each stopped member that etcd might copy, so it needs no memory of damage. If no intact quorum has the best log,
it copies a verified database and its log between stopped members (`CopyDatabase`). The target keeps its ID, term and vote.
Entries can also be copied from up to 5,000 before a Raft snapshot, so that an intact member which is slightly behind can be that source.

**Test:** `test_four_of_five_start_although_one_is_damaged_and_two_lag`, `tests/replication/test_repair.py`,
`WEAK_UNVERIFIED_COLD_START`.

**Cost:** Only such a start pays: one pass over a temporary copy of the source, and the database in the memory of both replicas.
