# K513: a worker that once ran out of descriptors never accepted again

- **Found by** an independent tester (a model).
- **Cause.** granian polls its open handshakes only after `accept` has found the queue empty, and `accept` fails without a free descriptor. Admission control ran only when
  requests arrived, and limited only a busy worker.
- **Fix.** Admission control also runs every 0.1 s, and drops SYNs from seven eighths of the file limit on. If the descriptors still run out, the worker closes a spare
  one and empties the accept queue itself, so that granian proceeds. It exits, and is restarted, after 30 s without a free descriptor.
- **Rejected.** granian's `backpressure` counts requests, not handshakes. A restart alone would end the holds of thousands of stores in the middle of a storm.
- **Test.** `tests/server/test_descriptors.py`.
- **Cost.** An idle worker wakes ten times a second, and keeps 16 descriptors.
