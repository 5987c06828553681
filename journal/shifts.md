# Shifts, new offers and the budget after the launch

## Problem

On `sudden-change`, `weekends` and `novelty`, regret was 1.7 to 2.9 times that of `centralized`. With the true segment means
in the view, seed 0 fell from 578, 460 and 481 to 194, 180 and 225, against 297, 164 and 222 for `centralized`. So the whole
excess was the time that the view needs after a change.

Figures are regret per store at 12,000 stores, with private decisions at every eighth store. One run varies by 20% or more,
because the time of a detection is random, so only the large differences mean anything.

    python experiments/sharing_variants.py --workloads sudden-change weekends novelty --seeds 0 1 2 --variants sample=8

## What traces showed

| Trace | Cause |
|---|---|
| `sudden-change`: the five leaders' fall was seen after 2.5 hours, and the risers 4 hours later | Each offer had its own jump test. A few check rows waited behind thousands of rows for the means |
| `novelty`: 129 increments in 20 minutes, and none named the new offer with the best rate | The deadline, 0.07 × age / gap², was 47 s for a run of 112 decisions. It had been tuned at launch, when the busiest stores still have budget |
| `novelty`: later new offers waited three hours for a first row | At a pace of 0.45, the supply forced ten runs into each plan, in the quiet stores that were left |
| `weekends`: one increment in three hours, with 26% of the budget left | One shift spent 30%, and the price is the pace to the power −7.5 |
| `weekends`: the view was right, and stores still lost nine times as much as `centralized` | Probably stores that saw a fall before the view moved their evidence a second time. We did not confirm that, and the remedy was removed (see below) |

## What each change gained

Geometric mean over `centralized` of seeds 0 to 2. Each row adds to the ones above it; `centralized` is that of the first row.

| Change | sudden-change | novelty | weekends | drift |
|---|---|---|---|---|
| Before | 1.69 | 2.93 | 2.13 | 1.38 |
| Stores treat a jump of the view as drift | 1.53 | 3.04 | 2.38 | 1.36 |
| Shifts, applied in proportion to their probability | 1.19 | 2.86 | 2.02 | 1.36 |
| Shifts need confirmation; a suspected one only starts checks | 1.44 | 3.52 | 2.39 | |
| A deadline that a typical store can meet | | 2.87 | 2.58 | |
| Urgent rounds disregard part of the pace | | 2.82 | 2.23 | |
| A reserve while rates change | 1.69 | 2.25 | 2.35 | 1.33 |
| Checks follow the jump rate, less overshoot at a low pace, less weight for evidence after a large change; also two increments per budget, removed later | 1.32 | 1.99 | 2.11 | |
| Recovery of the pace, one increment per budget (nearly final) | 1.16 | 2.12 | 2.00 | 1.40 |

`weekends` gained nothing beyond noise: the first shift costs 75 in place of 127, but the three shifts exhaust the busy stores.
Remembering the last weekend would need a periodic term in the model, which is not built. The first 56 days of `half-year` did
not change either (836 and 905 before; 763 to 806 and 883 to 910 after). The reserve costs about 9% on `daily-cycles`.

## Two false alarms

- Applying a shift in proportion to its squared probability took `similar-stores` seed 1 from 4 to 44: a few rows raised every
  variance, and half of the loss was shared decisions. Hence the threshold on the odds.
- On `faulty-stores` seed 3, a shift was confirmed within the first day. The chain spent 52% of its budget in an hour, the faulty
  rows stopped looking like outliers, and regret rose from 217 to 376. One dense increment is enough for that, because the test
  adds up offers as if they were independent. Confirmation now weighs an offer by the number of stores behind it, and rounds are
  smaller after a shift. Ten seeds then matched the earlier learner.

## A store must not infer jumps from the view

Stores first treated a view that moved by 2.5 standard errors, or whose variance grew by half, as a change of the rates, and
gave their evidence less weight after a large change. Switching the first part off cost nothing measurable (1.80 against 1.77 over
the three workloads), and we kept it because it seemed right. We had checked it at 500 stores on five seeds, but not at 50.

The benchmark on the report seeds then gave `unrelated-stores` at 50 stores a median of 2.29 times `local-only` and a worst run of
8.51, and `faulty-stores` 3.78. Tuning seed 5 showed the same: 778 with these rules, 394 without them, and 327 alone. A small
chain's view is less precise than it says, so stores moved good evidence for no reason. Both rules are removed, and every
`federated` run of the benchmark was repeated. The table above still includes them.

Removing them had a price that our three seeds had not shown. On the report seeds at 12,000 stores, `sudden-change` had 0.11 times
the regret of `local-only` with the rules and 0.16 without, against 0.18 before all of this work. A field in the model that
announces a confirmed shift would let stores use the rules safely. It is not built.

## On the report seeds

Against `local-only`, `novelty` fell from 0.36 to 0.30, and the worst run of `rotation` from 0.54 to 0.40. `weekends` rose from 0.31
to 0.34, `daily-cycles` from 0.33 to 0.39, and `sudden-change` at 500 stores from 0.76 to 0.98. These include the changes of
never-worse.md, which also lowered the demand for checks.

The standard workloads did not gain: against the earlier `centralized`, the geometric mean went from 1.21 to 1.23. It is 1.31 against
the present one, which is stronger (centralized.md).

## What failed

| Idea | Result |
|---|---|
| Two increments per budget while rates change | `novelty` 1.97 against 2.25, but `drift` 1.40 against 1.33. Removed; `demand.MAX_INCREMENT_COST=6e8` runs it for the whole campaign |
| Three increments per budget | `drift` 1.46 |
| Giving checks a share of the rows equal to their share of the loss | 5% to 15% worse |
| Checking the leaders 40 times as eagerly | No difference in 8 runs |
| At most 6 runs per plan when the supply is short | No difference, and one run at 1,145 |
| Treating a suspected shift as urgent | `weekends` 2.6 to 3.7: lingering suspicions spent the budget |

At ε = 4, an early version had 0.91, 2.52 and 1.87 on the first three workloads, so budget and the supply of busy stores are
part of the limit. The rest is the first hour or two of a morning, in which few plans finish.
