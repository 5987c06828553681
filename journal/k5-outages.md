# K5: days without redemptions ruled offers out for good

**Found.** An independent tester (a model) of campaigns saw half of the stores stay on a worse offer after two such days.

**Cause.** Each offer seemed to fall, and the first one redeemed afterwards seemed an outlier.

**Fix.** A bucket loses weight if the whole store earned far less in it than since. That alone failed, because merged buckets blur an outage's start. An offer is therefore also tested again while it is far below a rate that it has proven.

**Test.** The outage scenarios of `test_store_serves_its_best_offer_in_the_last_week`.

**Cost.** It is included in k2-k4-report-timing.md.

**Still open.** Each has an expected failure in `tests/client/test_report_timing.py`.

- With reports that take days, recovery takes about three such delays. One random case then earns 68% of a closed-window UCB in the last week.
- After a launch at a fifth of the usual rates, 3 of 45 stores still lose over 40% a week later. The best offer was served only while rates were low, and its bucket was merged before the rise could be measured. Not tried: retesting every former leader, which would cost regret in every store.
