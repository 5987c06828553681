# N7, K76: one read error at the start hid the state, and `close()` then reported no loss

- **Found by** an independent tester (a model) of the clients.
- **Cause.** The state was read once, and a failed `stat` counted as an absent file. `close()` checked only write errors.
- **Fix.** Four attempts within 1.3 s, and only `ENOENT` means absent. `close()` raises if the state was unreadable.
- **Tests.** `test_state_files.py`, `test_storage.py`.
- **Cost.** A damaged state opens 1.3 s later.
