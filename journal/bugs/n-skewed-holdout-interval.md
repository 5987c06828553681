# A holdout's interval is too narrow for very skewed stores

- **Found by:** A lead of an independent tester (a model) of the operator's tools, reproduced with `benchmarks.holdout_coverage`.
- **Symptom:** With log standard deviations of 1.5 for traffic and 1 for the stores' rates, the 95% interval covered 91% to 94% of the draws in chains of
  100 to 4,000 stores. With 2 and 1 it covered 86% to 93%, and with the benchmark's 0.7 and 0.35, 96%.
- **Cause:** Most holdouts lack the few stores that dominate the total, so their sample variance is too low.
- **Attempt:** The learning stores' variance within each block served as a lower bound for the holdout's. Coverage was then at least 96% in all 25 cases.
  But ordinary chains got 99.5% to 100%, with intervals 1.3 to 2.5 times as wide, which hides real gains and failed `test_interval_covers_the_true_gain`. It was not kept.
- **Test:** `test_interval_covers_the_true_gain_of_very_skewed_stores` is expected to fail.
- **Cost:** None, because nothing was changed.

## Fixed: the learning stores show the spread (K241)

The learning stores are 95% of each block, so they include the dominant stores that the holdout lacks. Their variance
within a block, scaled to the holdout's two stores, is a second estimate of the holdout's. It is right if learning
multiplies each store's value by about the same factor.

Coverage and median width, from 1,000 draws (400 stores and a 5% holdout, unless stated):

| Log sd of traffic, of level | Own variance (before) | Borrowed only | Larger one in each block | Wider interval |
|---|---|---|---|---|
| 2, 1 | 86.4%, 5.9 | 97.3%, 10.2 | 100%, 47 | 99.0%, 13.9 |
| 0.7, 1.5 | 91.5%, 5.6 | 91.5%, 3.0 | 99.0%, 6.7 | 95.9%, 6.2 |
| 3, 1 | 76.2%, 8.9 | 94.7%, 24.7 | 99.4%, 329 | 97.4%, 32.5 |
| 2, 1; 100 stores, 20% | 85.6%, 5.6 | 87.6%, 5.8 | 97.3%, 15.5 | 94.3%, 8.8 |
| 0.7, 0.35; 1,000 stores | 95.8%, 0.50 | 97.7%, 0.53 | 99.9%, 0.71 | 99.3%, 0.59 |

- **Chosen:** the wider interval, but only if Kish's effective number of stores by value is below a third of all. The
  ordinary chain of the last row then keeps its width (0.52 against 0.51), instead of losing 18%. `compare` warns.
  `MIN_EFFECTIVE_SHARE = 0` gives the old interval, and 1 the last column.
- **Rejected without a run:** leaving the dominant stores out at `holdout start`. It knows only the traffic, so it cannot
  fix the second row, and it would silently measure the gain of other stores than those that matter most.
- **Cost:** chains with a traffic log sd of 1 to 1.2 were covered at 95% already. They now get 99%, and intervals that are
  27% to 38% wider. The fourth row stays at 94.3% (2,000 draws, standard error 0.5).
- **Test:** `test_interval_covers_the_true_gain_of_very_skewed_stores`, and `python -m benchmarks.holdout_coverage`.
