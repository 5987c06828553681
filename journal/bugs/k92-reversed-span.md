# K92: One upload had unbounded weight

- **Found by:** An independent tester (a model) of privacy.
- **Symptom:** An upload with reversed times made the best offer the worst, and two crashed the estimator.
- **Cause:** The wait was negative, and the weight squared a negative ratio.
- **Fix:** Waits are raised to 0 when rows are read, which heals stored rows, and weights are clipped to [0, 1]. The
  upload is still accepted, because it was granted.
- **Test:** `tests/learning/test_changing_chain.py`.
