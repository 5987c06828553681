# K52: A dead aggregator could not be replaced

- **Found by** an independent tester (a model) of privacy. `aggregator connect` took the link of a discarded aggregator, and then refused the
  right one. A lost log or `memo_key` also stopped masked stores for good.
- **Cause.** The state's batch numbers belong to one aggregator, so the command refused any other.
- **Fix.** A logged change restarts the numbers, and is part of the settings that a restore recovers. A replica with the old link stops
  merging, and an abandoned key is refused, because its batches would be merged again. Old envelopes do not open under the new key,
  so no seed is unmasked twice.
- **Rejected.** Probing the link. The operator's machine need not reach the aggregator, and a probe does not help after a loss.
- **Test.** `tests/aggregator/test_replacement.py`, `tests/aggregator/test_processes.py`.
- **Cost.** Pending increments are refused, and stay charged.
