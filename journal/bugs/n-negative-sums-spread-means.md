# Negative sums spread a small chain's means

- **Found by:** A developer (a model), in a chain of 50 stores that did worse than its stores alone.
- **Symptom:** The variance between offers reached 2.5 for a true 0.25.
- **Cause:** A negative noised sum asks for a lower rate wherever it is linearized. Each pass therefore widened the variance, which lowered that rate again.
- **Fix:** For that variance, such a sum counts as 0. Regret at 50 stores fell by 2% to 3%, each ± 2%, on three workloads.
- **Test:** `test_negative_sums_do_not_separate_the_means`.
- **Cost:** None was measured: regret fell.
