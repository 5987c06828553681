# K22: a lost replica's name blocked a replacement

**Found by:** an independent tester (a model) of the platform.

**How it showed:** The joining etcd panicked at every start.

**Cause:** A joining member resolves every member's URL to assign IDs.

**Fix:** If a name does not resolve, the supervisor writes the empty WAL itself, with the IDs from the leader, and etcd
restarts instead of joining. Rewriting the lost URL was rejected: a brief DNS failure would alter a live member.

**Test:** `test_replacement_joins_although_the_name_of_another_lost_replica_does_not_resolve`.

**Cost:** One lookup for each member at a join. The path has run only on etcd 3.4.
