# One store could imply a delay in all others

- **Found by:** The property test of uploads.
- **Symptom:** One of 100 stores, with a longer wait and high sums, raised all rates by 10%.
- **Cause:** The fit of delays compares rows of different stores, but ignored the variance of a store's level.
- **Fix:** The rows' weights include that variance.
- **Test:** `tests/coordinator/test_estimator_properties.py`.
- **Cost:** Each row says less about a delay. Its effect on regret was not measured separately.
