# N802: `holdout compare` dropped stores without value from the holdout only

- **Found by** an independent tester (a model): -3% to -6% for a true gain of 0, if 6% of all stores print nothing.
- **Cause.** K409's fix selected on the outcome in one group of a randomized comparison. 0.4.0 did not.
- **Fix.** That of N801: one rule for both groups, and an interval that also covers the result with all stores.
- **Tests.** `test_stores_without_value_cause_neither_a_gain_nor_a_loss`, `test_interval_covers_the_gain_if_the_values_of_zero_are_real_outcomes`.
- **Script.** Absent: 0 of 8 intervals miss.
