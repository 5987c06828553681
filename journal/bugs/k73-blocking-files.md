# K73, K74: a blocking file or a slow fsync stopped saves and recalls

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A decision log on a broken pipe stopped the store while `/healthz` gave 200. With 3 s fsyncs, a crash lost
  8 s of outcomes, and the blocklist took over 5 s.
- **Cause.** One thread did all file access, and it opened the pipe for reading too.
- **Fix.** The database, the blocklist and the decision log each have a worker. While a commit or checkpoint waits, the
  background thread goes on taking snapshots, and writes them to an overflow file without fsync. After 15 s the call counts
  as failed, so recalls go on. Any 10 s without a save, whatever the cause, sets `storage_error`.
- **Rejected.** Checkpoints on a second connection: SQLite's log restarts only after a pause in the writes, and a synced
  commit holds the write lock.
- **Test.** `test_blocking_files.py`, with a property over commits, timeouts and crashes.
- **Cost.** Two more threads per store, one for a decision log, and one on a slow disk.
  A quiet store takes 0.55 MB more memory, and 2.9 instead of 2.1 ms of CPU time a second (one run on a loaded machine).
  The overflow file is a new format.
