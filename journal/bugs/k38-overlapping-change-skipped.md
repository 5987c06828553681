# K38: A restore skipped a change that overlapped the backup

- **Found by** an independent tester (a model) of the operator's tools. A confirmed recall or revocation was lost.
- **Cause.** A record held the change count that the command had read, not the one that it got.
- **Fix.** A record holds the command ID and the cluster's receipt, and the state remembers which commands it includes.
- **Test.** `tests/coordinator/test_restore_histories.py`.
- **Cost.** `changes.sqlite` has format 3.
