# Never more than 5% above a store alone

## Problem

After the work in [wrong-views.md](wrong-views.md), three misses remained. Unrelated stores lost 5 to 8% at every chain size, the
survey missed outliers, and 43 of 310 runs at 50 stores exceeded 1.05 times local-only.

Figures are federated over local-only regret, as geometric means with a standard error. They come from the simulator with steps
of up to an hour, and most runs called the estimator less often after the first ten minutes to two hours. Seeds are 0 to 10 and
100 to 163. One diagnostic of the survey's outcome included seeds 11 to 13 of local-favourites and rare-favourites by mistake. All
six runs found the outliers, and we discarded them.

## The noise at 50 stores

We compared local-only with itself under another checkout seed, on 20 seeds each of unrelated-stores, week, size-bias and
two-clusters. It exceeded 1.05 in 30 of 80 runs, and its worst decile did in 34. The largest ratios were 1.72, and 6.09 for the
decile. A few busy stores that keep a second-best offer decide a run. The benchmark gives both learners the same outcome streams,
which removes part of this noise, so these counts overstate its floor.

To see a bias of 2%, we simulated 1,000 stores and let the coordinator count and merge only 50 of them. All stores follow the
same views. One such run has an error of about 4%. Tables below call this *50 of 1,000*.

## Where unrelated stores lost

| 2,000 stores, 5 seeds | Ratio | Regret of shared decisions |
|---|---|---|
| Before | 1.067 | 36 |
| Stores keep the default prior, and still share | 1.064 | 34 |
| No rows for the spread | 1.071 | 34 |
| No rows for factors | 1.069 | 24 |
| No checks | 1.021 | 20 |
| A jump's loss times the cube of `view_revenue_ratio` (chosen) | 1.036 | 21 |

In a large chain the prior did no harm, and checks were the cost. All offers had equal means, so all were checked for a fall, and
the wide spread made every check inconclusive. No such fall would have mattered, because a store's own best offer earns over three
times the view's best.

| 50 of 1,000, 24 seeds | unrelated-stores (± 0.01) | launch-day (± 0.03) |
|---|---|---|
| Before | 1.134 | 0.78 |
| Short runs at once | 1.087 | 0.77 |
| The same, but stores keep the default prior | 1.023 | |
| The same, with the view's means and a total variance of 0.35 | 1.091 | |
| The same, with the view's variances and equal means | 1.013 | |
| Short runs, a posterior for the offer variance, and a firmer prior on the segment variance | 1.043 | 0.73 |
| Final | 1.055 | 0.75 |

- We expected too narrow a variance to be the harm. It was noise in the means. The offer variance had a prior of 0.3 with the
  weight of four exact offers, so it came out near 0.14 where the truth was 0.0025. The means then had a standard deviation of 0.2.
- The segment variance also rose as high as 0.3, because a segment of six stores cannot separate it from the store-offer variance.
  A prior weight of 6 stopped that, but cost many-segments 6% at 12,000 stores. A weight of 3 cost 1%.
- Runs of 60 decisions cost 6% even at the very start. A store alone drops a poor offer sooner.

## The survey

Rare-favourites has outliers in 8 of 10,000 pairs. We read the rows of its true outliers at 2,000 stores: a survey of 4,000 rows
held about two clear ones. The test was about calibrated, but it stopped too early, and an undecided survey started almost no search.

| Rare-favourites | Before | Stop at 0.4%, search if undecided | And a speed that ignores the probability (chosen) |
|---|---|---|---|
| 12,000 stores: surveys that missed, of 40 | 6 | 1 | 0 |
| 2,000 stores, seeds 124 to 137: runs above 1.05 | 2 (1.68 at most) | 4 (2.14) | 0 (0.92) |
| 2,000 stores, seeds 138 to 151, run once afterwards | | | 1 (1.31) |

The middle column shows that the speed matters. The survey slowed as outliers became less likely, and found some after four days.
The last column also restored the wider upper bound at 2,000 stores. Prior odds that fall faster with the spread, and a risk that
is quadratic in a short horizon, keep the longer survey away from similar-stores and thin-traffic.

## What failed

Most rows are from experiments that set 3 to 12 constants high or low at random, with errors of 1% on unrelated-stores and 2 to 4%
elsewhere.

| Change | Result |
|---|---|
| Runs of 0.18 times the length, in place of 0.33 | Unrelated-stores −1%, launch-day +20% |
| Decisions priced at a quarter while stores explore anyway | No gain |
| Short runs and a wider search at 500 stores too | 0.63 to 0.67 over 31 workloads, and similar-stores 0.30 to 0.45 |
| A survey at 500 stores | 11 to 13% worse on launch-day and both favourites workloads |
| An upper bound of 0.003 for outliers | Launch-day +6% at 50 stores |
| An outlier's rate predicted halfway towards the mean offer's | Rare-favourites −6%, many-offers +9% |
| The means shrunk by a further 30% | Unrelated-stores −1.6%, launch-day +5.5% |
| Only busy stores share | Unrelated-stores −1.8%, launch-day +9% |
| A lone store's drift in a small chain's view | No gain |

A chain of 50 that never shared and kept the default prior would meet the target exactly, and give up a gain of 14% on average. We
kept the sharing.

## Result

| Unrelated-stores | 50 | 500 | 2,000 | 12,000 |
|---|---|---|---|---|
| Ratio | 1.03 ± 0.04 | 1.030 ± 0.008 | 1.028 ± 0.005 | 1.023 ± 0.003 |
| Runs above 1.05 | 7 of 20 | 5 of 20 | 1 of 7 | 0 of 4 |

| 31 workloads | Geometric mean | Runs above 1.05 | Worst deciles above 1.05 |
|---|---|---|---|
| 50 stores, 186 runs | 0.88 to 0.86 | 29 to 18 | 30 to 22 |
| 500 stores, 124 runs | 0.63 to 0.65 | 7 to 1 | 10 to 6 |

"Before" is commit `9405abe`, so these two rows include other changes to the learner, such as the traffic effect. At 12,000 stores
on seeds 0 to 3, regret per store went from 66.1 to 65.3 on launch-day, 13.2 to 13.0 on similar-stores and 118.0 to 116.5 on
store-types.

Open at that point:

- Unrelated-stores at 50 stores has a bias of about 5%, and single runs exceed the limit at 50 and 500.
- The worst decile of local-favourites at 500 stores exceeds 1.05 in 5 of 14 runs, as before.
- Sudden-change at 500 stores rose from 0.63 to 0.83 (± 0.07, 10 seeds). `requirements.VIEW_REVENUE_EXPONENT=0` gave 0.62 ± 0.06,
  but so did unrelated changes to the variance priors, so the cause is not isolated.

## One faulty store in a chain of 50

Faulty-stores lost in 11 of 40 runs, by up to 1.46. In the worst ones the segment variance was near 1, or the level or store-offer
variance above 1, so every store explored far more than a store alone. One store that redeems everything had caused it. Its rows of 10
decisions are each only six standard deviations of the noise, so they kept their weight. The fit then moved towards them, and its
outlier threshold grew with the variances.

A test against the fit cannot help, since the store has captured the fit. `faulty_stores` sums a store's rows and compares them with
the other stores' pooled rows.

| Faulty-stores, 50 stores, 40 seeds | Ratio | Worst run | Runs above 1.05 | Worst deciles above 1.05 |
|---|---|---|---|---|
| Without (`faulty_stores.MAX_RATE_RATIO=1e9`) | 0.91 ± 0.04 | 1.46 | 11 | 9 |
| With | 0.78 ± 0.02 | 0.98 | 0 | 2 |

The first version had two defects. Fixed blocks of stores in time flagged the first store after a chain-wide rise, and one store
with 2²⁴ decisions and no redemptions would have made all the others look faulty. The pool is now a sliding window, and a store's
weight in it is capped.

## Short campaigns

A small chain limited a plan to 3% of the time left. In a campaign of a few hours no store could meet that, so nothing was shared, while
the view still told stores to leave their exploration to the chain. Rare-favourites, cut short, on 8 seeds:

| Campaign | Stores | Before | A typical store may use 10% of the time left | 30% (chosen) | 60% |
|---|---|---|---|---|---|
| 30 minutes | 150 | 1.03 | 1.00 | 1.01 | 1.01 |
| | 1,000 | 0.86 | 0.65 | 0.70 | 0.71 |
| 2 hours | 50 | 1.05 | 1.05 | 0.75 | 0.99 |
| | 150 | 1.05 | 0.94 | 0.69 | 0.74 |
| 8 hours | 50 | 0.94 | 0.64 | 0.64 | 0.65 |
| | 150 | 0.89 | 0.63 | 0.64 | 0.66 |

The errors are up to 0.16. The last three columns also scale the pending variance by the share of a run that fits its deadline. By
itself that took 30 minutes at 150 stores from 1.05 to 1.01, and changed nothing in the longer campaigns.

## What remains at 50 and 500 stores

- **Unstocked-offers at 500 stores** lost on none of 12 tuning seeds (0.62, at most 0.96), so we could not reproduce the reported run of
  1.62. With the model of rates of 0 ([store-structure.md](store-structure.md)) it is 0.59, and loses on none of 20.
- **Local-favourites at 500 stores** loses when one or two busy stores miss their favourite: two stores made up 82 of 350 in the worst
  run. An outlier probability of 0.003 left the mean at 0.83, and the worst decile above 1.05 in 2 of 12 runs, as without it.
- **Unrelated-stores at 50 stores** stays at 1.07 to 1.10 (± 0.02, 20 seeds), and loses all of that in the first four hours. A store alone
  happens to assume the true variance there, so any sharing is a loss. Equal means gave 1.05, a misfit probability of 0.02 gave 1.07, a total
  variance of 0.35 gave 1.06, no pending variance 1.07, and a firmer prior on the segment variance 1.08. No single part of the view is the
  cause. At 500 stores it is 1.00 to 1.02 (± 0.02, 6 seeds).

## A large chain whose budget is exhausted

Without renewal, the last month of `half-year` rose from 2.85 to 7.93 times `centralized` on the report seeds 11 to 13, and one seed
lost three times as much as `local-only`. The budget now ended at 0.0% in place of 0.8%. Cutting all budgets on day 4 of a 30-day
workload did not reproduce it, and we first suspected a store-offer variance that had fallen to 0.01.

Tuning seeds at 3,000 stores did reproduce it. We recorded the views and replayed them to 300 stores with one field changed, once
less than 5% of the budget was left. A new offer was five times as good as its prior, and no rows came to say so.

| Regret in ten days | Seed 2, days 80 to 90 | Seed 5, days 70 to 80 |
|---|---|---|
| The views as recorded | 815 | 2,572 |
| `local-only` | 302 | 140 |
| A store-offer variance larger by 0.05 | 606 | |
| A mean variance of at least 0.3 | 726 | |
| More drift, or a wider store level | 796, 838 | |
| A lone store's outlier probability (chosen) | 221 | 174 |

A large chain told its stores not to search, because it checks the offers itself. It now hands the search back once the budget left
is below 7.5 to 15% of the time left. On seed 4, which had no such offer, that cost 2%.

On the report seeds, the last month then had 0.79 times the regret of `local-only` at the median and 1.04 at worst. The earlier learner,
which kept 0.8% of the budget to the end, had 0.40 and 0.66. We did not isolate what spends it sooner; monitoring, which is exempt
from the pace, is the first suspect.
