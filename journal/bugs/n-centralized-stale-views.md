# `centralized` had more regret than 0.1.0's on the standard workloads

- **Found by:** the regret benchmark. A developer (a model) traced it by ablation.
- **Symptom:** 1.51 times the regret of 0.1.0's `centralized` on the seven standard workloads.
- **Cause:** One defect, and four further causes that remain. The learner published a view only after enough new checkouts.
  With low traffic, each morning began with a view older than `STALE_VIEW_AGE_S`. Stores interpret that as an outage, and
  test every offer for a rise.
- **Fix:** An update is also due if the view would be stale by the end of the step.
- **Test:** `test_no_store_decides_with_a_stale_view_after_a_night_without_checkouts`. The remaining gap is the strict xfail
  `test_regret_on_similar_stores_is_at_most_that_of_the_first_release`, at 1.57 times.
- **Cost:** One more fit a day. The per-store regret of `federated` and `local-only` is bit-identical on two workloads.

After the fix, one run on the published seeds gave 0.90 times the regret of 0.1.0's learner on the 48 chains (0.95 before),
and 1.45 times on the standard workloads (1.51 before). All other figures are regret per store, one run each.

## The two simulators are comparable

At 1,500 stores and seed 0, both generate identical rates and traffic for all seven workloads. A policy that always serves the
first active offer has the same regret in both, to 0.02%. `local-only` has 0.92 to 1.05 times 0.1.0's regret on four workloads.

## Ablations

Each row changes the learner before the fix. The workloads have 1,500 stores. The last column is the geometric mean
(range) of the ratio to the first row, on chains 101, 103, 104, 106, 107, 109, 110 and 112 with 1,000 stores.

| Change | `launch-day` 0 | `thin-traffic` 0 | `similar-stores` 1 | `drift` 0 | Chains |
|---|---|---|---|---|---|
| None | 69.0 | 53.0 | 136.5 | 289.5 | 1 |
| 0.1.0's learner | 62.0 | 38.9 | 84.2 | 231.6 | |
| **No stale view (chosen)** | 69.0 | 46.0 | 136.5 | 279.7 | 0.98 (0.89 to 1.03) |
| The true prior, without probes | 57.8 | 44.0 | 79.7 | 228.2 | |
| The same, published in every step | | 35.1 | | | |
| The true store variance | 70.0 | 53.6 | 110.4 | 298.7 | |
| A: `MIN_STORE_VARIANCE` 0.001, not 0.01 | | | 110.5 | | 1.00 (0.96 to 1.06) |
| The variance's gradient from a second posterior without that floor | | | 131.7 | | 0.99 (0.91 to 1.04) |
| B: the cycles' daily steps include the shocks' variance | | | | 286.5 | 1.01 (1.00 to 1.05) |
| `PRECISION_VALUE` 0.1, not 1.3 | 65.2 | 49.4 | 145.9 | 294.0 | |
| C: `PRECISION_VALUE` 0.2 | | | | | 0.98 (0.71 to 1.33) |
| A, B and C | | | | | 0.97 (0.70 to 1.33) |
| One round of probes, with `ROUND_VALUE` 0.01 | 69.5 | 53.3 | 136.9 | 283.1 | |
| No probes for the walks | 69.1 | 53.4 | 134.5 | 305.3 | |
| No tails, outliers or rises in the view | | 53.1 | | 283.7 | |

With 12,000 stores, seeds 0 and 1, also before the fix:

| | `launch-day` | `thin-traffic` | `similar-stores` | `drift` |
|---|---|---|---|---|
| No change | 45.5, 82.1 | 55.5, 45.6 | 123.5, 6.4 | 343, 305 |
| A, B and C | 43.1, 81.1 | 53.2, 43.1 | 89.1, 6.2 | 297, 265 |
| The true prior, without probes | 36.5, 77.1 | 50.5, 40.4 | 80.6, 0.1 | 257, 234 |
| 0.1.0's learner | 37.1, 78.3 | 38.5, 32.3 | 79.9, 1.1 | 229, 197 |

Because the true prior lost to 0.1.0, we first blamed the store learner. That was wrong: the true prior went stale too.
Setting the stores' `outage_rise_s` to 0 took it from 44.0 to 35.2, which exposed the defect.

## What remains

1. **A small store variance is underestimated,** as 0.0006 for a true 0.0016, so stores explore too little. The scoring step
   starts at `MIN_STORE_VARIANCE`. Option A corrects the estimate, but fits four false factors in the first hours. The floor
   prevents a divergence on long, large chains ([centralized.md](../design/centralized.md)), where A was not tested.
2. **Monitoring costs more.** Where one offer is the best in every store, it is the largest part: `similar-stores` 1 at
   12,000 stores goes from 6.4 to 3.4 without it. It is also what finds an offer that rises.
3. **The launch has more probes.** They cost 14.8 on `thin-traffic`, against 3.3 in 0.1.0. Option C costs chain 106 33%.
4. **Daily steps are fitted as cycles.** On `drift` 2 at 4,000 stores, up to three false cycles cost 295 against 264.
   Option B gives the same regret as no cycles. The product's estimator uses the same step variance.

A, B and C together gain 10% on the second table, and stay behind 0.1.0 in all eight runs. They were not adopted.
