# K5: days without redemptions ruled offers out for good

**Found.** An independent tester (a model) of campaigns saw half of the stores stay on a worse offer after two such days.

**Cause.** Each offer seemed to fall, and the first one redeemed afterwards seemed an outlier.

**Fix.** A bucket loses weight if the whole store earned far less in it than since. That alone failed, because merged buckets blur an outage's start. An offer is therefore also tested again while it is far below a rate that it has proven.

**Test.** The outage scenarios of `test_store_serves_its_best_offer_in_the_last_week`.

**Cost.** It is included in k2-k4-report-timing.md.

**Later.** A model of the level replaced the loss of weight. n-common-level.md has it, and what is still open.
