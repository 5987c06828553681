# K405, K465: closed days left the rates low

- **Found by** an independent tester (a model). The failing seed, 2011, had been recorded as an expected failure.
- **Cause.** Sixteen rows had waited 3.6 days, mostly while the stores were closed. They had 0.43 of their redemptions where the curve gave 0.89, and were the newest for five days.
- **Fix.** Waits count in trading time. A row carries its store's exponentially weighted traffic at the seal, so the median of rows with similar seals shows when the chain had closed.
  That span is taken from the wait of every row whose window is still open.
- **The test's stores** sent a constant traffic, which no real store does. They now send the weighted mean. Without the fix, seed 2011 still fails with them.
- **Result.** The error (rms of the logarithm) after the closure falls from 0.42 to 0.07 with that seed, and from 0.11 to 0.07 with 20 unused ones. It was not run on real processes.
- **Rejected.** The median of all rows as the usual traffic: a launch's rows have that of their first opening hours, which would make each night look like a closed day.
  Correcting only the rows with a low traffic: that misses the first 1.4 days. It left seed 2011 failing, or, if closed rows were corrected too, an interval 4.07 times wide for a limit of 4.
- **Left.** A closure shows only if at least four stores seal within half a day, from its second day on.
