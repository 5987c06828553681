# Coarse grids of delays gave wrong rates (partly fixed)

- **Found by:** Leads of independent testers (models) of learning, reproduced in one process with stores that follow the demand.
- **Symptom:** A true 18% showed as 59% (41% to 100%) after the first nightly import, as 11% (10% to 12%) for a slow offer among fast ones, and as 6% to 36%
  for two days after a longer window, whether or not the state had the earlier window.
- **Cause:** No hypothesis had both a share near 0 at short waits and the true plateau. The many rows without redemptions chose the hypothesis, and the rate absorbed its error.
- **Fix:** A window's delay can be a step. An offer's late delay has a third shape and medians at every half octave, and shares below its grid's lowest count as equal.
  A lower limit is at most the rate that the longest waits have shown. For 20 random slow offers, the error after five windows fell from 21% to 7%, and
  coverage rose from 60% to 90%. With nightly imports, the readings whose interval missed by over 10% fell from 19% to 2% (ten seeds, six days).
- **What failed:** Cold restarts after a large change of the delay gained little. Fitting the delay without the cycle biased chains with a true cycle.
  A tolerance relative to the full rate excused every hypothesis with a low share, and gave chain 101 2.5 times the regret.
- **Test:** `tests/learning/test_report_delays.py`.
- **Cost:** Together with n-segment-taken-for-stock-out and n-fallen-offer-is-not-measured, regret is 0.93 ± 0.06 of the earlier on chains 100 to 115 with 1,000 stores, and
  0.98 ± 0.02 in their first five days with a delay of six hours. Those simulations take 3% to 6% more CPU. With smooth delays, a chain of 400 stores makes about 7% more shared decisions.
- **Open:** The share that an import has reported depends on the time of day, and the model knows only the wait. Rows on the unexpected side of an import can look like a jump.
  More variance for the waits next to a step did not help. `test_rows_that_are_sealed_around_a_nightly_import_are_no_jump` is expected to fail.
