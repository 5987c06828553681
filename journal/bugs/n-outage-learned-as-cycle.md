# One day without redemptions became a weekly cycle

- **Found by:** A lead of an independent tester (a model) of campaigns, reproduced in one process.
- **Symptom:** After a chain-wide day without redemptions, estimates stayed at 0.5 to 0.8 of the truth, and were 2 to 4
  times too high a week later.
- **Cause:** The fit of cycles allowed for jumps of single offers, but not of the common level, so only a cycle
  explained that day.
- **Fix:** A common step between days is a shock unless another week repeats it. Two days after the outage, estimates
  are within 5%.
- **Test:** `tests/learning/test_estimator.py`.
- **Cost:** The first weekend of a common cycle is followed as two shocks.
