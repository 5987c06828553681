# A holdout's interval is too narrow for very skewed stores (open)

- **Found by:** A lead of an independent tester (a model) of the operator's tools, reproduced with `benchmarks.holdout_coverage`.
- **Symptom:** With log standard deviations of 1.5 for traffic and 1 for the stores' rates, the 95% interval covered 91% to 94% of the draws in chains of
  100 to 4,000 stores. With 2 and 1 it covered 86% to 93%, and with the benchmark's 0.7 and 0.35, 96%.
- **Cause:** Most holdouts lack the few stores that dominate the total, so their sample variance is too low.
- **Attempt:** The learning stores' variance within each block served as a lower bound for the holdout's. Coverage was then at least 96% in all 25 cases.
  But ordinary chains got 99.5% to 100%, with intervals 1.3 to 2.5 times as wide, which hides real gains and failed `test_interval_covers_the_true_gain`. It was not kept.
- **Test:** `test_interval_covers_the_true_gain_of_very_skewed_stores` is expected to fail.
- **Cost:** None, because nothing was changed.
