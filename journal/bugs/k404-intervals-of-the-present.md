# K404, K432, K407: intervals held only for the time of their evidence

- **Found by** an independent tester (a model), and recorded as an expected failure.
- **Cause.** The mixture over recent jumps ended at the newest row, and had only jumps of all offers.
- **Fix.** It runs to the present, and has each offer's own jumps. The model's hazard of a common jump is too low to cover a chain that has one in 26 days. So the present intervals
  use one jump in the time that the rows span, and at least 25 days, which meets the model's hazard after 83 days. Recorded days use the model's.

  | Hazard per day | Coverage of `all-rates-fall`, `-rise` (6 seeds) | Median upper over lower limit there | The same in `delay-of-a-week` |
  |---|---|---|---|
  | 0.012, the model's | 0.73, 0.84 | 2.5 to 4.3 | 10 |
  | 0.04, as built | 0.95, 0.98 | 4.7 to 8.4 | 18 |

- **Cost.** That width. Before evidence arrives, a chain with a jump and one without have the same rows, so an interval that covers a fall to 0.4 and a rise to 2 is five times wide in both.
  Only fresher evidence can narrow it, and a minimum demand for that was not tried. `MIN_STABLE_DAYS` sets the trade-off.
- **Changed assertions.** The limits on the last interval's width, in `test_report_delays.py` and `test_late_shares.py`, measure the fit of the delays. They are unchanged, but now apply to the
  interval at the evidence's time, which is what they got before. The present interval may be five times that limit.
- **K407.** The spent customers were counted from the table, so an eviction narrowed the interval. The increments' sequence numbers now show how many are missing.
  `test_intervals_cover_the_rates_after_the_frequent_visitors_are_spent` has such a case.
