# When the view is wrong for a store

## Problem

A tight prior is the whole gain from federating, and also the way to be worse than a store alone. With the first
learner, at 12,000 stores on seed 0 (regret per store, federated against local-only): heavy-tails 1,109 against 438,
local-favourites 2,297 against 328, faulty-stores 934 against 352, unrelated-stores 524 against 374.

Figures are from `python -m experiments.compare_learners`.

## Errors that a store can see

The store weighs the view against a looser view and against no view, and squares the posterior probability of the
alternatives so that a prior of 2% causes no exploration. With the oracle prior, contrarian-stores fell from 869 to 295,
and the four stationary workloads did not move (58.70 without, 58.68 with).

Widening the prior of a single offer that contradicts the view gained nothing measurable by itself (295.8 to 295.1).
It stays because the centralized fit uses it to keep outliers out of the variance components.

## Errors that it cannot see

An offer that the view calls poor is never shown, so a heavy-tailed posterior alone finds nothing. The store must search.
Each offer gets a second index, from a wide Gamma prior and a horizon scaled by the probability of an outlier.

| Centralized, 3,000 stores | heavy-tails | local-favourites | week | store-types |
|---|---|---|---|---|
| Search only once outliers are detected | 312 | 376 | 91 | 103 |
| Always search, probability 0.002 | 291 | 248 | 297 | 185 |
| The same, at a seventh of the horizon and half the shape | 297 | 334 | 198 | 141 |

No setting is cheap enough to leave on: it doubles or triples regret where there are no outliers. So the chain decides.

| Test | Result |
|---|---|
| Likelihood ratio of rows, each offer's support capped at 2, threshold 10 | Never fired for federated: rows are concentrated on about eight offers |
| Uncapped, without the best-supported offer, threshold 2 | Chosen. At most 0 in 18 runs of the standard workloads; about 200 on faulty-stores; 0 to 25 on heavy-tails after 4 hours |
| Gaussian approximation of the counts, for centralized | Fired on week, which tripled its regret. Replaced by Poisson quadrature |
| Ignore stores that redeem everything | Missed faulty-stores (814 and 967), whose other outliers are on offers with few rows |
| Assume outliers if the spread is wide | Fired on store-types (143 to 202) |
| The same, if no factor explains the spread | Still fired on one seed of three (161 to 217) |
| The same, if the lower tail is not lognormal or the spread is very wide | Chosen. One store-types run still had 215, so the null now uses each offer's own spread; the test then stayed silent on that seed |
| 1% of centralized's stores always search | About 3% on the standard workloads by estimate, for little gain. Removed |

At 12,000 stores federated then had 280 on heavy-tails and 311 on faulty-stores (seeds 0 and 1), and 296 on
local-favourites (seeds 0 to 2). Unrelated-stores had 409, still 9% above local-only: its view has nothing to offer.

A survey of poor offers by shared decisions was not built. By our estimate it needs about 3,600 runs of 200 decisions,
which is 5 regret per store on every workload.

Two gaps remain. Local-favourites is caught through its zero rates, not through its favourites, so favourites without
any other anomaly go unnoticed. And a chain of 2,000 stores has too few rows for the test and is too large for the
hedge below: heavy-tails had 886 and local-favourites 2,531 there.

## Small chains

With 500 increments, the estimator took the spread between stores for one between offers. On unrelated-stores the true
error variance was 0.39 and the view claimed 0.12, net of pending variance. `prior_inflation` therefore floors the variance,
removes the pending part, raises the probabilities of a misfit and of an outlier, and drops the factors.

| 500 stores, seeds 0 and 1 | unrelated | many-segments | sudden-change | novelty | heavy-tails | week |
|---|---|---|---|---|---|---|
| local-only | 378 | 401 | 2,550 | 1,341 | 371 | 484 |
| No hedge (seed 0 only) | 699 | 496 | 1,735 | 2,939 | 843 | |
| Variance floor and misfit probability | 755 | 413 | 1,837 | 929 | 389 | 319 |
| And outlier probability 0.0005 | 643 | 386 | 1,177 | 989 | 318 | 365 |
| And no discount on a view jump | 485 | 386 | 1,321 | 995 | 305 | 368 |

An outlier probability of 0.002 took local-favourites from 356 to 283 and size-bias from 251 to 282 (local-only: 339
and 336). We chose 0.001, between the two, without a run of its own. The hedge has a price where stores are alike: the
demo's 240 stores went from about 0.5 to 0.78 times local-only.

At 50 stores the rows arrive after the stores have learned the same locally: price-ladder spent 2,500 shared decisions
per store, most of them on days 2 and 3. Scaling a mean's value by the share that stores have yet to learn took the
geometric mean of eight workloads from 817 to 778. Almost no sharing at all gave 710, and local-only 680.
With the hedge, 11 workloads at 50 stores and 3 seeds had a geometric mean of 636 against 638 for local-only, but
unrelated-stores was 15% above it and frequent-redemptions 7%. The 5% bound is missed there.
