# K26: one start with a fast clock moves logged time (open)

**Found by:** an independent tester (a model) of the core.

**How it showed:** After one start at +60 days, an offer that ends in 30 days stayed inactive.

**Cause:** At its start a single replica has only its wall clock, and logged time never decreases.

**Fix:** None. After a reboot, an outage of 60 days and a clock that is 60 days ahead give the replica the same inputs.
Considered, but not built: a cap on the jump, which serves ended offers after a real outage; the boot ID and uptime,
which cover only restarts without a reboot and keep a corrected slow clock from catching up; and refusing to start after
a long gap until the operator confirms the clock, which is safe and is the next thing to try.

**Test:** `test_one_start_of_a_single_replica_with_its_clock_ahead_does_not_move_logged_time` (expected to fail).

**Cost:** The remedy is a restore of an earlier backup.
