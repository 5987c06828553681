# Drift at the store

## Problem

The prototype kept raw local counts for ever, and under drift it was worse than a store alone (1,963 against 1,408).
A store must follow chain-wide change without exploring again, and must notice change that the view lacks.

Figures are regret per store from `python -m experiments.compare_learners`. Each row changes one thing.

## Carrying over the view's change

Keeping evidence as observed against expected follows drift, but it also follows every correction of the view's own
error, and at launch all changes are such corrections. We track how much of the evidence's variance is unreported
chain-wide drift, and move the evidence by the Kalman gain: that drift over the previous view's error variance.

| Change | Learner, workload | Without | With |
|---|---|---|---|
| Carry-over | federated, drift, 12,000 stores | 409 | 342 |
| Chain-wide drift shortens the horizon | oracle-prior, drift | 303 | 257 |
| The same | oracle-prior, sudden-change | 911 | 646 |
| Drift measured between half-day blocks | local-only, drift | 1,162 | 1,053 |
| CUSUM alarm | local-only, sudden-change | 3,279 | 3,094 |
| An alarm divides all offers' evidence by up to 4 | local-only, sudden-change, 500 stores | 2,493 | 2,220 |

We expected carry-over to make chain-wide drift irrelevant to the horizon. It does not: an offer that is explored today
may not be a contender tomorrow. The scale of that effect is flat for federated on drift: 357, 342 and 337 at
`drift_horizon_scale` 0.08, 0.25 and 1. Sudden-change prefers a small one, so it is 0.4.

The CUSUM test costs nothing on stationary workloads (58.67 without, 58.68 with). Local drift measurement costs up to
5% where there is no drift (contrarian-stores: 279 without, 295 with).

## What failed

| Idea | Result |
|---|---|
| Discount local evidence when the view jumps by 3 standard errors | A noisy view then erases precise evidence on the favourite. Removing it took unrelated-stores from 667 to 464 (500 stores), and even sudden-change from 768 to 640 (3,000 stores) |
| Reduce the view's drift when the store measures less | 527 without and 543 with, over eight workloads at 500 stores. Removed |
| Count large jumps in the drift measurement | One jump looked like 0.006 per day of drift for two weeks. Blocks now restart after a large alarm |

A unit test found that carry-over moved the rate but not its logarithm, so Newton's method saw no residual and undid it.
