# Frequent leader changes filled the database with abandoned snapshots

- **Found by** an independent tester (a model) of the core, in the code.
- **Symptom.** With a state of about 30 MB and a leader change every 2 s, 40 snapshots in a row failed. Their chunks grew by about 3 MB a second.
- **Cause.** A leader change cancels all open writes, which ended the snapshot. Only a complete one deletes older chunks and compacts the log.
- **Fix.** A chunk's write is repeated for up to `request_timeout_s`. No snapshot failed in 108 leader changes, and at most three had chunks at once.
- **Test.** `test_snapshot_continues_after_leader_changes`.
- **Cost.** A former leader finishes its snapshot while the new one may write another.
