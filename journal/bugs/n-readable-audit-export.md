# `audit --json` wrote a world-readable file

- **Found by** an independent tester (a model) of the clients.
- **Cause.** It used the default mode, although it includes increments that never left the store.
- **Fix.** A regular file gets mode 0600.
- **Test.** `test_audit.py`.
- **Cost.** An auditor with another account needs a `chmod`.
