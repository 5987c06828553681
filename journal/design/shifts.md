# Shifts, new offers and the budget after the launch

The [second part](#second-part-shifts-as-change-points) replaced the shift test and the checks for a suspected shift that the
first part describes.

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
Remembering the last weekend would need a periodic term in the model, or the returns of the second part. The first 56 days of `half-year` did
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
announces a confirmed shift would let stores use the rules safely. The second part below builds it.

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

# Second part: shifts as change points

Figures are for 12,000 stores and tuning seeds, with private decisions at every 12th store (every 24th where noted). A ratio is
the geometric mean over `centralized`. The mean of six seeds still varies by about 8%, mostly through the time at which the single
rising offer of `sudden-change` is found. `experiments/shift_workloads.py` at commit ce64bd3 defines the four workloads that are not built in.

    python experiments/shift_workloads.py --workloads sudden-change weekends --seeds 0 1 2 3 4 5 --variants sample=12

## Result

| Workload | Seeds | Before | After |
|---|---|---|---|
| `sudden-change`, over `centralized` | 0 to 7 | 2.33 | 1.50 |
| `weekends` | 0 to 7 | 2.62 | 1.56 |
| `novelty` | 0 to 7 | 2.03 | 2.13 |
| `daily-cycles` | 0 to 7 | 1.50 | 1.48 |
| `day-parts`, regret | 0 to 2 | 418, 1,166, 1,177 | 423, 533, 691 |
| `repeated-shifts` | 0 to 2 | 734, 743, 656 | 584, 605, 615 |
| `permutation` | 0 to 2 | 320, 341, 265 | 255, 279, 213 |
| `isolated-rise` | 0 to 2 | 251, 183, 236 | 293, 205, 246 |
| `sudden-change` at 500 stores, over `local-only` | 0 to 3 | 0.92 | 0.59 |
| `unrelated-stores` and `faulty-stores` at 50 stores, regret | 14 seeds | 355 and 288 | 351 and 275 |
| Shared regret on days 2 and 3 of `similar-stores`, mostly checks | 1 to 3 | 0.55, 0.59, 0.76 | 0.55, 0.55, 0.65 |

"After" also includes the changes of store-structure.md from the same hours. Single runs of `isolated-rise` differ by 30%, so its
row neither shows nor rules out a loss.

## What traces showed

| Trace | Cause | Change |
|---|---|---|
| A confirmed shift was gone an hour later | Every fit tested afresh, and the jumps of single offers had absorbed the evidence | A shift persists, and splits the knots |
| After a shift the drift estimate rose from 0.0002 to 0.016, and the store-offer variance from 0.04 to 0.12 | The vanished shift counted as drift. Old rows took their leverage from the present error variance | Leverages use the variance at the row's own knot |
| Monday was measured as if it were new | A path was a chain of steps | Knots form a tree, and a return continues from an earlier epoch |
| 260 plans were in progress for five hours, and almost none was sealed | The trigger rose from 2 to 17 runs while they ran | After a shift, a plan's trigger can at most double |
| `day-parts`: three increments a day, with 12% of the budget left | At a low pace a plan had 10 runs of 100 decisions, and each return spent 10% of the budget | Monitoring is exempt from the pace, and a return is not urgent |
| `weekends`, seed 3: the view was right, and stores lost 3% for two days | Probably stores carried a step over as drift, and again when it was announced. That run's last window fell from 94 to 9 with the change | `CARRIED_CHANGE` |
| Two shifts were confirmed within minutes | The first was dated too early, by rows that span the night | The second replaces the first one's time |

## What each change gained

| Change, seeds 0 to 5 | sudden-change | weekends |
|---|---|---|
| Persistent shifts, returns, the announcement, monitoring within the pace and urgent rounds (every 24th store) | 1.72 | 1.74 |
| Also a limit on the trigger, lower thresholds and a wider set of monitored offers | 1.52 | 1.62 |
| The same without the announcement | 1.75 | 2.98 |
| The same without the first part's checks for a suspected shift. They are removed | 1.54 | 1.62 |
| Monitoring exempt from the pace, first version | 1.54 | 1.84 |

The last row gained nothing here. It was needed because the second row had made `day-parts` worse than before all of this work:
1,690 and 1,704 on seeds 1 and 2, against 1,166 and 1,177, and then 655 and 828. No built-in workload has more than three shifts,
so the benchmark alone would have approved the second row.

| Single change | Without | With |
|---|---|---|
| The trigger's limit: excess regret in hours 2 to 6 after the swap of `sudden-change` | 31 | 18 |
| Monitoring in proportion to `overdue_s`, so sooner after a night: excess until that second hour | 43 | 27 |
| A shift counts as three jumps in the jump rate, not one: excess on the single rising offer | 73 | 44 |
| Monitoring plans for a suspected jump: regret on `isolated-rise`, seeds 0 to 6, until day 4.6 | 289 | 253 |
| `SMALL_SHIFT_SHARE`: regret on `sudden-change` at 500 stores, seeds 0 to 6 | 2,470 | 2,000 |

The last three rows are no larger than the spread of single runs, so they are only suggestive. The trigger's limit was measured
together with the removal of a store's extra variance at a shift (below), and `overdue_s` with a slightly higher urgency.

## What failed

| Idea | Result |
|---|---|
| The trigger's limit at all times | `store-types` lost about 5% and `many-segments` at 2,000 stores 13%: a launch needs its plans to grow |
| Full-size rounds, urgent for four hours, with faster escalation of checks | The first shift cost a little less, and the budget was gone before the last: 2.31 and 3.30 |
| Monitoring with 30% of the budget left per time left, within the rounds | It spent the whole budget of `week`, for no gain over a quarter of that |
| Monitoring without the factor `view_revenue_ratio` | `unrelated-stores` at 500 stores lost 11% |
| `VIEW_REVENUE_EXPONENT` = 0, suspected of the loss at 500 stores, with no monitoring there | 3,176, 2,067, 2,265 and 1,374, against 1,004, 1,221, 1,752 and 1,124 with monitoring and the exponent. The exponent stays |
| Six times the routine monitoring in a small chain | The budget was spent before the shift: 3,160 against 2,000. A small chain's checks are always overdue, so its routine share is now bounded |
| A store-offer variance of 3% of the squared step, added at a shift | No gain; removed |
| `JUMP_LOSS` = 0.005, to make checks cheaper on `similar-stores` | No change in their cost: 0.56 against 0.58 |

## What is left

- Excess regret on `weekends` is 10 for the launch and 25, 31 and 14 for the three shifts. The second falls into the regional
  outage, in which a third of the stores get no view for four hours. `centralized` has no outages.
- A return is recognized but not predicted. On `day-parts` each of the 15 shifts still takes about an hour to confirm.
- A shift of about 0.3 in the leading offers can raise the drift estimate before it is confirmed, and is then followed as drift.
- On `novelty`, 29% to 47% of the excess falls into the first hour of each day's new offers. Leaving all of their error
  to the chain (2.36) or publishing the true store-offer variance (2.34) gained nothing against 2.34, on seeds 0 to 2. The limit
  seems to be the quiet stores that are left after the launch. A trend in an offer's age was not tried.
