# An independent check of the chain's estimator

An independent tester (a model) checked the estimator of [chain-delays.md](chain-delays.md) in two ways, and then repaired it.
One was the closed loop of `tests/learning/late_scenarios.py`, with 17 further delay shapes, half-upgraded fleets and cold fits.
The other compared the estimates with the hidden rates of 19 simulated chains, and replayed the views to a sample of stores.

## Wrong answers

| Symptom | Cause | Change | Afterwards |
|---|---|---|---|
| With 10% eligibility no row counted. With 30%, poor offers kept their prior | An offer with a share under a half had no weight until its *sums* exceeded the noise | Its counts suffice. The peak share is that with the best lower bound | 0.82 of the regret on fixed rows |
| After four closed days, rates stayed at 0.02 to 0.05 of the truth for days | One period held the rows from before and during the closure. The walks took the zeros for a fall, and a warm fit never left it | Periods by day. A new curve is likely to hold back all reports. The walks restart if the newest rows' shares change | Error (rms of the logarithm) 0.98 to 0.08 |
| With immediate outcomes, upper limits of 5 times the rate, or doubled rates | A rate near the edge of a grid cell paid for a drift at each step, and the same evidence under a late curve did not | The likelihood returns to the grid by B-splines | None in 18 fits, of which 5 had it |
| A window as long as the median delay: rates of 0.55, coverage 0.05 | No curve continued just beyond the window | Such curves, used for the rate only if rows show them | Coverage 0.94 |
| Customers who return weekly: coverage 0.70 | Every curve extrapolated the first days' plateau | A bound that assumes no curve | See below |
| Where rows are mostly noise, rates were 30% too high, and the offers' variance 0.24 for 0.50 | The mode of a log rate was taken for its mean. A floor on negative scores hid the variance | The exposure grows by exp(variance), and the floor is gone | 3%, and 0.40 |
| After a weekly import, intervals were 50 times wide and rates 0.3 to 0.6 | Retired offers left the fit | `RetiredOffers` reads their terms from the open periods. Past days use them too | As if they had ended |
| Every offer's upper limit was 3.7 times its rate, also after weeks | The odds of an own curve were fixed, and raised tenfold | All offers estimate them | 1.05 times |

K324's rotation reproduces on 0.3.0 if stores close at night and delays have a standard deviation of 1: from the second week its
rates are 0.62 to 0.85 of the truth, and now 0.90 to 0.97. Its closed days did not reproduce on 0.3.0 in three variants.
They did on the rewrite, as above, where an expected failure about the interval's width had hidden it.

Half-upgraded fleets, months of rotation, cold fits, and exponential, uniform and changing delays had a coverage of at least 0.93.

Six seeds of each scenario, which were also used in development, at commit 9da5b46. The width is the last upper limit over the lower one.

| Scenario | Coverage | Worst seed | Last rate over the truth | Median width |
|---|---|---|---|---|
| `immediate` | 1.00 | 1.00 | 0.94-1.03 | 1.4 |
| `immediate-in-a-long-window` | 1.00 | 0.99 | 0.94-1.19 | 1.5 |
| `no-window-150-s` | 0.98 | 0.89 | 0.83-1.05 | 1.6 |
| `no-window-a-fifth-at-once` | 0.97 | 0.92 | 0.87-0.99 | 1.4 |
| `no-window-one-day` | 0.99 | 0.96 | 0.91-1.07 | 1.7 |
| `closed-days` | 1.00 | 1.00 | 0.87-1.11 | 2.0 |
| `weekly-rotation` | 1.00 | 1.00 | 0.94-1.01 | 2.0 |
| `weekly-rotation-of-day-stores` | 1.00 | 0.98 | 0.85-1.09 | 1.7 |
| `almost-no-redemptions` | 0.98 | 0.91 | 0.87-1.19 | 2.2 |
| `one-slow-offer` | 1.00 | 1.00 | 0.96-1.04 | 1.4 |
| `three-slow-offers` | 0.98 | 0.94 | 0.94-1.01 | 1.4 |
| `one-partly-late-offer` | 1.00 | 1.00 | 0.97-1.03 | 1.5 |
| `one-offer-becomes-slow` | 1.00 | 1.00 | 0.97-1.06 | 1.2 |
| `delay-of-a-week` | 1.00 | 1.00 | 0.94-1.13 | 2.0 |
| `window-of-the-median-delay` | 1.00 | 0.99 | 0.73-1.01 | 1.9 |
| `weekly-visits` | 0.99 | 0.96 | 0.86-1.15 | 3.2 |
| `nightly-imports` | 1.00 | 1.00 | 0.96-1.06 | 1.6 |

A thinner demand then made two tests fail. Without closed rows, a wide jump of a whole class now has a fifth of its former prior,
which took the widest of 8 last intervals under weekly rotation from 6.7 to 3.4. A lower limit's two errors now add with a correlation of a half.

## Less noise for nothing

Discrete Laplace noise is geometric below 0, whatever the count. Replacing each sum up to 0 by the mean of such sums, −q / (1 − q),
keeps it unbiased, and removes 36% of the noise's variance at a count of 0 and 20% at a mean of 1. It lowered the error
of the means by 1% to 6%, more with shorter runs. The exact likelihood would add a few percent, and needs tables.

## Regret

Views with parts replaced by the truth, over the regret with the estimated ones. The rows and the shared decisions are the same.

| Replaced | Late or thin: 7 runs | Immediate: 10 runs |
|---|---|---|
| Spreads | 0.98 | 0.99 |
| Outlier probabilities | 0.98 | 0.90 |
| Delays and level | 1.00 | |
| Means, by an exact posterior of the same rows | 0.94 to 1.02, and 0.67 with partial eligibility | |
| Means, by the truth | 0.1 to 0.96 | 0.97 |

So with late redemptions the amount of evidence limits the regret, and not the fit. In closed loop the changes after the one for
eligibility had 0.98 of the regret on 22 cases: `hard` 0.91 (4 seeds), `eligibility` 0.90 (2), `late-chains` 0.94 (2), `retail` 1.03 (2),
`weekly` 1.10 (2), `chains` 0.99 (4) and `launch` 1.03 (8). One case varies by 10% or more, so no group is resolved.
On fixed rows the larger, correct variances raised `hard` by 3% to 9%, because stores explored more.

## What failed

| Attempt | Result |
|---|---|
| Periods that double in rows, to the hour | Each night of a nightly import became a new curve. Lower limits fell to 0 |
| A probability of a new curve that grows with the changes so far | Narrower under nightly imports, but last rates down to 0.69 |
| Batch sizes from the previous period's curve, with exceptional days | No gain on 16 seeds |
| A variance of 0.06 for the misfit of open cells | Robust, but a tenth wider in the logarithm than 0.03 |
| Quadrature for the offers' variance | 0.30 for 0.50, against 0.40 for the Gaussian evidence with the larger exposure |
| A prior that favours small outlier probabilities | 0.99 ± 0.01 of the regret in 14 replays |
| The true spread for a small chain of unrelated stores (K231) | 1.21 times the regret of `local-only`, against 1.19. The shared decisions alone give 1.12 |

## Open problems

- If all rates fall to 0.4 or double while redemptions take a day, coverage from day 3 to day 12 after that is only 0.77 or 0.87, over
  8 seeds of 400 stores. The prior of such jumps does not change that. The likely cause, which was not checked, is that few rows arrive.
- Before closed rows exist, a rate under nightly imports can be several times too high for an hour or two. Its interval is then wide.
- With a 4-day delay and a 28-day window, intervals are 25 to 60 times wide until the first wait of 12 days ends, and then about 5 times.
  The true errors are under a factor of 1.6, but the same rows arise where customers return weekly, with an error of 5.
- While the newest rows are held back, the lower limit can be near 0. Under weekly imports that is over half of the time.
- The variance between 8 segments is underestimated threefold in thin traffic, because the most deviant segment is left out.
- Shared decisions spend frequent visitors first. In the simulator that lowers late rates by up to 15%, which no interval includes.
