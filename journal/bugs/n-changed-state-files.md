# N6: a deleted log or an overwritten state file lost outcomes unnoticed

- **Found by** an independent tester (a model) of the clients.
- **Cause.** The store compared only the main file's inode, and ignored the errors of checkpoints.
- **Fix.** Before each write it compares the size, time and inode of its files with those after its last write. On a
  difference it reconnects, which also recovers a deleted log from its open descriptor. Each commit carries a number, so the
  new connection shows whether one is missing; `touch` raises no alarm. A log that no longer continues its file is emptied,
  because SQLite would mix both states. A failed checkpoint appears in `storage_error`.
- **Test.** `test_state_files.py`, with a property over sequences of faults.
- **Cost.** Six `stat` calls and one more row per commit. Earlier releases ignore that row.
