# N804 (open): an offer that 2% of the customers match is not tested at level 0

- **Found by** an independent tester (a model): 5 of 16 stores printed the best offer almost only for those customers, and lost 68% of the value.
- **Cause.** `_compute_unmatched_shares` is 0 once the top level has a small share of an offer's checkouts, and levels are tested over all offers together.
- **Fix.** None attempted. It needs a change of the store's exploration.
- **Test.** The expected failure `test_best_offer_is_found_although_few_customers_match_it`.
