# A single replica ignored the correction of its clock

**Found by:** an independent tester (a model) of the core.

**How it showed:** NTP moved the clock forward by 2 days, 5 s after the start. Logged time needed 20 days to follow, and stores served ended offers.

**Cause:** The monotonic clock bounded every jump after the first reading, which was taken as right.

**Fix:** For 10 minutes, the replica accepts the jump that it would accept at its start. A later or larger one still cannot move logged time,
because that cannot be undone. The views report it as `disputed_lag_s` ([K27](k27-slow-clock-after-outage.md)), so a store with a right clock keeps its time.

**Test:** `test_single_replica_follows_a_correction_of_its_clock_soon_after_its_start`,
`test_single_replica_leaves_a_late_or_large_step_of_its_clock_to_the_stores`.

**Cost:** A clock that wrongly jumps ahead by under 7 days in those 10 minutes now moves logged time, as in [K26](k26-single-replica-clock-ahead.md). One byte in each tick.
