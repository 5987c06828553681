# Noise mechanism

## Problem

The first design used the discrete Gaussian with zCDP, which pays off over many releases. But one customer changes one count
and one sum by at most 1, so the L1 and L2 sensitivities are equal, and the tuned demand spends a budget on one or two uploads.
The conversion to ε = 1, δ = 1e-6 left ρ = 0.024 and a variance of 21 on a sum of about 10 redemptions.

## Choice

The discrete Laplace mechanism with pure ε-DP. The guarantee is stronger, δ = 0, and the variance is 2.2. The counts' share of the
cost rose from 3% to 8%, because a Laplace variance grows with the inverse square of its cost.

`python -m experiments.gaussian_noise` prints every table here, and runs the simulator with either mechanism.

| Regret per store, 12,000 stores, ε = 1, seeds 0, 1 and 2 | Laplace | Gaussian | Change of the mean |
|---|---|---|---|
| `launch-day` | 44.0, 87.9, 79.7 | 50.3, 96.0, 87.0 | −9% |
| `similar-stores` | 86.7, 3.4, 10.5 | 89.4, 10.9, 15.0 | −13% |

The demand was tuned for Laplace noise by then, which favours it. An earlier run, in the middle of that tuning, gave −4% and −7%,
and the Gaussian won one seed of `similar-stores`.

## What it costs

Pure composition is linear, and zCDP's grows with the square root.

| Uploads per budget of ε = 1 | 1 | 2 | 4 | 8 | 9 | 16 |
|---|---|---|---|---|---|---|
| Variance of a sum's noise, Laplace | 2.2 | 9.3 | 38 | 151 | 191 | 605 |
| Gaussian | 21 | 42 | 85 | 169 | 191 | 339 |

| Periods, with one upload in each | 1 | 2 | 4 | 13 | 26 | 65 |
|---|---|---|---|---|---|---|
| Lifetime ε, Laplace at ε = 1 per period | 1 | 2 | 4 | 13 | 26 | 65 |
| Laplace at 0.333 per period, which has the Gaussian's variance | 0.33 | 0.67 | 1.3 | 4.3 | 8.7 | 22 |
| Gaussian at ε = 1 per period, δ = 1e-6 | 1 | 1.45 | 2.1 | 4.0 | 6.0 | 10 |

- The Gaussian has less noise from 9 uploads per budget.
- At the same ε per period, Laplace's lifetime ε is larger from the second period. At the same noise, it is larger from the
  twelfth (3.99 against 3.86), which is under a year of 28-day periods.
- An ε-DP release is also ε²/2-zCDP, so a chain could still quote a lower lifetime figure with δ > 0 after very many periods. The
  product reports only the sum, which needs no δ.

## Consequences

- **Tails.** Laplace noise exceeds 6 standard deviations once in 5,000 draws, and Gaussian noise once in 500 million. The
  estimator's validity test, the spoiled-cohort test and the cohort audit each had such a multiple. They now share one Chernoff
  bound, `compute_noise_bound`, at 1e-12. The tests compare it with exact convolutions. Likelihoods that assume Gaussian noise
  are affected too: the test for outlier offers raised false alarms on most standard workloads after the switch.
- **Underflow.** The variance is 0 in floating point above ε = 745, and the estimator divided by it for a faulty store that declared
  such a cost. It now has a floor of 1e-12.
- **Range.** At 1 nanoepsilon, 12% of the noise exceeds 32 bits. Values wrap around, which is post-processing. The smallest cost
  that an honest demand causes is above 30,000. The largest budget, ε = 1e6, is 1e15 and fits the limit of 2⁵³.
- **A store's share under secure aggregation** is still 1% of the variance. Multiplying the cost by 10 would have been simpler, but
  the discrete variance falls exponentially at large ε: it would leave ε = 10 after collusion. Solving for the variance leaves 5.3,
  against 13.2 with the Gaussian.
- **Cohorts** group costs within a factor of 2 instead of 4, which is the same factor in variance.
- **The audit** became sharp. The event that both values lie on one side has the ratio e^ε exactly, and a probability of 37%.
- **The fault checker** tests the mean magnitude of the noise instead of its variance, whose estimate has heavy tails.

## OpenDP

Read in the repository's `rust/src` and the docstring of the 0.17.0 wheel.

| Assumption | Source |
|---|---|
| The map is sensitivity / scale, in rationals and rounded up, under `MaxDivergence` | `measurements/noise/distribution/laplace/mod.rs` |
| Integers get the exact discrete Laplace, P(x) ∝ exp(−\|x\| / scale) | `sample_discrete_laplace` in `traits/samplers/cks20/mod.rs` |
| The wheel agrees | 10,000 draws at each scale from 0.1 to 1e9 had the expected variance, and `test_noise.py` tests the distribution |
