# K27: one slow clock revived ended offers after an outage

**Found by:** an independent tester (a model) of recorded histories.

**How it showed:** Stores adopted the logged time from before the outage.

**Cause:** A replica took logged time as current if its own clock was not ahead of it.

**Fix:** After a start or an outage it waits for new reports: a majority of which none is ahead of logged time, or a
majority plus one. Still open: two of three whose clocks disagree serve after 10 s, on the slower clock. They cannot
tell one slow clock from one fast clock, and following the faster one cannot be undone. A slow clock no longer halves the
speed of logged time while that lags another replica's report.

The store is a third witness. A view no longer sets its time back if both an earlier view plus its monotonic clock, and its wall
clock, show a later time; it follows a difference that a drift of 1% explains, and otherwise yields at most 5 s a view. (Yielding the whole 1%
revived an offer for 18 minutes after two days, as an independent tester showed.)
Rejected: a replica whose clock is behind logged time repeats the other's report. A skew of seconds
would then let one fast clock move logged time for good.

That left a store after a reboot, which has only its wall clock, and a lag under 1%. Such a store saw one clock against its own, although
the other replica agreed with it. A bare majority's view now carries `disputed_lag_s`, the lead of its second slowest clock. A store whose
estimate is within 60 s of that clock keeps it. Rejected: the median of the three, which two clocks with different errors would move,
and a step forward to that clock, which one drifting replica could repeat. Logged time itself still lags, and so does a store with a
second wrong clock. With real processes and a clock 30 minutes behind, a new agent served an ended offer before this change, and not after it.

**Test:** `test_store_sides_with_the_right_clock_of_a_bare_majority`, `test_fast_clock_of_a_replica_ends_no_offer_without_a_majority`,
`test_logged_time_that_has_missed_an_outage_revives_no_ended_offer`, `test_clock_that_is_behind_does_not_make_time_current`,
`test_confirmed_time_is_current_although_one_clock_is_behind`,
`test_slow_clock_advances_logged_time_at_full_speed_while_it_lags_another_clock`, and
`test_two_replicas_skip_an_outage_although_one_clock_is_behind` (expected to fail).

**Cost:** A restarted replica waits up to 1 s for another's tick, and up to 10 s if clocks disagree. In a dispute, a view has up to five more bytes.
