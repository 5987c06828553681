# K591, K409: a holdout that printed nothing showed a gain of +1,011%

- **Found by** an independent tester (a model), with eight equal stores and `holdout start --offer` on a capped offer.
- **Cause.** The store's catalogue deactivated all other offers while a fixed one was within its dates. Dates were the only reason for a substitute, so a used quota, an
  ineligible customer and a receipt's second coupon all gave no coupon.
- **Fix.** The other offers stay active, and each decision prefers the fixed ones. `limit_substitutes` is gone, and a ranking lists the fixed offers first. Older stores cannot do
  that, so the coordinator asks for confirmation when a fixed offer has or gets a cap, or when `set_holdout` gives the existing system a store before 0.4. `compare` leaves
  out a holdout's store without any value if a Poisson bound makes that implausible, which covers stores that never connected and terminals that ignore the flag.
- **Failed.** A variance from the stores that have a value is near 0 when most have one redemption, and called a sparse holdout silent. A median over both groups
  missed stores once a fifth of the holdout was silent. The learning stores of similar size give the variance now.
- **Tests.** `tests/client/test_holdout.py`, `tests/coordinator/test_holdout_consequences.py`, `test_stores_that_printed_nothing_are_left_out_with_a_warning`.
- **Left.** Totals cannot show a store in which only some terminals print nothing, or a store of 0.4 whose customers are not eligible for the fixed offer.
