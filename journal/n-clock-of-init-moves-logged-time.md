# The clock of the machine that ran `init` moved logged time

**Found by:** an independent tester (a model) of the core.

**How it showed:** With that clock 10 days ahead and three right replicas, stores served offers outside their dates.

**Cause:** The genesis holds that machine's time, and logged time never decreases.

**Fix:** A new genesis marks its time as provisional. The first majority sets it back to the latest of their clocks, together with the
creation time, the enrolment times and the default start of the campaign. Taking their agreed time was rejected: one slow replica
would then age the campaign. Existing logs lack the mark, and replay as before.

**Test:** `test_one_wrong_clock_at_init_or_at_the_first_start_moves_no_time`.

**Cost:** None in recovery time, disk or availability. A single replica whose clock is behind at its very first start dates the campaign by that clock.
