# K438: an offline store or a cloned one lost grants

- **Found by** an earlier independent check (a model), and recorded as a limit.
- **How it showed.** After 256 rounds, or when a copy claimed.
- **Cause.** The oldest rounds were dropped, and a holder that claimed again got only later rounds.
- **Fix.** See [K525](k525-flyer-evicts-its-grants.md). A replaced holder keeps the rounds that were released while it held the store. An offer without an end is still not paced, because it has no period.
- **Test.** tests/coordinator/test_grant_delivery.py and tests/coordinator/test_grants.py.
- **Cost.** It needs `upgrade finalize`.
