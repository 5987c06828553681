# A wrong prior rate or an early stock-out ruled out the best offer (partly fixed)

- **Found by:** leads of independent testers (models), reproduced in one process.
- **Symptom:** Without a view, a `prior_rate` nine times too low lasted 21 days. An offer that cannot be redeemed for its
  first three days is found after up to two weeks.
- **Cause:** The odds of a rise are too low for one test. Only an offer with a proven rate is expected to return.
- **Fix:** A `prior_rate` is wrong with a probability of 5%. An offer with hardly any redemptions may have been unavailable, and has a hazard of
  arriving (`compute_arrival_hazard`). In the two weeks after the arrival, 112 stores earn 91% of the optimal value instead of 75%, and on the last day 99% instead of 82%.
  The constants were chosen on some of these seeds.
- **Test:** `test_stores_find_a_best_offer_whose_prior_rate_is_far_too_low` and `test_most_stores_find_a_best_offer_within_ten_days_of_its_late_arrival`.
- **Cost:** Short tests of such offers. With 60 offers and fivefold weekends, stores earn 95.2% instead of 95.4%. The arrival hazard and
  [the fixes for longer delays](n-lengthened-window.md) together multiply regret on chains 100 to 115 by 0.98 ± 0.02 for `local-only` (at most 100 stores),
  and by 1.02 ± 0.10 for `federated` (at most 200). Chain 113 had 3.8, but its regret varies as much between seeds.
- **What failed:** Counting 15% of an unredeemed offer's shortfall as a fall lost 4.6% instead of 3.1% with fivefold weekends.
  Ten times the arrival hazard gave 94% after the arrival, but cost constant stores with 60 offers 1.5 points.
- **Still open:** The worst store earns 56% of those two weeks. `test_store_finds_a_best_offer_that_could_not_be_redeemed_at_first` is the expected failure.
