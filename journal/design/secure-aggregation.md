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
pooling reached, or waiting three times as long for a cohort, changed nothing. We blamed the few stores per row, which
the next section shows to be wrong.

We rejected letting a store send an unmasked increment when the view asks for cohorts of one. It would save a dose, but the
coordinator would then select the mode.

## Why no grouping beats local privacy

The goal was to match local privacy at ε = 1 and to beat it at ε = 0.25. No design did. Geometric mean of regret per store
over seeds 0 to 3, at 12,000 stores. The last column has a standard error of 0.03 to 0.05, and up to 0.08 in the two worst rows.

    python -m experiments.cohort_variants --seeds 0 1 2 3 --variants sample=12,epsilon=0.25,privacy=distributed,span=1

| ε = 0.25 | Variant | launch-day | week | rotation | thin-traffic | similar-stores | store-types | drift | Over local |
|---|---|---|---|---|---|---|---|---|---|
| Local privacy | | 92 | 146 | 471 | 44 | 24 | 151 | 231 | 1 |
| Before: pool, except in one segment in four | | 92 | 173 | 532 | 44 | 47 | 174 | 248 | 1.18 |
| **Pool at launch, then one store each** | default | 93 | 154 | 483 | 46 | 23 | 169 | 257 | 1.04 |
| Never pool | `pooling.MAX_POOLED_SETTLED_SHARE=0` | 102 | 165 | 483 | 50 | 22 | 167 | 244 | 1.07 |
| Launch cohorts span the segments | `span=1` | 87 | 163 | 480 | 48 | 28 | 162 | 238 | 1.06 |
| Launch demand concentrated in few segments per offer | `concentrate=2` | 104 | 157 | 477 | 45 | 19 | 163 | 245 | 1.02 |
| Always pool, concentrated | the same, with `pooling.MAX_POOLED_SETTLED_SHARE=1` | 89 | 155 | 516 | 43 | 60 | 201 | 257 | 1.22 |
| Bound: pooled rows have no noise | `noiseless=1` | 87 | 171 | 481 | 43 | 20 | 159 | 241 | 1.00 |
| Bound: every row has one noise draw | `draws=1` | 87 | 152 | 476 | 51 | 23 | 142 | 234 | 1.01 |

At ε = 1 the default is 1.06 times local privacy (1.03 without `similar-stores`), and never pooling is 1.05.

**The noise in pooled rows is not the limit.** Removing all of it at launch only matches local privacy, which bounds spanning,
concentration and grouping by plan. Spanning would change the totals, the views and the audits, and concentration gains less
than the standard error, so neither is in the product.

**The limit is the spread between stores.** Under local privacy, the rows bought for the means also measure the spread, the
factors and the outliers. Pooled rows do not, so these needs cost separate rows of single stores, with two draws each. Longer
runs make up for the noise but arrive later, while the stores explore with the wrong spread. In the first two hours (seeds 0
to 9, an earlier prototype), always pooling gains 9% on `launch-day`, where the prior's spread happens to be right, and has 2.6 times the regret of
local privacy on `similar-stores`.

Two faults of the earlier rule came up in traces. One change removed both, so the fall from 1.18 to 1.04 is their joint gain:

- Pooled rows entered the moments of the spread, where an error of the fit in a row of m stores counts m times. With noiseless
  pooled rows, `similar-stores` reached a store-offer variance of 0.43 against a true 0.0016. A test in
  `tests/learning/test_cohorts.py` gave a total variance of 1.23 against a true 0.08.
- The segment with single stores changed 16 times per budget, so long plans that had started for the spread could end in a
  pooled cohort. A chain with fewer than four segments had no such segment on some turns.

The following came from an earlier prototype with a fixed pooled count. Only the first row's design is in
`experiments/cohort_variants.py`, as `single_segments`.

| Tried | Result, as a ratio to local privacy |
|---|---|
| Single stores in 2 or 4 fixed segments of 8, the others pooled | First two hours at ε = 0.25: 1.07 on `launch-day`, and 2.3 or 1.9 on `similar-stores`. With all 8: 1.04 and 1.4 |
| Return to pooling once the spread, factors and survey are settled | First week of `drift` and `rotation` (3 seeds): 1.06 to 1.13 at ε = 0.25, against 1.02 for never pooling; 1.01 at ε = 1 |
| The same with two increments of half the cost | 1.02 at ε = 1. Local privacy at ε = 4, with three increments of a higher cost, gains only 1.5% there, so budget is not the limit |
| Runs of 0.4 times the length in pooled segments | In two traces, they spent the budget sooner; the pace fell and the single segments' plans grew to 16 runs |
| Sampling the offers of each cohort so that every row is large | 1.12 on `drift` and `rotation`. At launch it covered 8 offers per cohort deadline, and delayed the first ranking |
| Runs of 0.7, 1.4 or 2 times the length for single stores | No change beyond the standard error |

The stores' own noise is 0.5% of a single row's variance, and the counts' share of the cost is the same in both modes, so we
tried neither.

One design is left, and is not built or measured. A store could send a 1-Lipschitz function of its sums, such as the absolute
difference between two offers' scaled sums, in place of the sums. Pooled over many stores, it would measure the spread almost
without noise. It needs a second kind of increment, cohorts and totals by kind, and a new sensitivity argument.

## Second attempt, at ε = 0.1 with the new learner

The scripts that the sections above name were deleted with the learner that they patched. They are in commit ce64bd3.

The target was 0.8 times the regret of local privacy. There was room: on three workloads, local privacy had 1.9 times the
regret at ε = 0.1 that it has at ε = 1. A single row's noise variance is 226, so a run needs about 60 redemptions, while a
store's own 1% of the noise is what local privacy adds at ε = 1.

The demand now has short probes and a survey, so the earlier failure could be avoided: pool only the probes, and keep the
survey's rows single. The planner solves for the members per row that its run length assumes, and stops pooling below 2.5.
A cohort's deadline is a share of the campaign's age.

Geometric mean over local privacy on `launch-day`, `store-types`, `thin-traffic` and the chains 3, 4, 9, 15, 16, 25, 27, 31
and 45. One run each, with private decisions at a sample of 300 stores, on the learner of commit 43bf6af.

| Cohorts | Deadline | Over local |
|---|---|---|
| **One store each** | | 0.94 ± 0.05 |
| Probes pooled by segment | 0.6 of the age, at most 12 h | 0.96 ± 0.06 |
| The same, on five of the workloads, where one store each has 0.99 | 0.3 of the age, at most 3 h | 1.05 ± 0.02 |
| Bound: one cohort for all segments | 0.3 of the age, at most 3 h | 0.90 ± 0.07 |
| The same | 0.6 of the age, at most 12 h | 0.99 ± 0.06 |

**Missed.** No row differs from 1 by two standard errors in the right direction. The 0.90 rests on chain 45, where that run
alone halved the regret. The figures come from a prototype inside the planner. `python -m experiments.pooled_probes` is
the same design around the planner, and differs in that the planner does not know the deadline.

- Rows stay small. On `launch-day` they had 2 to 8 members, because a round's runs are divided among 60 offers and 8 segments,
  and each row pays two draws. Breaking even needs two members, and waiting for more delays the evidence.
- Pooling does speed up the first ranking: after ten minutes the best offers' error was 0.20, against 0.93 with local
  privacy. With every row pooled, the stores then lost 2.5 times as much in the next three hours, at a smaller error of the
  means. The probability of outliers stayed at 0.003 there, against 0.0005, which is our guess at the cause.
- Cohorts that span segments would change the totals, the views' checksums and the audits, for a gain that we could not resolve.

Cohorts therefore have one member. Such a row keeps its store and slot, so the lottery check of `estimation/trust.py` applies
to it. Pooled rows, which skip that check, arise only before a segment's first estimate and in the release's data.

## The protocol in full

1. The store adds 1% of the noise variance, and a mask modulo 2³², which is SHAKE-256 of a fresh 256-bit seed. The
   *envelope* seals the seed to the aggregator with HPKE (X25519, HKDF-SHA256, AES-128-GCM), bound to the *terms*: store
   ID, sequence number, offers and costs.
2. It uploads as in protocol.md. The coordinator logs the increment, holds the request for up to 4 s, and
   then answers `pending` (status 202). The store repeats the upload until it is acknowledged.
3. The leader closes cohorts through the log, as a numbered *batch*. A cohort has one segment, and costs within a factor
   of 2.
4. The leader sums each cohort by offer, adds the noise of its lowest costs, which SHAKE-256 derives from `memo_key` and the
   members' digests, and encrypts the sums as the *memo* (AES-GCM,
   bound to the batch number and the previous memo). It sends terms, envelopes and memo to `POST /v2/cohorts`.
5. The aggregator sums the masks, adds its own noise, and commits the reply with the memo, so that every request for that
   number gets the same bytes. If an envelope does not open or its seed was used, it stores nothing and names those members.
6. The leader subtracts and logs the result, which acknowledges the members. A used member is acknowledged without being
   added again, and one that does not open is refused.

Batches are merged in order, each once. If a cohort is due and none has been merged for 15 s, a follower takes these steps too,
for ten minutes or until the leader is faster. After a restore, the coordinator reads those that its backup lacked from
`POST /v2/cohorts/range`, and recovers the same noised sums from their memos. A resend is then only charged
if the replay has added it, and refused as `conflict` otherwise.

After every 400,000 offer entries, a memo is a *checkpoint*: it also holds the totals so far. The aggregator deletes the
batches before the last checkpoint but one, and refuses each store's sequence numbers up to the highest deleted one. An
older backup gets exact totals from that checkpoint, and evidence rows from the later batches. The aggregator also keeps
each store's deleted sequence numbers, which tell the coordinator which resends the checkpoint includes.

One outcome changes one count and one sum of one cohort by at most 1. The guarantee is computational.

| Adversary, with any stores | Sees | Why the cost is at most the increment's |
|---|---|---|
| Coordinator | Masked values, and noised sums of masks | Masked values are pseudorandom. A seed enters one sum, with the aggregator's noise, and changed terms do not open |
| Aggregator | Seeds, terms, encrypted memos, and views | It sees no masked value. Everything that it can read derives from sums with the coordinator's noise, which is pseudorandom, and the same in every batch and epoch |

Anyone can seal an envelope under any store ID, which is no stronger than a colluding store. Each server sees the other's
response time. The aggregator therefore takes its noise from blocks of 20,480 draws made in advance,
and the coordinator's takes the same operations for every value. It is within 2⁻¹²⁰ of the exact distribution.

- While the aggregator is down, masked increments wait and their stores seal no others. Decisions go on.
  `fedbandit status` and `fedbandit_pending_age_seconds` show it, or after a restore `fedbandit_replaying_batches`.
- A sum that honest noise reaches with a probability below 1e-12 is *out of range*. Its cohort's members are
  refused as `malformed`, their budget stays spent, and `fedbandit status` counts the cohort.
- The aggregator can corrupt or withhold results, so P1 assumes that it follows the protocol. Privacy does not.
  Only an increment that a coordinator before 0.3 has put into a batch can get a second draw of the coordinator's noise after a restore.
- Neither server pads its running time, and ε does not cover the wait for a new block of draws. The
  audit detects nothing from it at 1,024 draws.
- Rolling back the aggregator's record of used seeds would give the coordinator a second draw. The aggregator therefore has
  no backup, restore, forced start or key rotation. Replace a lost disk as in replication.md.
- If a majority of its disks is rolled back, the aggregator loses batches, and masked uploads stop until the chain
  replaces it. The pending increments are then refused. A restore of the coordinator refuses the
  resends of lost batches, and `fedbandit status` counts them. It can acknowledge one if 0.2 has deleted later increments
  of that store, or if it was granted before a restore by 0.1 or 0.2. Below a store's 15 highest ranges of deleted sequence numbers, it also refuses counted ones.
- The aggregator keeps the batches of 0.1, and all batches once over 50,000 pairs of segment and offer have masked totals.
- `memo_key` in the coordinator's `replica.toml` is in no backup. Keep a copy of the deployment directory: without it, the chain
  must replace the aggregator.
- One batch is in flight, with at most 2,000 increments and 20,000 offer entries. A replica holds at most 6,000 requests,
  and answers further ones with `pending` at once.
