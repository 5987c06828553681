# A checkpoint acknowledged a resend that no batch held

- **Found by** an independent tester (a model) of privacy. After an aggregator's rollback and the restore of a backup from before a checkpoint, the lost
  increment was acknowledged, and another store's counted one was refused.
- **Cause.** One row count for the whole chain stood for the members of the deleted batches.
- **Fix.** The aggregator keeps each store's deleted sequence numbers as at most 16 ranges, and the replay logs them in pages.
  A watermark alone would cover a lost increment as soon as a later one is deleted. The row count remains for an aggregator on 0.2.
- **Test.** `test_checkpoint_acknowledges_only_its_members_through_two_restores`, and one in `tests/aggregator/test_replacement.py`.
- **Cost.** One request and log command per 1,000 stores in such a replay, and the ranges in both states. The aggregator's snapshot has
  a trailing field that 0.2 ignores. Gaps below a store's 16 highest ranges count as included.
- **Open.** Those gaps, and what 0.2 deleted (`tests/coordinator/test_restore_limits.py`). An exact record would grow without a bound.
