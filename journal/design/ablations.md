# What each part of the learner gains by itself

`python -m experiments.ablations WORKLOAD.npz... --seeds 0 1` disables one part from outside, and tunes nothing again.
The figures are geometric means of the regret without the part over that with it, on the learner of commit c6ad4c7, with
private decisions simulated for 300 stores. That is before the constants were cut to 79, stores learned their own drift,
and the monitoring was reduced.

The random chains 3, 9, 10, 15, 16, 21, 27, 33, 34, 40, 45 and 46 ran with two seeds. For the four parts with 19 workloads,
the chains 4, 20, 24, 31, 41, 43 and `store-types` were added, with one seed. ± is the standard error of the logarithm over
the workloads, whose count is in parentheses. One run varies by about 11% between seeds, so the last column overstates.

| Without | All workloads | Relevant effects | Workloads with one | Largest (chain) |
|---|---|---|---|---|
| cycles | 1.28 ± 0.10 (12) | cycles | 1.68 ± 0.10 (6) | 2.21 (46) |
| survey | 1.27 ± 0.07 (12) | any difference between stores | 1.25 ± 0.08 (11) | 2.35 (21) |
| probes | 1.12 ± 0.06 (12) | | | 2.06 (21) |
| tails | 1.11 ± 0.04 (12) | heavy-tails | 1.10 ± 0.06 (8) | 1.43 (34) |
| zeros-and-outliers | 1.07 ± 0.03 (12) | niches, unstocked | 1.10 ± 0.05 (8) | 1.39 (15) |
| jumps | 1.06 ± 0.03 (19) | jumps | 1.21 ± 0.08 (5) | 1.60 (45) |
| level-shift | 1.02 ± 0.01 (19) | drift, regional-events | 1.02 ± 0.01 (10) | 1.18 (45) |
| factors | 1.01 ± 0.01 (19) | store-types, categories | 1.02 ± 0.01 (14) | 1.14 (15) |
| monitoring | 1.01 ± 0.02 (19) | jumps | 1.02 ± 0.04 (5) | 1.21 (15) |

## What each row disables

Parts overlap, so a row is the gain given all the others.

- `survey`: the need for information on how stores differ. The survey's demand still carries the monitoring.
- `probes`: the need for precise means, and the checks of suspected jumps. The launch's first panel remains. Shared
  decisions fall from 2.3% to 0.8%, and uploads from 6.6 to 2.2 per store.
- `monitoring`: the steady rate of runs that watches for jumps. The probes still follow drift.
- `jumps`: the chain's jumps and shocks. Stores keep their own jump hazard.
- `zeros-and-outliers`: their fitted and prior probabilities. Stores keep `misfit_odds`.
- `level-shift`: a store's own shift of its level between buckets. The measurement disabled both its drift and its part
  at a step of the view's path. The constant for the second has since been removed, so the command now disables only
  the first.

## What did not pay

- **Factors** gain 2% where stores have types or categories, and 6% on `store-types`. On the chains 3, 9, 10, 16 and 34,
  which have those effects, regret moves by under 0.5% at both seeds. The likely cause, which was not checked, is that
  the survey is too small for a factor to pass the threshold.
- **Monitoring** shows no gain, even on chains with jumps. It insures against a poor offer that becomes the best, which
  five chains may be too few to show. `sudden-change` was not run.
- **The level shift** gains 2%, at the limit of what these runs resolve.
