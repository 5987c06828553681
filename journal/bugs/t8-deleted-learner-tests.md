# T8: Tests of pacing, calibration and small chains had been deleted (partly open)

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** The rebuilt learner had no test of budget pacing, calibrated variances, small chains or unrelated stores.
- **Cause:** They were deleted with the modules that they imported.
- **Fix:** `tests/learning/test_small_chain.py` has them with their old limits, on rows that the lottery assigns. Calibration passes, also with
  50 stores. `test_pacing.py` checks the pacing that remains, of keyless budgets; all four cases fail without it. Tests of removed
  quantities (pace, scarcity, misfit probability, shared fraction, run deadlines) have no counterpart.
- **Open:** Three strict expected failures. From 30 of 50 unrelated stores with a variance of 0.36, the first model says 0.07 to 0.35, and a small chain
  does not widen an uncertain spread. Such a chain has 1.18 times the regret of `local-only` (6 seeds).
- **Attempt:** A term that widens a small chain's spread until it has rows met all three limits in the median. It raised the regret of 50 stores, relative to
  `local-only`, from 1.18 to 1.24 in `unrelated-stores`, 0.80 to 1.06 in `similar-stores` and 1.07 to 1.25 in `launch-day`, so it was dropped.
- **Second attempt:** The estimate averages 0.19, because the fitted means absorb part of the spread and possible outliers are trimmed. Correcting the first gave 0.22,
  the same regret and the same three failures, so it was dropped. The variance does not cause the regret: with the true 0.36, the ratio rose from 1.15 to 1.23 (8 seeds).
  Equal means gave 1.09, which led to [a defect in the means](n-negative-sums-spread-means.md).
