# K62, K86: a hung replica or a long backoff delayed recalls by minutes

- **Found by** independent testers (models) of the clients and of recorded histories.
- **Symptom.** One paused replica or a silent firewall delayed a recall by minutes, without an error. After a long outage
  a store waited 10 minutes.
- **Cause.** Only the timeout of a hold showed its loss.
- **Fix.** Holds last 20 s. Backoff, and the wait after `pending`, last at most 90 s.
- **Tests.** `test_held_downloads.py`, `test_failover.py`. The view checkers still compare a heartbeat's catalogue, time
  and checksum.
- **Cost.** About 4,000 more exchanges and 2.7 MB per store and day, or 600 requests a second for 12,000 stores. A day of
  refusals takes 5.1 MB instead of under 2; recovery within 120 s allows no less than 3.8.
