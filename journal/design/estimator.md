# The chain's estimator

## Problem

The leader must turn up to 200,000 noised rows into a prior for each segment, in well under a second, without being told
any variance. At ε = 1 one row carries noise of 4.6 redemptions, against 1 to 20 expected, so single rows are weak and
often negative. Rates drift, jump, and differ by segment and by store.

## Options

| Option | Why not, or why |
|---|---|
| A ratio of sums per cell | No precision weights and no drift. One faulty store moves it without bound. |
| A Kalman filter with its state in the log | Late rows from outages arrive out of order, and excluding a store cannot undo its rows. |
| A refit from the table on knots that are geometric in age (chosen) | Order does not matter, and exclusion is exact. Eliminating the segment effects leaves one system of at most 23 unknowns per offer. |

A warm call makes one pass and a cold start ten; docs/sharing.md has the times.
The warm start is not logged, so it needs no format.

## Wrong guesses and bugs

- **The chain-wide variance had a floor.** It was first the variance of the path, which cannot fall below the segment
  variance over the number of segments. The demand never reached its target and spent 80% of the budget. Using the variance
  of the store-weighted mean, together with a new rule for the speed of sharing, took `launch-day` seed 0 from 90.5 to 68.9.
- **Damping the responses biased the rates.** To stop Gauss-Newton from overshooting, large positive residuals were
  compressed. In a cell that is mostly noise, that removes half of the noise's upper tail: after 284 weak rows the best
  offers were estimated a factor of 8 too low (3 is explained by the prior). The step is now limited in the solution.
  Two rounds of tuning had been run with this bug.
- **Store levels absorbed common errors.** Each row is corrected by the level that the store's other rows suggest. An error
  common to all offers looks like a level in every store, so it shrank by only a third per pass. Levels are now centred.
- **The test for factors fired on pure noise, twice.** Its variance first assumed Gaussian products, and then left out the
  level's constant, which gave pairs with one sample a heavy tail. It now uses the centred empirical second moment.
- **More evidence on factors does not pay.** On `store-types` the chain explains only half of the covariances after a day,
  while the centralized learner gets them from private decisions at no cost. Raising the demand for them 5 and 25 times made
  the first three days' regret 10% and 20% higher (three seeds), so it was reverted.
- **The store-offer variance matters more than expected.** An estimate of 0.065 for a true 0.04 made stores explore so much
  that it needed its own demand (journal/sharing.md). Its safety margin fell from 0.5 to 0.2 standard errors.

journal/sharing.md has the table of what factors, volatility and jumps each gain.
