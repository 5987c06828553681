# Real stores against the simulator over weeks

## Problem

The learner is tuned in the simulator. Real clients had been compared with it for a day at most, with constant offers, and real
processes only in launches.

## Options

| Option | Verdict |
|---|---|
| Real clients in one process, in virtual time (`tests/conformance`) | Kept as a second opinion. It has no threads, disk, TLS, log or estimator process |
| The demo on an accelerated clock (`benchmarks.fleet_agreement`) | Chosen. A store's day takes about 0.5 core-seconds, so four cores run 100 stores at 3,000 times real time |

Acceleration distorts two things. Downloads are spaced to fit the cores, so the simulator gets the same interval. And a slot of 0.9 s
becomes 45 minutes, which the planner takes for closing hours, so the demo's stores take a step at least every ten campaign minutes.

The first attempt, 160 stores at 4,000 times, saturated the cores with refreshes. Views were 10 hours old, so no plan started:
4 uploads in two days. Read `max_lag_s` and the views' age before any ratio.

## Results

Real over simulated. The error is what the simulations' own spread implies for so few real runs. Every audit passed.

| Campaign | Real runs | Value lost | Uploads | Shared decisions |
|---|---|---|---|---|
| 100 stores, 20 offers, 21 days, a delay of 2 days | 1 | 0.84 ± 0.13 | 1.23 ± 0.15 | 1.11 ± 0.16 |
| The same with 12 offers and match levels | 1 | 0.93 ± 0.05 | 0.99 ± 0.25 | 0.88 ± 0.28 |
| 40 stores, 6 offers, 10 days, a delay of 6 hours | 3 | 0.83 ± 0.06 | 0.94 ± 0.09 | 0.82 ± 0.15 |
| That campaign with the demand in rounds, on real clients in one process | 6 | 0.97 ± 0.07 | 1.02 ± 0.07 | 0.94 ± 0.05 |
| The same without a coordinator, against `local-only` | 6 | 1.01 ± 0.03 | | |
| 80 stores, 20 offers, 21 days, a delay of 2 days, with the demand in rounds | 1 | 0.96 ± 0.06 | 1.57 ± 0.16 | 0.81 ± 0.14 |

No run shows that the simulator understates regret. The third row is a disagreement in the other direction. Most of it is one seed's last third, after
the rotation: 2.5 points against 5.1 ± 0.9. Its cause was not found. The demand has been replaced since, and the fourth row, with the same
seeds, has 2.21 against 2.21 there. The fifth row rules out the store's own learner.

**Open: in the last row, real stores made more and shorter increments.** The slow test shows the same direction, with 1.2 uploads per store
against 0.9. Real clients in one process do not, so the accelerated clock is the first suspect: a plan's size follows the store's
measured rate of checkouts. It has not been traced.

Chains this small gain little from sharing, so the comparison would miss an error that only shows with thousands of stores. The demo
restarts no store, and every customer is eligible for every offer.
