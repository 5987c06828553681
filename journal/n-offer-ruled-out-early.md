# A wrong prior rate or an early stock-out ruled out the best offer (partly fixed)

- **Found by:** leads of independent testers (models), reproduced in one process.
- **Symptom:** Without a view, a `prior_rate` nine times too low lasted 21 days. An offer that cannot be redeemed for its
  first three days is found after up to two weeks.
- **Cause:** The odds of a rise are too low for one test. Only an offer with a proven rate is expected to return.
- **Fix:** A `prior_rate` is wrong with a probability of 5%.
- **Test:** `test_stores_find_a_best_offer_whose_prior_rate_is_far_too_low`.
- **Cost:** A short test of each offer with a low `prior_rate`, until the view has that offer. Not measured.
- **Still open:** The early stock-out: `test_store_finds_a_best_offer_that_could_not_be_redeemed_at_first`. Counting 15% of an
  unredeemed offer's shortfall as a fall raised days 6 to 13 from 78% to 95% of the optimal value. It was removed, because
  stores with 60 offers and fivefold weekends then lost 4.6% instead of 3.1%.
