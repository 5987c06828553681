# K8: a valuable offer that nobody redeemed took every checkout

**Found.** A lead from the testers (models), reproduced with a value of 100,000 for 30 days.

**Cause.** A Gamma posterior's mean falls only as one over the decisions, and rates have a floor.

**Fix.** `compute_zero_odds` weighs the rate 0 against 0.1%. The offer keeps 2% of the checkouts, so it is not ruled out for ever.

**Test.** The scenario "valuable offer is never redeemed" in `tests/client/test_report_timing.py`.

**Cost.** A valuable offer with a true rate far below 0.1% is found late, unless its `prior_rate` says so.

**Later.** That scenario failed after an unrelated change. The odds used the exposure at the store's present level, so each apparent rise
of the level gave the offer hundreds of checkouts. They now use the mean level of the store's redemptions if that is lower.
