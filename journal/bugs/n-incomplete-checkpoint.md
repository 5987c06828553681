# An incomplete checkpoint let `touch` or a deleted log destroy a store's state

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** "database disk image is malformed" after `touch store.sqlite3` shortly after a full disk, or after the deletion
  of the `-wal` file on a full disk.
- **Cause.** A checkpoint that cannot extend the file leaves it valid only with its log. The store read the touched file
  without the log, took any error for another state, and emptied the log. After a failed write it also closed the log, so a
  deleted one was gone.
- **Fix.** Each commit first extends the file, so a full disk cannot interrupt a checkpoint. For copy-on-write file systems and
  I/O errors, the connection stays open until a checkpoint completes. A file that is damaged by itself is checked together with
  its log, and an I/O error never empties a log.
- **Tests.** In `test_state_files.py`: `test_file_is_complete_without_its_log_once_the_disk_is_full`,
  `test_fault_after_a_failed_checkpoint_loses_no_commit`, `test_touch_without_free_descriptors_keeps_the_log`.
- **Cost.** Two pragmas and one `stat` per commit, one more descriptor, and new pages are written twice.
- **A gap that the next tester found.** Another program's read transaction also leaves a checkpoint incomplete, and a stop then lost
  the deleted log. Such a log is now written back at once (`test_log_that_is_deleted_during_a_read_transaction_loses_no_commit`).
- **Limit.** A deleted log is lost if the store ends before it can write again.
