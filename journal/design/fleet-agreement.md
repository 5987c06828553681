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

Chains this small gain little from sharing, so the comparison would miss an error that only shows with thousands of stores. The demo
restarts no store, and every customer is eligible for every offer.

## The extra uploads

In the last row, real stores made more and shorter increments. A log of the planner showed why. At 3,000 times, a step that takes 0.4 s lasts 20 minutes,
and 66% of the checkouts fell into such steps. The planner took the gap for closing hours, and counted its checkouts over no time: 650,000 an hour for a
true 70. Plans then had the least deadline, 30 s, and ended after 6 of 45 or 62 of 271 decisions. The checkouts now count over the step.

Real over simulated, with labels, 21 days and a delay of 2 days, on a loaded machine. Every audit passed.

| Campaign | Code | Value lost | Uploads | Shared decisions |
|---|---|---|---|---|
| 80 stores, seed 10 | Before | 1.06 ± 0.11 | 1.63 ± 0.26 | 0.88 ± 0.09 |
| 80 stores, seed 11 | Before | 0.88 ± 0.10 | 1.09 ± 0.09 | 0.80 ± 0.08 |
| 80 stores, seed 10 | After | 1.11 ± 0.11 | 1.08 ± 0.26 | 0.97 ± 0.09 |
| 80 stores, seed 11 | After | 0.93 ± 0.06 | 1.28 ± 0.17 | 0.91 ± 0.13 |
| 60 stores, 12 offers, match levels, seed 12 | After | 1.10 ± 0.02 | 1.54 ± 0.20 | 0.90 ± 0.11 |
| The last three | After | 1.04 ± 0.05 | 1.29 ± 0.12 | 0.93 ± 0.07 |

**The fix restores the increments' length, but two seeds do not show that it lowers their number.** Acceleration also stretches the estimator's 1.5 s to
75 minutes, so more of the launch's short increments are sealed before a view lengthens them. With that latency, the simulator makes 0.73 uploads per store
for 0.66, and the ratios become 1.17 for uploads and 0.98 for shared decisions. The rest is not resolved.
