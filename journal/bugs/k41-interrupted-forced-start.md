# K41: An interrupted forced start

- **Found by** an independent tester (a model) of the operator's tools. The repeated command called the data directory empty.
- **Cause.** The log was archived before the genesis was written.
- **Fix.** The new log is staged first, and whichever process next locks the directory finishes the replacement.
- **Test.** `tests/replication/test_new_epoch.py`.
- **Cost.** A few more renames.
