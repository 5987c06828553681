# K27: one slow clock revived ended offers after an outage

**Found by:** an independent tester (a model) of recorded histories.

**How it showed:** Stores adopted the logged time from before the outage.

**Cause:** A replica took logged time as current if its own clock was not ahead of it.

**Fix:** After a start or an outage it waits for new reports: a majority of which none is ahead of logged time, or a
majority plus one. Still open: two of three whose clocks disagree serve after 10 s, on the slower clock. They cannot
tell one slow clock from one fast clock, and following the faster one cannot be undone. A slow clock no longer halves the
speed of logged time while that lags another replica's report.

**Test:** `test_clock_that_is_behind_does_not_make_time_current`,
`test_confirmed_time_is_current_although_one_clock_is_behind`,
`test_slow_clock_advances_logged_time_at_full_speed_while_it_lags_another_clock`, and
`test_two_replicas_skip_an_outage_although_one_clock_is_behind` (expected to fail).

**Cost:** A restarted replica waits up to 1 s for another's tick, and up to 10 s if clocks disagree.
