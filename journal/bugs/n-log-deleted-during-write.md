# A log that was deleted during a write went unnoticed

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Later commits went to the unlinked file without an error, and a crash lost all of them.
- **Cause.** The expected stamps of the files were read by path after each write, so they included the deletion.
- **Fix.** A write updates only the stamp of the file that it wrote, and only for the open inode. The files are checked before and after it.
- **Tests.** `test_store_recovers_from_a_fault_during_a_write`, `test_file_that_changes_during_a_commit_is_reported`.
- **Cost.** Three more `stat` calls per commit.
