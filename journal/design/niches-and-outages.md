# Niches, outages, and an automatic tuning that found little

## The problem

On chains 1000 to 1047 the learner had 0.74 of the release's regret, and three chains did worse than `local-only`, by up to 1.89.
The tuning had skipped the most expensive chains, those with 70,000 checkouts a day for 14 days.

## Where the regret is

Ratios are from runs that simulate private decisions for 300 to 2,500 stores, sampled by traffic.

**Replacing parts of the view with the truth,** on 20 workloads: the true variances give 0.94, with the true factors 0.91, the true
means 0.88, and all of them 0.79. Shared decisions are another 15% of the total. Together these explain the 1.56 to `centralized`,
which sees all private decisions for free.

**By the kind of a store's best offer,** as a mean share over chains 0 to 47:

| Ordinary | A niche | Shared decisions | Just rose | The last best just fell | Launch | Back in stock |
|---|---|---|---|---|---|---|
| 44% | 20% | 16% | 10% | 5% | 4% | 2% |

**The worst chains** have regional events that also cut the links. On chain 119 a quarter of the stores lost 29% of their value for
two days. The chain cannot see or tell an offline store, and a precise view kept the store from looking.

## Changes

| Change | Gain by itself |
|---|---|
| Once a view is 5 hours old, every offer gets the odds of a rise, once | Chain 119: 2,100 to 780; chain 107: 1,060 to 800. It costs 2% on launch-day and 13% on similar-stores |
| Probes of each offer until a niche is too unlikely to pay for more | 0.95 ± 0.04 on 22 workloads, 14 of them with niches |
| A poor offer's short runs count for outliers, and all niche checks are probes | 0.93 ± 0.04 more. Three outliers in 59 rows had been dropped as too noisy for the spread |
| The tail share follows from how much the offers' variances differ | 0.99 ± 0.02, and faulty stores no longer move it. The likelihood that it replaces fell to its floor in minutes, even with heavy tails |
| Longer first plans in a small chain | 0.96 ± 0.03 on six small, busy chains. The 400-store launch is 0.54 to 0.64 of `local-only` on four seeds, from 0.66 to 0.78 |
| An offer that was ever redeemed in a store is no permanent zero there | Not measured by itself. Offers back in stock were 28% of chain 10's regret |
| Ten times the value of monitoring | Six times gave 0.95 ± 0.05 on chains with jumps, and a lower worst case |
| A cold start refits the slow parts twice, not six times | 4.8 s to 2.1 s, before the checks on faulty stores were added |

All of them, with the checks on faulty stores of the same day, give 0.98 of the earlier learner on 46 workloads, 30 of them new.
So the mean hardly moved: the checks on faulty stores and the insurance against events cost about what the niches gained.
On the fresh chains 1048 to 1095 it is 1.03, the standard workloads are 1.06, and month six of `half-year` is clearly worse
(targets.md).

Faulty stores could start the probes for every offer, which raised their effect on similar-stores from 1.2 to 1.47. The probes now
follow the limit on niches, and such a chain admits one niche: 1.18. Admitting none gives 1.03, but other faults then still give 1.2.

In `centralized`, merged epochs hid the time of a jump, and the stores that had left the offer at different times looked like twice
the spread. It now keeps that boundary. This changed its regret by under 1%. The product's fit still merges such epochs.

## What failed

| Attempt | Result |
|---|---|
| A steeper z-score in the index, as Lai's boundary suggests | 1.00 and 1.01 |
| More store variance, a larger fall hazard, less pending variance | 0.99 to 1.00 |
| A fixed extra tail | 0.78 to 0.94 with heavy tails, 1.07 to 1.25 without: 1.00 in all |
| Odds of a rise when the served offers change | 0.99 to 1.00 |
| A hazard of a rise for as long as the view is stale | A high one tests again every few hours, and a low one comes a day late |
| Suspicion in proportion to a jump's excess variance and the whole loss | 1.02 and 1.10 |
| Sampling poor offers in proportion to the root of the traffic | No gain, and 250 of shared regret on a chain of 300 |
| The niche checks in the survey | 1.08 of having them in the probes: a thin store's survey takes days |
| Several runs in a small chain's very first plan | 1.02 |
| Niche probes for `centralized` | No gain |

## The automatic tuning

We perturbed 55 constants at once, in antithetic pairs, over 130 chains and the standard workloads, and regressed the log regret on
the signs (about 600 pairs). It predicted a gain of 8%, mostly from less exploration and less evidence. The check gave 0.99.

The logarithm of a mean over 400 sampled stores understates rare large losses, such as a busy store that never finds its best offer.
With 2,500 stores the gradient of the index's constants changed its sign, and the tuned `PRECISION_VALUE` was 4.5% worse than the
old one in two checks. We kept only changes that held on the larger samples.

## Not tried

A demand for each segment would save perhaps 3%, but the lottery's check compares an offer's frequency across the whole chain. Panels
weighted by traffic would find niches sooner, because niche stores are busy, but a faulty store reports its own traffic.
