# Faulty stores

## Problem

Whatever well-formed values they send, one store may raise the other stores' regret by at most 2%, and 1% of the stores
by at most 15%. The first design counted a row only where the public lottery had assigned it, and clipped residuals.

`python -m benchmarks.faulty_stores` searches over ten fields of a `Fault`. The faulty stores know the true rates, see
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

## Results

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

## What failed

- Scaling the structure's information by the bias that faulty stores could cause: 1.05 against 1.06. Removed.
- The faulty stores' outliers at full strength for the whole campaign hide real niches: 1.07 ± 0.04 on honest chains.
  The rate now falls as stores get more cells, because their misfit then shows.
- Applying that null to the chain's tail share and not to each offer's outliers: 2.15, no better than without it.

## What remains

- The miss: where stores are nearly identical, regret is small, and about 100 faulty rows lift the chain's tail share from
  0.001 to 0.09. The null at full strength for the tail share alone gave 1.19 ± 0.17, but 1.09 ± 0.07 on six honest
  chains with tails. We shipped it, because the bound ranks above regret; the table above predates it. A niche of under 1% of the stores looks the same as faulty stores.
- The search ran on launch-day only. Campaigns of weeks, faulty stores in one segment, and stores that send one outlier
  among honest rows were not tried.
- Pooled rows of secure aggregation are only clipped. While stores of the earlier release upload, rows without a slot
  are limited only in their number. Below 100 stores, no store is assumed to be faulty.
