# The centralized learner and the engine

## Problem

The headline is a ratio to this learner, so a weak one fakes a gain. It must learn everything that `oracle-prior` is told.
Figures are regret per store from `python -m experiments.compare_learners`.

## Design

Pooled rates are biased, because each store shows the offers that do well there. The learner instead maximizes the
marginal likelihood of all stores' evidence, and gives each store the result as its prior. Drift is estimated
separately, from new outcomes against each store's own prediction, and is applied to the means and to all evidence.

| Change | Workload | Before | After |
|---|---|---|---|
| Four factors | store-types, 6,000 stores | 115 | 97 |
| The same, against `oracle-prior`, which has none | store-types, 6,000 stores | 148 | 97 |
| Probe only offers within 0.5 spreads of the best, not 1.5 | Four workloads | 92.9 | 91.0 |
| Publish the chain's drift, which shortens the horizon | drift, 6,000 stores | 244 | 238 |
| Jump tests on four window sizes, and probes on all offers after a large jump | sudden-change, 2,000 stores | 1,663 | 486 |

The 1,663 includes about 100 from a false outlier alarm that was fixed in the same step. `oracle-prior` has 397 there.

## What went wrong

- A fixed ridge on the loadings fitted a variance of 0.01 to noise, six times the true spread on similar-stores.
  Automatic relevance determination brought it to 0.0002 and kept the real factors.
- At launch, errors of the means looked like drift of 0.18 per day. Drift is now tracked only 30 minutes after an offer starts.
- After a jump, the stores' discounted evidence scattered less than it claimed, and the store variance collapsed to
  0.0001. Stores that have had an alarm no longer count towards it.
- Two redemptions where 0.01 were expected passed the jump test and made a poor offer the best for one step, in every
  store: similar-stores rose from about 2 to 109 on one seed. The estimate of a jump is now shrunk by two pseudo-counts.
- That shrinkage made real jumps slow to follow: sudden-change had 940 (3,000 stores). Probing every suspected jump gave
  326, but raised one seed of similar-stores from 3.4 to 29. Suspicion now starts after a first large jump: 509 and 3.4.

## Against the prototype

12,000 stores, seed 0, measured at `bonus_scale` 0.93 while the last changes above were made.

| Workload | Prototype oracle-prior | centralized | Ratio |
|---|---|---|---|
| launch-day | 44 | 38 | 0.87 |
| week | 105 | 89 | 0.85 |
| rotation | 688 | 608 | 0.88 |
| thin-traffic | 41 | 40 | 0.98 |
| similar-stores | 80 | 81 | 1.02 |
| store-types | 244 | 92 | 0.38 |
| drift | 285 | 248 | 0.87 |

## The engine

The client must not import numba, and the simulator must run the client's code. The refresh is therefore written in the
numpy subset that numba compiles, and the index in plain operators. Scalar loops would compile faster and run faster in
the simulator, but by our estimate would cost the client over 1 ms per refresh.

numba's cache ignores changes to callees in other files, so the kernel's cache key includes a hash of their source.

The refresh is nearly all of the run time. Rotation and drift at 12,000 stores took over 10 minutes on one core while
every store refreshed all offers at every step. Stores now refresh only the active offers, and skip a view that has
hardly changed.

Centralized on rotation is still the slowest standard run: 452 s on five threads of a loaded machine. It refits after
every new offer, and the refit is single-threaded.
