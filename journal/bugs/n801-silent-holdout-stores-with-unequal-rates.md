# N801: holdout stores that printed nothing gave a gain if the stores' rates differed

- **Found by** an independent tester (a model): +40% for a true gain of 0, with a log sd of 0.5 between stores.
- **Cause.** The Poisson bound used the variance between stores, so no period was long enough to detect a store above a log sd of about 0.35.
- **Fix.** No variance is estimated. Every store with the value 0 in 200 or more checkouts is left out, in both groups, and a warning lists them. Totals cannot
  distinguish a failure to print from a real 0, so the interval covers the results with and without them. If too few stores remain, `compare` refuses.
- **Test.** `test_stores_without_value_cause_neither_a_gain_nor_a_loss`. The older test of such stores now expects the same gain, but allows the wider interval.
- **Cost.** A second comparison and a wider interval, only if such stores exist. If the zeros are real, only the interval covers the gain. Smaller stores always count.
- **Script.** Absent. One of its three intervals still began at +2.5%; over 300 draws of its data, the mean gain is -0.3% and 4% of the intervals lie above 0.
