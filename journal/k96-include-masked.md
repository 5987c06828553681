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
