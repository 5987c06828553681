# N803 (open): an offer that keyless customers prefer is ranked too low

- **Found by** an independent tester (a model): an offer with 25% ranked below those with 11.5%, and over half of the intervals missed in two of three runs.
- **Cause.** `estimation/customer_mix.py` has one slope for all offers, and the intervals have no term for an offer's own.
- **Fix.** None attempted. It needs a change of the model.
- **Test.** The expected failure `test_intervals_cover_an_offer_that_keyless_customers_prefer`.
