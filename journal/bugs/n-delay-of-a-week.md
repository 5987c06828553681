# A delay of a week gives wrong rates (open)

- **Found by:** A developer (a model), in one process with stores that follow the demand.
- **Symptom:** With a lognormal delay of 7 days in a 30-day window, the median rate is 1.30 times the truth on days 30 to 42, and 7% of the intervals miss it.
- **Cause:** The grid of `estimation/reporting.py` is coarser than the evidence. Its medians are a factor of 1.41 apart, and it has no shape between 3 and 8.
  In five of six runs, 99.9% of the posterior was on 8.6 days and shape 3. That predicts about 1.08 times the true rate after a wait of 14 days, where the rows show 0.89.
- **What failed:** Three variants. Each improves this case and makes another worse.
  - A: three times the medians and levels, and eight shapes.
  - B: three times the medians, twice the levels, ten shapes, and lognormal and Weibull delays too, only in the reports.
  - C: the grid of B in the stores' model too. These simulations took 2.3 to 4.4 times as long, under varying load.

The table has the mean absolute log error of the reported rates with `tests/learning/closed_loop.py`, for eight seeds (A has four in the rows of 5 days or more).

| Delay | Product | A | B | C |
|---|---|---|---|---|
| Lognormal, 7 days, σ = 0.5 | 0.29 | 0.17 | 0.14 | 0.13 |
| Lognormal, 5 days, σ = 0.7 | 0.18 | 0.14 | 0.15 | 0.19 |
| Lognormal, 9 days, σ = 0.3 | 0.13 | 0.11 | 0.16 | 0.07 |
| Lognormal, 2 days, σ = 1 | 0.08 | 0.10 | 0.11 | 0.11 |
| Exponential, 7 days | 0.30 | 0.19 | 0.09 | 0.10 |
| Uniform over 14 days | 0.23 | 0.09 | 0.14 | 0.15 |
| Nightly imports | 0.20 | 0.08 | 0.20 | 0.10 |
| Redeemed on the next weekend | 0.43 | 0.37 | 0.44 | 0.19 |

With A, coverage fell from 94% to 88% for one slow offer among fast ones, whose stores also made 49% more shared decisions.
With C, coverage fell from 94% to 85% for one slow offer among fast ones, from 96% to 91% for weekends, and from 98% to 95% for nightly imports.

With a fine grid, the first two rows are 10% to 18% too low, even if the grid has their family. Waits are rounded to half octaves, and `_AGE_VARIANCE` allows each bin
an error of 17%, so the longest waits have little weight. C with 0.3 times that variance was still 8% to 14% too low. Not tried: exact waits instead of bins.

- **Test:** `test_delay_of_a_week_does_not_inflate_the_rate` is expected to fail.
