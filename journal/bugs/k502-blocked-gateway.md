# K502: a gateway blocked for good once its replies needed 12 s on the link

- **Found by** an independent tester (a model).
- **Cause.** Only a whole frame counted as a response, and one frame held a whole batch. The gateway left the replica, and sent every open request to the next. None expired.
  The same held for a large batch of requests, and a replica that had paused reading ended the link after 10 s for its silence.
- **Fix.** [Progress, a congestion window and expiry](../design/overload-recovery.md). A stalled worker fails `/readyz` and `status`.
  A recall for 40 stores of 0.3.0 over 10 Mbit/s takes 8 s and 8.8 MB; it had not ended after 150 s and 179 MB.
- **Test.** `tests/gateway/test_failover.py`, `test_congestion.py`, `test_link_table.py` and `test_renewals.py`; `tests/server/test_request_queue.py`.
- **Cost.** Ten pings a second on each link. A batch above 64 KiB is encoded again for each halving.
