# The index and the decision path

## Problem

With a good view, nearly all remaining regret is a store finding the best of its top five to ten offers. The prototype's
bonus scale was its most sensitive parameter, and it used a different one for each workload and learner. The product
needs one index for a tight prior, for no prior, and for 600 to 100,000 checkouts a day.

All figures are regret per store from `python -m experiments.compare_learners`, on workload seeds 0 to 2.
`oracle-prior` is the store learner with a prior computed from the true rates. A few stores that lock onto a wrong offer
dominate the mean, so differences under 3% are noise even with common random numbers.

## Posterior

The prototype used a Gamma prior and a heuristic for the store level. We fit a Gaussian posterior on the log rates,
with the level as one factor among up to five, and hand the decision path a Beta distribution with the same moments.
The first version, untuned, at 12,000 stores on seed 0:

| Workload | Prototype oracle-prior | Ours | Prototype local-only | Ours |
|---|---|---|---|---|
| launch-day | 44 | 43 | 422 | 326 |
| week | 105 | 100 | 689 | 637 |
| thin-traffic | 41 | 38 | 218 | 188 |
| drift | 285 | 272 | 1,408 | 1,366 |

## Shape of the bonus

The z-score is `a × sqrt(((1 + h H / n)^p − 1) / 8p)`, and the index is `mean × (1 + b + skew × b²)` for a relative bonus b.
Geometric means over launch-day, week, thin-traffic and one more workload (similar-stores; drift for local-only):

| a | h | p | skew | oracle-prior | local-only |
|---|---|---|---|---|---|
| 2.7 | 0.6 | 1/8 | 0.45 | 51.9 | 431 |
| 2.45 | 0.6 | 1/8 | 0.45 | 51.2 | 482 |
| 2.4 | 0.6 | 1/8 | 0.8 | 51.9 | 425 |
| 2.1 | 0.6 | 1/8 | 1.3 | 50.9 | |
| 2.1 | 1.5 | 0.2 | 0.45 | 52.2 | 435 |
| 3.1 | 0.6 | 0.03 | 0.45 | 52.3 | 440 |
| 2.8 | 0.6 | 0.03 | 0.8 | 51.6 | 413 |

- The first guess (a = 3.6, h = 0.3) over-explored: 58.7 against 51.0 at a = 2.8, and 163 against 127 on week.
- Near the optimum the shape hardly matters with a tight prior. We expected a closer fit to the Gittins index to gain
  5 to 10%; none of about 20 settings gained more than noise, so we did not build a knowledge-gradient index.
- The skew term is what lets one setting serve both priors. Without it local-only rose from 766 to 1,240 (week,
  thin-traffic, drift, sudden-change), because a wide lognormal prior has a long right tail.
- We chose p = 1/32, which is a logarithm in effect. A power lets floats, arrays and numba share one function.
- In the product's form of the formula, `federated` on launch-day had 78.2, 77.3 and 85.2 at a `bonus_scale` of 0.83, 0.93
  and 1.02, and local-only on similar-stores 561, 595 and 644 at 0.86, 0.89 and 0.93. The default is 0.89.

A default prior that knows nothing about value failed on price-ladder, where valuable offers are redeemed rarely:
local-only had 3,234. One factor for the slope of log rate in log value brought that to 690.

## Three-day outcome delay

Scaling the bonus by 0.75 to 1.3, or the horizon by a third, moved centralized by under 0.3% and local-only by under 5%
(week and thin-traffic). The first three days are blind for every learner, and they are nearly all of the regret
(22,200 for centralized and 22,700 for local-only on week). Counting pending decisions in n is all that we kept.

## Time per decision

CPython 3.11, 60 offers, selection plus decision plus outcome, on a loaded machine:

| Version | Settled | While offers are tied |
|---|---|---|
| Recompute the offer's index on each decision and each outcome | 3.6 to 3.9 µs | 6 to 9 µs |
| Recompute the leader's only when it could have reached the runner-up | 1.1 to 1.3 µs | 5 to 6 µs |

One update lowers an index by less than 3 / n of itself, so the second version makes exactly the same decisions.
A full refresh takes about 0.5 ms.
