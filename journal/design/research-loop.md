# The regret benchmark as a research loop

## Problem

Two learners were tuned on immediate outcomes at busy stores, and both lost on other workloads. The standard studies had no
weekly rotation with thin traffic, no 4-day delay and no partial eligibility. Comparing a variant meant a private harness, a
patch, and simulating the baselines again. Single workloads took over 20 minutes.

## Design

| Choice | Why | Rejected |
|---|---|---|
| A run imports a copy of the source, named by its hash or commit | Editing the tree during a sweep cannot change it, and any release runs on today's workloads | A fork server: numba hashes a kernel's source when it is first called, so an edit could poison its cache |
| One cached file per case, learner, options and source | Several checkouts share results, and nothing is stale | One records file keyed by names, which kept old results after a change |
| Baselines in `baselines.csv` | 0.3.0's `centralized` takes 200 to 750 s on a large chain | Simulating them on demand |
| `federated` and `local-only` decide privately in 1,000 stores, drawn by traffic | No upload depends on a private decision, so the weighted regret is unbiased. On 1,500 stores a sample of 500 is within 5% | Smaller chains: 1,500 stores hid faults that appeared at 12,000 |
| Steps of up to an hour | As in the late experiments that set the targets | |

The generated `retail-hard` equals the prototype's file array for array. 0.3.0 loses 13.9%, 16.3% and 24.2% on `retail`, `long`
and `hard` here, against 14.1%, 15.4% and 23.5% in the prototype's harness. K321's chain 7012 has 3.2 times the regret of
`local-only`. Its second chain was described only in words, so `four-types` is a reconstruction: it has 1.96 times, not 1.34.

## Where the time goes

`federated` on `119-days:1` with 0.3.0's learner, 358 s under the profiler on a busy machine:

| Part | Seconds |
|---|---|
| The stores' kernel, 87 µs per store and step, mostly its delay model | 187 |
| The estimator, of which `fit_availability` took 32 | 116 |
| The queue of redemptions | 23 |
| Shared decisions and downloads | 21 |
| The engine | 2 |

The queue kept one batch per step and sliced each of them in every step. It now merges batches of similar size, so a step touches
about a dozen. Five runs gave identical regret, and `local-only` on 50 stores of `retail-long` went from 3.8 s to 2.8 s. The two large
parts belong to the learner and were left to its redesign. The engine's best values now cover only the active offers. Its outcome
streams and rates still have a column for every offer of the campaign, which costs 24 bytes per store and offer, and little time.

## The held-out workloads

Percent of the value lost on `benchmarks.held_out_workloads --seed 1001 --stores 1000`, one run each, at commit f5bcf8f. Nobody tuned on them.

| Workload | Delay | 0.3.0 | `federated` | `local-only` |
|---|---|---|---|---|
| 02 | None | 13.7 | 14.9 | 23.3 |
| 04 | None | 11.4 | 11.2 | 18.9 |
| 05 | None | 5.0 | 5.1 | 7.7 |
| 07 | None | 24.0 | 21.1 | 25.1 |
| 10 | None | 11.2 | 11.4 | 15.2 |
| 08 | 6 hours | 15.7 | 13.3 | 24.1 |
| 12 | 1 day | 10.0 | 6.5 | 28.7 |
| 09 | 2.5 days | 10.9 | 7.2 | 15.4 |

The gains with late redemptions carry over, and so does their absence with immediate outcomes. 0.3.0's simulator ignores contexts, so
its figures on the other four are not comparable. On 11, `federated` lost 26.8%, against 45.5% without levels, 30.2% alone and 19.6% for `centralized`.
