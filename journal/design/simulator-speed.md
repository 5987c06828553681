# The simulator's CPU time

## Problem

The regret tables took 110 core-hours, and the 180-day study never finished. On `week` at 12,000 stores, 84% of
`federated` and `centralized` was the compiled store kernel: about 30 µs for a refresh of 60 offers. numba turned the
refresh's numpy expressions into hundreds of heap arrays, each with an atomic reference count and a loop of its own.

Times are CPU seconds of one process on seed 0. The machine had 15 to 160 runnable threads on 32 vCPUs, which moves a
figure by up to 50%, so only large differences mean anything.

## Options for the refresh

The client must run the same source in CPython, without numba and no slower.

| Option | Verdict |
|---|---|
| Scalar loops over offers | Fast in numba, but by our estimate over 1 ms per refresh in the client. Not built |
| numpy over all stores at once | Every temporary goes through memory, and stores refresh at different times. Estimated at 2 to 3x. Not built |
| A numba type for one row of offers that is an LLVM vector value | Chosen: `simulation/simd.py` |

With that type the source stays numpy, and nothing is allocated or looped over. Eight lines of `store_fit` changed,
because a row is no longer a view. The price is a subset of numpy, and a width that is fixed at compile time. Above 256
active offers the kernel is compiled for plain arrays, as before.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Vector rows, tables that hold only the active offers, and no reference counts in the kernel (measured together) | `local-only`, `week` | 104 | 32 |
| The same | Compile time | 45 | 11 |
| Inline every callee | One refresh, in cache and from memory | 3.2 and 6.0 µs | 2.5 and 4.3 µs |
| Record outcomes only for a learner that reads them; no executor for one thread | Their share of the profile, `local-only`, `week` | 1.8 | 0 |
| Refit in single precision, with a Cholesky factorization across stores, and a second pass only after a large step | `centralized`'s refits, `rotation` | 136 | 38 |
| Steps of 20 minutes for `federated`, as for the others, in place of 10 | Mean of two seeds each of `rotation`, `drift`, `thin-traffic` and `store-types` | 84 | 57 |

The first three change no decision: ten stores had the same regret as before, and 12,000 had 484.77 against 484.67, the
difference being rounding. Over the eight pairs of runs, the longer steps changed regret by a factor of 0.96 to 1.08, with a
geometric mean of 1.016 and a standard error of 0.016. If that is a bias, it is against `federated`.

| 12,000 stores, before and after | launch-day | week | rotation | thin-traffic | similar-stores | store-types | drift | Sum |
|---|---|---|---|---|---|---|---|---|
| `federated` | 40, 10 | 132, 26 | 315, 72 | 148, 38 | 83, 20 | 123, 26 | 276, 56 | 4.5x |
| `centralized` | 56, 13 | 147, 33 | 472, 123 | 117, 35 | 85, 20 | 109, 23 | 216, 50 | 4.0x |
| `local-only` | 33, 8 | 104, 22 | 233, 46 | 69, 13 | 61, 17 | 63, 16 | 138, 29 | 4.7x |

The first figures include the profiler, and the second were taken at a load of 160. `federated` also changed in between.

`half-year` uses steps of up to an hour for every learner. At 3,000 stores, `centralized` had 902 after 90 days, against
871 with steps of 20 minutes.

## What failed

- **Prefetching the next store's table.** A quarter of the kernel waits for memory, but the time per store and step stayed
  at 3.6 to 3.8 µs for `federated`, and fell by at most 12% for `local-only`.
- **Skipping the estimator when no row has arrived, for up to an hour.** It halved a run of 500 stores, and gained 0 to
  16% at 12,000, where some row arrives in nearly every step. Regret was higher in five of six small runs. The real
  coordinator runs at least once a minute, and each run is one more iteration of the fit, so the simulator already runs it
  too seldom.
- **Caching workloads between runs.** Not built: generating one takes about 1% of a run.
- **Single precision for the stores' tables.** Not built. The marginal likelihoods subtract sums of about 10⁶.

## What is left

The profile of the kernel is flat: some 7,000 vector instructions a refresh, and 11 kB of state that comes from memory.
Only fewer refreshes would gain much, and their schedule is the client's. The estimator and the planner are now a third
to a half of `federated`, and run on one thread.

## Campaigns with contexts and hundreds of offers

The refresh has since become numpy over many stores, at about 90 µs per store, offer and day. 12,000 stores with 600 offers and 91 days
would take 16 CPU-hours, and several GB of tables. No upload depends on a private decision, so the product now gives a learner only to a
weighted sample of the stores, as the benchmark did by a patch that still kept every store's tables.

| Change | Before | After |
|---|---|---|
| Tables only for the sample: changing the active offers | 7.3 s | Not among the profile's first 50 entries |
| The contexts' best values in a kernel, per set of offers or phase | 16 s | About 1 s |
| Estimates at 6% of the evidence's latency once that exceeds an hour, and only a new date in between | Every 30 to 60 minutes | Every 2 to 3 hours with a 4-day delay |

Applying the last rule from the start raised the simulated launch's loss from 2.6% to 3.2%, so it also scales with the newest offer's age. It changed
regret by 0.92 to 1.00 on four campaigns, but by 1.07 and 1.29 on two late random chains. So it applies only above 10,000 segments times offers.

On that campaign with a 4-day delay, `federated` took 24 CPU-minutes and `local-only` 5, with 109 stores and a sampling error of about 1% of the
loss. The estimator is now 62% of `federated`, a third of it the fit of cycles, and it runs on one thread. Worker processes for the
sample could save at most 30%, and were not built. `centralized` learns from every store, so it cannot be sampled: it takes about 2 s a step at
this size, which extrapolates to 3 hours. Threads would change the order of its sums, and so its pinned results.
