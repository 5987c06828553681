# When the view is wrong for a store

## Problem

A tight prior is the whole gain from federating, and also the way to be worse than a store alone. With the first
learner, at 12,000 stores on seed 0 (regret per store, federated against local-only): heavy-tails 1,109 against 438,
local-favourites 2,297 against 328, faulty-stores 934 against 352, unrelated-stores 524 against 374.

Figures are from `python -m experiments.compare_learners`, or from `experiments/sharing_variants.py` where a module's
constant is overridden.

## Errors that a store can see

The store weighs the view against a looser view and against no view, and squares the posterior probability of the
alternatives so that a prior of 2% causes no exploration. With the oracle prior, contrarian-stores fell from 869 to 295,
and the four stationary workloads did not move (58.70 without, 58.68 with).

Widening the prior of a single offer that contradicts the view gained nothing measurable by itself (295.8 to 295.1).
It stays because the centralized fit uses it to keep outliers out of the variance components.

## Errors that it cannot see

An offer that the view calls poor is never shown, so a heavy-tailed posterior alone finds nothing. The store must search.
Each offer gets a second index, from a wide Gamma prior and a horizon scaled by the probability of an outlier.

| Centralized, 3,000 stores | heavy-tails | local-favourites | week | store-types |
|---|---|---|---|---|
| Search only once outliers are detected | 312 | 376 | 91 | 103 |
| Always search, probability 0.002 | 291 | 248 | 297 | 185 |
| The same, at a seventh of the horizon and half the shape | 297 | 334 | 198 | 141 |

No setting is cheap enough to leave on: it doubles or triples regret where there are no outliers. So the chain decides.

The rest of this file gives federated over local-only regret, for all stores and after a slash for the worst decile, on
seeds 0 to 9. Most runs sampled 1,000 to 4,000 stores' private decisions and ran the estimator every half hour after the
first two hours. One run at 500 stores has an error of about 10%, and one at 50 stores of about 20%.

## Finding outliers

The first test assumed Gaussian noise, and fired when a likelihood ratio passed a threshold. It caught local-favourites only
through that workload's zero rates, which it took as a sign of outliers. With Laplace noise it fired on most standard runs.

| Step | Result |
|---|---|
| A Laplace kernel of the total variance, and the posterior mean in place of a threshold | No false alarm, but far too cautious: 40 redemptions where 4.6 were expected had a likelihood ratio of 10⁴ |
| A Poisson saddlepoint whose tilt is limited to the noise's decay rate | The same row has 10⁵. Heavy-tails is found from 2,000 stores: 0.70, and 0.75 at 12,000 |
| The same, on favourites | Missed: local-favourites 6.9 and rare-favourites 2.7 at 12,000 stores |
| Only the rows of poor offers count against outliers | Still missed. Most rows are too short, or are of the best offers |
| A survey of 3,000 long runs of poor offers | 0.74 and 0.56, but launch-day rose by 4 to 6 per store, mostly in discarded plans |
| The survey as a sequential test that stops at a probability of 3% | 0.75 and 0.55, but one rare-favourites run of seven was missed (2.2), and stopping early underestimated the frequency (local-favourites 0.98 / 1.30) |
| Stop at 1.5%, and search at 2.5 times the estimate (chosen) | 0.82 / 0.49 and 0.70 / 0.81 on two seeds, which include those two runs |

The sequential survey's cost when it stopped at 3%, in regret per store at 12,000 stores on seeds 0 to 2:

| Workload | Without (`outliers.MAX_SURVEY_ROW_COUNT=0`) | With |
|---|---|---|
| launch-day | 47.4, 92.7, 77.7 | 47.4, 100.8, 79.7 |
| store-types | 105.8, 117.5, 111.4 | 112.5, 121.5, 106.9 |
| similar-stores | 95.8, 7.8, 13.4 | 91.9, 4.6, 15.2 |

We accept about 2%, against a factor of 5 to 9 where stores have favourites. A search costs each store 50 to 80 whatever the
chain's size, while the survey's cost is shared, so the survey wins from about 1,000 stores. At 500 it gained nothing (0.59
with, 0.57 without, over six workloads), and the stores search on an upper bound instead:

| 500 stores, fixed outlier probability | 10⁻⁴ | 4 × 10⁻⁴ | 1.5 × 10⁻³ |
|---|---|---|---|
| launch-day | 0.39 | 0.46 | 0.55 |
| local-favourites | 2.29 / 2.54 | 1.28 / 1.58 | 0.89 / 0.86 |
| rare-favourites | 0.99 / 1.56 | 0.66 / 0.78 | 0.66 / 0.52 |

The same search, at a probability of 0.001, lowered local-only's regret by 3% over 25 workloads, and by 42% on price-ladder. It
is therefore part of the default prior, and the ratios above it in this file are against the weaker baseline.

A unit test found that one faulty store could start the whole chain's search. Its twelve rows were evidence on twelve
offers, and even one of them was decisive. A store now counts once, and the null hypothesis allows 2 outliers in 100,000.

## Small chains

With Gaussian noise, a chain of 500 could not measure its spread, and a hedge by chain size floored the variance at 0.2. It
held 500 stores at 0.67 on launch-day and 0.70 on similar-stores. With Laplace noise and no hedge those were 0.17 and 0.14, and
31 workloads had a geometric mean of 0.63, so we deleted it. The remaining losses had specific causes.

| Estimate of the store-offer variance on unrelated-stores (true: 0.43) | 50 stores | 500 stores |
|---|---|---|
| Gaussian prior of 0.05 ± 0.025 | | 0.23 |
| Lognormal prior | 0.15 | 0.40 |
| And weights from the fourth cumulant, with a chi-squared likelihood | 0.11 | 0.35 |
| And residuals around the fit without the row (chosen) | 0.22 | 0.37 |

The weights lower the estimate because they make its error honest, which matters in a large chain's first minute.

We then set 9 to 18 constants high or low at random in 140 to 300 runs at a time, and regressed log regret on them. The
standard errors are about 2.5% at 50 stores and 3.5% at 500, so single rows are weak evidence.

| Change | 50 stores | 500 stores | Kept |
|---|---|---|---|
| Store variance raised to what a lone store assumes, within five standard errors | 0%; unrelated-stores 1.18 to 1.11 | −8%, worst decile −20% | yes |
| The same, towards a total variance of 0.45 in place of 0.35 | +7% | +5% | no |
| A plain margin of 1.5 standard errors | +2% | +2% | no |
| Misfit probability 0.15 at 500 stores, 0.3 at 50 | +3% | −8% | it follows the spread |
| Shorter runs | −4%, −3%, −1% | 0% | yes |
| 60 to 70% of the budget in one round | 0%, −3% | −5% | yes |
| The value of a mean fades with age | −3% | +2% | yes |
| Plans limited to 3% of the time left | −5% | 0% | yes |
| Rarer checks | −5%, +2% | +4% | yes, because they only cost where stores are unrelated |
| Longer deadlines | −4% | −1% | yes |
| Three or four times the speed of sharing | +5%, −2% | 0% | no |
| A firmer prior on the segment variance | 0%, −4% | +9%, +2% | no |

- We expected sharing everything at once at launch to be free, and the largest gain. A higher speed gained nothing.
- Giving stores the default prior while they still shared showed the cost of sharing alone at 50 stores: 12% at first, and 3.5%
  with late demand cut. Accounting for the regret of shared decisions by time found the rest far faster than the regressions: at
  500 unrelated stores, the spread never reached its target, and rows after the first day cost 6% of all regret.
- A misfit probability that follows the spread took wrong-segments from 0.70 / 0.99 to 0.65 / 0.90 at 12,000 stores, and did not
  move launch-day, similar-stores or store-types. One seed still had a worst decile of 1.15. Making it quadratic in the spread, up
  to 0.45, gave 0.56 / 0.79 over five seeds.
- Searching at up to 0.05 on faulty-stores gave 0.94, and a limit of 0.006 gave 0.66.
- Eight more constants, in 300 runs at 50 stores, moved nothing. Unrelated-stores stays at about 1.10 there. Sharing alone costs
  3%, and some 200 short rows cannot tell a spread of 0.43 from noise in the means.

With all of it, over 31 workloads (half of the runs predate the last two changes to the misfit and search limits):

| Stores | Seeds | Geometric mean | Workloads whose mean is above 1.05 | Single runs above 1.05 |
|---|---|---|---|---|
| 500 | 5 | 0.62 / 0.55 | None. Unrelated-stores has 1.04 / 1.03 | 4 of 155, at most 1.10 |
| 50 | 8 | 0.87 / 0.80 | Unrelated-stores 1.14 / 1.19, two-clusters 1.07 / 1.17, and the worst decile of size-bias (1.25), many-segments (1.17) and sudden-change (1.08) | 38 of 248, at most 1.57 |
