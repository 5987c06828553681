# K97: A row of an unknown store crashed the estimator

- **Found by:** An independent tester (a model) of operations.
- **Symptom:** After a restore, every run raised IndexError.
- **Cause:** A replayed row named a store beyond the accounts.
- **Fix:** The estimator and the reports ignore such rows.
- **Test:** `tests/coordinator/test_estimates.py`.
