# K543: exports omitted the journal's events

- **Found by** an independent tester (a model): after SIGKILL, `coupons totals` and `coupons export` lacked up to 10 s of saved events.
- **Cause.** They read the database and the overflow file, and not the event journal.
- **Fix.** `read_saved_state` is the one reader, and returns the journal's events too. Each event carries its changes of the totals, so an
  export and a restart add the same counts without the learner. A journal of 0.4.0 has none, and gives a warning until the store has restarted.
- **Rejected.** Opening a stopped store to replay it: that needs a writable disk, changes the files' owner under cron, and can refuse the agent's start.
- **Test.** `test_exports_of_a_crashed_store_have_its_journal`.
- **Cost.** See design/exact-bills.md.
