# K505: above 50,000 pairs of segment and offer, the aggregator never deleted a batch

- **Found by** an independent tester (a model).
- **Cause.** Only a checkpoint deletes batches, and one that did not fit a memo was silently skipped.
- **Fix,** from cluster version 6. Successive batches carry parts of about 2 MB, each with the totals of a range of segments as of its own batch. A replay replaces
  those segments' totals at each part, so it is exact after the last one, and no replica keeps a frozen copy. The aggregator is unchanged.
  Outside a replay, the coordinator no longer logs a checkpoint's rows.
- **Rejected.** Parts of a segment: archiving moves totals between its offers while the parts are written. A denser encoding: 256 segments with 30,000 offers still take 60 MB.
- **Test.** `tests/aggregator/test_checkpoints.py`.
- **Cost.** The aggregator also retains the batches of a checkpoint's parts, at most one for each segment. A replica of 0.4.0 cannot replay such a memo, even from an older backup.
