# A follower with known damage becomes the leader, and acknowledged increments are lost

**Found by:** an independent tester (a model) of the core.

**Trigger:** One of three replicas lags by more writes than etcd retains, the other follower's database is damaged, and
the leader stops.

**Reproduction:** Three replicas in their own network namespaces, 2,000 enrolled stores and four uploading threads. A leads.

1. Commit a record with a unique marker.
2. Drop the packets between A and C in both directions, and send the uploads to A and B.
3. Flip one bit of the marker in B's `etcd/member/snap/db`, and wait until B's scrub logs "is damaged".
4. Wait for 7,500 writes since step 2, about 2.5 minutes. Kill A, and stop dropping packets.
5. Start A after 30 s, and wait for 120 s.
6. Kill and start all three.

It repeated in 3 of 3 runs of 5 to 7 minutes, and a run without the flipped bit passed.

**How it showed:** B is elected, and etcd sends its database to C. They fence A, refuse its return ("the disk is
damaged"), and acknowledge 3,300 to 9,800 more increments. After step 6 nothing starts. `replicas force-start` fails on B
and C, and A's log lacks everything since step 4. This breaks D1, B1, R2 and R3.

**Cause:** A member with `deferred_damage` still campaigns, and beside a lagging member only it can win. Then
`_verify_checksums` refuses every admission, `can_spare_member` is false for both, and the fence has removed the only
intact voter. Both still hold the right state in memory, and their WALs are intact.

**Fix:** A member with known damage stops as soon as it suspects its leader, and a damaged leader stops if all of its
followers are damaged. Every start verifies the checksums, because a majority can agree on a copy.

**Test:** `test_damaged_follower_does_not_overwrite_a_lagging_member_when_the_leader_stops`.

**Cost:** One pass over the log at each start. A quorum that needs the damaged vote waits for its former leader.
