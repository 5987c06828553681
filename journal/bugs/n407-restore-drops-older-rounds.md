# N407: a restore dropped the rounds from before the finalization

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** A store that had not fetched one printed nothing.
- **Cause.** Such a round has no time, and so counted as too old.
- **Fix.** It gets the time of the restored backup.
- **Test.** tests/coordinator/test_grant_delivery.py.
- **Cost.** None.
