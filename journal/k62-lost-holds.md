# K62, K86: a hung replica or a long backoff delayed recalls by minutes

- **Found by** independent testers (models).
- **Cause.** Only the timeout of a hold showed its loss.
- **Fix.** Holds last 20 s, and backoff at most 90 s. Cost: about 4,100 more exchanges per store and day, an estimated 3 MB.
- **Tests.** `test_held_downloads.py`, `test_failover.py`.
