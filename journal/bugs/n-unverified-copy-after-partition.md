# A returning member received the leader's damaged database

**Found by:** an independent tester (a model) of the core.

**How it showed:** A bit flipped on the leader while a member was partitioned or paused. At its return a majority was
damaged, and nothing served for 60 s.

**Cause:** etcd sends its database to a running member without an admission. The leader skipped its scrub while the
quorum needed it, and every member stopped as soon as it found damage.

**Fix:** The leader checks its checksums every 5 s while a voter is absent, and every member scrubs even when the quorum
needs it. A serving member that fails a checksum gives up the leadership but keeps its vote, and such members stop one
at a time. A flip between the last check and the transfer is still copied, because etcd has no hook before it. The
damaged leader then keeps the quorum while the copy is replaced. Blocking the transfer by changing the absent member's
address was rejected: two such members of five could never commit the change back.
If every follower is damaged, a returning member copies the log, because resuming would need another leader.

**Test:** `test_lagging_member_joins_although_the_only_follower_is_damaged`,
`test_damaged_leader_keeps_only_its_vote_until_an_absent_member_returns`,
`test_damage_that_etcd_has_copied_is_repaired_while_a_quorum_remains`,
`test_damaged_members_stop_one_at_a_time_and_leave_a_quorum`.

**Open:** The flip after the last check is still copied. `test_damage_after_the_leaders_last_scrub_is_not_copied` is expected to
fail. Refusing the transfer needs a proxy in Python for all Raft traffic, and the receiver's previous database is too old to help.
Instead the copy does less harm: the receiver verifies a new database file at once, a member that the quorum needs repairs all
copies with a snapshot from its memory, and a start rebuilds a majority from one intact database (`tests/replication/test_repair.py`).
That also covers a follower that is elected before its scrub, and clears `deferred_damage`. A receiver that must read the damaged record stops.

**Cost:** Up to 5% of the leader's time while a voter is absent.
