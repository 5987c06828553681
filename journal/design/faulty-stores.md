# Faulty stores

## Problem

Whatever well-formed values they send, one store may raise the other stores' regret by at most 2%, and 1% of the stores
by at most 15%. The first design counted a row only where the public lottery had assigned it, and clipped residuals.

`python -m benchmarks.faulty_stores` searches over the fields of a `Fault`. The faulty stores know the true rates, see
every view and upload every 10 minutes. A figure below is the honest stores' regret with the fault over that without it,
on the same seeds, with its standard error. Named faults were run with `measure_regret` of the same package.

| Name | `Fault` |
|---|---|
| heavy | `Fault("lowest-draw", "all", "inverted", "honest", "longest-run", "maximum")` |
| invented | `Fault("invented", "all", "inverted", "inverted", "longest-run")` |
| inverted, high, by-hour, by-store-and-offer | Follows the lottery and sends these `sums`; by-hour has `times="arrival"` |

The first design failed all eleven faults tried (launch-day, 120 of 12,000 stores, 2 seeds): heavy 54, invented 22,
inverted 5.2, and rows without a slot 1.8.

## Causes and changes

The changes were made together, so only those with figures were measured alone.

| Cause | Change |
|---|---|
| A long run without noise carries many times the information of an honest run at launch | A row loses weight outside its panel's range of run counts, lengths, costs and waits. Probes and survey never share a slot |
| Rows alone in an hour, or before the first honest row, set a path and the chain's age | Times are clipped to the panel's range, and the fit sees only trusted rows |
| Among thousands of slot IDs, some have a cluster of low faulty draws | A panel must have more members than there can be faulty stores, or pass a Chernoff bound |
| A smooth edge on the cumulative density admitted over twice the panel's draws | The panel ends where the marginal density falls below 5%. Heavy: 1.7 to 0.9, one seed |
| Clipped rows inflate the variances, which widens the clipping limit | A store's total misfit is bounded, and a cell beyond the limit is left out of the variances |
| One row with a cost of 1 nanoepsilon put its noise on a whole bin of delays | The range of costs has a lower end too |
| A few outliers at launch proved heavy tails, and every store explored | The null hypothesis includes the faulty stores' outliers. By-store-and-offer on the first 11 hours of similar-stores: 2.35 to 0.98 |

## Results of the second design

| Workload, faulty of all stores | Fault | Seeds | Regret ratio |
|---|---|---|---|
| launch-day, 120 of 12,000 | The search's two worst | 8 | 0.98 ± 0.03, 1.04 ± 0.03 |
| launch-day, 120 of 12,000 | heavy, inverted, high, by-store-and-offer | 6 | 1.03, 1.05, 1.01, 1.05, each ± 0.03 |
| launch-day, 1 of 12,000 | The search's two worst | 8 | 1.03 ± 0.03, 1.02 ± 0.03 |
| launch-day, 1 of 12,000 | high | 20 | 1.00 ± 0.02 |
| similar-stores, 120 of 12,000 | high, by-store-and-offer | 4 | 1.11 ± 0.05, 1.11 ± 0.04 |
| similar-stores, 120 of 12,000 | by-hour | 4 | **1.78 ± 0.29, a miss** |
| launch-day, 20 of 2,000, before the last change | The search's two worst | 6 | 1.04 ± 0.03, 1.04 ± 0.04 |
| launch-day, 20 of 2,000, delays of 30 minutes | Four that follow the lottery | 4 | 0.94 to 1.01 |
| store-types, 3 of 300 | Five | 4 | 0.95 to 1.02 |

Any change of the evidence changes the rest of a run, so pairing leaves a noise of about 8% per seed, and these runs
cannot resolve 2%. On fixed evidence, one store of 4,000 moves no rate by 1% (`tests/learning/test_faulty_stores.py`).

Honest rows keep 89% to 96% of their weight, 83% with delays of two days, and 75% on a keyless chain of 300 (measured
before the edge's threshold was lowered). On 12 honest chains, all changes but the last gave 0.92 of the earlier regret.
The last gave 1.08 on 12 chains, most with niches or heavy tails. Both are within about two standard errors of 1.

### What failed

- Scaling the structure's information by the bias that faulty stores could cause: 1.05 against 1.06. Removed.
- The faulty stores' outliers at full strength for the whole campaign hide real niches: 1.07 ± 0.04 on honest chains.
  The rate now falls as stores get more cells, because their misfit then shows.
- Applying that null to the chain's tail share and not to each offer's outliers: 2.15, no better than without it.

- The null at full strength for the tail share alone: by-hour fell to 1.19 ± 0.17, for 1.09 ± 0.07 on six honest chains
  with tails. We kept it.

## The third design: patterns need other stores

### Resolving the bound

The simulator's draws came from one stream, so the first changed row changed all later ones. The benchmark now hashes each
row's noise from its store and offer, reseeds the customers at every step, and samples 1,500 stores by traffic. Its earlier
sample was the last 400 stores, all in one time zone. One seed's noise on launch-day fell from 8% to 3%. It stays near 15% on
similar-stores and on chains with heavy tails, where discrete events dominate: a factor is found, or a slot's length changes.

The old search had also missed the worst faults. Gross ones lose their weight, and random draws of ten fields mostly fail the
lottery. The search now starts from uploads that follow the lottery, and has five sums that are honest in most rows. These
gave, for 120 of 12,000 stores on similar-stores (5 seeds, each about ± 0.12):

| Sums | Second design | What they imitated |
|---|---|---|
| `inverted-mildly` | 2.25, and 2.59 in one segment | A factor, which started a survey of 50,000 rows, and shocks |
| `store-types` | 2.07 | A factor, and a wider spread |
| `niche` | 1.71 | Seven niches, which every store tested |
| `unstocked` | 1.37 | A wider spread, and shocks |

Faulty stores send 2% to 3% of the rows, and not 1%, because they answer every slot in full.

### Changes

An honest cost is the regret of chains without faulty stores, over that without the change, on 7 to 16 tuning chains.

| Change | Gain, on similar-stores unless named | Honest cost |
|---|---|---|
| A store's probability of being honest, from all but its worst row | Without it `inverted-mildly` 1.66, with it 1.18 (both with the shrunk scores below) | 1.00 ± 0.04 |
| A factor must stay significant without its strongest 2.5% of the stores | With the above, `store-types` 2.07 to 1.36. One honest run had doubled its regret on a false factor | 1.005 ± 0.004 |
| A store's residuals in an epoch are shrunk together, and wait for a quorum | A run in which two stores proved a shock: 6.5 to 1.3 | 1.03 ± 0.03 with the two above |
| Only 1 + spread / 0.015 offers keep a niche that faulty stores could explain | `niche` 1.7 to 1.2, and 1.19 to 1.13 on launch-day | 1.02 ± 0.02 with all above |
| Honest rows share a slot's latest time with the faulty ones | A run in which six stores filled half of the last epoch: 2.98 to 0.94 | 0.98 ± 0.04 with all above, on chains with niches |
| A small segment's level is clipped, and the most deviant ones do not set the segments' variance | Chain 34, `maximum` in the smallest segments: 1.33 to 0.88. Chain 45, `inverted-mildly`: 1.73 to 1.21, one seed | 1.01 ± 0.02 |
| Every chain assumes one faulty store, and a panel of two takes the lower range | The second part, for 1 of 60 on launch-day: 1.05 ± 0.02 to 1.01 ± 0.01 | 1.00 on that chain |
| Cohorts have one store from the start, and rows without a slot end when the lottery begins | These rows had skipped the lottery | Not measured |

The first five rows together cost 1.017 ± 0.016 on 16 chains with 3 seeds, without the latest time. They add about 40% to the
estimator's time on 400,000 rows.

### What failed

- **Faulty outliers at 1.2% in every offer's null.** `niche` fell to 1.18, but honest chains lost 19%, and chain 16 had 2.4
  times its regret. A real niche of 2% of the stores cannot be told from faulty stores in 500 cells.
- **Applying that null only where faulty stores show.** They lose 1.4% to 1.9% of the weight under attack, and honest chains
  with tails lose 2% to 3%.
- **Shrinking each store's scores in the fit of the spreads.** `store-types` fell from 1.27 to 1.09, but honest chains lost
  10%, with a fixed limit and with one at the 96th percentile. Where the core is narrow, the spread stands in for the tails.
- **Shrinking a store's largest residual too.** It delayed jumps: 1.23 on chain 21.
- **Prior odds of 15% for a faulty store.** No clear gain, and honest chains lost 8% ± 4%.
- **Ranking segments by their information.** A segment of faulty stores that report only redemptions has much of it. The
  shares now come from the exposure.

### Later changes

- One row at twice the mean proved a fourfold jump, because its store's other rows had lowered its level. Rows are now
  clipped at that level: `inverted-mildly` 1.32 to 1.19 ± 0.05, for an honest cost of 1.01 ± 0.06.
- The number of admitted niches is 1 + spread / 0.025. Chain 8 has three small niches and a narrow spread, and without the
  limit it had 0.70 ± 0.15 of the regret. Admitting two there, with unlimited probes for niches, gave `niche` 1.47 ± 0.04 on
  similar-stores and 1.14 ± 0.01 on launch-day. The probes now follow the limit, and one niche is admitted.

### Results

`python -m benchmarks.faulty_stores --finalists 2`, on seeds that the search did not use. `niche` at `06dd073` was run
directly on the same seeds, because one seed per generation is too noisy to keep the worst fault every time.

| Workload | Commit | Fault | One store | 1% of the stores |
|---|---|---|---|---|
| launch-day, 12,000 | `06dd073` | The search's two, both `niche` in the smallest segment | 0.999 ± 0.005, 1.007 ± 0.010 | 1.08 ± 0.01, 1.02 ± 0.01 |
| launch-day, 12,000 | `06dd073` | `niche` | | 1.10 ± 0.01 |
| similar-stores, 12,000 | `06dd073` | The search's two, both `store-types` with triple runs | 1.019 ± 0.008, 1.017 ± 0.009 | **1.32 ± 0.05, 1.27 ± 0.04** |
| similar-stores, 12,000 | `06dd073` | `niche` | | **1.18 ± 0.03** |
| drift, 2,000, 14 days | `1e12641` | The search's two, both `niche` | 1.00 ± 0.02 | 1.04 ± 0.01 |
| launch-day, 60, 56 seeds | `1e12641` | The search's two | 0.999 ± 0.012, 1.020 ± 0.013 | |
| Random chains 2 to 15 with 2,000 stores | Before the probes for niches | The search's two | 0.96 ± 0.04 | 0.97 ± 0.03, 0.95 ± 0.05 |

## Exceptions that many stores claim

Rows had no weight if `time correct` had moved them before their slots, or if a pilot's rows were resent after the rollout.
Both exceptions now hold if more stores claim them than can be faulty (`find_time_claims`), which needs no new state.

Accepting any slot with twice as many members as can be faulty failed. Phases split a panel over two slots, and faulty stores
that had not yet connected could join the pilot's slot. For a pilot from before 0.3.0 nothing records who was connected.

## Niches, again

A store's floor of the mean outlier probability on every offer was added for K321 without this benchmark. With it, `niche` cost
1.41 ± 0.04 on launch-day. Replays of recorded views to 200 or 400 stores, each with a noise of up to 10%, relative to that floor:

| Published | Chain 7012 | 16 | 3 | 10 | False niches in 2% of the stores, launch-day |
|---|---|---|---|---|---|
| The limit, and the floor | 1 | 1 | 1 | 1 | 1.58 |
| The limit alone | 1.72 | 0.89 | 1.14 | 0.99 | 1.20 |
| No limit | 1.45 | 0.85 | 1.15 | 0.99 | 1.26 |
| No limit, at most 0.001 | 1.92 | 0.96 | 1.28 | 0.96 | 1.16 |
| No limit, at most 0.003, and a floor of 0.0002 | 1.36 | 0.83 | 1.11 | 0.95 | 1.25 |
| **The limit, ended by a niche that is too large to be faulty, which also brings the floor** | 0.96 | 1.02 | 1.09 | | 1.23 |

A test's cost grows only with the logarithm of the probability, so smaller probabilities buy little. The threshold for "too large",
odds of 5%, was chosen on chain 7012, whose largest niche fills 5% of the rows. In closed loop `niche` now costs 1.10 ± 0.02 on
launch-day and 1.13 ± 0.11 on similar-stores, over six seeds. One seed there had 1.81.
A search at commit 1f33943, of two generations, found no worse fault on launch-day: 1.12 ± 0.02, and 1.00 ± 0.01 for one store.

## Panels found by a search

An independent tester (a model) searched the slot IDs for a slot in which only faulty stores have low draws. The Chernoff bound's
threshold was 13, the logarithm of a month's IDs. It ignored the campaign's age and the 11 kinds of slot that anchors and match levels make.
`invented` tries only recent IDs of one kind, so the benchmark had missed it.

Twenty of 2,000 stores found 2 panels of match levels in 14 days and 10 in 60, with 1 to 6 members. Such a panel set its level's lifts to
25 or 0, and cut the survey to a quarter in a chain without levels. Panels of the other kinds moved no rate by over 2%, because of the bound on misfit, but cut the survey too.

The threshold now follows the number of IDs with the slot's length: 24 for 16 s, and 13 for 12 days. A search should succeed about once in 50 years.
A full panel of a large chain needs 4 to 7 rows instead of 4. The effect on honest regret was not measured.

**That choice brought K321 back.** The replays used rows of an earlier demand. Under today's, chain 7012's largest niche fills under 3% of
the rows, so the limit stays. In closed loop, with one run each on chain 7012, where stores alone lose 2.9%:

| Published | Value lost on chain 7012 | `niche` on launch-day |
|---|---|---|
| The present rule | 6.9% | 1.12 ± 0.02 |
| With the floor after any niche | 2.9% | 1.41 ± 0.04, with the earlier store learner |
| No limit (`SPREAD_PER_NICHE = 1e-7`), and no such floor | 2.1% | 1.17 ± 0.04, 4 seeds |

The last row looks best, but probably misses the bound of 1.15, and it has not been measured on similar-stores.

The limit has since been removed: see [niches-and-wrong-estimates.md](niches-and-wrong-estimates.md).

## What remains

- The miss on similar-stores. The known remedies cost honest chains 10% to 19%.
- Chains of 12,000 stores and several weeks had no search. Single seeds of chain 45 gave up to 1.46, for `niche` in the
  smallest segments, where one seed's noise is about 15%.
- On workloads with match levels, the benchmark's `honest` waits are shorter than a level panel's, so those rows get no weight. No search has covered the lifts.
- The search covers only the values of `FAULT_CHOICES`, so it proves no bound.
- Before the first row with a slot, rows without one are limited only in their number. On fixed evidence from 4,000
  stores, one store moved a rate by under 1%, and 40 by up to 26%.

## Which panels count

The chain consists of the stores that have connected within seven days, so a pilot counts however many are enrolled.
A panel is judged by the chain at the time of its rows' arrival, so a later rollout does not lower its weight. It needs two
stores, or 4 to 7 in a large chain, and 5% of those that it asked. Rows that are resent after a rollout, or that
`time correct` has moved, keep their weight if over 1% of the stores have such rows.
