# K54: Resends beyond 64 gaps, and backups from before the retained batches

- **Found by** a review (by a model) of [restores](../design/restores.md).
- **Cause.** An account kept 64 gaps. A wiped store reused sequence numbers below the aggregator's watermark. A checkpoint holds totals, but no rows.
- **Fix.** Each resend allows one more gap. A wiped store [skips ahead](n-reused-sequence-numbers.md) after a restore.
- **Test.** `tests/coordinator/test_resends.py`, `tests/client/test_restored_budget.py`.
- **Open.** The rows of deleted batches. The aggregator cannot unmask a seed twice, so only keeping every batch would recover them, which
  is the unbounded state that deletion removed. The retained batches fill the evidence table (`tests/coordinator/test_restore_limits.py`).
