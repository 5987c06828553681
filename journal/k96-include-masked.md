# K96: `include` did not restore masked evidence

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** Increments merged during an exclusion never counted.
- **Cause:** An excluded store's cohort wrote no rows.
- **Fix:** Such a store forms its own cohort, whose rows are written and filtered by the current exclusions. Rows that
  0.2.0 dropped stay lost.
- **Test:** `tests/aggregator/test_cohorts.py`.
