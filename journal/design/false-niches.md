# A budget for niches that faulty stores could explain

## Problem

Removing the limit on niches fixed chain 7012 ([niches-and-wrong-estimates.md](niches-and-wrong-estimates.md)), but false niches in 1% of the stores then
raised the others' regret by 17% on `launch-day` and 40% on `similar-stores`. The target is 15%. That entry concluded that no rule can meet both bounds.

It is right that the rows cannot tell the two apart. Faulty stores fill 1% of a panel divided by its response rate, which is 1.3% to 2.6% of an offer's rows and up to 5%
for long runs. Chain 7012's niches fill 1.4% to 3.1%. But the bound is relative, and the chains differ in the regret that their stores have anyway: about 20 on
`similar-stores`, 90 on `launch-day` and 300 on 7012. One false niche costs about 2.5. So the rule need not know which claims are true, only how many the chain can afford.

## Where the cost came from

Closed-loop runs with 120 of 12,000 stores faulty, on tuning seeds. The earlier replays could not change the probes, which are half of the cost.

| | `similar-stores`, 4 seeds | `launch-day`, 2 seeds |
|---|---|---|
| No limit | 1.76 | 1.14 |
| No niche is published | 1.40 | 1.05 |
| And none is probed | 0.99 | 0.98 |

## Options

V is the variance that a store must learn by itself: a lower confidence limit of the spread, and from the fifth row also the error of its segment's effect. The point
estimate failed as a budget: on `similar-stores` it is still 0.015 to 0.02 when the first false niches show, and ends at 0.003. Each row admits 1 + V / 0.005 niches, and
scales the probes by (V / 0.02)². These runs have 4 to 12 tuning seeds, and standard errors of 0.02 to 0.09. Rows 2 to 6 also end the probes for an offer once any niche is shown.

| A niche's highest probability | `similar-stores` | `launch-day` | Regret on 7012, where stores alone have 620 |
|---|---|---|---|
| None | 1.16 | 1.14 | 224 |
| 0.006 | 1.17 | 1.09 | 340 |
| V / 4, at least 0.0025 | 1.13 | 1.08 | 364 |
| V / 4 | 1.06 | | |
| V / 2 | 0.93 | 1.09; five of six seeds had 1.08 to 1.22 | 324 |
| **V / 2, at most 0.0075** | 1.13; four of five seeds had 1.02 to 1.11 | 1.05 | 325 |

One niche that is always admitted, as in 0.3.0, uses up the whole 15% where stores are alike. docs/sharing.md has the figures on unused seeds.

**Honest chains with niches pay for it.** One run each, over the regret without a limit:

| Chain | 8 | 16 | 64 | 88 | 100 |
|---|---|---|---|---|---|
| The third row | 1.70 | 1.19 | 1.21 | 1.20 | 1.19 |
| The fifth row | 1.09 | 1.06 | 1.10 | 1.18 | 1.21 |

Chains 10, 34 and 40 had 1.01 to 1.08 with the third row. The last row was not run on these chains, and should lie between the two. Chains 8 and 64 have no spread but uncertain segments, which is why V includes those.
A chain whose stores are alike in every other way now tests no niche below 2.5% of the rows.

The limit applies only to what is published. The fit keeps the unlimited probability, which keeps outliers out of the variances.

On unused seeds, ten of the eleven chains with niches among 1096 to 1143 have 1.07 ± 0.02 times their regret without a limit; the eleventh did not finish. Over eight seeds
of the noise, 7012 has 0.81 ± 0.11 times the regret of stores alone, and 0.68 without a limit. Single runs reach 1.55, and 1.77 without it, so the one seed that tuning used was a lucky one.

## What failed

- **A test of late reports changed with the probes.** In `closed-days`, seed 103, one probe fewer on day 2 led to other rows, and the rates then stayed at 0.6 of the truth.
  That is a defect of the delay fit: it takes the closed days for a new, very slow curve, every panel then waits six days or more, and no row can refute the curve for a week. It is
  still open, and one of 30 unused seeds was low for half of the time. The limit no longer reaches that chain of 400 stores, because its margin and its probes' threshold now scale with the chain's share of the search. That changes nothing at 12,000 stores.
- Ending the probes for an offer once any niche is shown saved 1.6% of the regret under the fault on `launch-day`. We first blamed it for that test, wrongly, and left it out.
- Deleting four of the store's constants (`return_scale`, `rival_weight`, `straddle_scale`, `reported_share_size`) failed two tests: a fall under nightly batches, and the
  agreement of the simulator with `StoreLearner`. They stay. With this limit's four, there are 115.

## Not tried

The response rate of each panel predicts the faulty share of its rows well. As the null hypothesis, in place of a flat 2.5%, it would confirm real niches of 2% late in a
campaign, and reject false ones of 5% early in it.
