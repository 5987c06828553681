# K501: enrolling stores erased a finished campaign's rates

- **Found by** an independent tester (a model), with 256 segments, 600 tagged offers and 20 imports of one store each.
- **Cause.** An offer's shares of each segment's stores were among a run's terms. One store changed a share of every tagged offer, so each import added 600 runs
  of 5.6 kB to the day. Runs counted against the 64 MiB of the chain-wide rates, and evicted all older ones. The core decoded and encoded all of them for each estimate.
- **Fix,** from log format 6. A period has one table of distinct, sparse rows of shares, and a run's row is the mean over its time. Runs have a limit of their own,
  beyond which old days become final early and keep their rates. Gains are retained by days, so a day with several periods does not shorten that.
- **Rejected.** Keeping only the last shares of a day: removing a tag at 23:50 would have removed that day's rate.
  A dense table: 10,000 offers with `store_ids` in 256 segments would fill a period at once, and begin another one at each estimate.
- **Test.** `tests/coordinator/test_recorded_runs.py`.
- **Cost.** Within a day, a gain uses the mean shares instead of those of each moment. Until `upgrade finalize`, the old rule applies.
