# K36: A second restore lowered the epoch

- **Found by** an independent tester (a model) of the operator's tools. After a restore with a clock ahead, stores rejected every
  reply of the next one.
- **Cause.** The epoch came from the backup and one host's clock.
- **Fix.** It exceeds every epoch in the copies of the settings, the operator's records and the data directory. A replica that
  reports a higher one raises it. A clock that is behind adds a random step, so that two restores differ.
- **Test.** `tests/admin/test_recovery.py`, `tests/coordinator/test_restore_histories.py`.
- **Cost.** If nothing of the earlier epoch survives, the operator must give `--min-epoch`.
