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
  `MIN_STABLE_DAYS` sets the trade-off.
- **Narrower intervals, in part.** An independent tester (a model) found 8 to 14 wider than needed. The prior of a common jump had Gaussian tails, so old evidence allowed a factor of 3.7, although such jumps were not
  covered in 90% of the time anyway. It now ends at `MAX_SHOCK_FACTOR`, unless rows suggest more. Three unused seeds each:

  | Prior of a common jump | Upper over lower limit at 21 days | Coverage of a fall to 0.4, one day's delay | Of a rise to 3, a week's delay |
  |---|---|---|---|
  | Gaussian | 13.9 | 0.97 | 0.98 |
  | Clipped at 3, as built | 10.0 | 0.97 | 0.96 |
  | Clipped at 2.5 | 7.1 | 0.91 | 0.71 |
  | Uniform up to 3 | 7.8 | 0.84 | Not run |

  A minimum demand of 12 runs a day, with the Gaussian prior, lowered the last evidence's age from 9.5 to 3.5-6.5 days with a window of two days, and from 21 to 13-15 with a delay of a week. The widths were still 5 to 11
  (two seeds), so it was not adopted, and its regret was not measured. With a delay of a week, no row shows a jump for 7 of a run's 42 days. To cover a fall to 0.4 and a rise to 2 in 90% of the time, an interval must
  then be 5 wide, so the limit of 4 that 0.4.0's tests had cannot hold there. For short delays it may, and an expected failure shows that. With one day's delay, a fall to 0.25 is covered in 77% of the time, and a rise to 3 in 82%, as before.
- **Changed assertions.** The limits on the last interval's width, in `test_report_delays.py` and `test_late_shares.py`, measure the fit of the delays. They are unchanged, but now apply to the
  interval at the evidence's time, which is what they got before. The present interval has the same limit, as in 0.4.0,
  in twelve scenarios: those with short delays measure 1.2 to 2.8 against 4, and the two jumps 6.4 to 8.3 against 10. In the eight `OLD_EVIDENCE_SCENARIOS`, which measure up to 10.9, it may be 2.75 times that limit.
  Commit 7aab4ed5 also removed the assertion in `tests/coordinator/test_results.py` that a returning offer's interval is under twice as wide as that of an offer that was not measured. The ratio is now 2.07, because the latter
  narrowed. Equalities for the returning offer's rate and lower limit replace it.
- **Review** by an independent tester (a model): the minimum width of 5 is a plausible argument, but no proof. The wide intervals remain an open bug.
- **K407.** The spent customers were counted from the table, so an eviction narrowed the interval. The increments' sequence numbers now show how many are missing.
  `test_intervals_cover_the_rates_after_the_frequent_visitors_are_spent` has such a case.
