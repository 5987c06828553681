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

The prototype's own workload files, 12,000 stores, seed 0, one run each. Its figures are the best of a small grid, and it is told
the true variances. The limits are 1.15 for `centralized` (1.3 on `drift`) and 1.0 for `local-only`.

| Workload | Prototype oracle-prior | centralized | Ratio | Prototype local-only | local-only | Ratio |
|---|---|---|---|---|---|---|
| launch-day | 44 | 37 | 0.84 | 422 | 302 | 0.72 |
| week | 105 | 86 | 0.82 | 689 | 488 | 0.71 |
| rotation | 688 | 595 | 0.86 | 2,297 | 1,407 | 0.61 |
| thin-traffic | 41 | 38 | 0.94 | 218 | 181 | 0.83 |
| similar-stores | 80 | 80 | 1.00 | 638 | 593 | 0.93 |
| store-types | 244 | 88 | 0.36 | 511 | 311 | 0.61 |
| drift | 285 | 229 | 0.80 | 1,408 | 1,218 | 0.87 |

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
(902). That left the estimate at a quarter to a half of the true 0.0033, which a later section explains.

## The store-offer variance on `similar-stores`

The estimate ended at its lower bound of 0.0001 on 10 of 16 tuning seeds, and below 0.001 on the rest. The truth is 0.0016.

| Cause | Evidence | Fix |
|---|---|---|
| Stores add small outlier and misfit variances to their larger residuals, and the fit used them | On one snapshot, 0.0011 with them and 0.0016 without | Only variances above 0.06 count |
| The loadings' prior variance could not fall below 0.001, so the factors took the top offers' spread | Factor variance 0.003 for the best offer of seed 2 | The bound and the perturbation scale with the store-offer variance |
| The top offers' estimates are coupled through the store level, and the scoring step overshot | They alternated between 0.0008 and 0.0027 | Half steps |

The estimate was then 0.0007 to 0.0021 on ten seeds, and regret was 4 to 31% lower on each, partly from the cheaper monitoring
described below. On seed 2, where one offer leads by 0.17, a later run still ended at the bound, with the same regret.

Our guess that the bias cost much regret was wrong: publishing the true
variance changed seeds 0 and 2 by under 3%, since the factors had stood in for it. Adding half a standard error to the estimate,
to keep stores exploring, gained nothing on six seeds and was dropped. Where one offer is the best everywhere, its variance
cannot be told from the level's and the estimate can stay high, which costs little there.

No tuning seed lost three times its due through the variance. One run, with the true variance, lost 23.5 in place of 13 for
another reason. A poor offer had a barely significant fall, which raised all offers' variances to 0.2, the best one's too,
and every store explored for a step. Other offers' variances now rise only at a deviance of 40, and less where the same step
has measured them.

## Drift that comes in small steps

The filter follows a step of 0.1 in many shifts of one sign, and the estimate summed their squares. It now includes their
covariances over two days. On synthetic steps of 0.02 to 0.06 every three days, the old estimate was 0.5 to 20 times the
truth, and the new one is within 4% of it. On `half-year` (3,000 stores, 30 days, seeds 0 and 2) it went from 0.0013 and
0.0008 to 0.0018 and 0.002. The nominal value is 0.0033, and the leading offers of these seeds moved by 0.003 a day, and by
0.0023 in the second half. The filter sees 0.86 to 0.89 of their steps, so the estimate is still about 30% low. Publishing
the true values from the start would gain 3 to 7%.

| Tried | Result |
|---|---|
| Squared changes over fixed days | 0.0015: the day's boundary split each step in two |
| Count the refits' corrections as drift too | 0.0016 and 0.0018, against 0.0017 |
| The larger of a three-hour and a two-day estimate, for cycles | The short one never fell on constant rates, and gained nothing on `daily-cycles` |
| Half weight at an information of 5,000, 20,000 and 80,000 (chosen) | 0.0012, 0.0014 and 0.0018 on seed 0 |

## Jumps and monitoring

Regret at 3,000 stores. Single runs of these workloads differ by 30% or more.

| Change | Workload | Before | After |
|---|---|---|---|
| Only a certain jump above 0.45 raises the other variances | `weekends`, seed 1, whose leading offers move by less | 167 | 330 |
| Any certain jump does, by 1.5 times its square | The same | 330 | 170 |
| The outlier probability cannot rise after a large jump. A pause of three days only postponed the false alarm | `sudden-change`, seeds 0 to 2 | 258, 434, 402 | 242, 233, 302 |
| A quarter of the monitoring probes, until a large jump | Regret of all probes on `many-offers`, 12,000 stores | 11.1 | 4.2 |
| The same | One poor offer alone becomes the best, seeds 0 and 1 | 507, 536 | 2,185, 2,030 |
| Monitoring in proportion to the likelihood ratio of a rise | The same; `federated` has 562 and 621 | 2,185, 2,030 | 293, 423 |

No built-in workload starts with such an isolated jump, so the benchmark alone would have approved the fifth row. The likelihood
ratio has a mean near 1 while nothing changes, which is why it costs little. It leaves the published variances alone, unlike
the suspicion that follows a large jump. The outlier test also allows for 0.2 days of chain-wide drift, after a false alarm on
`daily-cycles` (357 against 271 to 330, at 4,000 stores).

## Faulty stores and traffic

Stores that redeem everything still counted towards the means. They moved the leading offers by 0.13, which hid the stores
with real outliers, and a week of `faulty-stores` cost 133 to 336 depending on whether a factor happened to find those. Without
them the error is 0.01 to 0.02, and the outlier test fires on both seeds tried (178 and 172 after 55 hours, nearly all of it
the search).

The slopes in log traffic of the federated learner took `size-bias` from 108 to 95 (6,000 stores, seed 0).

## Where `federated` comes close

| 12,000 stores | Before | After | federated |
|---|---|---|---|
| `frequent-redemptions`, seeds 0 and 1 | 105, 77 | 99, 72 | 114, 82 |
| `many-offers`, seed 0 | 258 | 259 | 263 |

Nearly all of this regret is the stores' own search, which both learners share: the true means gain 2% on
`frequent-redemptions`. The worst 1% of the stores lost 32 in one of these `many-offers` runs and 47 in the other, which is more
than the learners differ, so `federated` will keep winning single seeds. A `bonus_scale` of 0.8 gives 90 on
`frequent-redemptions`, but costs 4 to 11% on `launch-day`. The index is shared, and explores too much at high rates.

## The engine

The client must not import numba, and the simulator must run the client's code. [simulator-speed.md](simulator-speed.md)
says how. numba's cache ignores changes to callees in other files, so the kernel's cache key includes a hash of their source.

## Rebuilt on the product's model

The sections above describe the learner of commit ce64bd3, whose scripts went with it. Figures below are regret per store,
one run each. "Small chains" are 6 to 9 random chains at 300 to 2,000 stores, where a geometric mean has a standard error
of about 0.05. The store learner changed during this work, so only figures within one row are comparable.

**Design.** Probes alone would have been simple, but small chains cannot afford them, and a launch's private decisions are
free. The choice of offers is ignorable given each store's posterior, so the learner runs expectation maximization with the
store's own `fit_rates` as its expectation step. The score of a mean is then redemptions less expected redemptions, whatever
the prior's tails are. `fit_paths` runs twice: on counts against the posterior rates, which gives changes in time within
stores, and on the marginal likelihood, which gives the present means and their errors. One fit for both would have the
right mode, but its errors would be far too small, and its constant would hardly converge.

| Change | Workload | Before | After |
|---|---|---|---|
| Centre the stores' factors (parameter expansion). Without it the level's variance ran to its limit | Chain 39 | 622 | 340 |
| The variance's exact score, where the product uses moments | Small chains | 1 | 0.90 |
| Up to four iterations in an update, and the structure only after them | Small chains | 1 | 0.92 |
| Rescale the cycles' inputs to the present posteriors | Small chains | 1 | 0.91 |
| Factors by Fisher scoring, where the product uses moments | `store-types` | 127 | 97 |
| A floor of 0.01 on the posteriors' store variance, and smaller factor steps when little is new | Chain 6 | 118 in 20 days | 93 in 24 days |
| Three times the product's monitoring. Twice is used | Chain 27 | 254 | 159 |
| No fit below 1 redemption per offer, and no variances below 10 | Chain 20, delay of 2 days | 789 | 663 |

What failed:

- The quadratic approximation of the variance's score gave 0.057 for a true 0.04. The negative binomial's gives 0.042.
- An unbounded Newton step in the cycles' fit overflowed on chain 39. Inputs that were weighed by old estimates showed a
  trend on the first day, which became a cycle of ±1.2. No cycles before day 1.2 cost 8%, so the inputs were fixed instead.
- A variance of 0.001 for what the model misses in an epoch cost 7%, and 1.6 times the probes cost 13%.
- The loadings still grow slowly with repeated refits, from 0.14 to 0.20 in variance over a week of `store-types`. Shrinking
  them at every step stops that, but found 0.18 for a planted 0.3.
- Chains of 1,500 stores hid faults that appeared at 12,000: the first version had 0.88 times the release's regret on small
  chains and 1.47 times on large ones.
- Under a delay of two days the common level is wrong by up to a factor of 9 on the first day, because the reports cannot
  tell a low rate from a long delay.
- With one to five stores the hierarchy is barely identified, and regret was up to three times that of `local-only`.
- Loadings are shrunk too far in small chains: a planted 0.3 comes out as 0.19 at 600 stores, and as 0.26 at 2,000.

**Result** at commit c3c9ae7, as geometric means over the release's `centralized`: 0.85 on the tuning chains 0 to 47, from
0.21 to 2.16, and 1.25 on the seven standard workloads, where it is worse on each. The worst ratio to the new `local-only` is
0.77. A run takes at most 240 s on one core of a busy machine. On `week` the fitted prior was right to 1%, and the stores'
own tests for heavy tails cost 28% of the first eight hours' regret.
