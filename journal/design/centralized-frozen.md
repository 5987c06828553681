# A frozen `centralized`

## Problem

0.3.0's `centralized` ran the product's store learner and estimator, so each redesign moved the denominator of every ratio. It was
also weak: 1.44 times the regret of the best comparator on the standard seven and 5.9 times on `similar-stores`, and worse than
`federated` on some late workloads. Copying its dependencies would have frozen about 4,000 lines, weaknesses included.

## Design

It is written anew, and imports only array aliases from `learning`.

| Part | Method |
|---|---|
| A cell, which is one store's offer | A Gamma posterior under the store's factors, 0.3.0's index, and switches to a high or low state by likelihood ratios |
| Means, variances, factors and zeros | One step per refit on the stores' negative binomial likelihoods |
| Change over time | Banks of Kalman filters on the cells' innovations. A busy step starts with a small round, in place of a model of cycles |
| The odds of a switch | The recent hit rate of tests, by offer and segment. The chain orders tests for niches and rises |
| Probes | The knowledge gradient of each offer's mean, over the reports that will arrive within two median delays |
| Delays | Lynden-Bell's estimator, and a lognormal beyond the oldest decision |
| Match levels | Chain-wide lifts by offer and level, explored by optimistic draws |

## Results

Regret over each comparator, as geometric means with the worst case. These are tuning seeds, and some were used in development.

| Group | Runs | Value lost | Over 0.3.0's | Over the better of 0.1.0's and 0.3.0's |
|---|---|---|---|---|
| `standard` | 14 | 0.67% | 0.71 (0.97) | 1.02 (1.13) |
| `chains` | 24 | 3.1% | 0.88 (1.16), on 16 | 0.83 (1.20), with only 0.1.0's on 8 |
| `retail`; `long`; `hard` | 6 each | 4.5%; 4.5%; 7.6% | 0.47; 0.43; 0.65 | |
| `119-days`; `weekly` | 4 each | 4.8%; 4.5% | 0.44; 0.44 | |
| `late-chains` | 12 | 12.6% | 0.89 (1.49) | |
| `thin`; `eligibility` | 4 each | 1.1%; 1.3% | 1.03; 1.02 | |
| `small-chains`; `four-types` | 16; 6 | 1.8%; 0.17% | 0.70 (1.57); 0.44 (1.27) | |
| `launch` | 4 | 3.2% | 0.83 | |

On `similar-stores` with 600 stores it has 0.99 times the regret of 0.1.0's. On `retail-contexts` with 300 stores and two seeds it loses
1.5%, and about 5% with a 4-day delay. The pinned results were identical with kernels for AVX-512 and for Haswell.

With late reports it spends most of the first day's checkouts on probes, and then almost none. On `hard` seed 1, most of the gap to
0.3.0's arose within three days of each launch of offers. Which part causes how much of that gain was not measured.

## What failed

One run each. Changes in one row were made together.

| Fault | Change | Before | After |
|---|---|---|---|
| The chain's variance included the uncertainty of a mean over infinitely many segments, which no probe removes. 3% of all checkouts were probes | The variance of the actual segments' average | `thin-traffic` 51.7 | 41.5 |
| Loadings were fitted without the covariance's diagonal, and their variance ran to 760. Unstocked offers and errors of the prior looked like drift of 0.03 a day | The full gradient, a share of zeros, and the prior's error integrated out of each innovation | Chain 16: 261; chain 3: 236 | 165; 148 |
| The segments' variance fell to 0.0001 for a true 0.0064 | Its score uses the curvature that the store's level leaves | | Not measured alone |
| The search for niches grew with the logarithm of their plausibility, so alike stores paid for all of it | In proportion, and five constants changed | `similar-stores` 2.5 | 1.05 |
| No search for niches, and a minimal one for rises | Rejected | 12 chains of 600 stores: 1 | 1.23 ± 0.15, and 658 for 121 on chain 21 |
| An index bonus of 1.05 for 0.95 | Rejected; 0.88 is used | Standard workloads of 800 stores: 1 | 1.14 ± 0.03 |
| A probe horizon of 0.3 or 1.2 median delays for 0.6 | Rejected; 0.7 is used | Four late runs: 1 | 1.08 and 1.07 |

The batch size, the odds of a switch, the stores' drift and the time for self-learning moved regret by less than its noise.

## Open

Without a model of cycles, late reports make it chase weekends: 265 against 178 on `late-chains` seed 1. With 100 stores of four opposed
types it has 1.16 times the regret of `local-only`. Published ratios therefore divide by the best recorded comparator on each workload.
