# K541: an export just before a power cut was billed twice

- **Found by** an independent tester (a model), with an agent on a loop image that lost its unsynced blocks.
- **How it showed.** 50 prints of a terminal were billed as 100.
- **Cause.** The export read commits from the page cache. The cut undid them, and the terminal delivered its reports again, into another series.
- **Fix.** `read_saved_state` syncs the journal, the overflow file, the log and the database after it has read them. That alone is not enough: the store
  overwrote a journal file after an unsynced commit, which can undo a synced event. A file is now reused only after a synced commit, and
  a start syncs the log that it has loaded.
- **Test.** tests/faults/test_power_cuts.py.
- **Cost.** Five syncs in an export. The journal's files hold up to 30 s of events each, instead of 10 s.
