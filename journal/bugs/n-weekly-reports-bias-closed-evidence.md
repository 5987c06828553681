# Weekly reports biased closed evidence

- **Found by:** the property test of report timings.
- **Symptom:** In 4 of 65 random cases a store earned 75% to 89% of the baseline in the last week.
- **Cause:** Merging discounted buckets whose redemptions were still to come, and these then got the mean weight, so a
  closed bucket could show half of its rate for good. The oldest bucket also always contained open decisions.
- **Fix:** An open bucket keeps its weight, late redemptions have their own, and closed decisions keep a bucket of their
  own. A discounted bucket still counts at the rate that it has already shown.
- **Test:** `test_store_earns_as_much_as_a_learner_that_counts_only_closed_windows`.
- **Cost:** Ten more numbers per offer in the learner's state.
