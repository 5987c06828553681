# Secure aggregation

## Noised once, through a restore

The plain design has the coordinator draw its dose when the aggregator's reply arrives, and log it. A restore from a
backup then loses both the cohort and the noise. The stores resend, and two things go wrong: the aggregator refuses their
seeds as used, so acknowledged data is lost; or it repeats the old reply, the coordinator draws again, and the aggregator
sees two noisy copies of one sum through the views.

| Option | Why not |
|---|---|
| Derive the coordinator's noise from a key and the cohort's ID | OpenDP's sampler cannot be seeded, and a home-made one is out |
| Rebuild the old cohort from the resends | One wiped store blocks it for ever, and the noise is still lost |
| Send the noised masked sum to the aggregator in clear | Reveals no more than the views do, but the aggregator should see no masked value |
| **Draw first, and let the aggregator store the noised masked sum encrypted** | Chosen |

With numbered batches that are merged in order, failover and restore become one case: ask for the next number and merge
whatever is stored under it. "Already used" then implies "already in the totals".

One race was found while writing it. If another aggregator replica stores batch n while this one opens the envelopes, the
members look used, and the coordinator would acknowledge them before merging n. The number is checked again after that
step.

## What identifies a used increment

A watermark per store would bound the state, but (store, sequence) is not unique after a restore plus a wiped store, and
clones upload out of order. Either case would acknowledge an increment that no cohort holds. The aggregator keeps a 16-byte
hash of every seed.

## Sender authentication

A key per store at the aggregator needs a second enrolment. It would only stop the coordinator from inventing increments,
and the guarantee already allows it any number of colluding stores. The terms are bound to the seed instead.

## Throughput

4,000 stores in one second, both parties on the same 12 cores of a busy machine. The estimator asks for cohorts of one store
at first, which is the worst case.

| Change | Exchanges per core-second | Median wait |
|---|---|---|
| First version: noise and pooling per cohort, ask again at the deadline | 190 | 16 s |
| Ask again after twice the delay so far (a busier moment) | 133 | 8.5 s |
| Also one sampler call per cost and one pooling call per batch | 283 | 4.2 s |

Local mode gave 698 in the same minutes. OpenDP costs 170 µs per call and 19 µs per value, and opening an envelope 75 µs.
An upload is held for up to 0.6 s, so that a cohort that fills at once costs no second request.

## Noise shares from the stores alone

`experiments/store_noise_shares.py` convolves the discrete Gaussian shares and computes the Renyi divergence exactly. Each
store adds 1/m of a dose that gives ε = 1, and a sum is released only with m stores.

| m | All m honest | Half honest | One honest |
|---|---|---|---|
| 4 | 1.00 | 1.45 | 2.11 |
| 16 | 1.00 | 1.45 | 4.54 |
| 64 | 1.02 | 1.49 | 10.07 |
| 128 | 1.44 | 2.10 | 15.31 |
| 256 | 5.33 | 7.75 | 23.66 |

Beyond 64 stores a share's standard deviation is under 0.6, and the sum is no longer close to one discrete Gaussian. Skellam
noise or a finer integer scale would remove that.

Its regret is at best that of one dose per sum with no minimum size. Geometric mean of regret per store over `launch-day`,
`week`, `similar-stores` and `store-types`, seeds 0 and 1, with private decisions at every third store:

| Local | Two servers, two doses | Stores alone, one dose (a lower bound) |
|---|---|---|
| 73.2 | 84.6 | 72.2 |

Trusting the other stores would remove the second dose, about 15%, and would still only match local mode. The limit is how few
stores share a sum, not who adds the noise.

## Cohorts under Laplace noise

With a variance of 2.2, noise is a fifth of a settled row's variance, so there is little left for pooling to remove. Regret
in the first 12 hours, over the whole run of `centralized`, on seeds 0 to 5 (0 to 3 in the first row):

| Cohorts | launch-day | similar-stores | store-types |
|---|---|---|---|
| Pool always, each offer in a preferred segment (the first design) | 1.14 | 5.26 | 1.04 |
| Pool always, except in one segment in four | 1.09 | 2.94 | 1.13 |
| One store each, always | 1.09 | 1.44 | 0.87 |
| **Pool at launch, then one store each** | 1.09 | 1.29 | 0.81 |
| Local privacy | 1.06 | 1.2 to 1.7 | 0.80 |
| Local privacy at ε = 3 in one increment, which has almost no noise (seeds 0 to 3) | 1.06 | 1.86 | 0.69 |

The preferred segment confounded an offer's mean with that segment's effect. The last row bounds what any pooling can gain at
ε = 1, so a geometric mean of 1.10 is out of reach while the noise-free learner is not below it.

At ε = 0.25 distributed privacy is worse than local (1.44 against 1.31 on launch-day). Sizing runs for 2.5 or 6 times the
pooling reached, or waiting three times as long for a cohort, changed nothing. Cohorts that span segments would pool eight
times as many stores; they need totals that are not by segment, and are not built.

We rejected letting a store send an unmasked increment when the view asks for cohorts of one. It would save a dose, but the
coordinator would then select the mode.
