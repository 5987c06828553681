# The clock of the machine that ran `init` moved logged time

**Found by:** an independent tester (a model) of the core.

**How it showed:** With that clock 10 days ahead and three right replicas, stores served offers outside their dates.

**Cause:** The genesis holds that machine's time, and logged time never decreases.

**Fix:** A new genesis marks its time as provisional, until a majority of the clocks is on one side of it. If they are behind, they set it back,
together with the creation time, the enrolment times and the default start of the campaign. Existing logs lack the mark, and replay as before.
The first version let any first majority decide, so a replica on the host of `init` confirmed its own error, as a second tester showed.
A third found that the first estimate kept the wrong time, so that no later run was due. The estimator now waits until the mark is gone.

**Open:** A single replica keeps the time of `init`. Letting it overrule that was tried and undone: that tester's replica, 12 hours behind,
then set back a right time. With one clock against another, neither choice is safe.

**Test:** `test_one_wrong_clock_at_init_or_at_the_first_start_moves_no_time` (that case is expected to fail),
`test_provisional_time_is_not_served_after_the_grace_period`, `test_first_estimate_waits_until_the_replicas_have_corrected_the_time_of_init`.

**Cost:** At the very first start, two replicas whose clocks are on different sides of that time wait for the third.
