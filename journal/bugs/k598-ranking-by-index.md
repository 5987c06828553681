# K598: `get_ranking()` put an offer with a rate of 1% above those with 15% and 30%

- **Found by** an independent tester (a model).
- **Cause.** The ranking was by index. An offer that is due for a test has the highest index for a few decisions, but whoever prints from a ranking, such as an offline
  terminal, feeds nothing back and never ends the test.
- **Fix.** Rankings and the terminals' level ranks use the posterior mean times the lift, without any bonus.
- **Test.** `test_offers_are_sorted_by_their_rates_also_while_a_poor_one_is_due_for_a_test`.
- **Not changed.** The tester also saw 42 of 300 checkouts go to an offer that was never redeemed. In one process that took 2,000 checkouts in 0.2 s, before any refresh, and
  gave 20 to 37: the offer had hardly been tried, and the first refresh raised the store's level sevenfold. An offer with 2,000 decisions got at most 1.
