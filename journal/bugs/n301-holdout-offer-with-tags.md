# N301: a holdout's offer with tags left its stores serving random offers

- **Found by** an independent tester (a model). `holdout start --offer` checked segments, but not tags or `store_ids`, so `compare` measured another baseline.
- **Fix.** The start needs confirmation if a store serves none of the offers, and a later change of the offers that has this effect warns. A later change of a store's tags does not.
- **Test.** `test_fixed_offer_that_a_store_of_the_holdout_does_not_serve_is_named`.
