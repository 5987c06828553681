# Intervals exclude the truth (open)

- **Found by:** An independent tester (a model) of campaigns.
- **Symptom:** Offers without any redemption show 0.8% to 4.7%.
- **Cause:** The interval omits the errors of the common level and of the delay.
- **Fix:** None yet. The estimator must log those errors beside its models.
- **Test:** `tests/coordinator/test_estimates.py`, an expected failure.
