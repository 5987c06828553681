# The centralized learner and the engine

## Problem

The headline is a ratio to this learner, so a weak one fakes a gain. It must learn everything that `oracle-prior` is told.
Figures are regret per store from `python -m experiments.compare_learners`.

## Design

Pooled rates are biased, because each store shows the offers that do well there. The learner instead maximizes the
marginal likelihood of all stores' evidence, and gives each store the result as its prior. Drift is estimated
separately, from new outcomes against each store's own prediction, and is applied to the means and to all evidence.

| Change | Workload | Before | After |
|---|---|---|---|
| Four factors | store-types, 6,000 stores | 115 | 97 |
| The same, against `oracle-prior`, which has none | store-types, 6,000 stores | 148 | 97 |
| Probe only offers within 0.5 spreads of the best, not 1.5 | Four workloads | 92.9 | 91.0 |
| Publish the chain's drift, which shortens the horizon | drift, 6,000 stores | 244 | 238 |
| Jump tests on four window sizes, and probes on all offers after a large jump | sudden-change, 2,000 stores | 1,663 | 486 |

The 1,663 includes about 100 from a false outlier alarm that was fixed in the same step. `oracle-prior` has 397 there.

## What went wrong

- A fixed ridge on the loadings fitted a variance of 0.01 to noise, six times the true spread on similar-stores.
  Automatic relevance determination brought it to 0.0002 and kept the real factors.
- At launch, errors of the means looked like drift of 0.18 per day. Drift is now tracked only 30 minutes after an offer starts.
- After a jump, the stores' discounted evidence scattered less than it claimed, and the store variance collapsed to
  0.0001. Stores that have had an alarm no longer count towards it.
- Two redemptions where 0.01 were expected passed the jump test and made a poor offer the best for one step, in every
  store: similar-stores rose from about 2 to 109 on one seed. The estimate of a jump is now shrunk by two pseudo-counts.
- That shrinkage made real jumps slow to follow: sudden-change had 940 (3,000 stores). Probing every suspected jump gave
  326, but raised one seed of similar-stores from 3.4 to 29. Suspicion now starts after a first large jump: 509 and 3.4.

## Against the prototype

12,000 stores, seed 0, measured at `bonus_scale` 0.93 while the last changes above were made.

| Workload | Prototype oracle-prior | centralized | Ratio |
|---|---|---|---|
| launch-day | 44 | 38 | 0.87 |
| week | 105 | 89 | 0.85 |
| rotation | 688 | 608 | 0.88 |
| thin-traffic | 41 | 40 | 0.98 |
| similar-stores | 80 | 81 | 1.02 |
| store-types | 244 | 92 | 0.38 |
| drift | 285 | 248 | 0.87 |

## Outliers

It lost to `federated` where single stores have an excellent offer that the chain calls poor. Its likelihood test used
3,000 stores, and never fired on `local-favourites`. It now counts, in all stores, the offers with ten redemptions or more
that are 4.5 standard deviations and a factor of two above their prediction. Without the offer that has most of them, the
count was 0 in the first 8 hours of six workloads without outliers. It reached 2 after 5 minutes on `heavy-tails`, after
under 2 hours on `local-favourites` and after 4 hours on `rare-favourites`.

| 12,000 stores, seed 0 | local-favourites | rare-favourites | heavy-tails | faulty-stores |
|---|---|---|---|---|
| Likelihood test | 2,546 | 841 | 419 | not run |
| Count, and a probability of at least 0.0005 once it is significant | 246 | 226 | 275 | 271 |
| The same, at least 0.002 (chosen) | 256 | 217 | 278 | 157 |

A survey that rules out a probability of 10⁻⁴ would cost about 2 regret per store on every workload, by our estimate, so
the test uses only offers that stores show anyway.

## Three faults that the count exposed

The count is sensitive to a wrong prior, and its false alarms led to faults that had cost little regret by themselves.

| Fault | Fix | Regret before and after |
|---|---|---|
| The 1% of stores that redeem everything show no spread, with high precision. The store variance fell to 0.0001 in an hour | Stores whose level is 7 times the median's distance are left out of the variances and loadings | Measured only with the count, above |
| Evidence that is discounted for drift scatters less than it claims. On `drift` the store variance fell from 0.04 to 0.002 in two weeks | An offer's estimate freezes as its drift accumulates, and grows by the measured store drift | `drift` 247 to 240 (271 with the false alarm); `novelty` 572 to 328; `store-drift` 355 to 287 |
| Stores took each refit for drift and moved their evidence with it, which moved the next refit. On `store-types`, the means of poor offers fell by 0.3 a day | `carry_over` is 0, since the drift filter already moves the evidence | `store-types`, seed 3: 131 to 94 (104 before the count); `drift` 240 to 233; `novelty` 328 to 229 |

Over seeds 0 to 3, `week` had a geometric mean of 123 before these changes and 124 after, and `store-types` 94 and 94.
Equivalent runs of `week` on seed 0 range from 86 to 94, because a few stores that lock onto a wrong offer dominate the mean.

A fourth fault showed on `half-year`. After a large jump the drift filter raises its variances, and it counted their
return as negative drift, which took the learned 0.001 a day to 10⁻⁶ for months. Leaving imprecise cells out of that sum
took 3,000 stores from 893 to 865 after 90 days. Our first guess, the variance of offers that had not started, was wrong
(902). The estimate is still a quarter to a half of the true 0.0033.

## The engine

The client must not import numba, and the simulator must run the client's code. [simulator-speed.md](simulator-speed.md)
says how. numba's cache ignores changes to callees in other files, so the kernel's cache key includes a hash of their source.
