# The next store learner (a prototype in `experiments/store_learner`)

## Problem

0.3.0's store learner answers each failure with a detector, and one undoes another: the weights for nightly batches
made it keep a fallen offer for a whole window (K233). It also fails K232, K234 and K242, and believes a wrong view
(K321). The prototype replaces it by one model. **It is not in the product**, because it misses its gate: three K233
tests and a weekend test fail, and stores alone have 11% more regret.

## The model

    redemptions[cohort, offer] ~ Poisson(exposure × view's rate then × F(age) × level[cohort] × rate[cohort, offer])

| Term | Model | Module |
|---|---|---|
| Evidence | 12 cohorts of decision times. Each has an offer's exposure, redemptions and mean time, never discounted. A refresh merges the two neighbours that differ least for their age. Delays are a histogram of 28 bins | `state`, `cohorts` |
| F | `view/delay.py`: the view's mean, corrected by the reports of the window class and then of the offer. It is 1 once the window has closed. Its variance bounds what an open cohort shows, and grows if reports arrive in batches | `censoring` |
| Level | Drifts and jumps. A level that has jumped is expected to jump again. A fall in an open cohort counts as reports that are held up | `level_filter` |
| Rate | A usual rate that drifts, and episodes with another rate. An episode of age a ends with the hazard 1 / (a + 0.8 days). Stock-outs, zeros and late arrivals are all episodes. Drift is the only discount | `history` |
| Prior | The view with the probability 1 − w, and otherwise none. w is 0.005, 0.15 or 1, by the likelihood of the store's other offers and of its level. The spread is learned likewise | `trust` |
| Index | 0.3.0's, with a skew of 1. Its point mass of a rise takes the mixture's upper tail, the end of an episode, and the test below | `index`, `point_masses` |

**K233 and K234 cannot be told apart from the leader's reports.** A fallen offer and growing delays both show as
missing reports. Only a second offer can decide. So the filter takes a fall for the level's, and the runner-up gets the
odds that it is the leader's alone. That buys a test of about 100 decisions, which waits for its outcomes.

The code is plain numpy with the axes (row, store, offer). A client passes one store and the simulator about 130, so
`simulation/simd.py` is not needed. Both make exactly the same decisions (`test_engine.py` in `landing.patch`).
The state is format 6, and `migrations.py` reads formats 3 to 5. Two states that 0.3.0 saved gave rates within 7% of
its own.

### Match levels (designed, not built)

Exposure is already a sum of weights, so cohorts need no change. A decision adds its weight
`lift[level] × departure[level, offer] / (their mean over the store's checkouts)` instead of 1, and the score is
`value × index × weight`. `NEW_COUNT` is then that sum, and a withdrawal must subtract the same weight.

The lifts need three more blocks of evidence rows, 8 each, for every offer whether or not levels are used, so that sizes
reveal nothing: checkouts with that level, decisions with it, and their redemptions. They have no cohorts. Fit them by the
likelihood conditional on each offer's total, in which the rate and F cancel if an offer's mix of levels is steady. That
adds 96 bytes to an offer's 256. An open decision must also keep its level (3 bits), for its late redemption. Format 6 is
unreleased, so these rows need no migration of their own.

## Results

Shared 32-core virtual machine, at a load of 25 to 700. Tuning seeds only.

### Scenarios

`python -m experiments.store_learner.scenarios`: the share of 20 seeds that meet the limit of the scenario's test, and the
mean figure. 0.3.0 ran on seeds from 1000. The prototype was tuned on those, and ran on seeds from 2000.

| Scenario | 0.3.0 | Prototype |
|---|---|---|
| K233: a fall, with delays of 1.5 days | 0%, 0.01 | 80%, 0.84 |
| K233: to 0; to 2% in a window of 14 days | 0%, 0.16; 0%, 0.12 | 75%, 0.78; 75%, 0.70 |
| K233: with nightly batches | 0%, 0.00 | 60%, 0.66 |
| K234: delays grow | 0%, 0.89 | 100%, 0.99 |
| K242: unredeemable at first | 0%, 0.00 | 85%, 0.83 |
| Late arrival | 95%, 0.95 | 90%, 0.90 |
| A wrong `prior_rate` | 95%, 0.87 | 80%, 0.68 |
| Fivefold weekends | 100%, 0.970 | 85%, 0.962 |
| A launch at a fifth of the rates | 100%, 0.998 | 95%, 0.982 |
| A valuable offer is never redeemed | 95%, 0.972 | 90%, 0.977 |
| Reports interrupted; all delays grow | 100%, 1.00; 100%, 1.00 | 100%, 0.97; 100%, 0.97 |
| Nightly reports; with an outage | 100%, 0.997; 100%, 0.977 | 100%, 0.988; 100%, 0.993 |
| Random timings, over the baseline (other cases) | 100%, 1.07 | 95%, 1.00 |
| Eleven more | 100% | 100% |

`test_learner.py` has the product's tests without their expected failures. 88 of 91 pass. The other three are K233's, all
through seed 0, in which the runner-up's test had no redemption where 3.9 were expected.
With a real client, 51 of the 52 cases of `test_report_timing.py` meet their limits, K232's expected failure included.
Seed 0 of the weekends earns 90%, and needs 93%.
Other parameters passed some of these tests and failed others, at equal pass rates on fresh seeds. Choosing among them by
the tests' seeds would have been a chosen seed.

### Regret

`replay.py` records 0.3.0's views and shared decisions, and replays them to about 250 stores, so both learners get the
same chain. Figures are geometric means of the prototype's regret over 0.3.0's. One run has an error of about 5%:
`launch-day` alone had 1.15 on one seed and 1.04 over four others, in an earlier version.

| Cases | With the view | Alone |
|---|---|---|
| 4-day and 2-day delays (8) | 0.95 | 1.05 |
| Random chains 3, 4, 9, 10, 15, 16 | 0.94 | 1.09 |
| The standard seven | 1.10 | 1.06 |
| Stress (7); `contrarian-stores` | 1.01; 0.83 | 1.00 |
| K321, chain 7012 | 0.18 | 1.65 |
| `four-types` (6) | 1.05 | 1.37 |
| All 40 | 0.97 | 1.11 |

Over 0.3.0's `local-only`, K321 has 0.68 instead of 3.8, and chains 10 and 16 have 1.05 and 0.78 instead of 1.15 and 1.05.
`unrelated-stores` has 1.16 instead of 1.07.

- **Shared decisions are 1% of K321:** 0.11 of the 9.4 points. The view names one of four niche offers and gives the
  others 4e-5. Giving each offer at least the mean probability took 0.3.0's learner from 9.4 to 2.7, against 2.5 alone.
  It also took chain 16 from 2.39 to 1.72, and changed `launch-day` and `similar-stores` by under 1%. **That is in the product.**
- **No store learner can fix `four-types` (K226).** 0.3.0's shared decisions lose 0.07% to 0.20% there, and a store
  alone loses 0.14% in all.
- **The floor on w has a price.** Without it `similar-stores` has 1.04 instead of 1.21, and `week` 1.08 instead of 1.15.
  Without the hypotheses of a wrong view they have 1.12 and 1.09.
- Learning the store's drift took `drift` alone from 1.33 to 1.01.

### Cost

| CPU time, one store | 0.3.0 | Prototype |
|---|---|---|
| Refresh at 60 and at 600 offers, on busy cores | 9 ms, 12 ms | 6 ms, 12 ms |
| Refreshes in 200,000 checkouts at 2.5 a second | 137 | 31 |
| p99.9 of `advance` plus a decision, at 600 offers | 80 µs | 68 µs |
| Saved state at 600 offers | 288 KB | 156 KB |
| Replays with up to 64 offers; with more, or with rotation | 4 to 27 s; 10 to 71 s | 5 to 20 s; 17 to 31 s |

A refresh still runs under the lock, and has an estimated 2,500 numpy calls. There are 38 parameters, against 40, and about a
dozen fixed numbers beside their formulas. So the prototype is one model, but no smaller.

## What failed

| Attempt | Result |
|---|---|
| Weighting an open cohort by its residual, as 0.3.0 does | A fall then looks like a batch. Over a cohort and all later ones, the weights were 0.03 at F = 0.9, and K233's long window passed on 45% of the seeds. Cohort by cohort, nightly reports caused a daily test, which lost 3.7%. Measuring how reports arrive fixed both. Only an excess of reports still counts as a batch |
| Placing a jump of the level by every offer's next evidence | 59 weak offers outvoted the leader, and put the jump days early: 0.86 with weekends. They now say only whether a jump is common |
| Letting briefly served offers veto a rise only up to a bound | False rises: 0.87 with weekends |
| A long memory of delays | The leader keeps its old delays while a tested offer shows the new ones, so the leader looks fallen (K234: 0.65). Sharing one F among offers instead lost a slow best offer (0.63). A memory of 12 hours plus four mean delays handles both |
| Estimating drift from all cohorts | Errors of F and jumps of the level looked like drift. Weekends had 0.86 to 0.94, and 0.967 without those cohorts |
| Weighting an episode by the gain from testing it | A fallen leader was never dropped, because the filter always leaves 2% for its return |
| Odds of a rise without a bound at each cohort | A leader's good past outweighed its fall, and took 22% of the decisions |
| The posterior's size as prior plus redemptions | Poor offers were explored too long. A lognormal prior has the size prior plus expected redemptions |
| A prior of held-up reports that favours a share near 0 | K233 gained little, and K234 passed on 27% of the seeds instead of 80% |
| Less exploration (`bonus_scale` 0.7) | `four-types` alone went from 1.4 to 1.1, and `week` from 1.00 to 1.16 |

Random designs over 30 parameters, with 100 pairs of runs, resolved only effects of over 2%: the index's three scales.

## Next steps

1. **The level filter's hard choice is the weak part.** Its failures start when a jump of the level is taken for the
   leader's episode. Reproduce one with `scenarios --match fivefold --first-seed 0 --seeds 1`, at day 25. Keep the two or
   three likeliest histories of the level instead of one. The odds in `compute_runner_up_odds` then follow from them, and
   `straddle_odds`, `max_far_score`, `leader_fall_odds` and `_MAX_DOUBTED_RATIO` can go.
2. **K233.** Before the last changes for weekends, a fall, the long window and nightly batches passed on 90%, 100% and
   100% of ten tuning seeds, which flattered them. Undoing those changes one at a time, on the seeds from 2000, gained
   little. Only one mattered: without `jump_counts` in `compute_runner_up_odds`, a fall to 0 passes on 90% and the long
   window on 85%, but weekends on 70%. So a fall's first step counts as a jump, and suppresses the test of its second.
   Count only jumps that have been undone. Then spread the test over two followers, since one can be unlucky. Seeds
   from 2000 have now been used, so report on later ones.
3. **Stores alone.** The cause of 1.65 on K321's chain is unknown, and an earlier version had 1.17. It is not the floor on
   w (1.67 with it). Without the learned spread, initial episodes or rises of the level it has about 1.5 each, which is
   within the error. Suspect the level, which can absorb a niche offer's lead while only that offer is served. On
   `four-types`, try the first refresh after 8 checkouts instead of 48, which a launch cannot afford on a dense fleet.
4. Use at least four outcome seeds per case (`seed=N`). Record again with the current estimator: if its outlier
   probabilities are calibrated, lower `min_alone_probability`, which is much of the standard seven's 1.10.
5. Take the refresh off the lock. It is a pure function of copies. Log redemptions and withdrawals while it runs, and
   apply them to its result with the decisions counted since.
6. To land it, move the modules as `__init__.py` says, and apply `landing.patch`. Delete `levels.py`, `bucket_weights.py`,
   `delay_fit.py`, `migration.py`, `simd.py`, `test_simd.py`, `parallel.py`, the pin on llvmlite, the aliases with "epoch"
   in `view/prior.py`, and the fields of `constants.STORE` that the chain does not read. Format 5 now ends with a
   `downtime` (K325), which `saved_state.py` must apply to `DECISION_START_S`. `test_padding_end.py` expects a second refresh
   for inactive offers, which no longer exists.
7. `test_learner.py` changes three tests, which need a second opinion. The test of a long outage has a horizon of one day,
   because a busy store now tests a poor offer anyway. The mean delay has a tolerance of 600 s instead of 120 s, and the
   median delay that of the coarser bins.
