# The client against the simulator

## Problem

Every regret figure comes from the simulator. The client runs the same posterior, index and sharing policy, but it takes
one checkout at a time, saves and restores its state, rounds the times in an increment, and gets only published models.

## Method

- `tests/simulation/test_engine.py` gives `StoreLearner` and the compiled kernel the same outcomes. Their regret is equal
  to 1e-9.
- `tests/conformance/real_chain.py` runs real `StoreClient`s, the real state machine and the real estimator as one
  learner of the virtual-time engine. `python -m benchmarks.conformance` compares it with `federated`.

## What differed

| Observation | Cause | Resolution |
|---|---|---|
| Without keys, real stores uploaded 0.63 ± 0.05 times as often | With fewer than five checkouts, the prior in the share of unspent keys made a simulated store look keyed, so it joined the large panel. Only the client waited for five checkouts | The wait belongs in `SharingPolicy`. With it: 1.15 ± 0.16 |
| With a median delay of 15 minutes, simulated lone stores had 132 and real ones 107.7 | The simulator reports redemptions at the start of a step, and its refreshes within the step count them as overdue. With steps a quarter as long: 112. At 0.06: 107.5 | Steps must be shorter than the delay. It does not matter for delays of days |
| A launch of 200 stores had 1.32 ± 0.14 times the simulator's regret, over five seeds | Chance. Exact times in increments and publishing every estimate changed nothing (10.3 and 9.8 against 10.0 after 300 s), and 30 fresh seeds gave 1.04 ± 0.05 | None. A small chain's regret depends on the luck of its first rows, and variants with the same seeds share that luck |

Lone stores agree: 36.3 against 36.3, over 16 seeds of 100 stores.

## Decisions in the client

- **No window is closed.** A decision is censored evidence from the start, so the scans, watermarks and held outcomes
  are gone. A redemption's state byte holds the bin of its delay, which makes the replay after a crash exact.
- **The leader's index is not evaluated at each checkout.** The earlier bound on an index's elasticity depended on its
  formula. The ranking now evaluates the index at a future count, and doubles that distance while the leader stays ahead.
  A decision and its outcome take 7.3 µs, against 22.8 µs for river.
- **Inactive offers are refreshed as a second group,** from a copy of the store vector, so they merge the same buckets.
  In one group with the others, ended offers would have informed the store's level under a prior that the view lacks.
- **Evidence is dated by elapsed time.** When the campaign time is corrected, the buckets move with it. Otherwise a clock
  that was years ahead would leave decisions in the future, with no exposure. The cost: after a power-off of over three
  days, evidence counts as younger than it is.
- **Publication.** Publishing only changed models, at most 60 a day and at least hourly, gave 1.02 ± 0.02 times the regret
  of publishing every estimate (12 random chains of up to 1,500 stores), with 17 to 31 models a day and at most 55 KB.
  That left most of the 250 KB a day unused, so the limits are now 100 a day and half an hour.

## Delays

A lone store with 60 offers and 1,500 checkouts a day, whose redemptions take 0.2 to 5 days, earns 87.0% of the optimum
in four weeks with a window of 5 days and 86.7% with one of 14. Thompson sampling that is told the distribution earns
81.6 ± 1.4% from a uniform prior, and 85.1 ± 1.2% from the true one (`python -m benchmarks.delayed_outcomes --seeds 24`).
