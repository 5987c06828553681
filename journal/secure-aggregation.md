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

## What to try next

- Cohorts that span segments, for the chain-wide part of the demand.
- A store in distributed mode could release a local increment whenever the view asks for cohorts of one. That is public
  information and the stronger guarantee, and it has one dose, so the mode could no longer be worse than local.
