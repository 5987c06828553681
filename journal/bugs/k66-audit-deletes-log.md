# K66, K78: `audit` deleted a running store's log, and failed on an unwritable disk

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After the application had copied its state directory, `audit` or `coupons export` deleted the live log, and
  a crash lost synced commits. On a full or read-only disk both commands failed.
- **Cause.** The reader opened the file for writing. The copy had released the store's POSIX locks, so the reader took
  itself for the last connection.
- **Fix.** `database_reader.py` opens the file and its shared index read-only, and repeats a read that overlaps a restart of
  the log. A plain `mode=ro` is not enough: without the locks it truncates the index that the store has mapped.
- **Test.** `test_state_files.py`.
- **Cost.** A read fails if a checkpoint overlaps each of its five attempts.
