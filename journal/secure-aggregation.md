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
