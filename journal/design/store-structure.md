# Many segments, traffic, factors and zeros

## Problem

On stationary workloads with more structure than the standard ones, `federated` lost 1.5 to 2.6 times as much as
`centralized`. Traces of regret, rows and budget over time showed where.

Figures are regret per store at 12,000 stores and ε = 1, as geometric means over seeds 0 to 4 unless stated. Private
decisions ran at every third to sixth store. Two runs of one setting differ by about 8%, and by about 40% on `similar-stores`.

    python experiments/sharing_variants.py --workloads many-segments size-bias --seeds 0 1 2 3 4 \
        --variants sample=3 sample=3,OVERRIDE learner=centralized

| Change | Override that undoes it | Workload | Without | With | `centralized` |
|---|---|---|---|---|---|
| Short runs for a segment's own effects | `mean_requirement.MAX_OWN_TRIGGER_SHARE=100` | many-segments | 106 | 91 | 50 |
| | | many-segments, 2,000 stores | 262 | 210 | |
| Slopes in log traffic | `traffic_effect.PRIOR_SLOPE_ODDS=1e-300,traffic_effect.MAX_SLOPE=0` | size-bias | 162 | 119 | 76 |

## Many segments

On seed 0, 70 of the 71 units of excess arose in the first 13 hours. The trigger sized a run by the chain-wide error, so runs
grew to 250 decisions while each of the 3,840 pairs of segment and offer had one or two rows. A poor offer cost a whole long
run before it could be dropped, and other offers had no row at all. The trigger is now also bounded by the precision of the
segment's own effect, which gives runs of about 40 decisions in plans of 10 to 17 offers.

That took the first 13 hours from 95 to 60 (seeds 0 and 1). The table's gain over the week is smaller; it was measured after
other changes to the demand. The bound hardly applies where segments explain little. With 64 segments and a segment spread of
0.3, the first 36 hours fell by 4% at 60 offers and by 9% at 200 (two seeds each).

| Idea | Result, over the first 13 hours unless stated |
|---|---|
| More growth of a segment's own precision per round. This was our first guess | 111 against 79 with a growth of 4 (one seed), and no gain in two searches |
| Three times the shared fraction | 127 against 96 (one seed). Quiet stores start plans that they never finish |
| The true segment variance from the start | 62 against 60. It is learned within 15 minutes |
| A narrower or wider density of ties (`TAIL_WIDTH` 0.6 or 1.3) | 63% and 41% more regret |
| Delaying the spread, factors and survey until the segments' own effects are known | 74 against 71 over 36 hours |
| Leaving more of a segment's own error to the chain (40 stores in place of 250) | 88 against 91 over the week. Not kept: it needs another constant, and changes small chains |

What is left is mostly the one increment per store. The stores that uploaded in the first hour had 45% of the traffic, and had
delivered only 42 decisions per store of the chain.

## Traffic

On `size-bias` the rows of the first hours come from busy stores, and later ones from ever quieter stores. The estimator took
the difference for a drift of 0.004 to 0.05 per day, so stores forgot their evidence and the chain spent its budget on
tracking. Fixing the drift at its prior gave 99 against 125 on seed 0.

`traffic_effect` fits a slope per offer and treats it as a factor of each row's exposure, so the other estimators are
unchanged. A Bayes factor keeps the slopes at exactly 0 otherwise: on seed 0 of ten other workloads they were never used.

| Measure of a store's traffic | First two days, seeds 0 to 2 |
|---|---|
| None | 87 |
| Checkouts so far, as reported | 82 |
| The same over the chain's mean at that time, which no store knows | 74 |
| The true long-run mean | 63 |

A simulated store has no history at launch, so its measure varies with the time of day and its time zone. The last two rows
are the cost of that, which still shows as some drift.

- **Centring the traffic by offer and knot was not enough.** A knot can span days, and a step in the rates inside it gave
  slopes in a unit test. The traffic is now centred by hour first.
- **A further factor along the slopes,** for the error of the measure, gave 120 against 120.

## A small spread

On `similar-stores` the bad runs are those that overestimate the store-offer variance. Seed 2 lost 15 in its first ten hours
with an estimate of 0.005 to 0.007, and 5 with 0.002 to 0.003; the truth is 0.0016. Long runs should measure it well, and did
not: the weight of a contrast counted the store level in its fourth cumulant, although the level cancels. With that removed,
the standard error from 1,600 runs of 3,000 decisions fell from 0.0009-0.0026 to 0.0004-0.0006. At the run lengths that the
demand asks for, it fell by 20% on `store-types` and by little elsewhere. Regret did not change beyond noise: 65 to 66 on
`launch-day`, 130 to 120 on `store-types`, and 9.3 to 10.6 on `similar-stores` (10.2 to 9.0 on ten seeds over 11 hours).

Nothing else gave a gain beyond noise, on ten seeds each:

| Idea | Result |
|---|---|
| Lowering the prior's variance by 1.5 standard errors | 13.5 against 13.9. It helps where one offer dominates, and costs as much elsewhere |
| Bounding the density of ties by that with the leading offer | 8.9 against 8.9 over 13 hours |
| Runs of up to 1,200 decisions for all contenders while the spread is imprecise | 9.2 to 9.9 against 9.0 over 11 hours |
| A search of 14 constants in 128 runs on six seeds | No change of a default gained more than two standard errors |

## Factors

On `store-types` seed 0, 12 of the 14 units of excess arise in the first three hours, before dense plans have arrived. The
information in a plan grows with the square of its length, so a plan that keeps its first, lower trigger made the first five
hours worse: 64 against 56.

| Idea, seeds 0 and 1 | two-clusters | store-types | wrong-segments |
|---|---|---|---|
| Default | 116 | 114 | 208 |
| Misfit probability from the variance that the factors leave | 110 | 114 | 223 |
| That, and half of `MIN_OWN_SHARE` | 111 | 110 | 219 |
| The first, and one common own variance plus each offer's error in its loadings | 108 | 112 | 219 |
| That, with a learned prior variance for each factor | 114 to 119 | 112 to 113 | 210 to 218 |

Over the first 13 hours the third row had gained 16%, 10% and 5%. **A run that is cut short rewards any change that lowers
exploration,** so only changes to the demand can be judged that way. None of these was kept.

## Oracles

The figures from here on use steps of up to an hour, and private decisions at every fourth store. An error is the standard error
of a paired ratio. We first replaced parts of the view by the truth:

| Replaced | store-types (8 seeds) | Others (seed 0) |
|---|---|---|
| Means | 0.96 (2 seeds) | many-segments 0.76; two-clusters, contrarian-stores and wrong-segments 0.98 to 1.07 |
| Loadings and own variance from the second hour, and a misfit probability of 0.02 | 0.87 ± 0.03 | |
| Loadings and own variance from the start | 0.85 (2 seeds) | contrarian-stores 0.82, two-clusters 0.85, wrong-segments 0.93 |
| Only the misfit probability, 0.02 | 0.95 ± 0.02 | contrarian-stores 1.16, wrong-segments 1.12 |
| Each store's long-run traffic | | size-bias 0.77 (12 seeds) |
| Means and variance of the offers in stock | | unstocked-offers 0.72 (3 seeds) |

We expected late factors to be the loss on `store-types`. True loadings from the second hour were as good as from the start, so it
was their quality.

## Loadings by likelihood

The loadings came from covariances of relative residuals. Those are on the linear scale, where a lognormal's products have heavy
tails, and the robust weights trimmed exactly the stores with large factor scores. Three constants then converted them to the log
scale. We compared estimators on saved evidence tables, by the Kullback-Leibler divergence between the true and the estimated
covariance of the 16 most often best offers, after one day:

| Estimator | store-types | two-clusters | contrarian-stores | wrong-segments |
|---|---|---|---|---|
| Covariances, by alternating least squares | 1.44 | 1.12 | 1.35 | 1.59 |
| Expectation propagation over whole increments (`loadings`, chosen) | 0.88 | 0.44 | 0.41 | 0.88 |

- Covariances of each row's log-scale score were no better than those of residuals (1.42 against 1.28 on `store-types`, each with
  its best own variance). The gain comes from conditioning on the store's other rows.
- A quadrature of the Poisson and Laplace likelihood was hardly better than a linearization with exact moments (0.90 against 1.00).
- The own variance came out near 0 until the residuals allowed for their leverage.
- Three iterations were nearly as good as thirty, so the fit keeps no state between calls.

| Regret over that before | store-types (8 seeds) | two-clusters (4) | contrarian-stores (3) | wrong-segments (4) |
|---|---|---|---|---|
| The new loadings | 0.93 ± 0.02 | 0.97 ± 0.01 | 0.82 | 0.99 ± 0.04 |
| And the misfit probability from the variance that they leave (chosen) | 0.93 ± 0.03 | 0.93 ± 0.01 | 0.83 | 1.03 ± 0.02 |

With the highest 0.3% of the stores' regrets capped, which halves the error, the two rows are 0.950 and 0.933 on `store-types`.

In 71 runs of `store-types` we set nine constants high or low at random. Longer runs, longer plans, more rows, a higher speed, rows
focused on the contenders and a lower threshold for using factors each moved the capped regret by at most 1.3% (± 1.0). An own
variance of 0.7 times the estimate cost 7%, and 1.4 times cost 4%. What is left of the excess is mostly the shared decisions: 12 per
store, of a regret of 122 against 105 for `centralized`.

## Rates of 0

On `unstocked-offers` the estimated variance of 0.48 was right, and the prior was wrong: 30% of the rates are 0, and the rest vary
by 0.04. A lognormal of that variance has a long right tail, which stores explored. `zero_rates` fits a mass at 0 plus a lognormal
to the 1,500 longest rows. It finds shares of 0.30 on `unstocked-offers`, 0.10 on `local-favourites` and 0 on `unrelated-stores`,
whose variance is as large.

| Regret over that before (`zero_rates.ZERO_PRIOR_ODDS=0`) | 12,000 stores | 500 stores, 20 seeds |
|---|---|---|
| unstocked-offers | 0.60 (3 seeds, with the new loadings) | 0.90 ± 0.02 |
| local-favourites | | 0.99 ± 0.02 |

The view keeps the mean over all stores, zeros included. Raising it to the mean of the positive rates gained nothing (0.72
against 0.69 for the variance alone), because the store's level absorbs a common factor.

## The common error of the traffic reports

A store's checkouts so far, over the time so far, fall by 45% during its first night. All stores' reports move together, which
looks like drift along the slopes: the estimate reached 0.09 per day, and the chain spent its budget on tracking.
`traffic_effect` now fits that error as a random walk, and the view's reference traffic includes it. On `size-bias` that gives
0.91 ± 0.02 (12 seeds; `traffic_effect.ERROR_VARIANCE_PER_HOUR=1e-12` undoes it), against 0.77 for the true traffic.

- The first version let the error and the rates both correct the same residual, including its constant part. One seed of six
  oscillated and lost 25 times as much. The constant now stays with the rates, and the step is damped.
- On a cold start the error absorbed what the slopes had not reached yet, so it waits for them. Waiting for a step under 0.02
  lost two thirds of the gain.
- A measure per hour of opening would remove the error at its source, but the demand needs checkouts per day, so increments would
  carry two measures. We did not build it. The differences between time zones remain.

## Mislabelled stores

On `wrong-segments` even the true covariances per segment gave only 0.87, while `centralized` is at 0.58. We gave our stores parts of
its final prior: its variances and loadings gave 0.86 to 0.92, its means 0.88, and both 0.67. Its means were *wrong*, by up to 0.8 in
log rate, for offers that are poor in a segment and excellent in another. Only mislabelled stores keep showing those, so its fit
describes the right tail, which is what a store needs. A store of ours that never tried such an offer lost on it all week.

`segment_mixing` regresses the squared residuals on an offer's squared deficit against the better segments, and moves variance to the
offers with a deficit.

| wrong-segments, 8 seeds | Ratio |
|---|---|
| The fitted slope times the squared deficit, added | 0.88 ± 0.03 |
| The same, centred so that the mean variance stays (chosen; `segment_mixing.MAX_SLOPE=0` undoes it) | 0.84 |
| 2.5 times the slope: added, and centred | 0.94, 0.86 |

The slope was 0 throughout two runs each of `week`, `store-types` and `uneven-segments`. On `many-segments` it was briefly positive.

| Rejected, on 3 or 4 seeds | Ratio |
|---|---|
| The majority's means and variance, and a misfit probability of 0.3 for the rest | 1.14 |
| An outlier probability of 0.001 | 1.11 |
| Twice the own variance for every offer | 1.10 |
| Raising the means by 0.6 times the deficit. The view would no longer hold the segment's mean | 0.88 |

## Many segments, again

True means take `many-segments` from 94 to 71 on seed 0, and 26 of those 71 are shared decisions. The rest is `centralized`'s 48.
A segment has 190 increments for 60 offers, so the remaining excess is the price of the noise and the budget. Letting the demand for a
segment's own effects fade as its stores learn, as in a small chain, gave 1.02 ± 0.03 at 12,000 stores and 1.01 at 2,000.

Two mechanisms for shifts cost this workload more than any other:

| Mechanism | With | Without |
|---|---|---|
| A limit on how far a plan's trigger rises. At launch it sealed short increments, and a store has only one | 115, and 253 at 2,000 stores | 99, and 223 |
| Monitoring the chain's leading offers, which are poor in most segments. The alternative blends in each segment's own leaders | 111 | 99 |

## The alternating spread

With few rows the spread could alternate between two values, such as 0.03 and 0.75, from one pass to the next. We had blamed rates
near 1. The cause was the leverage, a product of this pass's precisions and the previous pass's error variances. After a high
estimate it was too low, which shrank the residuals, and the reverse. The exponential in the leave-one-out rate amplified that.

| 84 tables of 50 to 12,000 stores, after 20 passes | Still alternating |
|---|---|
| Before | 7 |
| The spread is measured after the solve | 2 |
| And from studentized residuals, without a leave-one-out rate (chosen) | 1 |

Twelve further tables of `many-segments` converged slowly under every version, and are left out. Regret did not change beyond noise:
1.00 ± 0.02 on `launch-day`, 0.94 ± 0.07 on `similar-stores` and 0.99 ± 0.03 on `store-types` (8 seeds each).
