# K98: A tiny budget published an undecodable model

- **Found by:** An independent tester (a model) of privacy.
- **Symptom:** With `period_limit` 1, stores rejected every view.
- **Cause:** A sum cost of 0 gave NaN, which was published unchecked.
- **Fix:** The estimator raises budgets and values to a minimum, and decodes each model before it publishes it. Such
  values are still accepted.
- **Test:** `tests/coordinator/test_estimates.py`.
