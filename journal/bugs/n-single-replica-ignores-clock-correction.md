# A single replica ignored the correction of its clock (partly open)

**Found by:** an independent tester (a model) of the core.

**How it showed:** NTP moved the clock forward by 2 days, 5 s after the start. Logged time needed 20 days to follow, and stores served ended offers.

**Cause:** The monotonic clock bounded every jump after the first reading, which was taken as right.

**Fix:** The views report the jump as `disputed_lag_s` ([K27](k27-slow-clock-after-outage.md)), so a store with a right clock keeps its time.
Logged time still lags until a restart, and so does a store that adopted it before the correction. Moving such a store forward if its wall
clock agrees was not tried: a store and a replica with the same wrong time zone would then overrule a right time.

Tried and undone: accepting a jump of up to 7 days in the first 10 minutes. A second tester moved logged time by 6 days for good, with a
clock that was wrong for 3 s. A minimum duration would only make that rarer, and a jump cannot be undone.

**Test:** `test_single_replica_leaves_a_step_of_its_clock_to_the_stores`, and
`test_single_replica_follows_a_correction_of_its_clock_soon_after_its_start` and
`test_store_that_adopted_a_slow_clock_follows_its_correction` (both expected to fail).

**Cost:** One byte in each tick.
