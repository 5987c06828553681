# A start on a read-only disk discarded the link to a deleted log

- **Found by** an independent tester (a model) of the clients, by reading.
- **Symptom.** An agent was killed, its `-wal` file was deleted, and it started on a read-only mount. Once the mount was writable,
  all 50 saved outcomes were lost, without an error.
- **Cause.** The start ignored any error while it moved the hard link into place. The first commit then replaced the link.
- **Fix.** Such an error makes the state unreadable, so nothing is written. The status asks for a restart, which recovers the log.
- **Test.** `test_start_that_cannot_recover_a_deleted_log_keeps_its_link`.
- **Cost.** After both faults, the store saves nothing until it is restarted.
