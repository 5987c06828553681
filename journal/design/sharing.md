# What stores share, and when

## Problem

Shared decisions cost regret, uploads cost budget, and every second before the first useful view costs about 0.09 per store
at launch, against a centralized total of 40 to 80. The first working version had twice the centralized regret on
`launch-day`.

## What each choice gains by itself

Federated over centralized regret at 12,000 stores and ε = 1, as the geometric mean of seeds 0 to 2, with one choice undone in
each row. Private decisions ran at every third store, so differences under about 5% (15% for `similar-stores`) are noise.
A last round of tuning followed these runs; docs/regret.md has the current figures.

    python experiments/sharing_variants.py --seeds 0 1 2 --variants sample=3 sample=3,OVERRIDE learner=centralized

| Variant | Override | launch-day | similar-stores | store-types | drift |
|---|---|---|---|---|---|
| Default | | 1.19 | 2.55 | 1.44 | 1.38 |
| Clock in place of the trigger | `clock_s=600` | 1.65 | 11.8 | 1.94 | 2.27 |
| Always one offer per increment | `demand.MAX_PLAN_OFFER_COUNT=1` | 1.17 | 6.89 | 1.98 | 1.76 |
| Always 12 offers | `demand.DENSE_STORE_COUNT=2e6` | 2.36 | 11.5 | 1.67 | 1.77 |
| 4 uploads per budget | `demand.INCREMENT_BUDGET_SHARE=0.25` | 1.40 | 4.74 | 1.57 | 1.54 |
| 16 uploads per budget | `demand.INCREMENT_BUDGET_SHARE=0.0625` | 1.93 | 10.5 | 1.79 | 1.83 |
| Half of the cost for the counts | `planner.COUNT_COST_SHARE=0.5` | 1.27 | 3.73 | 1.76 | 1.45 |
| No pacing of the budget | the three `PACE_` exponents at 0 | 1.16 | 2.80 | 1.50 | 1.97 |
| No demand for the spread | `requirements.SPREAD_ERROR_SCALE=1e3` | 1.18 | 3.18 | 1.87 | 1.39 |
| No factors | `factors.MIN_SIGNIFICANCE_SD=1e6` | 1.19 | 2.55 | 1.67 | 1.34 |
| No pending variance | `demand.PENDING_STORE_COUNT=1e9` | 1.20 | 2.66 | 1.66 | 1.41 |
| No deadline | `demand.DEADLINE_PER_AGE=1e6` | 1.17 | 2.86 | 1.54 | 1.42 |
| Full horizon from the start | `requirements.HORIZON_PER_AGE=1e6` | 1.13 | 3.13 | 1.56 | 1.39 |
| No thinning of plans | `planner.RETENTION=1e6,planner.MIN_PLAN_FILL=0` | 1.17 | 2.61 | 1.50 | 1.38 |
| No longer horizon for unexplored offers | `requirements.UNEXPLORED_HORIZON_EXPONENT=0` | 1.16 | 2.23 | 1.65 | 1.36 |
| Runs sized at the mean rate | `demand_inputs.OPTIMISM_SD=0` | 1.16 | 2.49 | 1.51 | 1.36 |
| No volatility | `fit.VOLATILITY_PRIOR_WEIGHT=1e6` | 1.17 | 2.43 | 1.50 | 1.38 |

The large gains are the trigger, one upload per budget, plans that go from sparse to dense, and pacing. The last four rows
show no gain at this size beyond noise, except on `store-types`. Optimism stays because it lowered regret by about 12% at 50
to 500 stores, from 0.5 to 1.3 standard errors. Thinning was added when leftover single-offer plans from the launch spent
half of the chain's budget in half an hour, with the constants of that time.

On `sudden-change`, regret per store was 617 by default and 3,127 without checks (`requirements.JUMP_LOSS=1e-9`). It was 517 without
the explicit jump in the fit (`fit.JUMP_VARIANCE=0`), because ten offers jump at once there and volatility absorbs them. The
explicit jump stays for the case of one offer, which that workload does not isolate, so its gain is unmeasured.

## Tuning

Four rounds of 550 to 1,000 runs each set every constant to a high or a low value at random, and regressed log regret on
them. Most constants moved regret by under 2% over a factor of 3. Reading traces of budget, rows and error over time found
more than the regressions did.

## Wrong guesses

- **Making plans dense whenever the budget was short.** At launch this put five offers in each plan and delayed the first
  view from 25 s to 130 s. Runs now get longer first, and plans denser only after that.
- **An error matters only until the store has explored.** That is false for an offer that the store never explores. On
  `launch-day` seed 0, ten stores had a fifth of the late regret, and those inspected had never shown their best offer.
  The longer horizon took that run from 64 to 47 at the time, but the table above no longer shows a gain on that workload.
- **Pending variance for the chain-wide error only.** Stores then explored the segments' errors one by one, and two days of
  `week` cost 188 in place of 106. The store's index was retuned later, and most of that gain went with it.
- **Checking often is cheap.** A check of every offer costs 0.06 per store, but twelve a day doubled the regret where one
  offer dominates. `JUMP_LOSS` fell from 0.2 to 0.012, and the learned jump rate raises the frequency after a first jump.
- **Secure aggregation would close the gap.** It did not:

| Geometric mean over the seven standard workloads | Local | Distributed |
|---|---|---|
| ε = 1 | 1.42 | 1.56 |
| ε = 0.25 | 1.87 | 2.09 |

A cohort's row covers one segment and one offer, and carries two doses of noise. The demand is spread over 480 such rows and
stops as soon as it is met, so a row covered 1.3 to 2 stores at launch in the first design, and checks and the spread need single stores
anyway. That design assumed the pooling that the demand would allow, and gave 2.28 at ε = 0.25. The second uses the
pooling really reached. Cohorts that span segments would pool eight times as many stores, but need a change to the
protocol's totals. That is the next thing to try.

## What is left

| Workload | Where the excess is |
|---|---|
| `similar-stores` | In two of three seeds one offer dominates and the centralized learner loses only 2 to 4. Launch alone costs about 2. |
| `store-types` | The factors are learned hours later and less completely than from all private decisions. |
| `drift` | The launch spends 45% of the budget, which leaves about 4% a day for tracking. |

## Plans under Laplace noise

Everything above was measured with Gaussian noise and plans of a fixed size; its module and constant names are of that time.
Discrete Laplace noise (journal/noise-mechanism.md) made a row of 15 decisions useful, and traces then showed three faults:

- On `store-types` seed 0, increments held 2 to 6 runs. Factors were found after three hours, and explained a third of what
  they should after a day. Three quarters of the excess regret arose in those hours.
- On `drift`, increments held 4 runs and the budget was the limit, while shared decisions were only 10 of 293 regret.
- Simply asking for 20 offers per plan stalled the launch, because a quiet store takes hours over such a plan.

The plan became an ordered list that a store works through until a hold time, so that its size follows the store's traffic
without the coordinator knowing it. One run length replaced the run length and trigger count. Factors got their own demand,
priced like an error of a mean and scaled by their posterior probability.

Ratios to `centralized` below are geometric means over seeds 0 to 3 or 0 to 5, with private decisions at every second or third
store. `similar-stores` varies by 25% between runs of one setting, and the others by 4 to 8%.

| Change | Workload | Before | After |
|---|---|---|---|
| Hold time and the demand for factors | store-types | 1.57 | 1.31 |
| More factor rows once factors are probable, a wider prior on the loadings | store-types | 1.30 | 1.22 |
| Price of an increment 30 in place of 300, so that launch plans have one run | similar-stores seed 1, regret at 46 minutes | 5.6 | 1.7 |
| Deadline of a poor offer 0.07 in place of 0.18 times its age | similar-stores | 2.0 | 1.5 to 1.7 |
| Shorter hold time, firmer pacing | drift | 1.39 | 1.36 |
| A fixed overhead per row in the run length | launch-day at ε = 0.25, first 12 hours | 1.31 | 1.28 |

Six searches of about 140 to 1,400 runs each set 18 to 35 constants high or low at random and followed the regression. Runs cut
at 12 hours take 6 s, which made that affordable. The best search gained 3 to 6% per workload. Most gradients were noise.

### The final learner with one choice undone

Seeds 0 to 3, private decisions at every third store, at commit `43ccaa6`:

    python experiments/sharing_variants.py --seeds 0 1 2 3 --variants sample=3 sample=3,OVERRIDE learner=centralized

| Variant | Override | launch-day | similar-stores | store-types |
|---|---|---|---|---|
| Default | | 1.13 | 2.05 | 1.21 |
| Clock in place of the trigger | `clock_s=600` | 1.63 | 8.57 | 1.62 |
| Always one run per increment | `planner.MAX_PLAN_OFFER_COUNT=1,demand.MAX_PLAN_OFFER_COUNT=1,demand.PLAN_EXTENSION=1` | 1.17 | 6.55 | 1.98 |
| Dense from the start | `demand.INCREMENT_PRICE=1e9,demand.PLAN_LENGTH_PER_AGE=1e3` | 1.27 | 4.25 | 1.29 |
| 2 uploads per budget | `demand.MAX_INCREMENT_COST=6e8` | 1.17 | 2.77 | 1.33 |
| 4 uploads per budget | `demand.MAX_INCREMENT_COST=2.6e8` | 1.28 | 3.69 | 1.50 |
| No demand for factors | `structure_requirement.FACTOR_VALUE_SCALE=0` | 1.10 | 2.03 | 1.49 |
| No hold time | `demand.HOLD_SCALE=0` | 1.13 | 1.73 | 1.27 |
| No survey | `outliers.MAX_SURVEY_ROW_COUNT=0` | 1.16 | 1.84 | 1.22 |

We expected the hold time to be the large gain. After tuning it is within the noise; the demand for factors is what pays.

### Where the rest is

| Replaced by the truth, on `drift` seed 0 | Regret (`centralized` then had 247) |
|---|---|
| Nothing | 312 |
| The drift variances | 308 |
| The store-offer variance | 320 |
| The segment means | 231 |

So the excess on `drift` is the error of the means, about 5%, which 600 increments a day cannot lower much further. The last
row also shows that `centralized` is no lower bound. On `similar-stores` the excess is 2 to 4 of shared decisions, plus stores
exploring on a store-offer variance of 0.004 to 0.01 when the truth is 0.0016.

### What failed

| Idea | Result |
|---|---|
| Two increments per budget under drift | 1.39 against 1.35 |
| Much denser plans under drift | 1.41 to 1.43 against 1.35. The rows arrive hours after the change |
| A drift clock that ticks at the daily step, given the true time of day | 1.46 against 1.38, so we did not build its estimator |
| Not counting a store's rows of earlier budget periods as repeats | 1,238 against 1,198 over 90 days of `half-year`. Reverted |
| Long runs of all contenders while the spread is imprecise | No gain on `similar-stores` in 18 runs a setting |
| Scaling the loadings by 1.15 and the rest of the variance by 0.75 | Helped `store-types`, but a unit test showed 0.016 for a true 0.04 with ample data. The correction now fades with the unresolved variance |

### Bugs that the searches found

- A run length under 4 was encoded as 0, which means "not useful". The chain then asked for nothing, for ever, and regret was
  six times the usual. Runs now have a minimum length, and the encoding keeps every positive value positive.
- A hold time of 1.3 times the offers' age never expired for a plan that began at launch. A plan now keeps the hold time that
  it started with.
- With a wider prior on the spread, 2% of faulty stores raised the outlier threshold above their own rows. The threshold now
  follows the upper quartile of the residuals.
