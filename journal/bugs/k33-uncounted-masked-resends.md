# K33: Uncounted masked resends

- **Found by** an independent tester (a model) of privacy. After a rollback of the aggregator and a restore, a resend was acknowledged but not counted.
- **Cause.** The coordinator took the store's word that a batch held it.
- **Fix.** The replay records its digests, and the number of rows from a checkpoint. A resend that they do not cover is refused.
- **Test.** `tests/aggregator/test_restores.py`.
- **Cost.** The state keeps each replayed digest until its resend. The lost increment is not recovered.
