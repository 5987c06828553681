# Campaigns with many short-lived offers

## Problem

With match levels, our first generator lost 1.6% to 5.3% of the value, and workloads of another author 27% to 36%. Those
could not be read, so `benchmarks/regret/campaigns.py` draws a harder family from the documented format: 60 to 400 active offers, of
which 25% to 100% are new each week, 250 to 1,500 checkouts a day, 3 to 8 levels, and effects of categories and brands on rates and lifts.
All figures are percent of the value lost. One run varies by about 5% with immediate outcomes, and by 10% to 25% with a 4-day
delay, where it depends on which offers the first few noised rows favour.

## Where the loss is

`experiments/match_oracles.py` on seeds 0, 1, 2 and 5, before the changes:

| View | Immediate | 4-day delay |
|---|---|---|
| The product's | 4.5, 19.1, 7.7, 11.9 | 14.8, 50.7, 25.5, 28.1 |
| ε = 100 | 3.6, 16.8, 7.7, 8.9 | 12.5, 44.5, 20.8, 23.5 |
| True segment means | 3.7, 12.5, 6.6, 10.8 | 8.0, 19.2, 12.1, 19.8 |
| True lifts | 3.3, 16.1, 6.1, 6.1 | 10.2, 43.7, 19.7, 15.1 |
| Both (seeds 0 and 2 in an earlier form of the generator) | 3.2, 9.3, 4.4, 4.4 | 5.0, 8.3, 6.4, 7.2 |
| `centralized` | seed 1: 7.0 | 4.4, 17.8, not run, 7.1 |

Shared decisions cost 3.1 of these points. With the delay, the first two days lose 58% to 83% of their value, and the two
after a rotation about 20% to 70%. Removing the noise gains only 15%, which also bounds pooled noise under this demand. The
larger limit is the sample: about 5% of the checkouts are shared, at the mean rate, while `centralized` learns from all of them at about three times that rate. In a thin
chain with the delay, 5,000 runs at single levels were worth 30 redemptions in all. So priors matter, and the demand's constants hardly do.

## Changes

| Change | Why | Gain |
|---|---|---|
| Category and brand in the chain's prior (`offer_groups.py`) | They are the only evidence in an offer's first days | 0.92 on 19 retail chains without contexts: `weekly` 0.90 (8 seeds), `long` 0.80 (4), `thin` 0.94 (3), `hard` 1.06 (4). 0.98 on 10 campaigns |
| A store corrects an uncertain mean by its shares of the levels (`means.py`) | An offer that few customers match got the typical mean, and so a far too high rate at its top level | 0.99 on 10 replays; 0.98 alone |
| The same by the chain's runs at one level | Normalizing the lifts had discarded what they show about the mean | 1.00 by itself |
| Useless levels have the prior 0.2 instead of 0.55 | With the delay, shared lifts were still near 1 after four days | 0.98 on 10 replays |
| A horizon discount of 40 instead of 10 | Hundreds of offers compete | 0.975 on 5 replays |
| The levels' rows: a third less noise (`reduce_noise`), no upward bias from clipping negative cells, a demand for the shared lifts, a longer wait, and shared lifts that outlive their offers | No single cell paid for its runs, so 12,000 idle stores measured none, and each rotation erased the rest | 0.95 on 7 late campaigns, with the changes above. Not resolved singly |
| Scarce stores have a price among the levels | Scaling all requests alike gave most runs to levels that do not exist | Not measured alone |
| Fewer probes where matched stores learn quickly | Their redemption rate is a multiple of the mean | 0.93 on 5 immediate campaigns. With the delay it had 1.03, so it counts only as far as reports arrive within a day |

Together, on seeds 100 to 107, which no choice had seen: 0.91 with immediate outcomes (8 of 8 better), 0.91 with the delay (6 of 8), and 0.90
with the delay and 12,000 stores (4 of 4). On the immediate tuning seeds it was 0.81. Useless levels cost 1.07 times the regret of none.
The suite `quick` had 1.00. These comparisons precede a repair of the simulator's draws of contexts, and the new code's runs had rarer estimates.
Without both, the same 16 campaigns lose 0.99 times as much, with other changes of the learner included.

Three files of the reference generator with its defaults (12,000 stores) lost 1.1, 1.9 and 1.7 against a target of 3.5, and with the delay 3.5, 4.5
and 4.9 against 10. After that repair, the first two lost 1.4 and 1.9 with immediate outcomes.

## What failed

| Attempt | Result |
|---|---|
| More evidence: no regret budget, no depletion price, 90% of the customers, 95% of the stores | Within 1% on 5 late campaigns, or worse |
| Probes concentrated on fewer offers (weights to the power 2.5), or spread (0.5, 0.25) | 1.10; 1.02, 1.03 on 12 late campaigns. Theory had suggested concentration |
| Waits 0.7 times as long; a spread of waits of 1.4 for 2 | 0.99; 1.07 |
| A prior variance between offers of 0.35 for 0.2 | 1.02 |
| Five times the value of a level's evidence, and half the budget for its counts | 1.04 on 7 |
| Plans of at least 80 minutes with immediate outcomes | 0.99 on 5 |
| No pending variance in stores; half the index's bonus; no tests for rises | 1.01; 0.99; 0.99 on 10 replays |
| Stores that are ahead of the customers' schedule thin their panels by the power 8 instead of 2 | With 1.4 days of customers for the assumed 5, over 119 days: 0.77 on four seeds, but 1.09 on four more. Telling the chain the true number had 0.76 on the first four. To learn it, a row would need its run's duration |
| The first demand for the shared lifts | It asked the same few cells for ever, because a cell's departure bounds what it shows. Useless levels then left 55% of the customers unspent, against 78% |

The guess was that the mean's slope and the attributes would each gain 10% or more on these campaigns. The discount was not tried: its measured elasticity is 0.05.

## Not built

Choosing a shared decision's offer by the customer's levels would triple the redemptions per customer, at a third of the regret. But a neighbouring
customer then moves a redemption between two sums, which quadruples the noise variance. By a rough calculation that gives 0.4 times the information with late
redemptions, and 1.5 times with immediate ones. It needs a new kind of increment and a new audit.

## The held-out workloads on the final learner

`--seed 1001 --stores 1000` at commit `7c431c2`, without contexts: regret over 0.3.0's was 0.65 to 0.85 for the three with late redemptions, and 0.88 to 1.09 for the five with immediate ones.

`--seed 2002 --stores 1000` at `094eeab4`, with `simulate --sample-stores 150` and the manifest's options. Value lost in percent, with sampling errors of 0.1 to 0.7:

| Workload | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Contexts | Yes | | Yes | | | Yes | | | | | Yes | |
| `federated` | 37.0 | 9.8 | 26.1 | 3.8 | 2.6 | 49.8 | 20.8 | 13.3 | 11.3 | 6.6 | 24.2 | 5.0 |
| `local-only` | 39.0 | 19.4 | 30.7 | 13.9 | 5.9 | 50.2 | 25.2 | 26.4 | 18.9 | 12.2 | 26.3 | 29.2 |
