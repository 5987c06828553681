# K17: one slow disk and a restart stopped all uploads

**Found by:** an independent tester (a model) of the core.

**How it showed:** With 3 s fsyncs on one follower, nothing was acknowledged for 150 s after a restart of the other.

**Cause:** The admission timed out, and every cold start chose the slow member.

**Fix:** Cold starts rotate, and avoid a member whose directory sync was slow. Rotation alone took 66 s once, and failed
in another run: a second coordinator aborted the good attempt while the first waited for the slow member, and a flapping
quorum kept postponing the cold start. Now a coordinator announces itself, and after two failed admissions a lost leader
leads straight to a cold start. A transfer prefers the voter that has applied the most.

**Test:** `test_replica_restarts_while_another_has_a_slow_disk`,
`test_cold_start_avoids_a_slow_disk_and_has_one_coordinator`.

**Cost:** The outage still lasts 17 and 21 s (two runs), because the slow disk must report its log.
