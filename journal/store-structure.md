# Many segments, traffic and factors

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

## Known defect

With few rows and an offer whose rate is near 1, the estimate of the spread can alternate between two values from one call to
the next. On `size-bias` seed 0 it moved between 0.02 and 0.23 for the first 15 minutes. The cause was not isolated.
