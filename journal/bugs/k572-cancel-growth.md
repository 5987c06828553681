# K572, K415, K402: `cancel-growth` acted on missing evidence, and an old image served alone

- **Found by** an independent tester (a model). The command was refused after the documented steps, and dismantled a grown cluster whose replicas were waiting.
- **Cause.** It read directories that the steps delete, and took no answer for a no. A first replica that waited to grow answered nothing, and a single replica had no port for its peers.
- **Fix.** A waiting replica answers probes. The command needs its word that the log is not replicated, no running new replica, and no record by `status` of a grown cluster. A single replica listens on its control port, and stops for good once a serving peer polls it.
- **Test.** `tests/admin/test_growth.py`, `tests/admin/test_growth_rollback.py`.
- **Cost.** One more listener with mutual TLS, and a poll of each absent replica every 0.5 s instead of 5 s.
- **Remains.** An image that no peer reaches has nothing that differs from the replica before the growth.
