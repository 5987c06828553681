# The leader's scrub misses a flipped bit in a key's name, and the cluster stops

**Found by:** an independent tester (a model) of the core. It is the remainder of
[the unverified copy](n-unverified-copy-after-partition.md).

**Trigger:** A bit flips in the name of a snapshot chunk's key on the leader, at any time while a member falls behind by
more writes than etcd retains.

**Reproduction:** Three replicas in their own network namespaces, 2,000 enrolled stores and four uploading threads. A leads.

1. Find a key that matches `1/chunk/\d{20}/([0-9a-f]{16})/0` in A's `etcd/member/snap/db`.
2. Drop the packets between A and C in both directions, and send the uploads to A and B.
3. Flip one bit of the key's digest in A's database.
4. Wait for 7,500 writes since step 2, stop dropping packets, and wait for 150 s.
5. Kill and start all three.

It repeated in 2 of 2 runs of 8 minutes. It passed without the flipped bit, and with C fenced instead of partitioned.

**How it showed:** C receives A's database, and both stop as damaged at their next scrubs, 35 s later. Nothing serves
("2 voters with a log are required"), also after step 5. No loss was shown, since B's log is intact. A forced start from
B was not run. This breaks R1, R2 and R3.

**Cause:** A cannot reach C, so it runs only `verify_checksums`. That passes, apparently because etcd finds the chunk
through its index in memory and `_load_snapshot` ignores the returned key. C rebuilds its index from the file. B's scrub
sees that "the voters' databases differ", but A is not told. `verify_against_wal` finds the damage once A compares.

**Fix:** `verify_checksums` replays every revision of every key since the snapshot, and compares the result with etcd's
index. That also finds the flips in superseded revisions of [n-old-revision-damage.md](n-old-revision-damage.md).

**Test:** `test_damaged_key_name_is_not_copied`, and `test_flipped_bit_in_the_metadata_of_any_revision_is_found`.

**Cost:** A check reads the snapshot's chunks twice.
