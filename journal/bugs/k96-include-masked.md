# K96: `include` did not restore masked evidence

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** Increments merged during an exclusion never counted.
- **Cause:** An excluded store's cohort wrote no rows.
- **Fix:** Such a store forms its own cohort, whose rows are written and filtered by the current exclusions. Rows that
  0.2.0 dropped stay lost.
- **Test:** `tests/aggregator/test_cohorts.py`.
- **Cost:** An excluded store's rows take space in the evidence table.
- **The reproduction** still reports offers without an estimate at some times of day, and so does its control without an aggregator. It stops after two
  increments. Their stores can be in different slots, and a panel of one store has no weight by design.
- **The second reproduction**, with three stores in one slot, found an offer without an estimate in 3 of 57 runs. The cause is privacy noise, not `include`.
  Each offer has one row of 55 decisions, and its masked count has a standard deviation of 33. The one failed run whose table was recorded had all three rows at full trust,
  and one had a count of -40 and no redemptions. That favours "never eligible" over "always eligible" by about 13 to 1, so "no usable evidence yet" is the right report.
  Without any exclusion, 93 of 2,000 such tables in one process lack an estimate, 90 of them for that reason alone, and no interval misses the truth.
  In another 1,000 tables, exact counts removed all 34 cases. The test is `test_only_row_without_redemptions_is_evidence_if_its_count_shows_eligible_checkouts`.
- **A run that did not finish:** One more run timed out after 97 s, before any exclusion, because a replica refused connections from its start. Its log was not kept.
  Two runs shared a port range, so a collision is likely but unproven. The other 57 took at most 67 s.
