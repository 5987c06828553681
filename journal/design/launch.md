# The launch, daily steps and rare downloads

## Problem

Regret was 1.31 times that of `centralized`, against a target of 1.25. Nearly all of the miss was `similar-stores` and `drift`.
Where one offer leads everywhere, `centralized` loses about 1 in three days, so each unit of fixed cost counts.

Figures are federated over centralized regret at 12,000 stores, as geometric means, with private decisions at every fourth or
eighth store. `launch-day` and `similar-stores` ran on seeds 0 to 7 and 100 to 107, ten of which have a dominant offer in
`similar-stores`, and have errors of about 2% and 5%. The others ran on 4 to 8 seeds. Shifts and factors changed at the same
time, so only figures in one row compare.

    python experiments/sharing_variants.py --workloads similar-stores --seeds 0 1 2 3 --variants sample=4 sample=4,OVERRIDE

## What traces showed

| Trace | Cause |
|---|---|
| From 20 s to 45 s after the launch, 43% of checkouts were shared and a tenth of those arrived | The trigger was 1.5 runs, and runs grew faster than the stores served them |
| The survey cost 1 to 4 per store where all stores were alike | It started after 80 s, on a store-offer variance of 0.03 that was still mostly the prior |
| That variance took three hours to fall from 0.012 to 0.003, and stores explored meanwhile | Its prior was nearly uniform, so the posterior mean stayed at about one standard error |
| `drift`: the view was 10% off for four hours after each daily step | The launch had used the busy stores, and a plan of 1,000 decisions takes the others that long |

## What stayed

| Change | Override that undoes it | Without | With |
|---|---|---|---|
| A trigger of whole runs, and no more runs per plan than the age allows | | Regret after 320 s: 2.29 on `similar-stores`, 4.66 on `launch-day` | 1.81, 4.08 |
| A prior on the spread with mass near 0, in large chains | `spread.ALIKE_PRIOR_FACTOR=0` | `similar-stores` 2.36, `launch-day` 1.21 | 2.22 and 1.20 at a factor of 5; 2.01 and 1.23 at 25. We chose 15 |
| The survey's odds use a lower bound of the spread | `outliers.SPREAD_DISCOUNT_SD=0` | Not measured by itself | |
| Rows for the spread wait longer for the means | `structure_requirement.SPREAD_SETTLED_EXPONENT=1` | `store-types` 1.27 | 1.21, which is within the noise |
| A long period raises the price of an increment | `pacing.SHORT_PERIOD_S=1e9` | `drift` 1.49, `rotation` 1.27 | 1.42, 1.18 |

Together with the monitoring of shifts.md, `similar-stores` went from 2.51 to 1.77 and `launch-day` from 1.21 to 1.20. They cost
`novelty` about 10% (315 to 349 per store, 4 seeds). The prior also holds the spread too low for the first minutes of other
workloads: 0.005 after ten minutes in one trace, where the truth was 0.04.

## Stores that may download only once in ten minutes

The simulator gave every store a view with the launch's demand at time 0. A real store's last view before the launch has no
demand, so the published figure for this setting was too good. Seeds 0 to 7:

| | launch-day | similar-stores |
|---|---|---|
| Corrected simulator, downloads at random phases | 1.70 | 12.3 |
| A download is kept for the first 150 s after an offer starts, and a view stays fresh for 48 s | 1.37 | 8.2 |
| Fresh for 120 s | 1.32 | 6.3 |
| The first 90 s, and plans start only on a fresh view (chosen) | 1.27 | 4.5 |
| Fresh for 300 s | 1.37 | 4.4 |

## What failed

| Idea | Result |
|---|---|
| Giving stores a lower bound of the spread until it is measured | `similar-stores` −13 to −20%, but `launch-day` 1.21 to 1.26 or 1.33, and `week` and `thin-traffic` +15% with a wider bound. Cut at three hours it had looked like a gain on both: delayed exploration costs only later |
| An upper bound, 0.7 standard errors | `similar-stores` +18%, `launch-day` no gain |
| The exact density of ties, by quadrature, in place of a threshold | `similar-stores` 2.52 against 2.36; no gain elsewhere |
| Fixing a run's length when its plan starts | Shared regret at the launch halved, but 38% of the budget went in five minutes and the spread came late: 7.35 against 6.76 after three hours |
| Only busy stores share at the launch | +8% and +18% |
| A few long, dense plans for the spread, sized by its error | They delayed the means. Shared regret after eight hours rose from 3.0 to 4.6 |
| Starting the survey after 3,000 checkouts, with 22 offers per plan | `drift` −3%, but `rare-favourites` and `local-favourites` +12 to +70% |
| Sizing a round by its most demanded offer | `novelty` 423 against 357 |

## A daily step

`drift` changes its rates once a day. With the true means in the view from the second day, its ratio was 1.06; one hour late, 1.12;
three hours late, 1.28; and 1.39 as learned. Six times the budget gained nothing (1.42).

Commit `e8392c6` has a learner for this. It scores 13 variances and 25 daily patterns with a Kalman filter, and starts the day's
plans right after the step. It finds the hour in its tests, and `experiments/sharing_variants.py` runs it at that commit.

| 4 seeds | drift | novelty, regret per store |
|---|---|---|
| That filter with steady drift only | 1.43 | 398 |
| With daily steps | 1.44 | 456 |
| With daily steps, 60% of the estimated share | 1.38 | 413 |
| The estimator that we kept | 1.41 | |

A search of 128 runs put the daily steps at −3.0% ± 0.6%, and a schedule that was told the hour and spent the budget evenly reached
1.36. The limit is traffic: the stores that still have budget serve about 300 decisions in the first two hours. That gain is 0.4% of
the headline for 150 lines, and `novelty`, which changes twice a day, lost. We removed it.
