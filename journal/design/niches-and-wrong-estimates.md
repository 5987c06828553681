# Niches against faulty stores, and the remaining wrong estimates

Figures are from tuning seeds on a loaded 32-core virtual machine. A replay (`experiments.store_learner.replay`) gives
recorded views to 150 to 600 stores, and one replay has an error of 4% to 8%.

## Niches

The limit on niches made chain 7012 lose 1.9 to 2.4 times as much as its stores alone.

**No rule can meet both bounds.** On that chain about 80 stores ever claim a niche, and 120 may be faulty. So faulty stores can
send the same rows, and a store must pay for the test in both worlds or in neither. A rule by the store's remaining traffic
does not separate them: the index already has it, and the stores of `similar-stores` have half of the traffic of 7012's niche stores.
Our `niche` fault leaves only 15 to 28 claims, but a threshold on their number would only fit that fault.

Replays, without the limit. p is the posterior probability of an outlier. The faults have four seeds.

| Published | Eight busy chains with niches | 7012 over its stores alone | `niche` on `launch-day` | On `similar-stores` |
|---|---|---|---|---|
| **p² / (p + 0.0064), as before** | 1 | 0.69 | 1.19 | 1.73 |
| p | 0.95 | 0.61 | 1.20 | 1.92 |
| 0.3 of the first | 1.05 | 0.78 | 1.10 | 1.57 |
| 0.3 p | 1.03 | | 1.14 | 1.65 |
| p, at most 0.003 | 1.01 | 0.68 | 1.17 | 1.80 |
| The first, and 0.3 of its mean on every offer | 0.97 | 0.71 | 1.21 | 2.00 |

The third row meets 15% on `launch-day`, but no row does on `similar-stores`, so we chose by the honest chains. The limit cost
7012 about 4% of its value, and the fault costs under 0.1% of it. A niche that no row has shown can still be missed: the chain
with the worst ratio, 100, has 1.01.

That conclusion was wrong: see [false-niches.md](false-niches.md).

## A store

| Change | Before | After |
|---|---|---|
| The view's delays are weighed against ten cut-off ones. Immediate reports in a window of 7 days: rate over the truth; regret | 8; 174 | 1.0; 73 |
| The same with delays of two minutes | 8; 238 | 1.2; 74 |
| The odds of a fall are a CUSUM statistic. Decisions for a leader that sold out 20 minutes after a refresh | 3,800 | Under 600 |
| They allow for a pause of twice the mean delay. The leader's share with reports every 5 minutes | 0.954 | Over 0.97 |

The first CUSUM restarted at the odds of the last refresh, and its false alarms made a thin store drop a good match level. It now restarts at the hazard.

**Tuning failed.** Replays with one change each, on 28 cases:

| Change | Calm chains | Changing | Busy with niches | Small | Alone |
|---|---|---|---|---|---|
| The bonus's square counts 0.4, not 1 | 1.00 | 1.01 | 1.05 | 0.98 | 0.92 |
| 1.4 times the view's spread | 1.01 | 0.98 | 0.94 | 1.02 | 1 |
| `misfit_probability` 0.03 | 0.98 | 1.00 | 0.97 | 1.00 | 0.99 |
| `drift_horizon_scale` 0.15 | 0.99 | 0.99 | 0.97 | 1.00 | 0.98 |
| The four together, at 0.5, 1.3, 0.02 and 0.2 | 0.97 | 0.97 | 0.99 | 0.93 | 0.94 |
| A test's odds scaled by its divergence | 1.05 | 1.02 | 1.00 | | |
| Odds of a rise after the leader has changed | 1.00 | 1.01 | 0.96 | | |
| Eight times the hazard of a rise, which also changes the demand | 1.00 | 1.01 | 0.96 | 1.00 | 1.00 |

A random design over 17 parameters, with 540 replays, found no slope above three standard errors. The optimum is flat.
We nearly landed the four together. On seven other runs with 600 stores, stores alone then had 1.15 times the regret, and one small
chain had twice. The likely cause is a few busy stores that never find their best offer, which a replay of 150 stores rarely has. None is kept.

Stores alone have 1.02 ± 0.02 times the regret of 0.3.0's, over 47 closed-loop cases before any change. The known 1.14 came from nine replays.

## The chain's intervals

Coverage in `tests.learning.late_scenarios`, over 6 to 21 seeds.

| Scenario | Cause | Before | After |
|---|---|---|---|
| All rates fall; against the present rate, days 3 to 12 | **No row arrives for 4 to 10 days**, because 400 stores get survey slots of 12 days. No fit can help | 0.63 | Not changed |
| The same, against the rate at the newest row | The walks follow a jump only once it is likelier than not. Intervals now have the mixture's quantiles | 0.89 | 0.93 to 0.98 |
| Nightly imports, no window set | Only a rate of 0 explained the first zeros. Curves beyond the window now can, and can come in batches | 0.84 | 1.00 |
| Weekly imports, no window set | The same. The intervals stay very wide | 0.38 | 0.99 |

- After a first nightly import, 8 of 96 launches showed over twice the true rate, four of them 100%. The interval had the truth in all.
  Such rates now count as no evidence, and about 2 of 96 show up to 2.5 times the truth.
- Spent customers lowered rates by up to 17% in the simulator, and no row can show that. Intervals now include `SELECTION_POWER`.

| Failed | Why |
|---|---|
| Steep curves within the window, for a first import | Mean error after closed days rose from 0.14 to 0.18, and a last nightly rate was 0.17 |
| Symmetric steep curves beyond the window | Coverage with a fixed delay of 150 s fell to 0.82 |
| Reporting the delay fit's rate in place of the walks' | It removed one error of 1.33, but was 16% high under rotation |

The late scenarios are chaotic: any change of the prior redraws them, and a few runs in a hundred exceed a limit on the last
estimate. The curves for imports therefore apply only to windows under a week, where they are needed.

Open: on chain 7, whose segments drift apart, the segments' coverage falls to 0.79 after three weeks.

## Fifty unrelated stores (K231)

Over ten seeds, 1.27 times the regret alone. The shared decisions alone give 1.08, the noise in the view's means adds 0.11, and its
variances 0.04. Two rows per offer cannot separate the offers' variance from the stores', so the prior does.

| Fifty stores, before the store's changes | Unrelated | `launch-day` | `store-types` |
|---|---|---|---|
| Unchanged | 1.27 | 0.92 | 1.08 |
| Half of the view's contrasts | 1.18 | 0.97 | 1.08 |
| A spread larger by 0.15 | 1.31 | 1.01 | 1.16 |
| `SAVED_REGRET_SHARE` 0.1 | 1.25 | 0.92 | 1.03 |

None reaches 1.05. The runs come after a busy store has explored by itself, so they replace nothing. Runs in its first minutes would.

## Constants

We count the numbers named in `learning/constants.py` and `learning/store/parameters.py`: 111, before and now. Literals beside formulas,
match levels and pacing are not counted, and the chain's constants had no ablation. `experiments.store_learner.scenarios`, with 60 stores:

| Ablation | Result |
|---|---|
| `return_scale`, `rival_weight` and `straddle_scale` at 1; both sizes of the delays at 20 | No change beyond noise. They can go, once the client's tests of report timing have passed without them |
| `episode_rate` at 1 | The same, but the test of a reversed view failed |
| No `level_fall_hazard_per_day` | A nightly outage passed in 62% of the stores |
| No `change_penalty`, and `batch_scale` at 1 | Weekends passed in 60%, and a fall under nightly batches in 67% |
