# A deleted log was lost if the store ended before its next write

- **Found by** a developer (a model), in the code.
- **Symptom.** After `store.sqlite3-wal` was deleted, a kill, or a `close()` on an unwritable disk, lost every commit since the last
  checkpoint. The next start reported nothing.
- **Cause.** Only the store's open descriptor still held the log.
- **Fix.** The store keeps a hard link to its log, and a start without a log moves the link into its place. A log would corrupt any
  file that it does not continue, so a stamp file names the file's inode, size and change time, and the log's inode.
  A stamp in the link's name was rejected, because the renames would make `rsync` and `tar` fail beside a running store.
- **Tests.** In `test_state_files.py`: `test_start_recovers_a_log_that_was_deleted_after_the_last_write` and the three that follow it.
- **Cost.** Two more directory entries, and an unsynced write of 32 bytes per commit. A copy of a running store's directory holds the log twice.
- **Limits.** It needs hard links, and does not cover a copy of the directory, or a crash within a checkpoint. `audit` and
  `coupons export` see the recovered commits only after the next start.
